# The retry of a condition was unknown for good

**How it showed.** Two controllers keep one topic. A conditional publish on the first is acknowledged, and the second then publishes the key. Every retry of the first publish was *unknown*.

**Found by** an independent test of the clients.

**Cause.** The other keepers' values were checked before the id was looked up.

**Fix.** That check is left out for an id that the controller remembers. It costs one look-up, and only where the check has failed.

**Test.** `tests/cluster/test_retried_condition.py`.
