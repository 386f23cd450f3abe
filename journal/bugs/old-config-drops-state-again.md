# A config from the time that a topic was dropped erased its state again, after it had been put back

**How it showed.** In a test, a topic was dropped, made state again, and published. The controller then started with the config of the drop, as after a restore from a backup, and every node deleted the new keys.

**Found by** an independent tester, by reading.

**Cause.** `drop_state_topics` did not say which time as state it was meant to end.

**Fix.** `drop_state_at_entry` says so, and a topic that has been kept only since a later entry stays. A topic that has been kept from entry 1 cannot have been dropped before, and does not need it.

We also looked at the opposite case, an old config that makes a dropped topic state again. No old value came back, in `get` or in `apply`: the topic is kept only from that start on.

**Cost.** One more setting, to drop a topic that was added later. `init` and the daemon say so when it is missing.

**Test.** `test_a_config_from_an_earlier_drop_does_not_drop_the_topic_again` in `tests/cluster/test_state.py`.

## The same through `retired_topics`

**How it showed.** A topic was retired, brought back as state, and published. The controller then started with the config of the retirement, and every node deleted the keys.

**Cause.** The guard covered only `drop_state_topics`. The config of a retirement's first step has no `last_seq`, so it is the same as that of a second retirement.

**Fix.** A retirement drops keys on the same terms as `drop_state_topics`. In doubt the controller refuses new messages on the topic, and goes on stamping its keys. Those are still its newest values, so a node whose config
has the topic answers as it did before, and so does one whose config has retired it without a `last_seq`. With a `last_seq` there is no doubt, and the controller drops the keys unless one is newer.
That came second: an independent tester showed that keys which outlasted the topic's place in the configs kept every node unready.

Reading showed that a topic which is kept from entry 1 can have been dropped before after all, if the controller had sent no message by then. So until its first message a controller now names in its stamp every topic that its config
drops or retires, and such a topic is kept only from the entry at which it comes back.

**Cost.** To retire a topic that became state later takes `drop_state_at_entry`, or its keys stay until the retirement has its `last_seq`. `init` and the daemon warn of that.
A topic that comes back before the controller's first message no longer has `get` say for certain that a key was never published.

**Test.** `test_a_config_from_its_retirement_does_not_drop_a_topic_that_was_brought_back` in `tests/cluster/test_state.py`, and `Notary.ARetirementWithItsLastSeqDropsKeysThatAreNoNewer` and the two `Notary.AnOldConfig…` tests in `tests/state/keeper_test.cc`.

A tester found that this fix could mark a topic as retired state although none of its messages had been state, so that `apply` passed over its orders. The names that are kept only until the first message are now forgotten
before a retirement is marked (`Notary.DoesNotNameARetiredTopicOfWhichNoMessageWasState`). And like `get`, `apply` counts the keys that a retirement without its `last_seq` has left in place.
