# A node with an old config denied a key, and hid a rival, if it had missed the entries that held them

**How it showed.** A second controller was given a state topic while a node was away. That node came back with its old config, after retention had passed those entries. It said that an acknowledged key had never been published,
and answered for a key that two controllers had. After `skip-gap` it was `ready`, and went on doing both.

**Found by** an independent tester, in [an earlier fix](old-config-denies-a-key.md).

**Cause.** The node noticed its old config only while its very next entry had the topic.

**Fix.** A node whose table has keys of a topic that its config does not give that controller refuses the topic, and is not `ready`. Witnesses vouch for those keys, so no compromised controller can cause that.
Before it has the table it cannot know. So without `--source`, `get` waits for every stream after a start, and while the node is behind retention. `apply` waits too, once the node knows. `get` says that a key has not been published only while it has caught up on all of them.

A second tester found the same with the config of a retirement, after the topic had come back. So keys that are newer than its `last_seq` count as foreign too, and without a `last_seq` the controller counts for as long as it keeps the topic.

The node also overlooked the rival while it fetched that table. Now `get` and `apply` refuse a topic that such a controller's stamp names, for as long as its table is unproven after a start or a gap.
A node that has missed nothing knows that the stamp is false, and goes on.

We did not make every answer wait for every stream at all times, since any one controller could then stop `get` for all topics.

**Cost.** More refusals, each of which names the source. A node with an old config can still give one controller's newest value without seeing a rival, as [beside an unheard controller](../../docs/design/readiness.md),
while it falls behind on the rival's stream as it runs.

A compromised controller can make the wait after a start last, by leaving its stream with an entry that cannot be finished. An independent tester saw 7 or 8 of 8 restarted nodes refuse another controller's topic for all of the 30 s that it watched.
A false stamp does the same to `get` and `apply` at those nodes. We kept the wait, since without it a node with an old config gives wrong answers. `get --source` still answers. `KnownIssue.AStalledStreamStopsTheTopicsOfOthersAtANodeThatHasRestarted` is expected to fail.

With one lying neighbour, that controller can also make every node say `behind-retention`, and then they refuse without any restart. A node cannot tell that from having fallen behind a rival's stream while it ran, so we kept this refusal too.
`KnownIssue.AStreamThatIsBehindRetentionStopsTheTopicsOfOthers` is expected to fail.

**Test.** `test_an_old_config_denies_no_key_whose_entry_the_node_has_skipped` in `tests/cluster/test_state.py`, and `Lookup.TheConfigOfARetirementDeniesNoKeyThatCameAfterIt` and `Lookup.AnOldConfigOverlooksNoRivalWhoseTableTheNodeIsFetching` in `tests/state/keeper_test.cc`.

**Since then,** [readiness rests on the quorum](../readiness.md). That replaces the rule above, and closes what was left open here.
