# `init` made a secret for a renamed host whose public key it had

**How it showed.** A host was renamed in a renumbering, and its file in `keys/` with it. `init` put a new secret into the site's folder, which then replaced the host's own.

**Found by** a model that had not written the code, on real daemons.

**Cause.** A key that any version has used is passed over, so that a stale file brings no replaced key back. The present key was then looked up only by the host's name.

**Fix.** A new name keeps the node key that its file gives, if that is the present key of a host that has left the list. The same holds for its controller's signing key.

**Cost.** None.

**Test.** `test_a_renamed_host_keeps_the_keys_that_its_record_names` in `tests/cluster/test_signing.py`.
