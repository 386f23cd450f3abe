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
