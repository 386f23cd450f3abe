# An attacker's keys kept a standby from taking the topic over

**How it showed.** A compromised owner filled its table to `max_state_keys`, and was revoked with a good seq. `take-over` was refused for that limit, though it would have copied one key.

**Found by** a review of the takeover's checks, and repeated on real daemons.

**Cause.** The check counted all the donor's rows, and the copy takes only those in force. The check of `max_state_value_bytes` had the same mistake.

**Fix.** Both count what the copy takes. A successor that goes on with its own table still counts its withheld rows, since it keeps them.

**Cost.** None.

**Test.** `test_withheld_keys_and_large_values_take_no_room_on_the_standby` in `tests/cluster/test_revoked_owner.py`.
