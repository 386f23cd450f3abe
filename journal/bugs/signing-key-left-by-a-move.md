# `key revoke` revoked the signing key that was in use, after its source had moved

**How it showed.** A source moved to another host between `key add --signing` and `key switch`. `key switch` then found no new key, and `key revoke` ended the old one, with which the controller still signed.

**Found by** an independent tester's reading, and then a test.

**Cause.** The waiting secret lies in a file with the former host's name. That this host had no such file was taken to mean that it had switched.

**Fix.** `key revoke --signing` refuses if the host's secret belongs to a key that it would end, and names the file to move.

**Cost.** None.

**Test.** `test_a_signing_key_is_not_revoked_if_a_move_has_left_its_successor_behind` in `tests/cluster/test_site.py`.
