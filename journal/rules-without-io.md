# The rules for clients leave the daemon

## The problem

The simulator ran the protocol and the rule that answers a publish, but its client sent no large values and read no keys. Those rules lay in `src/daemon`, between calls to sockets, so only real daemons in real time could test them.
The daemon also reached through the replica to its inner parts at 234 places. That is the number of calls in `src/daemon` to `log()`, `node()`, `keeper()` and the fifteen other accessors of parts.

## What moved

| rule | its home | who runs it |
|---|---|---|
| Whether a publish is admitted | `publish::PublishGate` | the daemon, and the simulator's clients of large values |
| When a large value is read, sent, and followed by its message | `publish::ValuePublish` | both |
| `get` | `read::GetRequests` | both |
| Snapshots | `src/read` | the daemon |
| Waiting orders, and what `apply` is told of the streams | `src/read` | both |
| Whether a subscriber's message is withheld | `read::MessageJudge` | both |
| How the log, the state and the large values share the disk | `DiskBudget` | both |
| Replacing a file | `log/replace_file` in the data folder, and `config/files` elsewhere | both |

That left 127 such calls, and `src/daemon` went from 9,663 lines to 8,053. Most of the rest are the status, the loop, and the requests about results.
We could have hidden them behind forwarding methods, which would lower the count and move no rule.

## Large values and reads in the seeds

We first thought of mixing large values into every storm. That would have shifted every event of every seed, and so have spoilt the seeds that are kept for a known wait or a planted bug.
They are a last episode instead, and their disks draw random numbers of their own. On 100 seeds that added 6% to the frames and 12% to the CPU time. A profile of the simulator is flat, so we found nothing to win that back from.

The faults that the seeds already had seldom part a value from its message, since they stop a node's log and its files together. So the episode also hangs only the files of large values, for longer than the second that an order waits for the sentinels.

| planted bug | the first seed that caught it |
|---|--:|
| A message goes out ahead of its value. | 0 |
| A value is acknowledged once its message has settled. | 78 |
| A key is denied on statements from before the question. | 59 |

The last of these got through 100 seeds while we only asked nodes that had just come back, most of which refuse to answer. It takes a node that is ready and 50 ms late, so the episode now makes one.

The seeds found no false acknowledgement and no wrong value. They did find that a node sent a large value's receipts to a link whose queue was full, which it no longer does. Requests for chunks do so by design, and the check allows as many as can be under way.

In 5,600 runs of this episode alone, one failed. A block of nodes had lost 13 of the 18 disks, which left too few sound sentinels to end the others' doubts, and the nodes rightly waited for `force-quorum`. The episode now keeps within that limit. The earlier storms of a seed can still pass it.
A later run failed because the ledger took an offer for being on every node while it was still on its way. An offer has no seq, and the calm had waited only for seqs.

## `apply` in the simulator

Only real daemons in real time could test `apply`, and eight of the ten wrong answers that were then known concerned it or the rule for publishes. It blocks on the client library, reads the clock at some 40 places, and forks.

| way | why, or why not |
|---|---|
| Rewrite it as a state machine without I/O. | Its 6,000 lines rely on blocking calls, with chores inside the waits. A rewrite would have tested new code, and risked the old. |
| Replace the clock and `poll` when linking. | It changes nothing in the product, but no reader of the code could see the seam. |
| Give it two interfaces and a thread. | We chose this. `client::Env` is the clock, `connect` and `poll`, and `ProcessRunner` starts programs. |

The thread of `apply` and the simulator's take turns, and time passes only in the simulator's. The sockets and the cursor's folder are real, so the client library, the frames and the cursor's format are tested too. Both act at once, and so a seed replays exactly.
On the node's side the seeds run the daemon's `Subscription` and `ApplierConnection` and the rules of `src/read`. The first two took the daemon's `Core`, and now take a `LogFeed` and the `Replica`. `Session` itself is not run, since it needs the rest of the `Core`.

To kill `apply` with an exception would have run its destructors, which report to the daemon, and could not be done from within one of them. Instead it is cut off from everything and left to exit, and its folder is then put back as it was.

`ApplyAudit` knows the ledger, what the program was given, and what `apply` said and reported. It checks that an order is exact, runs at most once, keeps its place, follows its controller's values and waits for `--after`. When the faults end, each order must have run or been named with a true cause, each result must have reached the node, and the program must hold each newest value.

These are seeds of their own, so the other seeds' fingerprints are as they were. The first 250 found three bugs: [two that let an order run early](bugs/order-ran-before-an-earlier-value.md), and [one that held a job](bugs/early-mark-was-forgotten.md). `tests/planted` has those and five more, with a seed for each.
With the three mended, seeds 0 to 2,699 passed. They ran 242,236 orders, beside 2,995 restores and 1,012 revocations, and took about 0.9 s of CPU each. CI plays the first 100.

The seeds leave out rollouts, large values, deletions, standbys, changes of topics, renumbering, `--stop-on-failure`, liars, and a power cut that tears the files beside the cursor. Tests on real daemons cover those, apart from the last.

## One statement for each nonce

An Ed25519 seal derives its nonce from a seed, because the statement depends on the nonce. Two statements under one seed would reveal the key, and any caller could once pass both.
A random nonce would have ruled that out too, but a controller must make the same entry each time that it signs one header. So `sign_committed` is private, and `Signer::seal` derives the seed and the statement from the same arguments. The signatures are the same bytes as before.
What remains is that the node key must sign deterministically, which is checked when the two keys are joined.
