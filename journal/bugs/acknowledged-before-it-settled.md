# An order was acknowledged before it had settled

**How it showed.** A controller's plane is cut off, and an order is published. It is acknowledged. The other nodes say `ready` without it, and `check` passes there. A block that is restored from a backup, `force-recovery` and `force-fence` could lose such an order, and use its seq again.

**Found by** an independent test that checked its record of clients' requests against every promise.

**Cause.** An order was acknowledged once the controller and four neighbours had it. Three things cannot all hold: that answer, that no node is `ready` without an acknowledged order, and that a controller which is cut off leaves the others `ready`.

**Fix.** Every publish is acknowledged once it is settled. The early answer is for those who ask for it. The default is turned in the daemon, for old clients, and the clients send AwaitSettled with their first message, for old daemons.

Turning the default alone would have made deliveries wait for answers, or given wrong ones:

| trap | what is done |
|---|---|
| A large order would be held for a quorum's receipts, or refused. Yet a settled entry says nothing of the bytes. | It goes out as before. If receipts are lacking, the value is offered again behind its message, and only the answer waits. Nodes of 0.2.0 take that for a second publish of the same bytes, so it needs no level. Such offers take at most two of the four places. |
| The daemon stopped reading at 4,096 unanswered publishes, for the 10 s until they were *unknown*. | Those that only wait to settle have a window of 16,384. Where answers are in the way, they are *unknown* after 2.5 s without a quorum. |
| A reconnecting publisher sent only its oldest message until that was acknowledged, and tried for a minute. | The daemon says when the first message has gone out, and marks an *unknown* that only lacks the quorum. For an order that answer is final. |
| A controller that was paused or cut off has heard no quorum for long, so it would answer *unknown* a moment before the message settled. | That time does not count. |
| Sentinels that catch up slowly after an outage are heard, and settle a little at a time, so no publish got any answer meanwhile. An independent test of this change found that. | The answer is *unknown* while the stream settles more than 13 s behind. |
| A refusal, and all behind it, waited for a large order's receipts. The same test found that. | The large order is *unknown* after 2.5 s if its answer is in the way. |
| A retry hurried no sentinel, since its entry was closed. | An empty entry follows, unless the last one was awaited. |
| Without a quorum the logs trim as usual. The sentinels then skip the order, the stream settles past it, and its retry would be acknowledged. | The controller saves where an outage began, and which seqs it or three sentinels have trimmed since. It answers *unknown* for them. |
| `--wait applied` gave no results without a quorum, and a publisher that was dropped did not learn that its order was sent. The same test found both. | The *unknown* says so. It names the seq, and the command prints the results before it fails. |
| `end-epoch` would need a quorum. | It asks for the early answer, and waits for over half the nodes, as before. |
| The Slurm example would requeue every job without a quorum. | It goes on once the order is sent, since each node's prolog waits for the order anyway. |

We considered keeping unsettled orders in a reconnecting publisher, and asking again. A caller that waits for each answer would then send one order a minute.

**What it costs.** A publisher that waits for each answer [gets fewer a second](../../docs/design/quorum.md#acks-ack_relay-ack_tally), and the sentinels speak more often. Without a quorum, `publish` fails although the order is delivered. A value that is offered again is read once more on every node.

**Tests.** `tests/cluster/test_acknowledgement.py`, `test_unsettled_orders.py` and `test_trimmed_unsettled.py`, and in `test_large_values.py` the order for which no quorum has room.

## What is left

- When the quorum is lost, one connection can be held up once, for at most 2.5 s and a heartbeat: if it fills a window in that time, or sends a publish that is refused, since answers keep their order. If the sentinels are heard and the stream stalls, that takes up to 15 s.
- The note of trimmed seqs was on the controller's disk alone. It is now [in the stream too](trimmed-order-acknowledged-after-a-reimage.md).
