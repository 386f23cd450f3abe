# A new source inherited the fence and the revoked keys of its host's former one

**How it showed.** A controller was revoked, and later retired and forgotten. Its host then became a controller again, with a new source. `init` gave that source the old list of keys.
It stayed `recovering` for good, and every node accepted the compromised key for its first entries.

**Found by** an independent tester.

**Cause.** Signing keys are kept by host, and `init --forget` leaves them, so that it can be undone.

**Fix.** The note of a forgotten source now holds its first public key. `init` refuses a new source whose host still has that key, and says which line to remove.

At first it refused only if the host had later keys too. A review showed two ways round that: a compromised controller that was retired without a fence has just one key, and a source that moves leaves its keys behind if the line is copied instead of moved.
So a new source may now have no key of any other source, present or forgotten.

**Cost.** One step by hand. A source that an earlier release forgot has no key in its note, so only the runbook's step protects its host.

**Test.** `test_a_new_source_inherits_no_fence_from_its_hosts_forgotten_one`, `test_the_number_of_a_forgotten_source_is_not_used_again` and `test_a_new_source_does_not_inherit_the_keys_that_a_move_has_left_on_its_host` in `tests/cluster/test_site.py`.
