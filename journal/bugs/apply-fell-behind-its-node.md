# `apply` fell ever further behind on a node that was short of cores

**How it showed.** On 4,096 nodes, `apply` on a starved machine was up to a minute late, and over 100 messages short at the end. Nobody knew whether it was slow or stuck.

**Found by** the lab's readers, in [the runs at full size](../state-at-full-size.md#the-runs-of-e63b880c).

**Cause.** It was slow. Between any two runs it asked its daemon three to five questions, one after the other, and a starved daemon answers only once in a turn.

- Each value cost a question of its own, and a listing of every other controller, in case one of them had the same key.
- The check for revocations and the report to the cursor's witnesses were due 0.1 s after they had been *asked*. With answers that took as long, both were due before every order.
- All sources are listed once a second. Once that took a second, it too came before every run.

So `apply` managed a few runs a second, and the orders piled up. We had blamed the wait for each value's statements, but that ends by itself: a value that has queued for a while has settled.

**Fix.** The questions no longer grow with the runs.

- The reply with a value says whether another source has its key. Only then, or beside a daemon of 0.4.0, are the others listed.
- While a value is awaited, `ValuePrefetcher` asks for the next seven. An early answer is dropped if its key changes, if a revocation takes a step, or after 0.5 s.
- The report to the witnesses is sent without waiting. The check for revocations counts from its answer, and is made only when an order could start.
- While there are runs to get on with, a round of questions is followed by a pause of twice its length, up to 2 s.
- The daemon gives such requests a sixteenth of a long turn, where it gave 0.5 ms of any.

**Measured.** The lab ran 27 nodes with 24 controllers at `pace_us = 20000`, and offered `apply` ten messages a second for 25 s. Its daemon was stopped for 90 ms in every 95, for 22 s. These are single runs on three cores of a busy machine, in seconds.

| typical / slowest 1% | before | after |
|---|--:|--:|
| the last node had a message | 0.2 / 0.4 | 0.2 / 0.5 |
| an order started | 5.1 / 14.9 | 0.7 / 2.7 |
| a value was applied | 6.1 / 14.6 | 1.2 / 2.7 |

Before, the lag grew for as long as the daemon was starved. With 48 nodes on the same cores, `apply` itself waited up to 0.3 s for a core at each start of its program. The slowest 1% then took 9 to 18 s, and had taken 15 to 23.

**What we did not build.** The daemon could answer during its rests, but a starved one hardly rests. A request for many sources at once would have needed a second path for daemons of 0.4.0, which refuse any request that they do not know.

**Cost.** On a node whose last two answers about revocations each took over 0.1 s, an answer lasts as long as the quicker of them took, up to 1 s. A node that is not `ready` still hands over no value, and the orders behind those values wait.

**Test.** `tests/cluster/test_apply_round_trips.py`.
