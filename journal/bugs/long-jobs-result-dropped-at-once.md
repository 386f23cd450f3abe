# A long job's result was dropped as it arrived

**How it showed.** A job outlasted about 4,700 short orders. Its result was `forgotten` at once, while `--wait applied` waited for it.

**Found by** an independent test of the clients.

**Cause.** The node dropped the result with the lowest seq, which was its newest.

**Fix.** It drops the lowest seq among the half that arrived first. A snapshot is written in order of arrival, so that holds after a restart. An exact order would take a second index of all results.

**Cost.** Eight bytes for each result.

**Test.** `ALongJobsResultIsAmongTheNewestAlsoAfterARestart` in `tests/results/store_test.cc`.
