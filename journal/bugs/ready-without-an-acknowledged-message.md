# After a power cut, every node said `ready` and gave a replaced value while the controller and two neighbours stayed down

**How it showed.** A routing table was acknowledged when just four neighbours had it, and then all nodes were killed. All came back except the controller and two of those four. All 24 said
`ready`, and `get` gave the old table to the end of the run.

**Found by** an independent tester.

**Cause.** A neighbour without its controller told its tree that the stream ended at what it had decided, although it held a later entry. Four such trees made every node `ready`.

**Fix.** An acknowledgement takes four neighbours that say that the entry is committed, so any four trees include two of them. A neighbour that may be one of those now has its tree count as
silent until it has decided the entry ([the rule](../../docs/design/readiness.md)). One that has kept running knows what it has said. One that has
restarted does not, and must assume it of all that it found on its disk or took over from the others. So that it does find the entry, a neighbour that vouches now says "committed" only after its sync.
In the tester's case all 1,256 requests were then refused.

Naming the entry as the head is not enough. Two trees do not make a head, and nodes that are `ready` stand in for the dead trees and reassure each other on the spares.

**A first fix** silenced a neighbour only while it had no leader and found two other trees broken. That left a compromised controller no way to keep nodes unready. But nodes still gave the old value
beside one dead neighbour and one on an old disk, beside two on old disks, and beside a liar while the neighbours could not finish the entry. It also needed a new field in the extent.

**What was not done.** A neighbour could speak again once three others say that they lack the entry. But one of the three may be a liar that helped to acknowledge it. Four such
answers would be safe, and add little, since four trees then make the nodes `ready` anyway.

**Cost.** Nodes may be unready for a source although nothing was acknowledged, because they cannot tell:

- The power fails while an entry is on too few disks, the controller stays down, and the neighbours cannot finish the entry. Two disks are enough, or one if a neighbour stays down too,
  since the others then take it over.
- A compromised controller leaves entries that cannot be finished with three neighbours, and those restart later. With an accomplice two are enough, and it needs no restart if it gives them
  a certificate that only they can check. An honest controller that dies beside one liar can leave three neighbours in the same state, with a message acknowledged.

Other sources still deliver, and answer `get` for topics that this one may not publish, but the node as a whole is `catching-up`. The remedy is to bring the controller back, or to revoke it. A controller that dies in mid-send
while its neighbours keep running costs nothing.

**Test.** `tests/sim/acknowledged_test.cc`, and `HiddenMessage.*` in `tests/sim/crashed_controller_test.cc`. The simulator's storms had demanded that nodes be `ready` beside any compromised controller, and 19 of 800 seeds now failed that. They
still demand delivery, and excuse readiness only where the witnesses, by their own records, leave fewer than a majority of trees that can rule out an acknowledgement. Two scripted tests
had taken `ready` as the sign that a neighbour votes again while entries were unfinished. They now ask that directly.

**Since then,** [readiness rests on the quorum](../readiness.md). That replaces the rule above: nodes are `ready` without a message that is not settled, and the stream is named as stalled.
