# A damaged entry was given up if the version that added its controller was damaged too

**Found by** an independent test of the log.

**How it showed.** One bit was flipped in an entry and one in `manifest-2`. The node told its readers of a gap, though all its neighbours had the entry.

**Cause.** At its start a node gave up the holes of every source that its manifest lacked, and it had yet to fetch that version again.

**Fix.** It spares a source whose entries name a later version than its own. Waiting for a quorum instead was tried first, and kept a lone node from giving up the holes of a controller that was truly gone.

**Cost.** None.

**Test.** `tests/cluster/test_double_damage.py`.
