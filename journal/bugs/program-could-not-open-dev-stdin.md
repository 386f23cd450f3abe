# A program could not open /dev/stdin for a large value

**How it showed.** Under an `apply` that was not root, and with a data folder of mode 0755, a program that read /dev/stdin failed for every message over 64 KiB.

**Found by** a model that had not written the code, on real daemons.

**Cause.** To open /dev/stdin is to open the value's file anew, and in such a folder that file has the mode 0600.

**Fix.** `apply` gives the program a nameless copy in `$TMPDIR` or /var/tmp if it may not open the file itself.

**Cost.** One copy of each large value in that set-up. The packaged folder needs none.

**Test.** `test_a_program_can_open_dev_stdin_whatever_the_mode_of_the_data_folder` in `tests/cluster/test_order_starts.py`.
