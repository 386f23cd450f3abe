# Two checks that failed at random

These decisions still stand.

## Forgers that raised no alarm

`forgers_raise_an_alarm` failed once: a node among four forgers delivered nothing, and raised no alarm. For every fourth entry the lab's liars vote for
the truth and spoil their shards. A node stalls at the first entry of each source, so with three sources it sees no forgery at all in one attack of 64.
A script in the simulator confirmed that such a node had no alarm. On real daemons with one source, 9 of 21 attacks stalled at such an entry.

We could have made the liars always forge. But the check was right. Any four true shards rebuild an entry, so a node that has six
and cannot rebuild it has proof that three trees lied, which is more than the budget. The runbook even said that there is an alarm if the trees agree.
So the node now raises one. It does not for five shards, since two liars and a silent tree explain that, and it looks only at the source's own trees.
A compromised controller can raise it alone, since its neighbours confirm the digest of a plain copy and not its shard.

The check now knows both alarms. To accept either for the whole node would have been weaker, since one could have hidden the lack of the other. So it
asks for the right alarm on each source that is stalled.

## MACs that were overtaken

`macs_spare_checks` wanted each node to check under 5% of the signatures of each source, in each count of 200 entries. A MAC has one path, and its entry needs
only the quickest four of six, so the entry wins whenever one process on that path waits for a core. That was a guess. With a counter of the MACs that come late,
it is now shown: in two runs of the suite on a machine with more busy processes than cores, the nodes checked 369 and 1,245 signatures, and
exactly as many MACs were late, at every node. The old check would have failed 3 of 525 counts and 21 of 513, the worst at 30%.

The options were these:

1. *Wait for the MAC.* One paused node would then delay all those behind it, and it would take a new timer. Not built.
2. *Hold the entries back in the test,* by hanging the acceptors' disks until the MACs have arrived. That is deterministic, but it no longer tests MACs under
   steady traffic. Not built.
3. *Loosen the limit.* A second reader had [already refused that](independent-check.md).
4. *Account for every signature check.* We built this. The checks must equal the late MACs, whatever the scheduler does. Both counters are read when no MAC is under way
   for a decided entry. A node used to drop MACs that were over 16 entries late, which the nodes below would have counted as lost. It now passes them on for a whole window.

The account alone would pass a product whose MACs are always late, so something must still limit those. Our first limit was half of each count, and 30% came too near to it.
The second was 5% in each node's best count, and one node's best was 4.4%. The check now holds the median count to 5%, and each node's best count to half. Those two
still depend on the machine, but in the worse run only 4% of the counts were over 5%, where half may be. The old limit for every node is now tested where the
schedule is fixed, in `RestingTorusWithMacs`.

So the new check is stricter about lost and wrong MACs, of which it allows none. It does allow what the old one did not: many late MACs, in a minority of the counts.

A second reader judged that it is therefore not as strict about lateness, and that no limit on lateness on real daemons can be both that strict and free of the scheduler.
Two limits were tightened. Most of each node's counts must now be under half, and not only its best. In `RestingTorusWithMacs` no node checked any signature, so it now allows none.
That also shows that the simulator does not reproduce the lateness of real daemons. A fault in the daemon's own loop that made a third of the MACs late at a few nodes would pass both.

`LoadedTorusWithMacs` therefore applies the old limit as it was: under 5% in each count of 200 entries, for each node and source. It has the suite's three controllers and 300 messages a second,
with and without two faults. Work has a daemon's costs, on 27 cores and on 2, so the pacer's rests and interruptions take part. No node checked a signature in it.
It catches the planted bug `some-macs-are-late`, in which one relay holds back one MAC in twelve. The limits on real daemons would allow that share.
What neither covers is a delay that arises only in `daemon/daemon.cc` or `src/net`, which the simulator does not run, and that stays within those limits.

## Other checks of the kind

We read the other checks for limits that a busy machine can break, and changed none. `box_delays_nobody` limits a lag in seconds, which is why its suite runs alone.
`parity_is_declined` needs one second at one node without parity. `commits_are_asynchronous` needs a hang to meet a path that the daemon chooses by its own timing.
