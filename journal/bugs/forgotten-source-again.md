# A controller that was added again after `init --forget` used its seqs a second time

**How it showed.** A controller was retired and forgotten, and later 27 of 36 nodes were replaced. When the host was made a controller again, it acknowledged seqs 1 to 3. The other nine nodes had delivered
other bytes under those seqs, never took the new ones, and said `ready`.

**Found by** an independent tester.

**Cause.** `source` defaults to the node's id, so the new stream took the old one's number. A node that is replaced while a source is in no config does not learn where that stream ended.

**Fix.** `init --forget` records the number in the site's folder, and `init` refuses it from then on. The daemons cannot check this, since the nodes that remember may all be far from the controller.
So the record does not cover configs that are written by hand, or sources that an earlier release forgot.

**Cost.** Such a controller needs a `source` of its own.

**Test.** `test_the_number_of_a_forgotten_source_is_not_used_again` in `tests/cluster/test_site.py`.
