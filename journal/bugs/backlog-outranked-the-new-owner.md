# A planned takeover under load took the acknowledged table out of force

**How it showed.** After about half of the takeovers beside a pipelined publisher, every node refused the key until it was published again. There was no fault.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The old owner's last writes were decided after the copy had ended. Their approvals were newer than the copied ones, so the nodes withheld the new owner's values.

**Fix.** A deposed controller marks the end of its writes, and the copy waits for that mark. [The decision](../handing-over.md) has the options.

**Cost.** On a topic that needs approvals, a takeover from a dead owner takes 2 s longer. An owner of release 0.4.0 sets no mark, and costs 2 s, or 10 s if it goes on with other topics.

**Test.** `HandingOver` and `ApprovedChurn` in `tests/standby`. [An owner that is cut off](late-write-of-a-cut-off-owner.md) is still open.
