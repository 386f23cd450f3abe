# Publish ids that were fetched quickly were not saved

**How it showed.** In a test of the log, a node skipped a gap and fetched the missing ids before its next chore. After a restart it lacked them again.
Had that been the last copy, the controller would have answered *unknown* until `forget-ids`. No retry is sent twice without that command, since a controller judges no id while its records are incomplete.

**Found by** a review.

**Cause.** Fetched ids are saved when the history has become complete. The log looked for an incomplete history only when it planned a chore, so it missed one that was completed in between.

**Fix.** It also looks after each entry, and at the end of a start.

The same review found that seeding throws away a host's files of ids. On real daemons, a controller that was seeded together with all its neighbours answered *unknown* to every retry.
With its own file put back, every retry got its first seq. The instructions now say to keep those files.

**Cost.** One write of the file in those cases, as was intended.

**Test.** The two `PublishIdsTest.ThoseFetched…` in `tests/log/publish_ids_test.cc`.
