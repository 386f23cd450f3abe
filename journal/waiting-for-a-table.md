# A job that waits for a table

## The problem

A table went through one controller and a job through another. With an installer that took 0.3 s, ten jobs of ten ran on the old table. `apply` already held an order for its own controller's earlier values, but knew nothing of other controllers, or of another `apply`.

## The decision

The order carries only sources and seqs, 12 bytes each. `apply` holds it in an `OrderGate` before its queue, and asks its daemon about each of them. The daemon already has every program's results.
Once the gate lets go, the order is subject to the older rule like any other. None of the options that lost was built.

| question | options | choice |
|---|---|---|
| Who finds the message's key? | The controller, which would put it into the order, or each node. | Each node: from its log, its table, or its results. A transaction has 64 keys, which would take kilobytes in every job. The price is that a node fails the job if the message was replaced and trimmed before the node had run it. |
| Is a saved success enough? | Yes, or only one from the program's present process. | Only the latter. Results outlast a reboot and routes do not, so the first would start jobs on no table at each boot. The results file marks older results by writing them under another run, which needs no new format. |
| What if the result was dropped for room? | Fail the job, or have `apply` say up to which seq it holds every value. | The second. A key that changes 20 times a second pushes a quiet table's result out in four minutes. |
| Does a held order keep its place? | Yes, or only among its controller's orders with its key. | The second. In the queue, where orders of all controllers wait by key, a job could wait for an order that stood behind it. |
| What if held orders fill the queue? | Stop reading, or drop their data and read it again. | The second, since the awaited order may lie further on in the log. |
| How does `apply` learn the answer? | A standing request, or polling. | Polling, after a twentieth of the wait so far, from 2 to 250 ms. The daemon then keeps nothing. |

The controller refuses a seq that it does not have. So every order waits for messages that are older than itself, and there is no cycle.

The first version called a value void whenever its controller was revoked. That was wrong for a value which a new owner had copied before.

## What it costs

`bench/scheduler after` publishes 100 jobs of each kind from Python, alternately, with the table installed. This is one run on a crowded machine, with the time until the job starts.

| job | p50 without, ms | p50 with `after`, ms |
|---|--:|--:|
| 100 bytes | 24.0 | 26.7 |
| 60,000 bytes | 24.4 | 24.5 |
| 1 MiB | 75.9 | 78.9 |

## Chosen keys

With a key for each node, every node ran its program for all of them. `--key` and `--prefix` are applied in the daemon, to the listing, to the subscription and to what a program owes results for. A filter in `apply` alone would have fetched every value to learn its key.
A prefix has no index, which would cost memory on every node, so the daemon goes through the table once at each start.

Without a filter, a new key waited behind all old ones. A class of "live" keys does not help, because the old ones may have been published a moment before. So while over 64 are due, turns alternate between the oldest and the newest.

`bench/scheduler keys --keys 100000`, in one run on the same machine:

| `apply` | the last key after the start, ms | a change after its publish, p50 ms |
|---|--:|--:|
| `--key` | 91 | 51 |
| `--prefix` | 596 | 53 |
| all keys | 5,596 | 74 |

Without a filter, the slowest of the 20 changes took seconds. The likely cause is that a new cursor's subscription first goes through the 100,000 old messages, but that was not measured.
