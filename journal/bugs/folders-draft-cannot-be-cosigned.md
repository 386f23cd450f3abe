# The folder's copy of a change could be neither pushed nor cosigned

**How it showed.** With two holders, `push` said "too few signatures", and `cosign` said "push it".

**Found by** an independent test of the operator's tools and the upgrade.

**Cause.** The folder kept the change without the versions before it, which `cosign` needs.

**Fix.** It keeps the whole draft while signatures are lacking. The next `config sign` mends older files.

**Cost.** Each such file has a copy of the history.

**Test.** `test_the_folders_copy_of_a_draft_can_be_cosigned_and_pushed` in `tests/cluster/test_site_folder.py`.
