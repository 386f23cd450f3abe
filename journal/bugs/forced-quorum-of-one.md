# A forced quorum of one

## The problem

`force-quorum` chose its size once, from the sentinels that the node heard at that moment. It must be run again after a restart, and a sentinel whose links are not yet up hears only itself.
Its quorum was then one, for as long as half the torus stayed off, while the controller's was six of eight. The two did not overlap.
On 64 daemons, with two of its five live neighbours paused for 0.4 s at a time, such a node denied 10 of 10 keys that had just been acknowledged.

## Options

| | verdict |
|---|---|
| Refuse the command until the node has been connected for a while | Every script that forces a node after its start would need a loop. It also does nothing for sentinels that come back later. Not built. |
| Let the quorum grow with the sentinels that are heard | Needed. But the node would still be fresh on its own word between its first links and its first dates. |
| **Both grow, and keep the consent until a majority of the links have been up for 2.5 s** | Chosen. The same run then denied none. `tests/quorum/forced_quorum_test.cc` has a test for each half. |

## What it costs

A node that is forced at its start is ready 2.5 s later than before. If more than two of the sentinels that it has heard at one time go off, it must be forced again.
A node that is forced while it is cut off with a few others still trusts only those until it hears more, as the command's warning says.
