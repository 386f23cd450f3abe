# A program that opened `/dev/stdin` failed every large order

**How it showed.** Under another user than the daemon's, as in both shipped units, `cp /dev/stdin FILE` took an order of 65,536 bytes and failed one of 65,537.

**Found by** an independent test of the clients.

**Cause.** A large value's standard input is the daemon's own file. Opening `/dev/stdin` opens that file anew, and its mode was 0600.

**Fix.** The daemon gives a file that it hands over the mode 0644, if its folder is closed to other users. The daemon and the package both create it so. The folder then decides who can reach the file by name.
In a folder that an operator has opened to all, the mode stays 0600, and such a program must read its descriptor 0.

A pipe would let a crash pass half a value off as a whole one. A copy for each run would cost up to 1 GiB of memory or disk.

**Test.** `test_a_users_program_can_open_a_large_order_as_dev_stdin` and the one after it, in `tests/cluster/test_other_users.py`.
