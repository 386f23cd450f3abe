# A controller on a full disk forgot publish ids, and sent retries again

**Found by** a model that had not written the code, in [the fix for full disks](../waiting-for-room.md), before any release.

**How it showed.** A job of root's filled an ext4 past its reserve, so what the daemon deleted gave it no room. After a stop, and a start with room, 30 of 30 retries of acknowledged ids were sent again under new seqs.

**Cause.** The forced trim passed segments with unsaved ids, on the guess that the freed room would take them at once. A hash chain shows the loss of the latest 65,536, but nothing shows that of older ones. A start on a full disk had always had the same flaw.

**Fix.** Neither trim passes unsaved ids. We first spared only a controller's own, since a neighbour's loss shows. But the same model filled all seven disks, and the controller then waited for `forget-ids`. A start now knows that all ids before the scanned end of the log are saved, so those segments can still go.

**Cost.** A controller or a neighbour of one whose log has little more than 64 MiB waits for room.

**Test.** `ArchivedPublishIdsTest.OutliveAFullDisk`.
