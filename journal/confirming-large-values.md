# When a large value counts as on a quorum

## The problem

An entry names a large value, and the bytes travel beside the log. So a settled entry says nothing of the bytes, and the nodes give a separate word on them. Three callers read those words, each in its own way.

| caller | what it counted | how we knew |
|---|---|---|
| The settled answer | Words that were under 25 s old, even on a value that the nodes were about to delete | A stress test cut off a controller's plane, let later orders evict a value there, and retried the order. It was acknowledged in 5 of 5 runs, and none of 27 nodes delivered it. |
| The early answer | Words of any age | [Known issue 125](bugs/receipts-outlived-their-offer.md) |
| A take-over | Words of any age, and only before the copy's message | The same |

The retry shows the deeper fault. A word said "I have synced these bytes", and the controller took it for "I will deliver this message". The two agree only if the message follows the offer. A retry's message lies before it.

## The rule

`Outbox::confirm` follows each value from the admission of its message, and `Outgoing::is_on_a_quorum` is the only thing that a caller may ask.

- Words from ahead of the message count for 25 s, and only if the message follows their offer in the log.
- Otherwise the controller offers the value again, and names the message's seq. A node vouches only if it keeps the value for that seq, or has had every value from that seq on since it started. Any other node refuses at once.
- The controller remembers, until it restarts, which values it has seen on a quorum with their settled messages. Their retries need no word once retention has passed them.
- The early answer asks the same of a majority of the neighbours.
- A take-over treats each copy as a publish that must be acknowledged before its term begins. It copies a value again if the nodes refuse.

## The options

None of these was timed, since they differ in what they answer.

| option | verdict |
|---|---|
| The controller refuses a retry whose value it has evicted. | It would pass the stress test. But a controller with a larger limit still has a value that the others have given up, and one with a smaller limit would doubt a good order. |
| A retry brings the value back to life on every node. | Readers have been told of the gap, and `apply` has gone past it. The order would be acknowledged, and still would not run. |
| A sentinel's position ends before the first value that it lacks. | One value that has no room on six sentinels would keep every later order and key of its controller from settling. |
| A node vouches only while it has the value. | The retry of an order that was acknowledged and has since aged out would become *unknown*. |
| The second offer has one more bit, and no seq. | A later order with the same bytes would vouch for the lost one. Jobs often share their bytes. |
| The seq is a new field of the offer. | That takes level 3, and leaves the fault in a cluster at level 2. |
| **The seq's low half is in the ticket.** | Chosen. Release 0.3.0 only compares tickets, and its own never have the highest bit. |

Our first version had no such memory, and also wanted the neighbours' word for a settled answer. Under load on disks of 64 MiB, with 18 restarts in 110 s, it answered *unknown* to the retries of 5 of 20 acknowledged orders. Three restarted neighbours were enough. With both changes, the same load had no *unknown* among 4,440 answers, in one run.

## Costs and limits

- A retry that has to upload its bytes takes two rounds, and each node reads its file once more.
- The retry of an evicted order is *unknown* once the controller and too many sentinels have restarted, or after a forced start. No file records which values a node once had.
- A sentinel on 0.3.0 vouches as before, so the rule is whole only once the roll has ended.
- Publishes of the same bytes under different seqs take turns, since a node has one ticket for each value.

## Tests

`Confirmation` and `LapsedOffer` in tests/blobs, `LargeValueCopy` in tests/standby, and `EvictedOrder` in tests/cluster/test_value_retries.py.
