# A low `max_entries_per_s` keeps a controller below its `max_bytes_per_s`

This is not fixed.

**How it showed.** At 2 entries a second and a rate of 2,000,000 bytes, a controller sends about 125,000 bytes a second. The document on rates had denied that this could happen.

**Found by** an independent tester.

**Cause.** An entry holds about 64 KiB, so such a pair of rates cannot both be reached.

**Fix.** Three were weighed, and none was built. Larger entries would break every bound on memory. Not counting full entries would let a compromised controller send more entries than
its operator allowed, and would make the least retention time untrue. Refusing such a config would stop nodes at an upgrade, wherever only the limit on entries had been lowered.
[The document is now right](../docs/rate-limits.md#at-the-controller), and `toruscast init` and the controller's daemon name the number of entries that the byte rate needs.

**Cost.** Publishers are slowed to the lower of the two limits. Nothing is lost or refused.

**Test.** `KnownIssue.ALowLimitOnEntriesKeepsAControllerBelowItsLimitOnBytes`, and `Config.WarnsOfALimitOnEntriesThatAlsoCapsTheBytes`.
