# A paused controller acknowledged an order that most nodes had skipped

**Found by** an independent test of [the fix for reimaged controllers](trimmed-order-acknowledged-after-a-reimage.md).

**How it showed.** A controller sent an order just after the quorum was lost, and was paused. The other logs trimmed the order by age. The sentinels came back, skipped it, and settled the next. The controller woke, and acknowledged the retry. That breaks Q1 and U3.

**Cause.** A running controller looked for trims only in an outage that it had seen.

**Fix.** When it has been paused or cut off from its neighbours, it looks for trims among all the messages that it has not seen settle.

**Test.** `AbsentController` in `tests/cluster/test_trimmed_unsettled.py`.
