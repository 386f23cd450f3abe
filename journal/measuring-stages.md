# A trace for the time, and samples for the CPU

**The problem.** The lab gave one figure for a message's wait and one for a node's CPU. A redesign of the
data path needs to know which stage holds each, and how far that stage is from its least cost. The
instrument also has to outlive the redesign.

**Time.** Timestamps inside frames would change the wire format, and what is signed. Histograms in each
daemon cannot say what the slowest messages waited for, since that takes joining the nodes. So each daemon
can write an event trace, and the lab joins the traces afterwards. The events come from the seams: a wrapper
round the links, the log's `on_append`, and the two ends of a commit. The protocol has one line for it, where
an entry is proposed. An event for a later entry counts for the earlier ones too, so that an answer or a
certificate may cover a stretch of entries without breaking the report.

**CPU.** Timers in the hot path would be scattered through the code that is about to change, and would not
see the cost of a wake-up. `perf` sees it. libcrypto has few symbols, so samples are classified by their
callers, which are unwound from DWARF tables. That is dear, so only five nodes are sampled.

**Wrong guesses.**

- A tight ping-pong between two threads gave a "hop with a wake-up" of 5 microseconds for 11 KB, on a busy
  machine. No core was ever idle in it. The loop now rests before each trip.
- ISA-L's assembly has no unwind tables, so its samples had no callers and fell under `other`. Encoding and
  decoding cannot be told apart there, and share the stage `erasure code`.
- We attached perf as soon as the daemons had written their pids. On four cores shared with 12 busy loops and
  two other runs, 16 of 42 runs of the test failed. perf attached up to 1.3 s after the measured window had begun.
  It also never saw a thread that began while it was attaching, and the loop can move to such a thread.
  Each node now waits in a shell until perf has answered, and 42 of 42 runs passed under that load.
- With that wait, perf knew of two mappings of libc, the shell's and the daemon's, and in some processes could
  not unwind. `other` rose from 2% to 14%. It is now told to ignore what was mapped before it attached.
- On two crowded cores perf now and then lost samples, with buffers of 8 MiB and of 32 MiB. They are now 64 MiB
  for each core. With those the test passed 10 of 10 runs in which perf was stopped throughout, and with 8 MiB none of 3.

**How we know that it is right.** The median of the stages' sum must be that of `last_node_ms`, which comes
from the subscribers. The tests delay the controller's links, a far node's links and every disk, and look for
the delay in its own stages. See [stages.md](../docs/development/stages.md).
