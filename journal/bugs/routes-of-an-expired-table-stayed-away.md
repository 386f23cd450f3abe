# The routes of an expired or contested table stayed away after a link flap

**How it showed.** The kernel dropped the routes, keep-routes restarted `apply`, and nothing put them back. `check` was OK.

**Found by** a model that had not written the code, on real daemons.

**Cause.** keep-routes counted on each start of `apply` to hand the table over. It does not for one that has expired, or that a second controller has published too.

**Fix.** install-routes leaves a copy of what it has installed, which any later try at that table removes. If a restart of `apply` has not mended the loss, keep-routes installs that copy, provided that `get` still gives that very message. The first version did not ask, and a second model showed that it put a revoked controller's routes back after an operator had removed them.

**Cost.** If the copy of an expired table cannot be installed either, only the unit's log says so.

**Test.** `test_a_table_that_has_expired_since_it_was_installed_comes_back_too` and `RevokedRoutes` in `tests/cluster/test_kept_routes.py`.
