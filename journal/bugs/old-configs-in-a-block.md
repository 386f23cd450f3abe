# A plane that came back with old configs was ready, and denied a new controller's keys

**How it showed.** A plane was off while a controller with a shared state topic was added. It came back with the files that it had. Its nodes were `ready`, said that an acknowledged key had not been published,
and answered for a key that two controllers had.

**Found by** an independent tester.

**Cause.** [The guard](old-config-denies-a-key.md) wanted three neighbours that have the unknown stream. A node in a plane has two, and one inside a rack has none.

**First fix.** The word of an unknown source went down the trees of the sources that a node knew. That failed in a block which held all of those controllers, since too few of their paths left it.

**Fix.** The word also goes down the trees of the unknown source's own host and of its spare roots, which lie in other planes. We first used that host's trees alone, and a tester showed that this failed in a plane which held it.
Two liars, of which one may be a root, still cannot cause a refusal. We did not let one neighbour's word count, since one liar could then stop `get`.

**Cost.** A new frame, which is sent only where a config is old, in link protocol 15. The word takes up to 100 ms for each hop into the block.

**What cannot be fixed.** A node that has not heard of a controller, and reaches too few nodes that have, sees just what it would see in a cluster without that controller. Nor is it sure to hear in a block that holds every root, that source's own host too. A frame has room for 128 pairs of a source and a root, so a liar can crowd out all roots but those of the controllers that a node knows, which take turns. At first it could crowd out those too, as a tester showed. One source for each root was not enough: nodes that lacked two passed on only the one that a node among them knew.

**Test.** `test_a_plane_with_an_old_config_does_not_deny_a_key_of_a_new_controller` and the two tests before it in `tests/cluster/test_state.py`, and `tests/sim/old_config_guard_test.cc`.
`test_nodes_with_an_old_config_deny_no_key_while_all_that_know_better_are_off` shows what is left, and is expected to fail.

**Since then,** [readiness rests on the quorum](../readiness.md). That replaces the rule above, and closes what was left open here.
