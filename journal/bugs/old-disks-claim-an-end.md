# Neighbours on old disks said where a stream ended before they had caught up, and `get` gave a replaced value

**How it showed.** A routing table was acknowledged when just four neighbours had it, and then all nodes were killed. The controller and two of those four stayed down, and the other two came back on
old disks. All 24 nodes gave the table that had been replaced.

**Found by** an independent tester.

**Cause.** A neighbour [counted as silent](ready-without-an-acknowledged-message.md) only if it held an undecided entry, or knew that it had lost its disk. One on an old disk does neither.
It abstained among the acceptors, but still told its tree that the stream ended where its log did.

**Fix.** While a neighbour abstains and has no leader, its tree counts as silent. It still tells of heads and floors, and relays. At first any leader ended the silence, which [was too soon](old-disks-beside-a-leader.md).

**Cost.** After a power cut that the controller does not come back from, no node is `ready` for that source until its neighbours have caught up with each other, although nothing may be missing.
They cannot while two of them are down, or one on a torus with three or five links. On a ring they have no way to talk but through the controller. The remedy is to bring up the controller or those neighbours.
With four or six links, the controller and one neighbour may stay down, and all still become `ready`.

**Test.** `Acknowledged.SoDoTwoOnOldDisksBesideTwoThatAreDown` and `PowerCutWithoutTheController` in `tests/sim/acknowledged_test.cc`.
