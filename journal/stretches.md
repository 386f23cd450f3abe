# One signature for a stretch of entries, off the main thread

**The problem.** An entry holds at most 68 KiB, and each cost an RSA-2048 signature on the controller's only thread. In
`bench/storm.toml` that thread was full, and the storm backed up by nine seconds.

The format is in [the wire format](../docs/wire-format.md#stretches).
