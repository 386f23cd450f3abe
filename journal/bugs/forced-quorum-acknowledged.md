# A true quorum denied what a forced one had acknowledged

**How it showed.** All but one plane was switched off, and the plane was forced and acknowledged two keys. The returning nodes were `ready` at once, gave a replaced value, and said that the other key had never been published.
If the plane was off when the rest came back, a take-over lost the acknowledged value for good.

**Found by** a model that had not written the code, following the runbook.

**Cause.** The returning sentinels are a true quorum among themselves. If the plane is off they can know nothing of it, and if it is on, two sentinels that are ahead look like two liars. No rule on their side can help.

**Fix.** An acknowledgement rests only on a true quorum. A forced controller sends its messages as before, and forced nodes serve them, but the answer is *unknown*, at once. A retry with the same id is acknowledged once a true quorum has the message.

It is not enough to ask whether the node is forced. The force ends when a true quorum is heard, which may be long before that quorum has caught up, and what is settled never falls.
So a node that has been forced keeps a second `StreamTracker` for each stream, which counts only true quorums. The acks count only those too. `QuorumRecord` reads these, so its file and the entries' notes stay true across a restart.
A value's holders and a topic's owner are still judged by the forced quorum. A large value that was sent under force is therefore not acknowledged in that try, and state waits until the node is fresh again in every stream.

**Cost.** Availability. While a quorum is forced, `publish` exits 1 for all but `--wait early`, rollouts cannot begin, and a `ReconnectingPublisher` tries state until `give_up_after`. Readers on forced nodes may still be given a value that is later lost, as the command's help says.

**Test.** `AfterAnOutage.WhatAForcedQuorumHasSettled…` in `tests/quorum`, and `test_half_a_torus_goes_on…` in `tests/cluster/test_quorum.py`. The latter used to demand the acknowledgement under force. It now demands *unknown*, that the value is served, and the same seq for the retry afterwards.
The simulator's audit of acknowledgements no longer excuses a controller that has been forced.
