# `applied --follow` gave up on a long job at a restart of its node's daemon

**How it showed.** A job ran for longer than `--timeout`. Its node's daemon restarted just when the controller asked about it, and the job's only line said `no-answer`.

**Found by** a model that had not written the code, by reading.

**Cause.** One unanswered inquiry ended the wait for an overdue order, however long it had been seen running.

**Fix.** An order that the last inquiry found running is asked about once more, 10 s later. The first version skipped that inquiry if another job's had found the node silent since, which a second model saw by reading.

**Cost.** If its node has died, its line comes 10 s later, and takes an inquiry of its own.

**Test.** `ALongJobOutlastsAShortSilenceOfItsNodeAtAnyTimeButNotALastingOne` in `tests/results/stream_test.cc`.
