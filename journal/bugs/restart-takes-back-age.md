# Each restart of a quiet node took back most of its messages' age

**How it showed.** With `retain_age_s = 16`, a node that was restarted five times still served a message of 28 s.

**Found by** an independent test of storage.

**Cause.** Only the opening of a segment records the clock, and a start counts at most an eighth of the limit since then. A quiet log began no segment, so the time for which it ran was cut short too.

**Fix.** A log with a limit on age begins a segment in each eighth of it, for as long as any segment has entries.

**Cost.** About eight more openings after the last entry. Nothing under the defaults, which have no limit on age.

**Test.** `RetentionTest.RestartsOfAQuietLogTakeBackNoneOfItsAge`.
