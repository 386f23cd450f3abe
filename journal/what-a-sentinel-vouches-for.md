# A sentinel vouches only for what it has whole

**The problem.** A sentinel's position said how far it had come, and the controller took that for all before it. But a sentinel that has been away skips what the logs have trimmed. The controller guessed at such skips from trims and outages, and the guess had four holes:

| wrong answer | how we knew | cause |
|---|---|---|
| State was acknowledged that no quorum had. When the controller's plane then failed, no other node was ready. | A stress test with 3,000 keys, in 5 runs of 5 | State was exempt from the guess, since sentinels fetch it after a skip. They stated their position before they had. |
| Retries of 13 to 22 of 200 acknowledged orders were *unknown* after a clean restart. | The same test's second script, in 4 runs of 4 | The last entry's note said what was unsettled when it was sealed, and nothing updated it. |
| An order was acknowledged after a short outage, if the controller's log was below 26 MiB. | [Its page](bugs/trimmed-order-acknowledged-after-a-short-outage.md) | The guess was switched off for short logs. |
| A seeded controller acknowledged a skipped order at level 1. | [Its page](bugs/trimmed-order-acknowledged-after-a-reimage.md) | Only a file knew. |

The simulator could find none of them. Its client had a rule of its own for acknowledgements, and its controllers wrote no notes.

**The decision.** From level 3 on, a position also says where the sentinel's unbroken run begins, and whether it lacks state. An order needs the runs of a quorum, and state needs a quorum that lack none. `PublishTracker` is the one place that says so, and the daemon and the simulator both run it. The simulator holds each acknowledgement against what the sentinels' disks have had.

| option | verdict |
|---|---|
| Hold a sentinel's position back while it lacks state | It needs no format, but a value that is damaged on six sentinels would stop that controller's orders from settling. Not built. |
| Runs alone, with no memory at the controller | A restart cuts a run back to what the log holds. After a roll, every retry of a trimmed order would be *unknown*. Not built. |
| Sentinels save the starts of their runs | That is a new format for the log, and reimaged sentinels would still forget. Not built. |
| **Runs, and the controller records what they have shown** | Chosen. The file and the note existed, and level 2 needs them anyway. |
| An empty entry after every burst, to update the note | It costs every node an entry for each burst. So one is sealed only if the log has trimmed what the last note doubts. |

**Wrong guesses.**

- We took the file for enough. The simulator's `Retry` test, once it ran the real rule, got 1,549 of 2,149 acknowledgements: it restarts every node and empties the controller's disk. The empty entry brought that to 2,149.
- The design had two outcomes for a settled order: eleven runs contain it, or six begin after it. With five that begin after it and one dead sentinel, neither comes. So the answer is *unknown* after a wait, and the doubt ends if the missing word arrives later. We first waited 10 s, which broke the simulator's bound of 2.5 s for an answer in seed 883. Each running sentinel speaks once a second, so an order now waits for 1.25 to 2.25 s.
- We first packed a pending publish into one word, with 47 bits of seq where there had been 48. Forced starts can take a seq to 2^52, so both were too few. It now takes two words.
- We forgot that a take-over is an answer too. An independent test had one succeed while the sentinels still fetched the copied keys, in 2 runs of 2. At level 3 a standby now writes the record that begins its term only once a quorum have the copy, and reports success once they have that record too. To delay only the report would have left a table that nobody else has as the one to copy. At level 2 no sentinel says what it lacks. So there the standby waits until the copy has settled, and makes it again if the logs had trimmed any of it first.

**Cost.** A position grows by one varint. A controller writes its small file once a second while its stream moves. At level 2, state that was trimmed before it settled is *unknown* even after the sentinels have fetched it, and short logs can give *unknown* in a burst. No speed was measured.

**What is left.** The simulator's client sends no large values, so its check does not cover their receipts. Readers such as `get` still go by what is settled, and not by what a quorum have whole.

**Tests.** `Runs` in `tests/quorum`, `WholeOnAQuorum` in `tests/sim` and `SkippedCopy` in `tests/standby`, with five planted bugs, and `tests/cluster/test_trimmed_unsettled.py` at both levels.
