# A lower `max_state_keys` deleted current state for good

**How it showed.** An operator lowered the limit below the number of keys, rolled it out, and put it back. Every node had
deleted the files of the keys over the limit, and retention had long taken the messages.

**Found by** two independent testers. A reviewer added that a start deleted any file whose name began with `state-`
and was not a value, and any value that could not be read just then.

**Cause.** The keeper took every file without a row for a superseded one. A row was also missing if the table was full,
if the file could not be opened, or if the log had lost its end.

**Fix.** A file is deleted when its row is replaced or dropped. Any other file stays until the table is whole up to that
file's entry. A name that is not exactly a value's is left alone. That alone would not save a value that is only in the log,
which a start may trim. So the folder records the limit, a start reads the log under the earlier one, and it fails with
a clear error if the keys do not fit the new one.

Refusing whenever the keys on disk pass the limit would be simpler. But a compromised controller can send any number of keys,
and could then keep every node from starting.

**Cost.** One empty file in the folder of a node that has state. A damaged file may stay for longer.

**Test.** `tests/state/files_test.cc`, and `test_a_limit_below_the_keys_that_it_has_stops_the_start_and_deletes_nothing`
in `tests/cluster/test_state.py`.
