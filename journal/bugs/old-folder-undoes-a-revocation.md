# A site folder from a backup undid a revocation that was installed in a stop

**How it showed.** After `init --stopped` from that folder, 26 daemons served the withheld value, and the revoked keys published again.

**Found by** an independent test of the operator's tools and the upgrade.

**Cause.** A daemon compared its manifest file only with certified versions. An installed one left nothing in the data folder.

**Fix.** Once its log has opened, a daemon keeps a copy of the file. It refuses a file that contradicts the copy, and goes on with the copy if the file is only shorter. The digests leave fences out, so `--move` still works.

**Cost.** One more file, which older releases ignore. A node that has only ever run the wrong version refuses the right one until that file is deleted, since it cannot tell which is which.

**Test.** `RevokedInAStop` in `tests/cluster/test_site_folder.py`.
