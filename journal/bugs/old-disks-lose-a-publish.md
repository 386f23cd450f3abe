# An acknowledged publish was lost when a controller's neighbours came back from backups one at a time

**How it showed.** The power failed when just four neighbours had a message, and the controller's machine died. Those four were restored in turn, and all nodes were `ready` before each next one.
The new controller then acknowledged other bytes under the same seq, with no alarm.

**Found by** an independent tester, on 27 real daemons.

**Cause.** A neighbour cannot tell that its disk is old. It said `ready`, and answered the controller, without asking what the other neighbours had staged.

**Fix.** After every start a neighbour abstains, and says `catching-up`, until its disk covers the promises and locks of four of the other five. It fetches and inherits what it lacks.
See [docs/design/consensus.md](../../docs/design/consensus.md#an-acceptor-that-restarts-catch_up-peer_poll), and [the split](old-disks-split.md) for how the rules came about.

**Cost.** A neighbour that restarts beside two dead ones abstains, and the stream stops, until one returns or `force-recovery` is given on that node. With an odd number of links it needs all the others, and on a ring it needs the controller.
In 2,000 seeds of the simulator, the operator had to force a neighbour in 5: after two faults beside one controller, or one on a torus with four links or an odd number. An inherited entry is a lock and no statement, so a message whose holders were restored may wait for its controller's return.

**Test.** `CatchUpTest.AcknowledgedMessagesOutliveTheDisksOfAllWhoHadThem` and `TheyDoSoWhileALiarDeniesThem` fail if no peer has to be covered. The tester's script now finds the message under its seq. In the model it is `disks-in-turn`.
