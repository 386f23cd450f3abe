# Large values escaped back-pressure in six ways

**Found by** a model that had not written the code, on real daemons with capped links. `toruscast-lab sim --slow-nodes` then showed losses of values in 10 seeds of 120.

**How it showed.** A connected node had a gap in place of an acknowledged large order, in four of the cases although it took twice the declared rate. Nothing counted the loss.

| cause | fix |
|---|---|
| The share of values ignored `retain_age_s`. | A node's share is at most what it takes in a quarter of that time. |
| A controller's restart forgot what it had sent. | A start reads the values that it keeps back into the account. |
| Entries kept half of the declared rate, and turned the log over before a value was paid for. | Once half a window has been logged since, the value gets the whole rate. |
| Each controller may pass its share by one value, and together they passed `retain_value_bytes`. | A node keeps that much for a neighbour that is fetching it. |
| A node fetched no faster than the controller's rate, so short stops added up. | Chunks that most neighbours have long had count half. |
| 2.3 MB of chunks waited ahead of each roll call, and a late chunk was asked for again. A node that was within one value seemed to stand still. | A link's window and the patience follow the time of the replies. A node reports that its fetch gets on. |

`status`, `check` and the metrics now count lost values, and holes that were given up.

**Cost.** Beside a liar, orders above the guaranteed rate can wait until the declared rate has paid for a value, but only on logs that the value would outlast, or just after the controller's start. The first value after a start waits for a roll call, or about a second beside nodes that are off. Our first version waited 10 s for those. A node may keep two values of each source beyond `retain_value_bytes`. A link's first chunks take two more round trips.

**In doubt.** In seed 53, three controllers each send values of a fifth of the log, and one of them restarts every 4 s. A single node that takes twice the declared rate then lost a value. It lacked 10 MB of values when the entries had already used 0.7 of the log, and each start brings a fresh second of the declared rate. Treating what is owed at a start as overdue did not end that, nor did counting a value's use 1.5 times. The seed has passed since [a later fix](busy-nodes-seemed-to-stand-still.md), which may be chance.

**Still open.** On a full disk, an offer that is then abandoned can evict an order that is over 20 s old. The room is needed before anybody knows whether the message will come, and a wait for the neighbours would let two liars stop all large values.

**Test.** `sim_slow_nodes`, `Eviction.SparesAValueThatANeighbourIsFetchingButNotForALiarsSake`, and `Values.ThatTheLogsMayOvertakeGetTheWholeDeclaredRateUntilTheyArePaidFor`. `KnownIssue.AnAbandonedPublishEvictsNoOrder` is expected to fail.
