# After an interrupted `key revoke`, some hosts were never named, and kept the revoked key

**How it showed.** The command had rewritten some configs when it was stopped. `init` then named only the rest, so the others were never rolled.

**Found by** an independent tester.

**Cause.** A host counted as changed only if its file differed in that run.

**Fix.** Each host is noted in the site's `hosts-to-roll` folder before its config is written. The notes are removed once the names have been printed.

**Cost.** None.

**Test.** `test_the_hosts_that_an_interrupted_run_changed_are_named_by_the_next` in `tests/cluster/test_site.py`.
