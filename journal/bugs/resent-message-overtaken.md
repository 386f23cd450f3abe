# A `ReconnectingPublisher` let a key end on its older value

**How it showed.** A controller took over 5 s to restart. Two values of one key were both acknowledged, and the older had the higher seq.

**Found by** an independent test of the clients.

**Cause.** A recovering controller answered the first value *unknown*, and admitted the second once it was ready. The library then sent the first again.
It guarded against that by sending one message until an answer came, but took a refusal for a sign that the controller was ready. No answer can be such a sign, since a controller may hold one topic alone, or begin to hold later.

**Fix.** The daemon keeps the order. After the new request KeepOrder it hangs up as soon as it has answered *unknown* to a publish that it has not admitted, so nothing behind that publish is read.

**Cost.** One request and one extension in the client protocol. A daemon of 0.2.0 does not know the request, so the libraries send it one message at a time.

**Test.** `test_nothing_overtakes_a_message_that_a_recovering_controller_has_turned_away` and `test_after_keep_order_nothing_is_admitted_behind_a_publish_that_was_not` in `tests/cluster/test_resending.py`.
