# An order that comes through two controllers

## The problem

Publish ids belong to one controller. A scheduler that sent an order again through another ran the job twice, and only the dead controller could be asked for the first result.

## The decision

`apply` recognises the copy, by a hash of its topic, id and content. The options that lost were not built.

| question | options | choice |
|---|---|---|
| Who recognises it? | The second controller, each daemon, or `apply`. | `apply`. The second controller may not have the first copy yet, which can even be decided after its controller has died. A daemon would need memory for all nodes' orders, and does not know what has run. |
| When? | As it is read, or at its turn. | At its turn. Otherwise the second controller's later orders would pass a first copy that still waits. |
| What is the window? | A time, or a count. | The latest 65,536 that have run on this node. No clock can shorten it, and other nodes' orders do not. |
| Where? | In the cursor, or beside it. | In two files that are only appended to, of which the older is dropped. The cursor is rewritten for each order. |
| What if the first is still running? | The copy waits, or joins it. | It joins, so it shows as running and makes no long job look stuck. |

The record is synced before the cursor. If a crash comes between the two, the record names an order that is still due, and whichever copy comes first runs.

A publisher with several sockets cannot use ids of the form `after:SEQ:NAME`. It uses plain ids, and remembers for each controller the seq before its first try there. A hung controller is told from a busy one by asking for its status.

## What it costs

An order with an id takes one more `fdatasync` for each save of the cursor. `bench/scheduler ids` ran 63 and 83 orders a second without ids, and 122 and 134 with them, alternately. That was on tmpfs and at a load of over 100, so it shows only noise. **The cost on a real disk has not been measured.**

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/failing-over.md), which has the main rules.

### What runs once

Orders are copies of each other if they have the same topic, id and [content](../docs/guide/publish-ids.md#what-counts-as-the-same-message). On each node, the first whose turn comes runs. The others have its result: `running` while it runs, and then its exit code and error.
So the result can be had from either controller. For an order that a dead controller has acknowledged, send it again, and [ask](../docs/guide/results.md) about the new seq.

**The window is the latest 65,536 orders with an id that this `apply` has run.** Time does not shorten it, and nor do restarts, power cuts or other nodes' orders. Some older ones are still known, so do not use an id again for a new run of the same job.
The records are in `CURSOR.ids` and `CURSOR.ids.old`, which take about 8 MiB each, or 25 MiB if all orders fail with long errors. Move them with the cursor. A new cursor begins without any, and one from a backup has only those of its time.

### The publishers

A reconnecting publisher stays with one controller until that fails, and then turns to the next. It leaves one that hangs after about 3 s, and stays with one that only pushes back. At least one must be there to begin with.

- It gives an id to each message that has none. Your own ids must not have the form `after:SEQ:NAME`, which holds for only one controller.
- There is no order between two controllers. So an order that goes through the second may overtake one that the first has acknowledged, unless it [waits for it](../docs/guide/waiting-for-a-table.md).
- If one controller may have sent a message and the next refuses it, the answer is *unknown*.
