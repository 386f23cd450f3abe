# Entries that are stranded on a few sentinels

## The problem

A node was not `ready` while it lacked an entry that three sentinels had. So one controller's trouble could spread in two ways.

- Its plane was cut off but for one cable. That cable carried the sentinels' statements, and too few trees for a delivery. Every node outside was unready for as long as the controller published.
- An entry had reached three sentinels and could go no further. Running nodes ignored it after 2 s, but any node that restarted stayed `catching-up`.

## The plane

| option | verdict |
|---|---|
| Heed the three only while the stream moves here | Simplest. But on 16x3x3, eleven planes that get no copies would be `ready`, which `NodesWhoseParentsAreBehindAreNotReady` forbids. |
| Ask for more sentinels than may be off | No count tells the two cases apart. The other five planes of that test have about as many sentinels as one long plane. |
| **Where the stream has stopped, count only those outside the controller's plane** | Chosen. A plane is the largest loss that the rest must outlast. The count is made for each axis, and the lowest holds. |

## The restart

The wait protects against a whole quorum that comes back from one backup while three sentinels know better. That is past the fault model, but to drop the wait would give old values where a node could have known.

A quorum that was restored must have restarted. So each statement now says whether its sentinel has caught up in this run, and eight that have, and that confirm a node's log, end its wait.
Any quorum has an honest member among eight. A sentinel catches up by lacking nothing that three running ones have, or on the word of such eight, so a rolling restart goes through. It first listens for 2.5 s.
This costs a byte in each statement, and one more statement after each start.

## What is left

After a power cut, or a restart of six other sentinels within about 3 s, the nodes that hear the three holders wait until the entry can spread. Bring the controller back, or stop one of the holders.

No rule avoids both that wait and the old values. In one history the entry reaches three sentinels and the power fails. In another it settles and is acknowledged, the power fails before the three have heard so, and all others are restored.
The disks are the same in both. `KnownIssueOfAStrandedEntry` shows the wait, and `Block.NoNodeIsReadyWithoutASettledEntryThatOnlyThreeSentinelsHaveKept` shows what it protects.

## Can `ready` cover every acknowledged order?

Not while the rest stay `ready` beside a plane that is off. An order is acknowledged by the controller and four neighbours, which fit in one plane. If that plane is cut off at that moment, the rest see just what they would had it lost power a moment sooner.
A controller could stop acknowledging once it hears fewer than eight sentinels. That would bound the number of such orders, but not the age of the first, so we did not build it. `--wait settled` is the acknowledgement that `ready` always covers.

## The tests of staleness on a long torus

At 0cfc4eb a node added up the delays along its trees, and so knew that it would be late before a message came. Now it learns that from the sentinels, who speak once a second and whose word crosses the same slow links.
So there is still no bound from the acknowledgement in the first seconds. After them, the worst case is 2,160 ms with 200 ms on each link, and at most 1,680 ms in the others, whose bound is now 2,000 ms.
We guessed that the node samples its own progress too seldom. Sampling every 200 ms in place of 500 left the 2,160 ms as it was.
