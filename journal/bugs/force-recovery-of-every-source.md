# `force-recovery` for one controller also forced every other for which the node was waiting

**How it showed.** By reading: if a node between two controllers restarted beside two dead neighbours of each, one `force-recovery` made it vote for both. Both tests fail if the node ignores the source and forces every wait, as it used to. The risk depends on each controller's own neighbours, so
an operator who had judged it for one stream put another at risk, without being told.

**Found by** a review.

**Cause.** The command named no source, and the node applied it wherever it could.

**Fix.** The consent is for one source. A node that waits for several refuses the command, and lists them, until `--source` names one. That is a new request, `ForceRecoveryOf`.

**Cost.** On such a node the command must be given once for each source.

**Test.** `CatchUpForTwoControllers` in `tests/sim/catch_up_test.cc`, and `test_consent_for_another_source_does_not_end_its_wait` in `tests/cluster/test_consensus.py`.
