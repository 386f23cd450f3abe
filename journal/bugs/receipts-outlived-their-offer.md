# A paused controller acknowledged a value that the nodes had deleted

**Found by** an independent test of recent fixes. No release had it.

**How it showed.** A controller was paused for 35 s as the last receipts arrived. Its offer lapsed, and another controller's value took the room on all eight other nodes. It resumed, and acknowledged the publish of state that only it had.

**Cause.** Since [offers lapse](dead-controllers-offer.md), a node's word holds only for 30 s, but the controller counted it for ever.

**Fix.** A receipt counts towards an acknowledgement for 25 s from the first offer. A publish that is still unanswered then collects new ones, as an order does whose message has gone ahead. Those follow the message, which keeps the value.
A controller that has been paused for 15 s also offers its values under a new ticket, so that it sends no message on the strength of old words.

A second reader found that this covers neither the early answer, nor the copies of a take-over, nor a controller of 0.2.0. So a value that a node has vouched for no longer gives way to other values or to retention.
That reader also found that new values could take the place which a second round needs. It is now kept free.

A node whose log is short of room still deletes such a value, since it would otherwise stop. So the early answer and a take-over could count words that no longer held, which was known issue 125.
All three now ask [one function](../confirming-large-values.md). We had thought that a second round for the early answer would need a quorum of the sentinels, but it needs only the neighbours.

**Cost.** A publish that takes over 25 s waits for a second round of receipts, for which each node reads its file once more. That has not been timed.

**Test.** `LapsedOffer.HasNoReceiptsThatItsPausedControllerCounts`, `LapsedOffer.IsMadeAgainIfItsMessageIsStillUnanswered`, `LapsedOffer.GetsTheEarlyAnswerOnlyOnceTheNeighboursHaveItAgain` and `LargeValueCopy`.
