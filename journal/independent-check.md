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
