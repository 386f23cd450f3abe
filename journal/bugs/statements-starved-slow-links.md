# The sentinels' statements starved slow links

**Found by** the simulator's tests of slow nodes, once every order waited to settle. It was never released for orders.

**How it showed.** A slow block delivered 310 kB where its test asks for 18 MB. Links of 2 MB/s carried 41% of their rate. A slow node fell 14 MB behind its controller, with logs of 6 MiB, and did not catch up.

**Cause.** After an entry that somebody waits for, each sentinel speaks up to 50 times a second, and every node got all of that. A node that had not seen the entry settle within 60 ms also asked all six neighbours. So the slowest nodes took the most statements.

**Fix.** Only its controller waits for an order. A statement for orders alone is now *interim*, and goes only to neighbours that ask for those. A controller asks while it waits, and a node that is asked in turn asks the one neighbour that feeds it. Once a second each sentinel still makes a statement for everybody, so freshness is as before.

A statement has no room for a new field, and a relay could falsify a mark outside the signature. So the statement's number tells the two kinds apart. Release 0.2.0 needs only that numbers rise, and its subscriptions count as asking for everything.

**Cost.** Other nodes learn up to a second later that an order has settled, as in 0.2.0. Liars on all of a controller's paths to six sentinels can hold its answers for up to a second.

[Acks](../acks.md) have since replaced the interim statements for orders.

**State.** Statements for state still go to every node, since `get` waits for them. Beside 100 state messages a second, a simulated node with 500 kB/s delivered 12% of that, and 36% once it [asked all its neighbours only for a sentinel that had yet to state the entry](../lateness-causes-no-work.md).
That test had one source, and so understated the fault. With 16, whose statements are six times as long, the node delivered nothing at all. Statements took no heed of a link's credit, so they queued for seconds, and the node then took them for overdue and asked all six neighbours.

Each row is one simulated run, and adds to the one before. A cell gives the share of the node's rate that it delivered in each period of two seconds.

| | one source | 16 sources |
|---|--:|--:|
| before | 5, 40, 62, 62 | 4, 0, 0, 0 |
| A node that lags by 0.5 s, or merely asks a neighbour, gets two statements a second | 10, 70, 78, 75 | 4, 0, 0, 0 |
| It gets one a second | not run | 4, 0, 0, 6 |
| So does a link whose bytes have been unread for 0.2 s | 18, 65, 82, 76 | 4, 4, 9, 11 |
| A node that lags asks no other neighbours for state, and a new request on such a link brings no extra statement | 26, 76, 75, 81 | 4, 58, 68, 68 |
| orders in place of state | 34, 72, 79, 81 | 29, 69, 64, 81 |

The receiver alone cannot end it, since the news that it lags waits in the same queue. Its own sign of full links came as late, and changed nothing. A first version slowed all that a lagging node passed on, and so made a healthy node behind it stale. A wish for prompt statements now goes on to the feeder.
An earlier attempt, which paused the subscription, is in [a patch](statements-starved-slow-links.patch). It gave 34% over four seconds with one source, where the last row but one gives 51%.

**Test.** `SlowNode`, `SlowBlock`, `Overload` and `FullLinks` in `tests/sim` now run with the default answer. `tests/quorum/settling_orders_test.cc` counts the signature checks.
