# Every config of the earlier release was refused, by `init` and `key` too

**How it showed.** After an upgrade of the package, `init` exited 1 on the site's own folder, with "unknown key".

**Found by** an independent tester.

**Cause.** The earlier `init` wrote `full_parity_bytes_per_s` into every config, and flow control had removed that setting.

**Fix.** The key is accepted and ignored.

**Cost.** None.

**Test.** `test_it_takes_over_the_configs_of_an_earlier_release` in `tests/cluster/test_site.py`.

**Later.** The key and that test were removed. No release after a9480c5 wrote the key, and a cluster of that release cannot be upgraded in place.
A config that still has it is refused, with the line to remove.
