# A retry at a host that was no longer a controller was "refused", although its first try had been delivered

**How it showed.** A source moved to another host in a renumbering. A client that retried a publish id on the former host was told that its message would never be delivered.

**Found by** a review.

**Cause.** A node that is not a controller refused every publish, without a look at its id.

**Fix.** It answers *unknown* if the publish has an id. It cannot do better, since a host on a new disk does not know that it was ever a controller.

**Cost.** A client that sends an id to the wrong node gets *unknown* in place of *refused*. The reason still says that the node is not a controller.

**Test.** `test_a_source_that_moves_to_another_host_keeps_its_signing_keys` in `tests/cluster/test_site.py`.
