# Lost ranks let an older approved value back

**How it showed.** Two controllers kept a topic that needs approvals. The second had replaced a value, and the topic was then taken from it. When that controller was started on release 0.4.0, every node served the first keeper's older value again. A thief on it can do the same.

There is a second way. If a keeper's ranks are unknown, as after a false stamp, a publisher can send another keeper's last value again with its old approvals. After the revocation of a former keeper only the controller refuses that, so a thief on it can do the same.

**Found by** a model that had not written the code, on real daemons. The second way was found by reading, and is shown in the simulator.

**Cause.** A dropped tree's highest rank is only its own controller's word, which no rule of validity checks. Where there is no such word, the nodes can ask only that a value be published again, and not that it be newer.

**Fix.** At level 4, each stamp has the highest rank that its controller's trees have had, as `RankMarks`. They follow from the entry and the one before, so the rules of validity check them, also after the topic is dropped and across a fence. Once a tree has gone, the gate gives no value with a lower rank. A thief can neither deny the marks nor raise them. After a false stamp the tree is usually [not lost at all](takeovers-of-approved-topics.md).

[Three earlier versions](../one-verdict-on-approvals.md) rested on the controller's word. We had expected to need a time in the manifest, and to freeze a keeper that loses the topic. The marks need neither.

**Cost.** Each approved topic that a controller has changed takes 44 more bytes in its entries. A controller that has handed on several such topics with long names runs out of room sooner, and then refuses a topic. Once a tree is lost, the withheld keys need new approvals, where their old ones used to do.

**What is left.** The marks cover only changes since the rise to level 4. A controller that has made none since is judged as before.

**Tests.** `OneThatHasLeftCannotDenyItsRanks` and the two tests of a replay in `TwoKeepers`, in `tests/standby`.
