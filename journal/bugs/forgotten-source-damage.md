# Damage to a forgotten controller's last entry kept `check` failing for good

**How it showed.** After `init --forget`, a bit flipped in that source's newest entry, which every log carries on. The node was `ready`, but said "damaged, and not yet repaired" through restarts and turns of retention.

**Found by** an independent tester.

**Cause.** A lost newest entry counted as a hole, and nobody serves a source that is in no config.

**Fix.** `status` no longer counts it for a source that the config lacks. Nothing is written down, so a node whose config was merely old fetches the entry once it has the right one.

**Cost.** None. `log dump` reads no config, and so still reports that entry as missing.

**Test.** `test_rot_in_the_last_entry_of_a_forgotten_controller_awaits_no_repair` in `tests/cluster/test_old_damage.py`.
