# A flipped bit in the cursor made `apply` skip orders in silence

**How it showed.** In a test, the cursor's seq 1 became 3. `apply` went on with the fourth order, and said nothing.

**Found by** an independent tester, by reading.

**Cause.** The file had no checksum, and its anchor only bounds the seq from above.

**Fix.** The file has a checksum, and `apply` refuses one that does not match. A file without one is read as before.

**Cost.** Whoever edits a cursor must take the checksum out.

**Test.** `test_a_flipped_bit_in_the_cursor_skips_no_order` in `tests/cluster/test_apply.py`.
