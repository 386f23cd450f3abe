# A topic could not be read if its owner died as a standby left

**How it showed.** The owner was killed just after the change. Every node was `ready`, and `get` said that the owner was taking the topic over.

**Found by** independent tests of revocations and of the operator's tools.

**Cause.** The owner renews its term in two entries, and the topic had no owner between them.

**Fix.** Reads go on while only the holder has claimed above its term. They wait for their entry to be uncontested as before, so a rival's claim still stops them. The two entries stay, since one alone could override a finished takeover.

A renewal that was held up could also outrank a takeover that had never seen it, by the higher source, and take the topic back unasked. A renewal now raises the term's number by one, and a takeover by two.

**Test.** `ReadsGoOnIfTheOwnerDiesHalfway` and `OneThatWasHeldUpDoesNotUndoATakeover` in `tests/standby/renewal_test.cc`.
