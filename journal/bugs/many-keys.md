# Many keys of state made an idle node deaf

**How it showed.** With 163,840 keys, which 40 controllers may have by default, an idle node gave no answer for 73% of the time.

**Found by** an independent tester.

**Cause.** Each second, on the loop's thread, the keeper went through every row and copied the set of all files. Retention, `status`
and the search for lacking values went through every row too.

**Fix.** The table tells the keeper of each row that changes. The keeper lists the rows that await a file, those that lack a value,
and the files that have been superseded, and looks at nothing else. With 163,840 keys an idle node now uses 0.01 of a core, and answered all of
479 `get`s in 10 s.

A start also synced every file. A file now gets its name only after its sync, so a start only reads it. These are single runs on a busy machine, from the start of the process to its first answer:

| the folder holds | start |
|---|---|
| 163,840 state files, on tmpfs | 3.4 s |
| the same on a virtual machine's disk, with their contents dropped from the cache | 16.7 s |
| 336 MB of log with 6,000,000 empty state messages under 1,000 keys, on tmpfs | 1.2 s |

The last does not grow with the log, because a start scans only its end. The files are read one after another, so 163,840 of them
would take 10 minutes on a disk that needs 3.7 ms for each. That was the systemd unit's limit, so the unit no longer has one.

**Cost.** One more node of a set for each row whose value is only in the log, and a rename for each file.

**Test.** `Cost.OfASecondDoesNotGrowWithTheKeysThatStay` and `Files.AStartSyncsNoneOfThem` in `tests/state`.
