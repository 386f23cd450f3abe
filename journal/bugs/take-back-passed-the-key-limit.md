# A take-back passed `max_state_keys` after its claim, and stopped the topic

**How it showed.** The first owner still had 4,000 keys from before approvals were required. It took back a topic of 100 keys, and the takeover never ended.

**Found by** a model that had not written the code, on real daemons.

**Cause.** To clear such a key takes a record, which stays. The check before the claim counted only the donor's rows.

**Fix.** `TableCopy::count_rows` lists the slots that the copy will leave, the controller's own records among them, and the takeover is refused before its claim. The digester's three checks of the limit have become one.

**Cost.** Such a take-back needs a higher limit. Keys that are published between the claim and the end of the copy can still use up the room. The takeover then says so, and goes on once the limit is raised.

**Test.** `test_a_take_back_counts_the_records_with_which_it_clears_its_old_keys` in `tests/cluster/test_approved_limits.py`.
