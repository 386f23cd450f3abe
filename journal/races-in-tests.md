# Races in the tests

CI refused two submissions in a row, each for one cluster test that failed by chance, and about one full run in three seemed to fail.
There are about 1,150 cases, so a race that shows once in 3,000 runs of a case is common enough to matter, and far too rare to find by running the suite again.

## How they were found

Reading the harness and the newest test files found two races. The others came from runs of every case in which one kind of process was always late.
[`tests/cluster/lagging.cc`](../tests/cluster/lagging.cc) is the library for that, in a tidier form than these runs had. A run took about eight minutes on twelve overloaded cores.

| what was late | cases | races that it was the first to show |
|---|---|---|
| the links of the last node, by 200 or 400 ms | all | 6 |
| the commands, `apply` and the test itself, by up to 280 ms around system calls | all | 0 |
| every daemon, by up to 1.1 s at random | all | 2 |
| every synced write, by up to 250 ms | all | 2 |
| the links of the node that the case asks most, apart from the last | about 1,000 | 2 |
| the last node's links again, by 300 ms, on a later build | all | 1 |
| the test, by 2 s before each kind of wait | 930 | 1 |
| nothing, but each push published its change twice | the 439 that may push | 1, and 16 cases of a known kind |

`tests/jitter` found one more. Its holds mostly meet a process that is idle, so it shows a race only now and then, where a node that is always late shows it in most runs.

The last row is the method worth keeping. Once a run has shown a kind of race, change the product to take the rare path every time, and the suite lists the rest of that kind.

## The kinds

**An acknowledgement is taken for delivery.** It needs only a quorum. The other nodes may lack the message, `get` there may give the old value for 1.25 s, and they may still hold a value that the message displaces.
A flood that turns the logs over can also carry them past a late node, whose `log dump` then fails. `Node.publish_in_step` waits for the nodes.

**A push is taken for one seq.** The controller publishes a change again every 2 s until it is in force. Tests now read the seq, or leave the repeats out.

**A change that is in force is taken to be everywhere.** That too needs only a quorum. `change_manifest` waits for the nodes, and a bare `push` does not.

**A wait is for a state that passes.** One test waited for version 7 on 25 nodes in turn, though a fence made it 8 three seconds later. Another waited for a `reason` that a node gives for only 3 s.
Both had passed for as long as the test was quick.

**Two sites draw the same addresses.** Sites that `init` has written all listen on port 7400, and drew one of 46,500 subnets. We saw one collision in about 6,000 cases. `reserve_subnet` now binds an abstract socket for each subnet, which ends with its process.

**The test's own library crashes.** The slow and the faulty disk replace `syscall()`, and found the real one in a static's initializer. A second thread waits for such an initializer with `syscall()`, so it overflowed its stack if the first thread lost its core there.
That killed `toruscast-lab up` in 3 of 1,120 cases. A program that delays `dlsym` crashes with the old library, and not with the new.

**The workload no longer fills the log.** A test of back-pressure sent zeros, which dense entries store in next to nothing. It still passed, but only through the entries' padding, after more than a hundred commands. On a busy machine it ran out of patience.

**All of `apply`'s output is compared.** It says that it waits whenever its node is a moment behind. `without_waits` leaves those lines out.

**A fault is taken to have begun.** One thread takes a SIGSTOP and stops the others, so the harness now waits for them all. We found that by reading, and saw no failure from it.
Three tests went on too early in other ways: one wiped a running node, one killed a canary that had no table yet, and a proxy hung up before the client's `send` had returned.

**One roll call is taken to hear everybody.** It ends at its deadline. Wait for one that does.

**A group is near CTest's limit.** `cluster/renumbering/Renumbering` took 192 of its 300 s, and is now two groups.

**The product's own patience is taken to suffice.** A publish is held for 5 s and waits 10 s for a quorum, and a node that stands still is given up after 10 s. [Five tests](changed-tests.md#the-last-races) now go on past such a limit, or wait for the event itself.

## What we left

These failed in those runs too. Each takes a delay that CI should not have.

- A node whose links lag by 400 ms all the time calls them slow now and then, as it should, and `get` refuses.
- `BesideSlowSentinels` needs its five large values to take under 10 s, and a rise of the level needs every node to answer a roll call within 3 s.

Our first guess was that stalls of the clients would find the most, since the tests of `apply` assert exact lists. They found nothing new.
