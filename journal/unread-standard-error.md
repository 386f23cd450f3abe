# A standard error that nobody reads

The event loop wrote its log lines itself. With the pipe to a log collector full, the next line froze the node: it relayed
nothing, and ignored SIGTERM, which only the loop reads. One collector serves many nodes, so that is no independent fault.

The options were weighed on paper, and only the last was built.

| option | why not |
|---|---|
| `O_NONBLOCK` | The flag belongs to the open file, which the shell or the supervisor shares. It does nothing for a file on a hung disk. |
| `poll` before each write | Another writer can fill the pipe in between, and a file always polls as ready. |
| spdlog's asynchronous logger | It bounds lines and not bytes, does not say in the log what it dropped, and joins its thread at exit, which is the same hang. |
| **A queue of 64 KiB, and a thread that exists while it is not empty** | Chosen. An idle node has no more threads than before. |

Past the bound, lines are dropped, and "(N lines left out)" takes their place once the reader goes on. At exit the daemon waits
2 s for the queue. The reason for a failed start takes the same way, since the signals are blocked by then.
So do a broken invariant's and an
uncaught exception's words, which were overlooked at first: stdio's `stderr` is replaced by a stream that feeds the queue.
The cost is that SIGKILL or a segmentation fault can lose a line which was logged a moment before it.

READY=1 had the opposite fault. It was sent without waiting, once, and a supervisor whose queue was full never heard it. It is now
repeated every 100 ms until the socket takes it, and so is the watchdog's message.
