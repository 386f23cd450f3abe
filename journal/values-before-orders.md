# An order waits for its controller's earlier values

**This stands.**

## The problem

A controller published a routing table and then a launch order. One `apply` that took both topics ran the order first in 23 tries of 23, even with `--serial`, so the job started on the old routes.
`apply` takes orders from the log as soon as they are delivered. It takes state from the node's table, after a listing and once the value has settled. Nothing joined the two.

## The options

| option | verdict |
|---|---|
| Take state from the log as well. | A node that was away would replay old tables, and a gap would need a second path. That is what the reconciler was built to end. |
| Let an order wait until the topic has no key due. | A key that changes all the time would hold every order for good. |
| Let it wait for the keys that a listing shows as changed. | A listing names only each key's newest message. So a value that was published after the order would overtake it, in the usual case of a burst. |
| Record the seq from which each key is owed. | Chosen. |

## The rule

`OwedValues` holds, for one source and topic, the first seq at which each key has changed since its last turn. The subscription gives those seqs exactly, in the same stream as the orders.
After a start, a new connection or a gap it has not seen everything. The first listing then makes each changed key owed from the last seq that was known of it, which after a start is 0.
An order starts only when no key of its source is owed from a lower seq. A turn pays the debt that it began with, so a busy key holds an order for one turn.

- **A value that has been replaced** is never handed over, so the order waits for its replacement. The job then starts on a newer table than its publisher meant, and never on an older one.
- **A value that fails** has had its turn, as an order that fails has. Otherwise one bad table would also block the order that was sent to repair it. `--stop-on-failure` already meant that later orders must not run without the earlier ones, so it holds them until the value succeeds. A key that two controllers both publish counts as a failure.
- **Held orders hold nothing else.** The queue used to chain each serial run to the one before, which would have put the value's turn behind the order that waits for it. One pass over the queue replaces that chain.
- **A topic that has just become state** holds no orders until its own last orders have run, since its values wait for those.
- **With `--count`, an order that has failed before** is not held, since that run is how an operator gives it up, and no value may use up the count.
- **A value on trial** is no message of that key, and holds no order. The rollout's final value does.

## What the first version got wrong

An independent test broke it in four ways within twenty minutes.

- **A take-over** dropped the earlier owner's debts, so its job ran on the table before. Debts are kept by key, so the new owner's turn for that key now pays them.
- **A restart of the daemon** held every order until a listing, which takes a quorum. But on the same stream the subscription names every change, so only a start, a gap or another stream leaves a source unaccounted.
- **A topic that had become state** was taken to have last orders up to the present, so a long backlog was not held at all. Its first value in the log now ends them.
- **A value's turn waited behind an order that waited for a job.** The job that was sent to cancel that one waited for the value, and nothing moved. A turn now waits only for what is running, and for orders that can start.

## What it costs

- An order that follows a value waits for that value to settle, and to be installed. An `apply` without state topics pays nothing.
- Every start hands over every key, so a controller's orders wait for all of its keys then. A site with very many keys that its jobs do not need should give them an `apply` of their own.
- Without a quorum no new value is handed over, so the orders behind one wait too. They used to run, on the old value.

`tests/cluster/test_values_before_orders.py` has the cases, and the random procedures check the rule for every order.
