# A slow node fell past retention while a controller sent small messages one at a time

**How it showed.** On nine daemons with 16 MiB of retention, one publisher sent messages of 100 bytes and obeyed back-pressure. One node ran only briefly between pauses of 2 s. It kept advancing, and still ended up `behind-retention`.
Two of its parents were neighbours of the controller. They wrote about 10.9 KB for each message, and the other nodes about 4.1 KB.

**Found by** an independent tester, who measured those sizes.

**Cause.** The backstop counted one block of padding for each entry. But a controller's neighbour stages an entry, notes its certificate and logs it in up to three commits, and each is padded.
Nor did the backstop know that a log keeps at most about two million entries, whatever `retain_bytes` says. That part was found by reading.

**Fix.** Each entry counts with three blocks, as it already did for the least retention time. The history from which the shares are taken is at most 21 GiB, which is what the entries that the index is sure to keep come to with that padding.

**Cost.** A share holds a third as many small entries: about 85 in the least share, and 5,000 with the default retention and 40 controllers. A controller sends at most one share in a round, so it reaches the backstop sooner beside a slow
or dead node, and with a small retention. Large entries are hardly affected.

**Test.** `SmallEntries` in `tests/sim/back_pressure_test.cc`, and `Retention.TheHistoryIsNoMoreThanTheIndexCanHold`.
