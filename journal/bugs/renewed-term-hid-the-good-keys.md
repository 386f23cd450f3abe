# A takeover from a revoked owner copied nothing, once a standby had left

**How it showed.** A standby was retired after the owner's last good publish. The owner was revoked with that seq. `take-over` exited 0, and the topic was empty.

**Found by** independent tests of revocations and of the operator's tools.

**Cause.** When a member leaves, the owner renews its term, which replaces its term record. That record lay past the good seq and was withheld, so the topic had no holder. A takeover without a holder asked for no consent.

**Fix.** A revoked member with keys in force counts as the holder if no other member can have begun a term since it joined. That rests on the others' claims, and covers a sole owner and a standby that has replaced one.

After more takeovers the only evidence is the withheld record, which a deposed attacker could forge to bring old values back. So `take-over` needs `--accept-risk`, names that member, and copies its good keys. No takeover begins empty without that option while a member has keys in force.

A second record, written when a term begins and never renewed, would settle every case. We did not build it: terms that have begun lack it, and it would take one more of `max_state_keys`.

**Cost.** In that last case the topic cannot be read until the operator has decided.

**Test.** `tests/standby/renewal_test.cc`.
