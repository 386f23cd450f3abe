# A host that was restored after a renumbering ran its orders again

**How it showed.** Three orders ran twice, in silence: once with a cursor from 0cfc4eb, and once with a controller that had been removed.

**Found by** an independent test of the operator's tools and the upgrade.

**Cause.** A cursor that named no epoch counted as one of the present epoch. And a removed controller has no receipt, so no cursor seemed short of its end.

**Fix.** Such a cursor is of the first manifest's epoch. The daemon describes a retired source's whole stream as of an earlier epoch.

**Cost.** A cursor that was merely stopped before those orders has them in doubt too, as for any other source.

**Test.** `test_an_old_copy_of_a_cursor_runs_no_order_of_an_earlier_epoch_again` in `tests/cluster/test_retired_sources.py`.
