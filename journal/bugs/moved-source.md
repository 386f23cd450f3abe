# Moving a source to another host silently dropped its signing keys

**How it showed.** After a renumbering that gave a source another host, the controller never recovered, and a replaced node
stalled at the stream's first entry.

**Found by** two independent testers.

**Cause.** A site keeps keys by host, so `init` made a new first key for the new host. If every host was renamed, it compared nothing at all.

**Fix.** `init` refuses, before it writes anything, until the source's keys are with its new host, and says what to move. It cannot move
them itself, because the secret need not be kept in the site's folder. Former hosts' configs count too.

**Cost.** Two steps by hand, in [renumbering.md](../../docs/guide/renumbering.md).

**Test.** `test_a_source_that_moves_to_another_host_keeps_its_signing_keys` in `tests/cluster/test_site.py` follows the advice on a running cluster.
