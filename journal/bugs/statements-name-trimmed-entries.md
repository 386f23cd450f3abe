# Sentinels that had leapt went on naming trimmed entries

**Symptom.** In seed 628, a plane of a 3x3x3 torus with a very short retention was off for 0.6 s. Once it had caught up, nine of the other nodes turned `catching-up`, though nothing was faulty.

**Cause, by reading the trace.** The plane's sentinels stated their old last entry, which the others had trimmed before it settled. They could not compare its hash, so they did not count those statements.
The sentinels leapt a millisecond after a heartbeat, and would have said so only at the next one. The others' last good statements grew too old first.

**Fix.** A sentinel that leaps or skips speaks at once, until it has drawn level with what the others had logged.
