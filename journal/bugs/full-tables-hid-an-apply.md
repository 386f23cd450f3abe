# Full tables hid a stuck run, or a whole `apply`

**How it showed.** With 1,024 jobs running, a failing key or a hung run left the node well. And one user with an `apply` grant could take all 64 places, so that root's `apply` went unheard.

**Found by** reading the code for the causes of other bugs.

**Cause.** Both tables were filled by whoever came first.

**Fix.** Past the limit, each `apply` still has one failing key tracked, and one run that holds up others. The last 16 places are kept for root and the daemon's user.

**Cost.** Other users have 48 places.

**Test.** `ManyJobsHideNeitherAFailingKeyNorAStuckRun` and `AUserWithAGrantCannotTakeEveryPlace` in `tests/results/store_test.cc`.
