# The first `init` ignored `--revoke`

**How it showed.** An upgrade and a revocation in one stop exited 0, and revoked nothing. `--move` without `--stopped` did nothing either.

**Found by** a later independent test of the operator's tools. The second case came from looking for others like [the discarded file](signed-revocation-discarded.md).

**Cause.** Neither path looked at the options.

**Fix.** Both fail before they write anything.

**Cost.** Such a stop takes two runs of `init`.

**Test.** `test_init_passes_over_no_revocation` in `tests/cluster/test_site_folder.py`.
