# After an interrupted `key switch`, `init` did not name the host, and the next step cut it off

**How it showed.** `key switch` failed after it had moved the new secret into place. `init` then printed no host, so the host never got that secret, and had no link after `key revoke`.

**Found by** an independent tester.

**Cause.** The site's folder recorded only changed configs as still to be named, and a switch changes none.

**Fix.** A switch records its host before it moves the secret.

**Cost.** None.

**Test.** `test_the_host_of_an_interrupted_switch_is_named_by_the_next_run` in `tests/cluster/test_site.py`.
