# A publisher that failed over sent a value again

**Found by** a model that had not written the code, with the default settings. Release 0.4.0 has it too.

**How it showed.** An owner hung just after it had sent a value, and its standby took the topic over with that value. Another client read the key and deleted it, and that was acknowledged. The first publisher then sent its unanswered value through the new owner, and the key came back. Planned take-overs alone had 4 of 146 values written twice. And where two controllers kept a topic without standbys, one restart moved later writes to the other, so that a deletion deleted nothing.

**Cause.** `ReconnectingPublisher` sent every unanswered message through the next controller. Ids stay with their controller, and only `apply` knows a copy, and only that of an order.

**Fix.** In both libraries, a value that one controller may have admitted goes through no other. While the first is still the owner, the publisher waits for it as before, and so gets the first seq after a restart. Otherwise the answer is *unknown*, also for a later call with the same id. A topic that several keep goes only through the first of them in the list of sockets. The first version took a topic for state if any controller kept it so, and another model found that this stopped orders from failing over.

**Cost.** The caller must read the key after a take-over, as the guide on standbys already said. A socket that has never answered may be a keeper of a shared topic, so values of that topic do not go past it.

**Tests.** `test_a_value_that_one_controller_may_have_sent_goes_through_no_other` and `test_a_topic_that_both_keep_stays_with_the_first`, in C++ and Python.
