# A declared rate, so that two faults cannot slow the others

## The problem

[The backstop](bugs/overload-loses-messages.md) obeyed the single slowest node. With the shipped retention, the liar of `bench/real-orders.toml` held the busiest controller to 64 KiB/s after about 10 s.
So did a disk that hung, for 66 s, and a node that came back from a reboot longer than retention, for 68 s, although its messages were gone already. The benchmarks missed all three, because the lab turned retention off.

With bounded logs, no rule both ignores one node's claim to be slow and loses nothing for a node of any slowness. Something has to say which nodes are faults.

## The options

| option | why not |
|---|---|
| Raise `guaranteed_bytes_per_s`. | It also overrides the pace-setter, so an overloaded cluster would lose messages. |
| Pass over the two slowest nodes. | A burst would drop two honest nodes, and a third would hold everybody as before. |
| Only a declared rate. | A cluster that takes less than it would leave its slightly slower nodes behind, with no fault at all. |
| **A declared rate, and half of the measured capacity under overload.** | Chosen. |

Only the last was built. [The manual](../docs/design/back-pressure.md#the-rule) has the rule.

## What it took

- **More than a minority is always waited for.** A slow half whose reports are stuck looks like an outage to the pace-setter, so only the backstop protects it. The backstops are therefore sorted like the limits.
- **A backstop that does not bind must not cause roll calls.** The controller calls when half of its room is used. Beside a node past its backstop that would be always: 20 rounds a second from each of 40 controllers.
- **The capacity can be measured only by letting go,** and the slow node loses ground meanwhile. A second at full rate in 17 gives a mean of about 55%, which is why the promise says 60% and not a half.
- **Controllers must measure together.** One that measures takes all the room that the others leave, so forty that took turns would keep the cluster full. One that sees the total near the last measurement puts its own off.
  That is capped at three lifetimes, or a liar that kept to 90% of an old, low measurement would make it last for ever.
- **A hiccup is no measurement.** Two seconds in which all nodes stall would measure nearly nothing, and a node that was already behind could then hold everybody to half of that. The first 3 s of an overload do not count.
- **A node that loses ground even at half is let go,** so only a liar that keeps exactly to its backstop gains anything from an overload.

## What went, and what stayed

Two rules went: the wait of 72 s at the default rate, and the note of whether a node had ever moved, which one look at the controller's own floor replaces.
We also deleted the exception for logs under 1 MiB, and had to put it back: nodes that have never reported are waited for at an eighth of a share, which is more than such a log keeps.

We had hoped to delete more. But the waits of 3 and 10 s, the allowance of a node that comes back, and the estimate after a controller's restart are all still needed for a slow half, whose tests lose messages without a backstop. They no longer touch the usual load beside a few faults.

## Not solved

A liar that keeps exactly to its backstop can prolong a true overload. It holds the controllers to a little over half of the capacity, and a load above that keeps their backlog alive, so each measurement finds the cluster full.
A controller cannot tell that from an overload that goes on, beside an honest node of that speed. `check` names the node.

## Rare limits

These hold in 0.4.0, beside [the main limits](../docs/limits.md).

- **A node that cannot take the site's declared rate is a fault,** and can fall past retention. Above that rate one slow or lying node can hold the controllers back, and in a cluster that is overloaded anyway
  a liar can hold them to a little over half of its capacity. `check` on a controller names the node. [Set the rate](../docs/design/back-pressure.md) to what must always flow.
- Back-pressure counts 12 KiB of the log for each entry, so small messages reach its [backstop](../docs/design/back-pressure.md) sooner.
- **Past its capacity it slows its publishers.** Offered 127% of what 48 nodes' links can carry, it [delivered 86% of that capacity](past-results.md#storms-and-a-deep-torus).
  One controller's storm on full links [slows the others](past-results.md#storms-and-a-deep-torus) by more than the target of twice. None of this has been tried on many machines.
- A liar that floods its links with one kind of frame raised the others' p99 to [at most 1.44 times calm](past-results.md#floods-of-each-kind-of-frame) in the median of three runs, and to 1.84 times in the worst run. Those runs are from before flow control, and that code is no longer in the history.
- A node that has just caught up is sure to keep a quiet controller's orders only for the least retention time.
- A node whose cores are held by jobs takes fewer turns, which slows the paths through it. On a kernel without `CONFIG_SCHED_INFO` it does not notice that it lacks cores: set [a longer pace](../docs/guide/pace.md) there.
