# Two takeovers at once left the new owner without keys

**How it showed.** One standby was cut off just after its claim, and another took the topic over. When the first came back, its claim won, and it became the owner with an empty table.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The two claims differed only in their source. `StateDigester` compared them without it, concluded that the copy was over, and refused each copy as unapproved.

**Fix.** The digester no longer infers anything from a term record but the claim for its stamp. See [the renewal's bug](renewal-took-publishes-for-copies.md), which had the same cause.

**Cost.** None.

**Test.** `HandingOver.AClaimWithTheSameNumberAsTheLastTermStillCopiesTheKeys` in `tests/standby`.
