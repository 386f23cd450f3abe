# A topic in `state_topics` was not kept, and its acknowledged values went with retention

**How it showed.** A controller with twelve state topics had one without keys replaced by another. It then kept eleven, and said nothing.

**Found by** an independent tester, who attacked the fix that keeps a topic until it is dropped by name.

**Cause.** The twelve places were filled before the topics without keys were given up.

**Fix.** It is done in the other order. If twelve topics with keys really leave no place, a publish on the new one is refused, with advice.

**Cost.** That refusal.

**Test.** `Notary.KeepsANewTopicInThePlaceOfOneWithoutKeysAndOtherwiseRefusesIt`.
