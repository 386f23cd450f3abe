# A node that woke from a pause said `ready`, and `get` gave a value that had been replaced

**How it showed.** In two ways. A node that was stopped in the middle of a turn answered the requests that waited for it from what it knew
before the pause. And a node that woke behind cut cables trusted its old news: after a pause of 20 s, `get` gave the replaced policy until 20.9 s
after its replacement, and `check` said OK.

**Found by** an independent tester.

**Cause.** The daemon read the clock once a turn, so an answer could not see a pause inside the turn. A link's delay counted only the wait for the latest ping,
and a node that is paused sends none. By reading, a suspended machine was worse off still, because the steady clock stands still while it sleeps.

**Fix.** There is now one rule: a link's news is as old as the last ping that it has answered. A link that has answered none, or none for longer than the pings are apart, is slow, and
slow links already keep a node from being `ready`. The daemon reads the clock anew for each `get` and `status`, and adds the time for which the machine was suspended.
We did not move the whole daemon to `CLOCK_BOOTTIME`, because no other timeout needs it.

**Cost.** A new link counts one round trip later. A step reads two more clocks. A hypervisor that hides a pause from every clock of its guest still hides it from the node, for about 2 s.

**Test.** `tests/cluster/test_sleep.py` stops a real daemon inside a turn, with and without a steady clock that stands still. `Staleness.*Wake*` and `StalenessWhileIdle.AfterASuspension*` cover the links.
