# A site folder from a backup overwrote a host's only secret

**How it showed.** The host had made a new key. The folder learnt it by `--base`, and still handed out the old secret, so the host lost its links.

**Found by** an independent test of the operator's tools and the upgrade.

**Cause.** Secrets were compared with `keys/`, which was as old as they were.

**Fix.** They are compared with the manifest that is being drafted.

**Cost.** None.

**Test.** `test_an_old_folder_hands_out_no_secret_that_its_host_has_replaced` in `tests/cluster/test_site_folder.py`.
