# A standby that restarted during `take-over --accept-risk` left the topic without an owner

**How it showed.** The standby died while it copied the keys. Once it was back, the topic went on waiting, although a takeover is promised to resume by itself.

**Found by** a review of the takeover's checks, and repeated in the simulator.

**Cause.** The operator's consent was in memory only, so the resumed takeover failed its check of the donor.

**Fix.** The term record holds the consent, from the claim until the term begins. No later takeover inherits it.

**Cost.** The record has a new extension, which 0.2.0 passes over.

**Test.** `Standby.ARestartKeepsTheOperatorsConsentForThatTakeoverAlone` in `tests/standby/takeover_test.cc`.
