# A node with an old config denied a key that a controller had published without keeping it

**How it showed.** One controller keeps a topic as state, and another publishes it without keeping it. `get` then refuses that topic at every node, and says what to mend. One node restarted with a config from before the second controller had the topic.
It said that a key of that controller had not been published.

**Found by** a review of [an earlier fix](config-goes-back.md), which covers a config that lacks the whole controller.

**Cause.** The node notices an entry with a topic that its config does not allow only as that entry arrives. Here it was in the log already. A skipped entry has the same effect. No stamp named the topic, since the controller does not keep it.

**Fix.** A controller's stamp names those of its topics that only other controllers keep. A node whose config lacks that right no longer says that a key of the topic has not been published.

At first the controller took those topics from its config alone. An independent tester showed the same wrong answer when that config did not list the other's `state_topics`, which it need not, and when the topic had been taken out of the list but was still state.
So it now also learns them from the others' stamps, and seals an entry when it does. It names a topic until it keeps it, or loses the right to it.

The node still gives the values of the other controllers, each of which is its own controller's newest. Nobody checks this part of a stamp, so a compromised controller could otherwise stop `get` on every topic.
It could already turn "not published" into a refusal, by stalling its stream.

We did not have nodes remember the topics that their logs have held. That misses skipped entries, and would refuse for ever once a topic has been forgotten on purpose.

**Cost.** The stamp has a third list, which is empty unless a topic has been shared in this way. If the right is taken from a controller that is off, `get` needs `--source` to deny a key until that controller has started again or is deleted.
A stamp has 1,024 bytes, and leaves out the names for which it has no room.

**The rest, and its end.** A controller that had been off since before another began to keep the topic had not named it, so that case stayed open.
The manifest closed it, and replaced the stamp's third list. Every node now learns all rights from the versions, and answers no `get` until a quorum shows that it has the newest.

**Test.** `tests/cluster/test_unkept_publisher.py` plays the case that had stayed open, with a disk from before the publisher had the topic. It passes on 0.2.0 too. `LaterControllerTest` in `tests/cluster/test_state.py` has the others.
