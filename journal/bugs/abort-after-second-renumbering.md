# No daemon started after a second renumbering

**How it showed.** A former standby's number had been used again and removed. All 27 daemons aborted in `map::at`.

**Found by** an independent test of the operator's tools and the upgrade.

**Cause.** The new controller was a frozen member of the old group from its first version on, so it had no change of that topic to look up.

**Fix.** The member keeps the version at which its first holder left. New histories [cannot use the number again](source-number-used-again.md).

**Cost.** None.

**Test.** `tests/adoption/dropped_source_test.cc`.
