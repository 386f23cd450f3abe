# `init --signed` exited 0 and discarded a signed revocation

**How it showed.** With the guide's two commands, the file went to `manifests/discarded/`, and the old keys went on publishing.

**Found by** an independent test of the operator's tools and the upgrade.

**Cause.** `init` compared the file with its own plan only if that plan changed something. A revocation is not in the inventory.

**Fix.** It always compares them, before it writes anything, and says which options are missing. Repeating a run that has installed the file is harmless.

**Cost.** None.

**Test.** `test_a_signed_revocation_is_installed_or_refused_and_never_discarded` in `tests/cluster/test_site_folder.py`.
