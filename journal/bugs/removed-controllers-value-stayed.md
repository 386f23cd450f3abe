# A removed controller's value stayed after a deletion, or counted as failing for good

**How it showed.** A controller was removed, and its key was deleted on another. `delete --wait applied` exited 0, and every program kept the value. If the program had rejected that value, `check` warned for ever, though nothing was retried.

**Found by** an independent test of the clients.

**Cause.** A deletion counted only for values of its own source. And `apply` never told the node when it gave a retry up.

**Fix.** A deletion also removes a value that no source serves any more, if it came while `apply` watched, and after that value had run. An earlier deletion gets a warning and no result, since there is no order between two sources. A failure whose source has gone is reported once more, as final.

A second independent test found two holes. Such a deletion was not due again after a restart, so `CURSOR.keys` now gives the key to the deleting source. And one that the node had forgotten counted as applied, so such keys now get a failure for all forgotten deletions. A third test found that a value which had expired still counted as served, and it no longer does.

**Cost.** An `apply` that was away during such a deletion needs it again.

**Test.** `RemovedController` in `tests/cluster/test_apply_reports.py`.
