# The package did not install where its group existed

**How it showed.** `postinst` exited 9 on a host that had the group `toruscast` and not the user.

**Found by** an independent test of users' files and the package.

**Cause.** It always asked `useradd` for a new group.

**Fix.** It uses the group if there is one.

**Cost.** None.

**Test.** `tests/cluster/test_postinst.py`.
