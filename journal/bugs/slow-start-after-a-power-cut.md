# A node on an empty disk was once `ready` only 33 s after a power cut

**Found by** the check of the promises, at 55af1fc4. B5 allows 30 s. No message was lost, and the same seed did not show it again.

**What was tried.** We killed all 64 daemons of a 4x4x4 torus while two controllers published, emptied one node's disk, and started them all. The emptied nodes were each controller, a neighbour of each, and four others.
In these eight tries the node was `ready` 5.5 to 6.5 s after the first daemon was started. The logs were short, and kills spare the page cache.

**Cause.** It is not known, and nothing was changed. With no way to repeat it, it has no test.
