# A forged checkpoint left a hole at entry 0, and the log's fuzzer crashed on it

**How it showed.** `make fuzz` failed now and then, with a heap overflow in the `log` fuzzer. The stack had no names, and the
output that followed hid which fuzzer it was.

**Found by** the `log` fuzzer.

**Cause.** Entries count from 1, but a checkpoint record with a good checksum could say that a stream begins at 0. The log then
reported a hole from entry 0, which no neighbour can fill. The fuzzer looked that entry up in its own list, and read before its start.

**Fix.** Such a record is malformed, and is treated as damage. The fuzzer is unchanged. `tests/fuzz/run` now ends with each
failure's stack, seed and input, and `make fuzz` installs the symbolizer.

**Cost.** None.

**Test.** `Checkpoint.ThatBeginsAStreamBeforeEntryOneIsMalformed`, and the input itself as `tests/fuzz/seeds/log/checkpoint-from-entry-0`.
