# An emptied node judged a wait before its programs were back

**Found by** a model that had not written the code, with the default settings.

**How it showed.** A node's data folder was emptied while its `apply` programs ran on. A job then ran before its table on 2 and 7 of 12 nodes. Another job was thrown away on 3 of 6, although the order that it waited for went on to succeed.

**Cause.** The programs reconnect one by one, within 250 ms, and a job asks every 100 ms. The empty store took the absence of a program for the fact that none takes the key, or holds the order.

**Fix.** A node that has run before, and starts without a record of any `apply`, answers "waiting" for its first 5 s. That is the time that it already gave known programs to come back. The first version left results out, and another model had `--wait applied` succeed on one program while a second still ran. A success now shows as *running* for that time.

**Cost.** On a reimaged node, a job with `--after` starts no sooner than 5 s after the daemon. After any other start it waits 1 s, since the same model showed the fault on a node that was restored from before an installer began. A program that stays away for longer is still unknown, and results are not held back for that second.

**Tests.** `OrderStatus.AnEmptiedNodeConfirmsNothingUntilAllProgramsCanBeBack`, and `Seeding.test_an_emptied_node_gives_no_verdict_before_its_programs_are_back`.
