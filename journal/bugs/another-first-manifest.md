# Daemons started on another version 1, which undid a pushed revocation

**How it showed.** The site's folder was lost, or came from before the upgrade, and `init` made a new first manifest. 26 nodes then served a withheld value.

**Found by** a later independent test of the operator's tools.

**Cause.** Saved versions that did not fit the file were passed over, and nothing compared version 1.

**Fix.** A node refuses another version 1 if it has had any version after its own. `config show --config` gives the true history from its copy. At first a node that could not write that copy did not start, which two tests of the manifest caught. It now warns, since the refusal does not need the copy.

**Cost.** A node that has never started under this release has no such copy. It refuses too, and needs its earlier file.

**Test.** `test_no_daemon_starts_on_another_first_version_once_that_has_been_changed` in `tests/cluster/test_site_folder.py`.
