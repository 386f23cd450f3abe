# The late write of an owner that was cut off takes an approved value out of force (open)

**How it showed.** An owner admitted an approved change just as it was cut off, and never acknowledged it. A standby took the topic over. When the owner came back, every node withheld the key's acknowledged value.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The write is decided when its controller returns, with a newer approval than the new owner's value has. A node cannot tell it from an acknowledged write that a compromised standby has left out of its copy.

**Fixed for a change that comes after the cut.** That was the case which showed it. An owner used to admit changes for 2.5 s after it was cut off, and for as long as most of its neighbours were cut off with it. An owner now admits an approved change only once a quorum has shown, since the change came, that no standby has claimed the topic. One that is cut off sends nothing, so the value stays in force, also through a take-back.

**Cost.** Each approved change of a topic with standbys waits for one more round trip to the sentinels, and such changes are no longer pipelined. Without a quorum they are not sent.

**Open for a change that is under way at the cut.** The owner must be cut off or paused between that answer and the spread of its entry, and stay so for more than 2 s into a takeover. The key is then withheld until it is approved and published again. [The decision on handing over](../handing-over.md#an-owner-that-is-cut-off) has the designs that fail, and what the others would take.

**Tests.** `test_an_owner_that_is_cut_off_sends_no_change…` in `tests/cluster/test_approvals.py`. `HandingOver.AValueOutlastsTheLateWriteOfAnOwnerThatWasCutOff` in `tests/standby` is expected to fail.
