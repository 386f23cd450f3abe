# The journal

One file for each decision: the problem, the options with their numbers, and the wrong guesses.
Figures here are mostly single runs that steered the work. [The results](../bench/RESULTS.md) are
the ones to quote.

**Being right**

- [source-recovery.md](source-recovery.md): how a controller avoids contradicting itself, and why Raft's way and not Paxos's
- [lying-controllers.md](lying-controllers.md): a round of agreement among a controller's neighbours, what it costs, and why we pay it
- [mended-faults.md](mended-faults.md): two splits in which a fault that had been mended met a new one
- [publish-ids.md](publish-ids.md): how a retry is recognised after retention has taken the first try
- [model-checking.md](model-checking.md): six acceptors in Spin, and the deadlocks that a lock can cause
- [opening-spare-trees.md](opening-spare-trees.md): spares that cost nothing until a rack is off, and close without causing a stall
- [counting-hearsay-up.md](counting-hearsay-up.md): how long a part that is cut off goes on saying `ready`
- [where-the-spare-roots-lie.md](where-the-spare-roots-lie.md): searching 221 billion outages, and moving the roots off the diagonal
- [log.md](log.md): telling a torn write from damage
- [vanished-log.md](vanished-log.md): a sync that succeeds on a file that is gone
- [repair-in-place.md](repair-in-place.md): damage that needs no restart, a start that reads only the end of the log, and the scrub
- [holes-and-gaps.md](holes-and-gaps.md): repairing old history beside the live stream, and skipping no more than is gone
- [simulator.md](simulator.md): the bugs that seeds found
- [simulating-overload.md](simulating-overload.md): rates, costs and the daemon's own assembly in the simulator, and how it compares with real daemons
- [simulating-spare-trees.md](simulating-spare-trees.md): who must deliver while a box is out, and what a liar's requests cost
- [faults-on-real-daemons.md](faults-on-real-daemons.md): the bugs that they did not
- [stalled-controllers.md](stalled-controllers.md): four seeds in 300,000, and the two deadlocks behind them
- [two-stalls.md](two-stalls.md): a timeout that outlasted its cause, and a controller that waited for itself after a skip
- [attacks.md](attacks.md): what two hostile nodes can cost the others
- [slow-nodes.md](slow-nodes.md): a node that cannot keep up skips to the present, lags on all sources alike, and says how long it has left
- [back-pressure.md](back-pressure.md): holding a controller to the pace of all but a slow minority
- [floods.md](floods.md): shares and rates against controllers that flood
- [work-budgets.md](work-budgets.md): a bounded share of a turn for each neighbour, and a flood of each kind of frame
- [fuzzers.md](fuzzers.md): fuzzers that found nothing, and how far to believe them
- [independent-check.md](independent-check.md): episodes that passed a commit known to be wrong, and how they were sharpened
- [checks-that-failed-at-random.md](checks-that-failed-at-random.md): a missing alarm, and a check that measured the scheduler
- [lab.md](lab.md): how the lab measures
- [rack-outages-in-the-lab.md](rack-outages-in-the-lab.md): outages that bite, and the most expensive way to ask for spares

**Being fast**

- [data-path-bounds.md](data-path-bounds.md): where time and CPU go at peak, and the most that each redesign could gain
- [cost-after-deciding.md](cost-after-deciding.md): commits, subscribers, the heap and the cryptographic calls, and why BLAKE3 lost
- [payload.md](payload.md): six copies, shards, or one path with pull
- [compression.md](compression.md): LZ4 with our own decoder, although zstd is smaller
- [links.md](links.md): epoll, TLS over buffers, and what a write costs
- [tls-records.md](tls-records.md): framing TLS records ourselves, and whose AES-GCM to call
- [cost-of-an-entry.md](cost-of-an-entry.md): cold state, a smaller tally, and the allocators and flags that did not help
- [sending-threads.md](sending-threads.md): why a fork and a join did not free a controller's main thread
- [pacing.md](pacing.md): batching at each hop, or at the source
- [when-links-are-written.md](when-links-are-written.md): why plain turns beat sweeps and trains, and what may interrupt one
- [parity-on-demand.md](parity-on-demand.md): four shards and six votes
- [signatures.md](signatures.md): why RSA, and why still SHA-256
- [seal-macs.md](seal-macs.md): a MAC for each node in place of the signature check, and why Ed25519 still lost
- [stretches.md](stretches.md): one signature for several entries, on a thread of its own
- [shared-disk.md](shared-disk.md): chasing the tail into the disk
- [log-speed.md](log-speed.md): every commit is one write and one sync
- [commits-on-a-busy-disk.md](commits-on-a-busy-disk.md): asynchronous commits, spaced while the device has a queue
- [lanes.md](lanes.md): windows that follow the load
- [windows.md](windows.md): windows for a storm at 24 hops, and why 27 machines collapsed
- [memory-bound.md](memory-bound.md): how the bounds on memory came to add up to 64 MiB
- [measuring-stages.md](measuring-stages.md): a trace for the time, and samples for the CPU
- [scale.md](scale.md): running all 4,096 nodes
- [round-trips.md](round-trips.md): how parity and spares brought crowded machines down, and timeouts that follow the round trip
- [lanes-for-slow-hops.md](lanes-for-slow-hops.md): a source that its lanes held back looked like a quiet one
- [lanes-without-a-clock.md](lanes-without-a-clock.md): dividing the lanes by decided bytes, and which allowances the scheduler made needless
- [flow-control.md](flow-control.md): a scheduler for each link, and pulling when behind. It ends the collapse
- [capping-nodes.md](capping-nodes.md): a bottleneck for the lab, and how a9480c5 collapses behind it
- [fleet-report.md](fleet-report.md): a report that names the machines behind the tail, from small summaries
- [floor-for-many-machines.md](floor-for-many-machines.md): the least that any broadcast could do on the same machines, and whether it should rest

**Being used**

- [clients-of-a-busy-node.md](clients-of-a-busy-node.md): subscribers that keep up with a storm, publishers that wait in their sockets, and whom to disconnect
- [clients-without-queues.md](clients-without-queues.md): slow subscribers and fast publishers
- [roll-call.md](roll-call.md): "has it arrived?" and "who is faulty?"
- [current-state.md](current-state.md): state that outlives retention
- [client-rights.md](client-rights.md): reading, publishing and operating as separate rights
- [long-steps-under-floods.md](long-steps-under-floods.md): hashing the state with each entry, one malformed proposal on a connection, and the state's files a few at a time
- [applying-state.md](applying-state.md): why `apply` compares with the state, and does not replay the log
- [knowing-that-one-is-behind.md](knowing-that-one-is-behind.md): `ready` behind slow links, and on a disk that hangs
- [full-disks-and-clocks.md](full-disks-and-clocks.md): retention on a full disk, and with a clock that jumps
- [operating.md](operating.md): old messages under new configs
- [revoking-a-controller.md](revoking-a-controller.md): the order of the steps, and what the clean controller must not inherit
