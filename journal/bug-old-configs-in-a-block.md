# A plane that came back with old configs was ready, and denied a new controller's keys

**How it showed.** A plane was off while a controller with a shared state topic was added. It came back with the files that it had. Its nodes were `ready`, said that an acknowledged key had not been published,
and answered for a key that two controllers had.

**Found by** an independent tester.

**Cause.** [The guard](bug-old-config-denies-a-key.md) wanted three neighbours that have the unknown stream. A node in a plane has two, and one inside a rack has none.

**Fix.** A node that hears of such a source from its parent in a tree says so to its children in that tree, and a node that knows the source ends the rumour. A node believes it once more of one source's trees say so than may lie.
The trees' own source has no say, so two liars, of which one may be a controller, still cannot cause a refusal.

**Cost.** Eight more bytes in a `RangeAdvert`, only between nodes with an old config, in link protocol 14. The word may take one tick for each hop into the block.
A block that holds every controller which it knows of may have too few paths that pass a node with the new config. `check --torus` warns of old configs in any case.

**Test.** `test_a_plane_with_an_old_config_does_not_deny_a_key_of_a_new_controller` in `tests/cluster/test_state.py`. `test_a_plane_with_an_old_config_and_all_its_controllers_denies_no_key` shows what is left, and is expected to fail.
