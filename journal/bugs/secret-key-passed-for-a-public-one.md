# A secret key was accepted in the place of a public one

**How it showed.** The line from a secret's file went into `site_keys` or `approvers`. `config show` then gave the secret to every client, and that site key could sign nothing.

**Found by** a model that had not written the code, on real daemons.

**Cause.** Both halves of a key are `ed25519:` and 32 bytes, and the tools took any such line.

**Fix.** `init` and `config sign` refuse a new site, approver's, node or signing key that is no point of the curve's main subgroup, and do not print it. One random secret in sixteen is such a point, so new secrets are drawn until they are none. A new prefix for secrets would have done the same, but the daemons of release 0.4.0 could not have read those files. A key that the manifest already has is not checked, so that it cannot hold up a revocation.

**Cost.** One in sixteen of the secrets that earlier releases made still passes, and nothing in its bytes can show it. A new secret has a tenth of a bit less entropy.

**Test.** `test_a_secret_in_the_place_of_a_public_key_is_refused_and_not_shown` in `tests/cluster/test_signing.py`.
