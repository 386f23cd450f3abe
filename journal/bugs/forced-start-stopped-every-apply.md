# A forced start of a quiet controller stopped every `apply`

**How it showed.** A spare controller had been restarted since its last order, and the logs had trimmed that order. After `force-recovery`, every `apply` of its topics exited 1 and asked for `--accept-gaps`, although none had missed anything. The other controllers' orders stopped with them.

**Found by** a model that had not written the code, on release 0.4.0. The storm then showed the same after a revocation.

**Cause.** To tell left-out seqs from lost ones, `apply` needed the log entry with the last message before them.

**Fix.** A jump is a multiple of 2^32 seqs, so a gap of exactly such a length has no message in it, whatever the log keeps.
The seqs that a successor leaves out have no such form. For those, the cursor saves the latest entry of which it has passed every message, and the log only has to lead on from that one. The cursor's anchor cannot serve, because it may be ahead of the messages that have been read. Seed 1068 showed that the cursor may pass that entry only after the jump has been logged, so the plan also remembers the entry that it saw last.

**What is left.** An `apply` that is stopped throughout a revocation still exits at the gap if the log has lost entries on both sides of the jump that it has never seen. It then cannot tell whether those had messages.

**Cost.** The cursor takes about 40 bytes more for each source. Older releases ignore them.

**Test.** `sim --apply` now forces or revokes a quiet controller beside a short log, and requires a real message in each gap at which `apply` exits. Without the fix, seeds 0 to 4 are among those that fail.
