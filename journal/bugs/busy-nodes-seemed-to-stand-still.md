# Slow nodes that were busy with one stream seemed to stand still on another

**Found by** a model that had not written the code, on real daemons, in five runs of five.

**How it showed.** Three of 27 nodes took 250 KB a second. One controller sent a burst and was held back. A second then gave the three up after 13 s and flooded, and they skipped.

**Cause.** A slow node works on the oldest stream first, so its position in the second stood still. That controller saw no other progress. It also waited only 3 s for a silent node whose lag lay in another stream.

**Fix.** A node reports whether it has just got on with the caller's stream, or with an older one. A stream that is really stuck comes to be the oldest, and is given up as before. A node that lags on any stream may be silent for 10 s. Both need level 4.

**Cost.** Nodes whose disks hang hold the controllers back for up to 2 s longer.

**Test.** `ThreeSlowNodes.ThatAreBusyWithOneControllersBacklogAreWaitedForByAnother`.
