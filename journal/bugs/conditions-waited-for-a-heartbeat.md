# A condition on a shared topic waited for up to a second

**How it showed.** On nine idle nodes, 15 conditional publishes 0.13 s apart took a median of 872 to 873 ms each, in three runs.

**Found by** a review of [the fix that made conditions wait for a quorum](two-keepers-both-took-the-lock.md).

**Cause.** The condition needs statements from after it arrived, and challenges the sentinels for them. A challenge is dated by its step, and that step had begun before the publish was read. So the responses were too old, and the condition waited for the next heartbeats.

**Fix.** The challenge goes out in a step that begins after the publish, and the session asks for that step. The medians are now 5 to 6 ms, and the worst of 45 took 13. Asking for the step alone changed nothing.

**Cost.** None.

**Test.** `AChallengeIsNotDatedBeforeItsPublish` in `tests/standby/conditions_test.cc`.
