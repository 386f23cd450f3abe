# After an interrupted `key fence`, `init` reported success without a fence

**How it showed.** `key fence` was interrupted while it made the signing key. `init`, which the runbook names for that case, exited 0. Nothing was revoked, and the controller had a node key that no config listed.

**Found by** an independent tester.

**Cause.** The command writes each secret as it is made, and the record last. Nothing showed that it had begun.

**Fix.** It leaves a mark until the configs are written. While that is there, no command writes a config, and each says to run `key fence` again.
A second tester found that this was refused as a second revocation if the record had just been saved. With the mark there, it no longer is.
Our first repair then added a second generation, and the same tester showed that `--move` left every node `forked` after that. So the repeat replaces the key that was saved.
A third found the same for a second revocation that died while it wrote the configs, which the mark did not yet cover, and that `--move` then moved the wrong fence. It is now refused, and so is any other step for that host's keys.
A fourth found that two marks then blocked each other for good. So no other controller is fenced until the first is done.
A review found that the mark's removal was not synced. After a power cut it could be back when the hosts already had their keys, and the repeat that every command then asks for would have replaced the key that signs the stream. The mark and its removal are now both synced.
Another review found that a step for *another* host's keys was taken, and only then reported as refused, when it came to write the configs. A repeat of `key add` then said that the key was being replaced already. Every host's mark is now looked at before the step.

**Cost.** None.

**Test.** `test_init_does_not_pass_over_an_interrupted_fence`, `test_an_interrupted_fence_can_be_repeated_after_a_try_to_fence_another_controller` and `test_a_second_fence_that_is_interrupted_can_be_repeated_and_not_moved` in `tests/cluster/test_site.py`, and there too `test_the_mark_of_a_fence_is_synced_before_the_keys_change_and_its_removal_before_hosts_are_named` and `test_a_step_that_is_refused_for_another_hosts_interrupted_fence_is_not_taken`.
