# State that grew beside an unfinished large value stopped the daemon

**Found by** an independent test of recent fixes.

**How it showed.** A node had 128 MiB of disk and an unfinished order of 56 MiB, while the state grew to 70 MiB. It exited with "No space left on device" if it was fetching that order late, or was the controller of a paused publisher. If the order was on offer, the node stopped taking entries.

**Cause.** Only whole values gave way. The state waited for an offer, but the log then took no entries, so the offer's message never came. And any staged entry kept an offer from lapsing.

**Fix.** When the log is short of room and no old value can go, the largest unfinished one gives way. The node has not vouched for it, so nobody counts on it. It is fetched again once there is room.
On its controller the publish is refused, and an upload stops writing to a file that has been deleted. Only a staged message that names a value keeps its offer.

**Cost.** The pieces are fetched twice. An upload calls `fstat` for each 64 KiB, which has not been timed.

By reading, a neighbour that runs short of room just between staging a value's message and deciding it may still wait until it is given room. It keeps the value, since that message may have had the early answer. No run has shown this.

**Test.** `LowDisk.GivesUpThePiecesOfAnOrderAndFetchesItOnceThereIsRoom` and `LowDisk.RefusesAPublishWhoseUploadIsUnfinished`.
