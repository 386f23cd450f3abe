# A takeover under a forced quorum erased values that a true quorum had acknowledged

**How it showed.** A standby's plane was forced while the rest was off, and `take-over` exited 0. The plane was then off while the rest was on, and the owner acknowledged two keys. Once all were back, every node gave the replaced value and denied the other key.

**Found by** a model that had not written the code, following the runbook.

**Cause.** [Acknowledgements](forced-quorum-acknowledged.md) count only a true quorum, but a takeover's claim and copy counted the forced one. The two quorums need not share a sentinel.

**Fix.** Under a forced quorum `take-over` is refused before it claims, unless it has `--accept-risk`. A claim from before the force waits for a true quorum, and so do its copy and an owner's acknowledgements.

**Cost.** A forced block takes a topic over only at the operator's risk. For 2.5 s after a force has ended, a topic with standbys acknowledges nothing.

**Test.** `ForcedQuorum` in `tests/standby`.
