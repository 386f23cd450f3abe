# Publishes during an owner's renewal were acknowledged and withheld

**How it showed.** A standby was taken out of the inventory while approved publishes were pipelined. Of 310, between 10 and 23 were acknowledged and then withheld for good. A publish without approvals was acknowledged too.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The owner renews its term when a member leaves. `StateDigester` inferred from the claim that a takeover was under way, and took every message for a copy until the term began. It ignored the clients' approvals, wrote unsigned records, and lifted their limit on keys.

**Fix.** Each publish says who makes it, as `PublishedBy`, and the digester judges by that alone. The inferred flag is gone.

**Cost.** None.

**Test.** `ApprovedChurn` in `tests/standby/churn_test.cc` pipelines approved and unapproved writes through renewals and takeovers, with no key to spare. All its eight seeds failed before the fix.
