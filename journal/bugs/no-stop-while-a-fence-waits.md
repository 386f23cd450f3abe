# Nothing could be installed in a stop while a fence waited

**How it showed.** `init --stopped` gave advice that led in a circle. The one `--after` that it took made 23 daemons refuse the file, and the guide's remedy for that failed.

**Found by** a later independent test of the operator's tools.

**Cause.** The folder could not build on a version in force that lacked its fence.

**Fix.** With a `--base` that ends so, repeating the revocation with `--fence` sets the fence, and may name a successor.

**Cost.** It works for a change that revoked one controller, since `--fence` names one entry.

**Test.** `WaitingFence` in `tests/cluster/test_site_folder.py`.
