# An order started after its expiry

**How it showed.** While the cursor's disk stalled, an order started 8 s after it had expired.

**Found by** a model that had not written the code, on real daemons.

**Cause.** `apply` checked the expiry, saved its cursor, and then started the program.

**Fix.** It checks again after the save.

The first version left the order's id recorded as begun, so that a copy of it was reported as interrupted. The record is now taken back.

**Test.** `test_an_order_that_expires_while_the_cursor_is_saved_does_not_start` in `tests/cluster/test_order_starts.py`.
