# `--base` was refused after a revocation in a stop

**How it showed.** Every node's file was refused, with the advice to save it on another node.

**Found by** an independent test of the operator's tools and the upgrade.

**Cause.** A fence that root has set has no certificate, and every use of `--base` asked for one.

**Fix.** `config sign` no longer asks, unless it sets a good seq, since no digest covers a fence's place. `init` still does, and now gives advice that works.

**Cost.** To install from such a file, the operator compares several nodes' copies first.

**Test.** `test_the_old_folder_signs_on_a_saved_history_but_installs_no_fence_on_one_nodes_word` in `tests/cluster/test_site_folder.py`.
