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

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### Publishing

A publish is acknowledged once it is settled, and [a quorum have it whole](../docs/design/quorum.md#what-a-sentinel-vouches-for-publish), on every topic. Delivery does not wait for that. The controller learns it from [the acks](../docs/design/quorum.md#acks-ack_relay-ack_tally), one crossing of the torus after the quorum's disks have the entry.

Without a quorum an order is still sent and delivered. Its answer is *unknown*, and it settles when the sentinels get it. A retry with [the same id](../docs/guide/publish-ids.md) is then acknowledged. `--wait` for nodes still prints them, and then fails too. With `--json`, the *unknown* follows them as the last line. [`--wait applied`](../docs/guide/results.md#without-a-quorum) can succeed.

| the answer is *unknown* once | |
|---|---|
| the controller has heard no quorum for 10 s | Later publishes then get that answer at once. Time in which it was itself paused, or cut off from its neighbours, does not count. |
| it has heard none for 2.5 s, or a large order has lacked receipts for that long, and answers are in the way | A connection has 4,096 publishes or 8 MiB unanswered, or its next publish waits for them, as one does that is to be refused. |
| nothing has settled for 10 to 15 s | The stream is [stalled](../docs/design/readiness.md#what-ready-does-not-say). |
| an order of 13 s ago has not settled | The sentinels are far behind, as after an outage. Later publishes get that answer at once, until they have caught up. |
| the logs have trimmed the order before a quorum had it | The sentinels skip it, so a retry is *unknown* too. The stream records that, so it outlasts the controller's disk. |
| an order settled 2 s ago, or state 10 s ago, and too few sentinels have it whole | They have skipped the order, or have yet to fetch the state. A retry is acknowledged once enough have it. |
| the controller stopped before it had recorded that a quorum had the order, and the logs have trimmed it since | At level 3 that takes restarts of six sentinels too. Nobody can then tell whether they had it. |

### What a sentinel vouches for (`publish`)

A sentinel that has been away skips what the logs have trimmed, so a stream can settle past a message that few nodes ever had. `PublishTracker` therefore asks for more:

- **An order** must lie in the runs of a quorum. A sentinel's *run* is the messages that it has logged without a break, up to its position. A skip or a hole begins a new run, and trimming does not. After a restart the run is the last unbroken range on its disk.
- **State** needs a quorum that have all of that controller's state on disk, as of that message or a later one. A sentinel that has skipped the message counts once it has fetched and saved the state.
- **A large value** also needs a quorum's receipts for its bytes.

At level 2 a statement names no run. Any order or state that was trimmed before it had settled is then *unknown*. With logs of a few MiB, that can happen in a burst without any fault.

The controller records which orders a quorum have had in a file, and in the note of each entry. If an idle stream's last note doubts orders that its log has trimmed, an empty entry brings the note up to date.

## Rare limits

These hold in 0.4.0, beside [the main limits](../docs/limits.md).

- A block that comes back from one backup uses no settled seq again. No node trims or skips a message that has gone out before it has settled, unless it passes `retain_age_s`, or its stream has more unsettled than [its share of the log](../docs/reference/log-format.md).
  It can use an unsettled seq again, and a node that had delivered that raises an alarm and must be emptied. Past two neighbours on old disks, this rests on [one assumption](../docs/design/fault-model.md).
- With six of the 16 sentinels out of reach nothing settles, so no node is `ready`, and publishes are answered *unknown* within 15 s. Orders are still delivered, but a controller that restarts takes `force-recovery`, and an `apply` that starts [may wait](../docs/design/readiness.md).
  `force-quorum`, on each node that is left, lets the rest go on. Both state their risk.
- A reimaged sentinel is `ready` no sooner than 2.5 s after its start. A controller whose round trips to the sentinels take over 2.5 s has no quorum, so it settles nothing, and its restart waits.
- An acknowledgement waits for two syncs in a row, so that it outlasts two power cuts without its controller.
- The retry of an acknowledged order that has left the logs is answered *unknown* if six sentinels have restarted since, and its controller has lost its record. That takes a stop within a second of the answer, or a lost disk.
- While six sentinels lack a value of a controller's state, its new values are answered *unknown*. At level 2 so is whatever the logs have trimmed before it settled, as logs below 26 MiB can in a burst.
- The retry of a large order that retention has passed is answered *unknown* once its controller and six sentinels have restarted.
- Behind a link that suddenly turns very slow, the sentinels' news waits for up to one window of that link. Nodes there can stay `ready` that long without entries that have not settled.
- A node whose clock has jumped, and whose last three challenges of a sentinel corrected nothing, can take 30 s to date that sentinel again.
