# Controllers that never answered

Four of 300,000 fresh seeds at 5244d55 ended with a controller that never answered its client. Three
of them had no fault left. None delivered a wrong value. The traces showed two deadlocks, with one
mistake in common: the code assumed that a neighbour holds every entry below its own tip.

| seed | shape | cause | passes with fix 1 alone | with fix 2 alone |
|---|---|---|---|---|
| 5116860 | 2x2x2 | 1 | yes | no |
| 5280962 | 4x3x3 | 1 | yes | no |
| 5023234 | 3x3 | 2 | no | yes |
| 5044465 | ring of 4 | 2 | no | yes |

A change to the code can make a seed pass merely by changing its story. So each patched trace was
compared with the failing one. Two were the same up to the stall. In the other two the fix took
effect at an earlier occurrence of the same stall, so they were run again with the fix switched on
only after the last fault had ended, and passed too.

## 1. The best chain has a hole

A recovering controller counts a neighbour's answer only once it holds a chain at least as good. It
fetched each chain backwards, from that neighbour alone. In 5116860 one neighbour had entries 11 to
13, and had lost entry 10 to disk damage. Another had 10 to 12. The controller received all four
entries, and still waited for the first neighbour to send entry 10. That neighbour could not refill
its hole, because too few trees carried the entry until the controller sent it again.

**The rule that was missing:** an entry is identified by its hash, so any neighbour may supply any
entry of any chain. `Recovery` now extends each chain with what the others have sent.

Ignoring the answer of a neighbour with a hole would not do. Its answer is needed whenever another
neighbour is down or has lost its disk, and its tip may be the only honest record of a chosen entry.

## 2. A neighbour skips past the controller's log

The trees can decide an entry before the controller has heard that a majority staged it. With short
retention they can even trim it. A neighbour that was down then skips to an entry that the controller
has not logged, and which therefore comes on the controller's link only as a proposal. The neighbour
staged only what followed an entry that it held, so it waited for the trees to decide that one. With
another neighbour down, the trees needed its vote, and so did the controller.

**The rule that was missing:** a neighbour can always accept a proposal for the next entry that it
needs. It now drops the proposals that it has skipped, and begins a new staged chain with the first
entry after the gap. The log used to drop such a chain when it was opened, and now keeps it.

An earlier fix had the controller send everything again after a skip. That helps only if the
controller can log the entry without this neighbour.

Voting for the entry without staging it would have been a smaller change. But then a delivered entry
might be on too few disks for the next recovery to find it. Staging it without its predecessor is
safe: the leader's chain contains every chosen entry, and recovery does not count a tip until it
holds a chain at least as good.

## The tests

`tests/sim/stalled_controller_test.cc` has a script for each. The first versions of both passed
without the fixes. In one, a power cut let a hanging write through, and the extra copy healed the
hole. In the other, the late neighbour had missed nothing that the controller had logged, so it
staged the whole chain before it skipped.

The first script lost its point again when restarted acceptors began to inherit each other's locks.
The others fetched the best chain, and could then send all of it, so the test passed with fix 1 taken
out. Now they catch up before the neighbour with the hole is back, and the script asserts that it alone
has the last entry. It fails again without fix 1.
