# `log dump` and `last-entry --data` exited 0 on a folder with no log

**How it showed.** Given the wrong folder, they printed a warning, and then the answer for an empty log. A revocation takes its fence from that answer.

**Found by** an independent tester.

**Cause.** They used the daemon's recovery, to which an empty folder is a wiped disk.

**Fix.** Both fail unless the folder has a segment.

**Cost.** None.

**Test.** `test_a_mistaken_command_says_what_to_change` in `tests/cluster/test_clients.py`.
