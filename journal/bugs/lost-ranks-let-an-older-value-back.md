# Lost ranks can let an older approved value back (open)

**How it showed.** Two controllers kept a topic that needs approvals. The second had replaced a value, and the topic was then taken from it. When that controller was started on release 0.4.0, every node served the first keeper's older value again. A thief on it can do the same.

There is a second way. If a keeper's ranks are unknown, as after a false stamp, a publisher can send another keeper's last value again with its old approvals. After the revocation of a former keeper only the controller refuses that, so a thief on it can do the same.

**Found by** a model that had not written the code, on real daemons. The second way was found by reading, and is shown in the simulator.

**Cause.** A dropped tree's highest rank is only its own controller's word, which no rule of validity checks. Where there is no such word, the nodes can ask only that a value be published again, and not that it be newer.

**Fix.** None for these two. [Three versions](../one-verdict-on-approvals.md) were built. The one that believed no word withheld whole topics at an upgrade. The first way needs a new level, at which a keeper that loses the topic is frozen like a standby. The second needs a time in the manifest, which later approvals must pass. No rule for [late writes](late-write-of-a-cut-off-owner.md) would close either, since those rules void ranks, and here ranks are lost.

**Cost.** Both need several keepers or a revocation, and a key whose newest change was on the controller that has gone. Publish each such key on a remaining keeper first, which closes both. Removing the controller from the inventory closes the first.

**Tests.** `OneThatHasLeftCannotDenyItsRanks` and `AReplayIsRefusedAfterAFalseStamp` in `tests/standby` are expected to fail.
