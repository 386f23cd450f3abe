# A child of a killed `apply`'s program installed an old value after the newest

**How it showed.** A program wrapped in `timeout`, as the documents advise, outlived a SIGKILL of `apply`. It finished after
the next `apply` had installed a newer value.

**Found by** an independent tester.

**Cause.** Only the direct child died with `apply`.

**Fix.** A guard process stands between the two, and adopts the program's orphans. If `apply` is killed or the program fails, it kills every
descendant. (At first it did so only after a kill. A second tester showed the same bug after `timeout` had given up.) It shares a lock on the cursor, so the next `apply` waits until they have gone. Killing a process group would not do, since
`timeout` in a script makes a group of its own.

**Cost.** One more fork for each message. What a program leaves running when it succeeds is left alone. If the guard itself gets
SIGKILL, only the program dies with it, so a service should still have its cgroup cleared, as the example's unit does.

**Test.** `test_nothing_that_the_program_started_outlives_a_kill_of_it_or_of_apply` in `tests/cluster/test_apply.py`.
