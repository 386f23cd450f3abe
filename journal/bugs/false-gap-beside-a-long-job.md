# After a crash beside a long job, `apply` stopped at a false gap

**How it showed.** A job ran for longer than the log lasted. `apply` was killed and started again at once, and exited because the node lacked messages, although it had missed none. That took a job which had come through two controllers, or `--repeat-interrupted`.

**Found by** a model that had not written the code, on real daemons.

**Cause.** An order that stays due needs a copy beside the cursor, but only the waiting ones got one. A copy that has joined a running job stays due too, and so does a running order that is to be repeated.

**Fix.** The first is saved when it joins. The second keeps its data until it has run for one or two seconds, and is then saved. An order that fails and is to come again is saved as it ends.

**Cost.** With `--repeat-interrupted` or `--stop-on-failure`, each long job has a file in `CURSOR.waiting`.

**Test.** `TrimmedJobs` in `tests/cluster/test_waits_across_restarts.py`.
