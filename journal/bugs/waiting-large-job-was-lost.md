# A large job that waited was lost in a crash, and its copy held up `apply`

**How it showed.** A job of over 64 KiB waited for a table while the log dropped it. It was lost if `apply` had been killed before that, or if the power failed up to 30 s afterwards. `apply` then stopped at a gap. And while it copied a value of 1 GiB, it started nothing else.

**Found by** a model that had not written the code, on real daemons. The blocking copy had been found by reading.

**Cause.** To save room, a large value was copied only once the node had deleted it. The copy was made in the event loop, and no file was synced.

**Fix.** A large order is saved like any other, once it has waited for one or two seconds. `FileSyncer` copies its value and syncs all such files on a thread of its own. A saved value is hashed at its order's start, where other runs are minded meanwhile, and no longer when it is loaded.

**Cost.** A large order that waits takes its room twice while the node keeps it, within the folder's limits. A stop waits for the copies that are under way. The loop still waits for copies if over 128 large orders are held by `--after`, and more than 16 of them are unwritten.

**Test.** `test_a_large_one_outlasts_a_crash_from_before_the_log_has_dropped_it` in `tests/cluster/test_waits_across_restarts.py`, and `test_waiting_large_orders.py`.
