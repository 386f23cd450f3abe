# Checking the promises of 0.4.0

**The problem.** [The independent check](../tests/independent/README.md) judged 86 promises, all from before 0.4.0. A list that was drawn up again from the requirements, the manual and the changelog had 13 more. And P1 and P2 had no verdict, because their suite no longer finished.

The model that extended the check had written none of the product. It read the product's code to find out how to reach the bulk path, and to explain failures. It added one option to the lab's rogue, `--approvals-needed`.

## What is new

| suite | promises | cases in one run |
|---|---|---|
| `jobs` | J1 to J5, S8, A6, C10 | 3,157 runs of jobs, 65 of them or their results through two controllers, 572 behind a table, and 3,394 results |
| `approvals` | X7, X8 | 170 flawed changes, and 3,397 values that were read or handed over |
| `transport`, `bulk` | D10, M7, C10, and Q1 by receipts | 5 deceived nodes, 672 publishes while one sentinel too many had a hung disk, and 59,052 origins |
| `skips` | D9, and D7 with the shipped `skip_gaps` | 4 skips |

`planted.py` changes a real record in one way at a time, such as by a second run of a job, or by tables that end 0.2 s later. The check that each error is meant for must find it. The unit test plants the same errors in a made-up record.

## What it found

No message was lost, repeated or wrong, and no job ran twice or early.

- [A liar hides a corrupting cable](bugs/liar-hides-a-corrupting-cable.md) from two commands. That is new.
- [Known issue 102](bugs/plane-strands-an-entry.md) made a take-over time out in `upgrade`. Six nodes outside the plane had the owner's seq 549 and were ready, and twelve had 545. The check now reports just that case apart, as expected to fail.

## Where the check itself was wrong

| what happened | the cause | now |
|---|---|---|
| `backstop` did not finish. | Its tables compress to a sixteenth, and back-pressure has come to count stored bytes. At 300 a second, the backstop of 1 GiB was over ten minutes away. | The logs keep 192 MiB, so the backstop is 60 MiB. The load and the limits are the same, and it takes 78 s. |
| After a flood of frames, one link stayed down for 26 s, and once for over 30 s. | It was the only one of the flooder's links that had the check's proxy. The proxy hid the reset behind the frames that the throttled neighbour had yet to read. The direct links were back in 0.2 s. | The proxy passes a reset on. 29 floods in a row then held. |
| After the flood `rows-wanted`, no node became ready. | That rogue signs a false stamp, and the nodes then [wait for a revocation](bugs/ready-without-state.md). The episode had passed whenever the rogue was still recovering. | The rogue's own stream stays mute. |
| A node among four forgers delivered new, true messages. | The lab's liars vote truly for every fourth entry, and on the bulk path that decides all before it. In 22 episodes, a stream moved on in 11 cases, and always stopped at such an entry. | Only that is excused. |
| `history` said that a node had dropped 32 intact messages. | Two episodes of rot came in a row, so the first was judged by a log that had the second's six flips, and just six new holes. | The log is read between them. |
| A thief that needed no approvals at all proved nothing. | It stayed `recovering`, and so sent nothing. | The thief is content with one approval, and the check demands its neighbours' alarm. |
| `check` seemed to warn of every interruption. | It was warning of liars, and prints only its worst reason. | `status` must name the interruption too. |

## The runs

Seed 804417 played the older suites on the release as it stood before its last changes, two or three at a time on eight cores. Besides the above, they held. `index` needs over 6 GB, and held when it had room. `spares` and `data-path` filled their 6 GB, and so had no verdict there.

Seed 273190 gave [the table of the promises](independent-check-latest.md). Three of its tries failed:

- `history`, for the two episodes of rot above. The same seed held once the check was mended.
- `backstop`, which must have free cores, shared eight with two other suites on a machine with a load average of 130. It missed both rates. The publisher itself was sending as few as 10 messages a second, each was answered in about half a second, and even `status` took 0.3 s. Alone on those cores, the same seed and programs held.
- `spares` did not begin on other crowded cores at that time, because `check --without` gave no forecast that was free of other faults within 30 s. On eight cores of its own, the same seed and programs began and held.

On eight cores, three at a time, a suite took one to four minutes, and `spares` over six. `all.py` has not been timed on 32 cores since it got these suites.

## What it still does not try

[The manual](../docs/development/promises.md#what-it-does-not-show) has the list. Beyond that, a sentinel's receipt is tried only against hung disks, and not after a skip. No job is run on a host that has lost its cursor. Replays of approvals come only through an honest controller, because the lab has no rogue that ignores their age.
