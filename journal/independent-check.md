# Making the outside check able to fail

**The problem.** The independent check had passed a commit, 5244d55, in which a review then found lost
messages and repeated retries. New checks that merely passed would have said as little.

**How we knew that each one bites.** A doctored record shows that a check can judge, but not that its
episode can provoke anything. So the new episodes were also played against 5244d55. Three passed there at first.

- *A controller and a neighbour are killed in mid-send.* The wrong guess was that SIGKILL under load, with two of the
  controller's cables cut, would leave a message half sent. It did not in six trials: a killed process still sends what
  is in its sockets. With the neighbour's own cables cut for its last moments too, 16 nodes of 25 were left short.
- *Rot in old history.* The bits were flipped before any segment was old. The episode now waits for one.
- *A liar widens a gap.* This still passes at 5244d55, since the lab's rogue does not make that lie. Neighbours that
  keep little, and neighbours that stall, stand in for it, so the check shows less than its promise.

**A compromised controller** breaks what most checks assume: that whatever is delivered was sent by a client, and that an
acknowledgement means something. We could have judged such runs with the agreement check alone. Instead the record
names the seqs that the attacker may have chosen and the time for which its answers are void, and every check
holds everywhere else. That way a revocation is also checked for order, durability, ids and state.

**Gaps** cannot be measured in a log that is itself being trimmed. One node therefore keeps everything, and its log is
compared with what its neighbours still hold just after it has skipped.

## MACs, asynchronous commits and the paged index

All three change how a node works and not what it delivers, so the old checks would have passed without ever reaching them.
The suite `data-path`, for one, has its logs in memory and never overwrites. So each new suite first has to show that it got there.

- *Asynchronous commits.* No `status` field says how a commit ran, and the daemon's word would prove little. The preloaded library sees
  the call, but replaces it with a thread of its own. So 24 of the 27 nodes run without the library, and the check watches the kernel's ring of completions move.
  At first five of six hangs seemed to be on a worker's thread. The library kept only the last write that hung, which could be a chore's. With the commit's taking precedence, none of six was.
  Seven rings also stood still just after a blackout. `spare_bytes` counts what the log already holds, so a restarted node may have nothing to overwrite. The documents had not said so, and now do.
- *The index.* The check parses the segments as the format's page describes them. It thereby counts the pages, and damages them and nothing else.
  Random rot would hardly ever hit one. The node then starts beside three paused neighbours, since otherwise a lost entry would be fetched again unnoticed.
  With three controllers and 900 messages a second the suite held, but took 194 s on a busy machine. With two and 400 it gets as many entries behind, and takes 50 s.
- *MACs.* The tree that carries them is not published, but its paths are shortest ones. So a node that has no fault on any shortest path must be spared the
  checks, and some other node must not be. Nodes without a good key checked 100% of the entries, which shows that the counter counts.

**Calm nodes checked more signatures than expected.** The limit of 5% was chosen before the first run, and 47 of 513 counts were over it, the worst at 15%.
The first guess was that the machine was overloaded, but with the other tests stopped it was still 26 of 312. Minutes later the same daemons had none over the limit, so the
machine's state does matter. In every run the share grew with the distance from the controller, and in alternating runs it fell to a third with `pace_us = 1`.
The likely cause is that a MAC has one path and can wait for a turn at each hop, while an entry needs only the quickest four of six.
The limit was left as it was. [The numbers](independent-check-runs.md#macs-asynchronous-commits-and-the-paged-index) are with the results.

*A looser check was proposed, and its second reader refused it.* It allowed 5% over all nodes together, and half for each node and source. The reasons were that a late MAC costs
only CPU, and that the share depends on scheduling. Both are true. But every record that passes the old check passes that one, so it is not as strict, and its total depends on scheduling too.
It would also hide that the share grows with the distance. In one calm run on 11x3x3, with 99 daemons on 32 vCPUs, it was 0.1, 1.0, 2.5, 4.5, 5.5, 7.8 and 11.3% at one to seven hops, and 4.6% in all.
On 16x16x16 the mean distance is twelve hops. So `macs_spare_checks` stayed as it was, until it was [replaced](checks-that-failed-at-random.md).
The simulator's test had allowed a node to check half of the entries. It has no scheduling to allow for, so it now allows none. It fails if one node loses every fifth MAC.

**The old suites needed no change.** The lab's `jam` now commits an entry on a forbidden topic, because acceptors refuse a bad signature, and `revocations` holds as it was.
That left no episode with a badly signed proposal, so `macs` has a controller sign with a key that only its own config lists.
