# A second `--revoke` signed only a rotation of the keys

**How it showed.** A successor was compromised, and the same command was run with fresh keys and no `--again`. Both commands exited 0, and the attacker's value stayed in force.

**Found by** an independent test of the operator's tools and the upgrade.

**Cause.** The revocation was dropped as a repetition, without a look at the rest of the change.

**Fix.** A command counts as a repetition only if it changes nothing, and has `--successor` where one was named. Otherwise it asks for `--again`.

**Cost.** None.

**Test.** `test_revoking_the_successor_takes_again` in `tests/cluster/test_site_folder.py`.
