# `txn` gave a key an empty value if one pipe was named for two keys

**How it showed.** `txn --put p=/dev/stdin --put q=/dev/stdin` exited 0, and `q` was empty.

**Found by** an independent test that replayed other systems' bug reports.

**Cause.** Only the name `-` was known to be readable once.

**Fix.** A pipe or a socket is recognised by its inode, under any name. The second use is refused before anything is sent.

**Cost.** None.

**Test.** `test_one_pipe_cannot_be_the_value_of_two_keys` in `tests/cluster/test_publish_inputs.py`.
