# `apply` said nothing of orders that retention had taken

**How it showed.** Retention took three orders that `apply` had not handed over. Their controller had restarted and then sent nothing. `apply` ran on in silence.

**Found by** an independent tester.

**Cause.** A gap was only a count on the source's next message. A restart leaves an empty entry as the newest, so there was no such message.
A subscriber with a list of topics likewise heard of a gap only with the next message on one of them.

**Fix.** A new request, Follow, is a subscription that gets a Gap frame for each stretch of missing messages, as soon as it comes to it. `apply` and `subscribe`
use it, and both libraries pass it to an `on_gap` function. A gap was not made a delivery without a message, because a program that
does not expect one might install an empty table.

**Cost.** A new request and two new replies. Subscribe is as it was, so older clients still work. An older daemon tells a new client that it speaks another version.

**Test.** `QuietController` in `tests/cluster/test_subscriptions.py`, and `RepairTest.TheLastMessagesAreMissingOnlyOnceTheirHoleIsLost`.
