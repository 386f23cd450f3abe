# The journal

One file for each decision: the problem, the options with their numbers, and the wrong guesses.
Figures here are mostly single runs that steered the work. [The results](../bench/RESULTS.md) are
the ones to quote, and [past-results.md](past-results.md) has those of earlier commits. [The bugs](#bugs) have a file each too.

Some pages name commits that were rebased or dropped after they were measured. These are not in the history, so their runs cannot be repeated exactly:
12e0b7d, 25f08a6, 37a6120, 391d3ee, 3b86dc8, 4be225a, 590970f, 5ef34bb, 6b4850d, 74b4cde, 7585c81, 780fc7e, 89e8781, a2f452b, ab4708b, cfa0ffa, e2d550d, ee6a84e, f438a78 and fe9a47e.

**Being right**

- [acks.md](acks.md): A publish is answered by the sentinels' acks, which no relay checks
- [what-a-sentinel-vouches-for.md](what-a-sentinel-vouches-for.md): A sentinel vouches only for what it has whole
- [values-before-orders.md](values-before-orders.md): An order waits for its controller's earlier values
- [resuming-transfers.md](resuming-transfers.md): A restart keeps the pieces of a large value
- [orders-run-at-most-once.md](orders-run-at-most-once.md): An order runs at most once
- [orders-passed-over.md](orders-passed-over.md): Orders that `apply` passes over
- [one-name-for-a-cursor.md](one-name-for-a-cursor.md): One name for a cursor
- [forced-starts.md](forced-starts.md): A forced start leaves out seqs
- [confirming-large-values.md](confirming-large-values.md): When a large value counts as on a quorum
- [checking-every-promise.md](checking-every-promise.md): One check for every promise
- [one-alert-for-an-outage.md](one-alert-for-an-outage.md): Naming a cable that corrupts, and one alert for one outage
- [approvals.md](approvals.md): A stolen controller cannot install a table
- [standby-controllers.md](standby-controllers.md): Standby controllers
- [one-chain-walk.md](one-chain-walk.md): One walk of the hash chain
- [independent-check-runs.md](independent-check-runs.md): The independent check: past runs
- [fence-agreement.md](fence-agreement.md): Who chooses the fence when nothing restarts
- [certifying-the-manifest.md](certifying-the-manifest.md): How a change of the manifest comes into force
- [adopting-a-version.md](adopting-a-version.md): Adopting a version while the node runs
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
- [rules-without-io.md](rules-without-io.md): the rules for clients leave the daemon, and the seeds send large values and read keys
- [simulating-overload.md](simulating-overload.md): rates, costs and the daemon's own assembly in the simulator, and how it compares with real daemons
- [simulating-spare-trees.md](simulating-spare-trees.md): who must deliver while a box is out, and what a liar's requests cost
- [faults-on-real-daemons.md](faults-on-real-daemons.md): the bugs that they did not
- [stalled-controllers.md](stalled-controllers.md): four seeds in 300,000, and the two deadlocks behind them
- [two-stalls.md](two-stalls.md): a timeout that outlasted its cause, and a controller that waited for itself after a skip
- [attacks.md](attacks.md): what two hostile nodes can cost the others
- [slow-nodes.md](slow-nodes.md): a node that cannot keep up skips to the present, lags on all sources alike, and says how long it has left
- [back-pressure.md](back-pressure.md): holding a controller to the pace of all but a slow minority
- [overload-loses-nothing.md](overload-loses-nothing.md): why the slowest nodes of an overloaded cluster fell past retention, and the slack that they now have
- [one-backstop.md](one-backstop.md): holding a controller back only where a log would lose something
- [floods.md](floods.md): shares and rates against controllers that flood
- [work-budgets.md](work-budgets.md): a bounded share of a turn for each neighbour, and a flood of each kind of frame
- [fuzzers.md](fuzzers.md): fuzzers that found nothing, and how far to believe them
- [independent-check.md](independent-check.md): episodes that passed a commit known to be wrong, and how they were sharpened
- [checks-that-failed-at-random.md](checks-that-failed-at-random.md): a missing alarm, and a check that measured the scheduler
- [races-in-tests.md](races-in-tests.md): the kinds of race that made cluster tests fail by chance, and how each was found
- [lab.md](lab.md): how the lab measures
- [the-labs-subscribers.md](the-labs-subscribers.md): why the lab starved its own subscribers, and one decoding for each machine
- [rack-outages-in-the-lab.md](rack-outages-in-the-lab.md): outages that bite, and the most expensive way to ask for spares
- [quorum.md](quorum.md): sentinels' statements for one hash a second, and dating them without the nodes' keys
- [readiness.md](readiness.md): readiness rests on the quorum
- [restarts-and-the-quorum.md](restarts-and-the-quorum.md): a controller asks the sentinels at every start
- [unsettled-entries.md](unsettled-entries.md): what has not settled is neither skipped nor trimmed
- [placing-sentinels.md](placing-sentinels.md): a set and a quorum for every shape
- [declared-rate.md](declared-rate.md): two faults could hold every controller to 64 KiB/s
- [revoked-state.md](revoked-state.md): withholding an attacker's values, and what the clean controller inherits
- [reused-publish-ids.md](reused-publish-ids.md): telling a retry from another message, without hashing it on every node
- [volatile-logs.md](volatile-logs.md): refusing storage on which a sync saves nothing
- [frame-numbers.md](frame-numbers.md): numbering frames, and room to extend them
- [continuous-integration.md](continuous-integration.md): markers for the planted bugs, the quick tests and ThreadSanitizer
- [pace-of-settling.md](pace-of-settling.md): how often sentinels speak for orders, and what that costs
- [random-procedures.md](random-procedures.md): real daemons against a model, and the bugs of 0.2.0 that it finds

**Being fast**

- [lateness-causes-no-work.md](lateness-causes-no-work.md): Lateness causes no work elsewhere
- [waiting-for-a-core.md](waiting-for-a-core.md): How a node knows that it lacks a core
- [holding-the-peak.md](holding-the-peak.md): Holding the peak on 4,096 nodes
- [feeding-subscribers.md](feeding-subscribers.md): From a decided entry to the disk and the subscriber
- [cost-of-a-delivery.md](cost-of-a-delivery.md): What a subscriber costs its node
- [starved-machines.md](starved-machines.md): 1,024 nodes on 32 machines
- [starved-cluster.md](starved-cluster.md): 4,096 daemons on 32 cores
- [phased-turns.md](phased-turns.md): Phased turns, and fewer of everything for the same wait
- [peak-on-4096-nodes.md](peak-on-4096-nodes.md): The peak on 4,096 nodes
- [earlier-runs-on-many-machines.md](earlier-runs-on-many-machines.md): Earlier runs on many machines
- [costs-in-proportion.md](costs-in-proportion.md): Two costs that grew too fast
- [an-hour-of-history.md](an-hour-of-history.md): An hour of history, and the default retention
- [storms.md](storms.md): One controller's storm, and the sources beside it
- [feedback-loops.md](feedback-loops.md): Which feedback loops the data path needs
- [failing-machines.md](failing-machines.md): Machines that fail at the peak
- [commit-round.md](commit-round.md): Taking the waits out of the commit round
- [ways-to-commit.md](ways-to-commit.md): Two ways to commit
- [the-relays-path.md](the-relays-path.md): The protocol's share of a relay's CPU
- [idle-nodes.md](idle-nodes.md): An idle node wakes on a beat
- [cheaper-turns.md](cheaper-turns.md): The floor of a turn, and five designs that did not lower it enough
- [long-turns.md](long-turns.md): What follows the length of a turn
- [wave.md](wave.md): The wave: half of the packets on long turns, and why it was taken out
- [where-an-order-waits.md](where-an-order-waits.md): The wait before an order enters the trees
- [cost-of-a-turn.md](cost-of-a-turn.md): What a turn costs, and what did not make it cheaper
- [data-path-bounds.md](data-path-bounds.md): where time and CPU go at peak, and the most that each redesign could gain
- [cost-after-deciding.md](cost-after-deciding.md): commits, subscribers, the heap and the cryptographic calls, and why BLAKE3 lost
- [payload.md](payload.md): six copies, shards, or one path with pull
- [compression.md](compression.md): LZ4 and then Zstandard, each with our own decoder
- [who-and-when.md](who-and-when.md): the publisher's user id and time in two bytes a message
- [dense-entries.md](dense-entries.md): filling by stored size, rarer seals, and parsing a body once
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
- [runs-of-616cdb1.md](runs-of-616cdb1.md): The runs on 4,096 nodes before the data path was rebuilt
- [where-the-time-goes.md](where-the-time-goes.md): Where the time goes at full size, and what stands in the way
- [bulk-path.md](bulk-path.md): votes from six trees, and bytes from one neighbour
- [cheaper-when-behind.md](cheaper-when-behind.md): what a starved node leaves out, and the roofline of catching up
- [flow-control.md](flow-control.md): a scheduler for each link, and pulling when behind. It ends the collapse
- [capping-nodes.md](capping-nodes.md): a bottleneck for the lab, and how a9480c5 collapses behind it
- [fleet-report.md](fleet-report.md): a report that names the machines behind the tail, from small summaries
- [floor-for-many-machines.md](floor-for-many-machines.md): the least that any broadcast could do on the same machines, and whether it should rest
- [long-links.md](long-links.md): a longer path was taken for a queue, so slow nodes fell behind and a slow block set the pace

**Being used**

- [skipping-by-default.md](skipping-by-default.md): A node skips by itself
- [shared-clients.md](shared-clients.md): Clients that threads or processes share
- [routes-that-vanish.md](routes-that-vanish.md): Routes that vanish
- [dropping-level-1.md](dropping-level-1.md): Dropping level 1
- [rolling-upgrades.md](rolling-upgrades.md): Rolling upgrades
- [torus-metrics.md](torus-metrics.md): Metrics for the whole torus
- [slurm-example.md](slurm-example.md): The Slurm example
- [site-signing.md](site-signing.md): Signing changes of the manifest offline
- [replacing-keys-live.md](replacing-keys-live.md): Replacing a key in one step
- [debian-package.md](debian-package.md): The Debian package
- [client-libraries.md](client-libraries.md): The client libraries: a package, pipelining and reconnection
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
- [targeted-orders.md](targeted-orders.md): room for attributes in a message, and what names a node
- [apply.md](apply.md): deliveries with a kind, jobs, and where a new cursor begins
- [results.md](results.md): the way back for an order's results, past liars and dead racks
- [following-results.md](following-results.md): a standing sweep in place of a query for each order
- [waiting-for-a-table.md](waiting-for-a-table.md): what counts as applied after a reboot, and a table for each node
- [failing-over.md](failing-over.md): why `apply`, and not a controller, recognises an order's copy
- [restored-cursors.md](restored-cursors.md): how a restored host learns that it has run those orders
- [rollouts.md](rollouts.md): where a value on trial lives, and a lease without a wall clock
- [large-values.md](large-values.md): the bytes travel beside the log, and ahead of their message
- [transactions.md](transactions.md): several keys in one entry, deletions without stored tombstones, and reads of one moment without a copy
- [one-command-for-a-stalled-restart.md](one-command-for-a-stalled-restart.md): how an operator's consent reaches five nodes
- [hostlist-order.md](hostlist-order.md): Slurm's order for three brackets, without renumbering a site
- [unread-standard-error.md](unread-standard-error.md): a log collector or supervisor that does not keep up
- [cost-of-the-fixes.md](cost-of-the-fixes.md): the main job and the interfaces, before and after the fixes to 0.2.0

## Bugs

Each file says how the bug showed, who found it, its cause, the fix, its cost and its test.
[changed-tests.md](changed-tests.md) says which tests have changed, and whether they are as strict.

**Open, wholly or in part**

- [apply-orders-beside-state.md](bugs/apply-orders-beside-state.md): `apply` skipped in silence the orders of a controller that was given a state topic while it was stopped
- [dead-controllers-offer.md](bugs/dead-controllers-offer.md): A dead controller's offer kept its room for ever
- [default-rates.md](bugs/default-rates.md): The default rates guarantee almost no retention, and `check` did not say so
- [false-stamp-blocks-the-successor.md](bugs/false-stamp-blocks-the-successor.md): After a false stamp and a named good seq, no node was ready and the successor refused its topics
- [fence-waits-for-a-third-holder.md](bugs/fence-waits-for-a-third-holder.md): A fence waits for an operator after the neighbours of a compromised controller have restarted
- [full-successor-cannot-renew.md](bugs/full-successor-cannot-renew.md): A successor whose table is full takes no change of a topic with standbys (open)
- [good-seq-after-a-takeover-passed.md](bugs/good-seq-after-a-takeover-passed.md): `--state-of` exited 0 after a takeover, and restored nothing
- [large-values-passed-their-limit.md](bugs/large-values-passed-their-limit.md): Large values that came together stayed past `retain_value_bytes`
- [lock-beside-a-reimaged-neighbour.md](bugs/lock-beside-a-reimaged-neighbour.md): A controller stays `recovering` beside one dead and one reimaged neighbour, if a third is locked
- [log-passes-retain-bytes.md](bugs/log-passes-retain-bytes.md): A busy log passed `retain_bytes`
- [lost-lock-spreads.md](bugs/lost-lock-spreads.md): A controller's restart waited for the operator, after its neighbours had taken over a lock that had lost
- [passed-descriptors.md](bugs/passed-descriptors.md): A local reader could freeze the daemon with a passed descriptor
- [plane-strands-an-entry.md](bugs/plane-strands-an-entry.md): A plane that is cut off in the middle of an entry leaves the rest unready (open)
- [promise-strands-acknowledged-messages.md](bugs/promise-strands-acknowledged-messages.md): An acknowledged message reached no node after a start of its controller that died with its promises
- [promise-that-few-have.md](bugs/promise-that-few-have.md): No node is ready for a source whose controller left a promise with a few neighbours, after the others restart
- [reimage-doubts-orders-between-two-outages.md](bugs/reimage-doubts-orders-between-two-outages.md): After a reimage, a controller doubted the orders between two outages
- [restart-among-rival-locks.md](bugs/restart-among-rival-locks.md): A controller that has equivocated stays `recovering` after an honest restart, if a neighbour restarted meanwhile
- [restart-beside-two-faults.md](bugs/restart-beside-two-faults.md): A stream stops if a neighbour of its controller restarts while two others are faulty
- [rival-queued-revocations.md](bugs/rival-queued-revocations.md): Of two rival revocations behind a waiting fence, each stopped its controller only on some nodes
- [slow-links-half-used.md](bugs/slow-links-half-used.md): One controller used only half of a slow link, and that link's queue was twice its least window
- [small-values-starved-a-large-one.md](bugs/small-values-starved-a-large-one.md): A stream of small values starved a larger one
- [state-holds-trim-disk-fills.md](bugs/state-holds-trim-disk-fills.md): One new state value stopped all trimming, a small disk filled, and the daemon never started again
- [statements-starved-slow-links.md](bugs/statements-starved-slow-links.md): The sentinels' statements starved slow links
- [stranded-on-three-sentinels.md](bugs/stranded-on-three-sentinels.md): Entries that are stranded on a few sentinels
- [too-many-closing-entries.md](bugs/too-many-closing-entries.md): After 512 failed starts in a row a controller never recovers by itself
- [waiting-orders-held-evicted-values.md](bugs/waiting-orders-held-evicted-values.md): Large orders that wait in `apply` keep their room (open)
- [younger-keeper-refuses-absence.md](bugs/younger-keeper-refuses-absence.md): A younger keeper of a shared topic refuses a bare `KEY=0` (open)

**Fixed as far as a rule can, and now [limits](../docs/limits.md#what-no-node-can-know)**

- [deletion-missed-after-a-fence.md](bugs/deletion-missed-after-a-fence.md): `apply --deletions` missed a deletion after a revocation
- [late-retry-of-a-plain-id.md](bugs/late-retry-of-a-plain-id.md): A late retry with a plain id was delivered twice
- [node-among-faults-falls-past-retention.md](bugs/node-among-faults-falls-past-retention.md): A connected node among three faults falls past retention
- [orders-repeated-after-a-restore.md](bugs/orders-repeated-after-a-restore.md): An order ran again after a crash, or after a restore that nobody can see
- [went-back-to-a-withheld-value.md](bugs/went-back-to-a-withheld-value.md): A canary went back to a value that a revocation had withheld

**Fixed**

- [abandoned-publish-evicted-orders.md](bugs/abandoned-publish-evicted-orders.md): An abandoned publish evicted old large orders from a small disk
- [abort-after-second-renumbering.md](bugs/abort-after-second-renumbering.md): No daemon started after a second renumbering
- [acknowledged-before-it-settled.md](bugs/acknowledged-before-it-settled.md): An order was acknowledged before it had settled
- [acknowledged-messages-wait-for-a-dead-controller.md](bugs/acknowledged-messages-wait-for-a-dead-controller.md): Acknowledged messages reached no node while their controller stayed down
- [alarm-outlasts-a-revocation.md](bugs/alarm-outlasts-a-revocation.md): After a revocation, a neighbour raised an alarm about the revoked key
- [another-first-manifest.md](bugs/another-first-manifest.md): Daemons started on another version 1, which undid a pushed revocation
- [answer-of-a-dead-peer.md](bugs/answer-of-a-dead-peer.md): A controller stayed `recovering` beside one dead neighbour, with every disk intact
- [answers-lost-on-a-nonblocking-pipe.md](bugs/answers-lost-on-a-nonblocking-pipe.md): A late reader of a non-blocking pipe lost output
- [applied-failed-without-a-quorum.md](bugs/applied-failed-without-a-quorum.md): `--wait applied` failed although the order had run on all its targets
- [applied-key-answered-for-its-transaction.md](bugs/applied-key-answered-for-its-transaction.md): `applied --key` gave another key's failure
- [apply-arguments.md](bugs/apply-arguments.md): `apply` ran its program with other arguments than it was given
- [apply-counter-fell.md](bugs/apply-counter-fell.md): A counter of commands fell when a program left
- [apply-cursor-rot.md](bugs/apply-cursor-rot.md): A flipped bit in the cursor made `apply` skip orders in silence
- [apply-expired.md](bugs/apply-expired.md): `apply` handed over an order that had expired while its node was paused
- [apply-forgot-withheld-keys.md](bugs/apply-forgot-withheld-keys.md): `apply` forgot the keys that its node had withheld for a while
- [apply-kept-the-epoch-of-its-start.md](bugs/apply-kept-the-epoch-of-its-start.md): `apply` ran orders again if the epoch changed under it
- [apply-last-orders.md](bugs/apply-last-orders.md): `apply` dropped waiting orders in silence when their topic became state
- [apply-late-rival.md](bugs/apply-late-rival.md): `apply` chose a winner for a key that two controllers had published
- [apply-orphan.md](bugs/apply-orphan.md): A child of a killed `apply`'s program installed an old value after the newest
- [apply-replays-forgotten-state.md](bugs/apply-replays-forgotten-state.md): `apply` took a forgotten controller's old state for orders
- [apply-source-skips-orders.md](bugs/apply-source-skips-orders.md): `apply --source` skipped another controller's waiting orders when their topic became state
- [apply-spell-of-state.md](bugs/apply-spell-of-state.md): `apply` dropped waiting orders if their topic was made state and then ordered again
- [apply-state-outruns-orders.md](bugs/apply-state-outruns-orders.md): With a slow state topic, `apply` let retention overtake its ordered topic
- [apply-stopped-beside-an-older-daemon.md](bugs/apply-stopped-beside-an-older-daemon.md): `apply` did nothing more once its daemon had gone back to 0.2.0
- [apply-stream-anew.md](bugs/apply-stream-anew.md): `apply` skipped orders in silence after a stream had begun anew
- [apply-unheard-standby.md](bugs/apply-unheard-standby.md): One unheard controller made `apply` hold back the others' orders, until retention took them
- [apply-without-its-grant-was-dead.md](bugs/apply-without-its-grant-was-dead.md): An `apply` that had lost its grant was called dead
- [attackers-deletion-of-a-later-value.md](bugs/attackers-deletion-of-a-later-value.md): `apply` handed over an attacker's deletion of a value from after the good seq
- [backlog-of-large-orders-stopped-jobs.md](bugs/backlog-of-large-orders-stopped-jobs.md): A backlog of large orders stopped all jobs
- [backstop-ignores-small-disks.md](bugs/backstop-ignores-small-disks.md): With disks smaller than `retain_bytes`, a slow node lost acknowledged messages
- [backstop-small-entries.md](bugs/backstop-small-entries.md): A slow node fell past retention while a controller sent small messages one at a time
- [backstop-waits-in-vain.md](bugs/backstop-waits-in-vain.md): With a tiny log, a controller crept along for a node that had already lost the messages
- [base-refused-after-a-stop.md](bugs/base-refused-after-a-stop.md): `--base` was refused after a revocation in a stop
- [behind-with-no-way-on.md](bugs/behind-with-no-way-on.md): A node that was behind never delivered again, and `skip-gap` said that there was nothing to skip
- [bid-from-a-wrong-clock.md](bugs/bid-from-a-wrong-clock.md): One start with a wrong clock kept a controller `recovering` at every later start
- [blank-line-fails-a-publish.md](bugs/blank-line-fails-a-publish.md): A blank line made `publish --jsonl` exit 1 although every message was published
- [blank-logs-vouch.md](bugs/blank-logs-vouch.md): Sentinels with destroyed logs vouched, so `get` gave a replaced value
- [burst-passed-retain-age.md](bugs/burst-passed-retain-age.md): The start of a burst pushed a slow node past `retain_age_s`
- [canary-went-back-to-a-rejected-value.md](bugs/canary-went-back-to-a-rejected-value.md): A canary that had rejected the current value kept a failed rollout's
- [canary-went-back-too-far.md](bugs/canary-went-back-too-far.md): A canary went back too far, or declined every rollout
- [cancelled-job-left-its-order.md](bugs/cancelled-job-left-its-order.md): A cancelled Slurm job left its order behind
- [catching-up-trims-new-orders.md](bugs/catching-up-trims-new-orders.md): A node that had caught up trimmed a quiet controller's newest orders first
- [check-ok-while-a-job-blocked-apply.md](bugs/check-ok-while-a-job-blocked-apply.md): `check` was OK while a job held up everything
- [check-ok-while-apply-could-not-start.md](bugs/check-ok-while-apply-could-not-start.md): `check` was OK while `apply` failed at every start
- [check-passes-beside-a-stuck-stream.md](bugs/check-passes-beside-a-stuck-stream.md): `check` passed beside a stuck stream
- [clock-jump.md](bugs/clock-jump.md): A clock that jumped ahead for four seconds turned off retention by age
- [closed-standard-descriptors.md](bugs/closed-standard-descriptors.md): `apply` died at its first warning if it was started with its standard descriptors closed
- [colliding-publish-ids.md](bugs/colliding-publish-ids.md): A publisher could choose ids that froze its controller for seconds after each start
- [commands-counted-a-removed-controller.md](bugs/commands-counted-a-removed-controller.md): `check --without` counted a removed controller
- [conditions-waited-for-a-heartbeat.md](bugs/conditions-waited-for-a-heartbeat.md): A condition on a shared topic waited for up to a second
- [config-goes-back.md](bugs/config-goes-back.md): A node whose config had gone back denied keys that were in its own log
- [containers-doubt-each-other.md](bugs/containers-doubt-each-other.md): Two containers with one cursor path put each other in doubt
- [controller-among-new-hosts.md](bugs/controller-among-new-hosts.md): After a renumbering, a controller among new or long absent hosts stayed `recovering`
- [controller-leaps-over-its-tail.md](bugs/controller-leaps-over-its-tail.md): A liar's floor made a recovering controller leap over its undecided tail, and the stream stayed stuck after the liars had gone
- [cornered-and-unheard.md](bugs/cornered-and-unheard.md): Beside a dead node, a stream can wait for entries that a controller's neighbours trimmed before they had passed them on
- [cornered-between-pauses.md](bugs/cornered-between-pauses.md): A cornered node that was paused every few seconds never asked to leap
- [costly-stamps.md](bugs/costly-stamps.md): A controller's stamps made every node rebuild its index, and a slow liar held up a reimaged node's state
- [count-limit-evicted-anothers-order.md](bugs/count-limit-evicted-anothers-order.md): One controller's many small values evicted another's only large order
- [crowd-starves-a-subscriber.md](bugs/crowd-starves-a-subscriber.md): One local reader could starve another user's subscriber until retention took its messages
- [crowds-of-clients.md](bugs/crowds-of-clients.md): Clients could lock an operator out, or kill the daemon
- [cursor-copied-out-of-sight.md](bugs/cursor-copied-out-of-sight.md): A cursor that could not see its old place guessed, and orders ran twice or not at all
- [cut-short-rise-blocks-changes.md](bugs/cut-short-rise-blocks-changes.md): A rise of the level whose push was cut short blocked every other change
- [damaged-large-values-were-confirmed.md](bugs/damaged-large-values-were-confirmed.md): Damaged copies of a large value were confirmed and served, and never mended
- [damaged-manifest-gave-up-entries.md](bugs/damaged-manifest-gave-up-entries.md): A damaged entry was given up if the version that added its controller was damaged too
- [dead-plane-hides-slow-nodes.md](bugs/dead-plane-hides-slow-nodes.md): A plane that is off hides slow nodes from back-pressure
- [deletion-applied-before-the-rival-ran.md](bugs/deletion-applied-before-the-rival-ran.md): `delete --wait applied` succeeded while the deleted value stayed
- [deletion-missed-across-owners.md](bugs/deletion-missed-across-owners.md): An `apply` that was away never heard of a deletion
- [deletion-of-a-left-out-key-counted-as-applied.md](bugs/deletion-of-a-left-out-key-counted-as-applied.md): The deletion of a key that a takeover had left out counted as applied
- [dropped-keys-came-back-through-history.md](bugs/dropped-keys-came-back-through-history.md): A dropped topic's keys came back through `history` and `rollback`
- [dropped-stream-runs-again.md](bugs/dropped-stream-runs-again.md): A dropped stream's orders ran again after a seeding or a restore
- [dropped-topic-was-acknowledged.md](bugs/dropped-topic-was-acknowledged.md): A controller acknowledged state on a topic that it had already lost
- [dump-called-a-hole-damage.md](bugs/dump-called-a-hole-damage.md): `log dump` called a sound log damaged
- [each-kill-let-a-slow-node-fall-further.md](bugs/each-kill-let-a-slow-node-fall-further.md): Each kill let a slow node fall further behind
- [emptied-owner-stopped-answering.md](bugs/emptied-owner-stopped-answering.md): An owner without keys stopped answering once it had lost its topic
- [empty-option.md](bugs/empty-option.md): `publish --id= FILE` sent standard input instead of the file
- [ended-job-unsaved-beside-a-paused-daemon.md](bugs/ended-job-unsaved-beside-a-paused-daemon.md): A job that had ended was launched again if the daemon was paused
- [entries-limit-bytes.md](bugs/entries-limit-bytes.md): A low `max_entries_per_s` kept a controller below its `max_bytes_per_s`
- [entry-signed-again.md](bugs/entry-signed-again.md): A thief of a signing key stalled a restart, by signing an undecided entry again
- [evicted-history.md](bugs/evicted-history.md): History that had left the page cache was served at one entry in many seconds
- [evicted-retry-refused.md](bugs/evicted-retry-refused.md): A retry was refused when its connection was evicted, and its first try was then delivered
- [expiry-in-seconds-from-a-library.md](bugs/expiry-in-seconds-from-a-library.md): A library's expiry in seconds made an order that ran nowhere
- [failed-rollout-deleted-a-working-value.md](bugs/failed-rollout-deleted-a-working-value.md): A failed rollout deleted the canary's working value
- [false-certificates.md](bugs/false-certificates.md): False certificates took a whole core of each of a controller's neighbours
- [false-receipt.md](bugs/false-receipt.md): A compromised controller got two contents for one seq across a renumbering
- [false-twin-alarm.md](bugs/false-twin-alarm.md): A plain restart of a controller left a neighbour saying that it ran twice
- [fetched-ids-not-saved.md](bugs/fetched-ids-not-saved.md): Publish ids that were fetched quickly were not saved
- [files-past-retain-bytes.md](bugs/files-past-retain-bytes.md): A log's files could be a sixteenth larger than `retain_bytes`
- [first-init-ignores-revoke.md](bugs/first-init-ignores-revoke.md): The first `init` ignored `--revoke`
- [flush-raised-a-later-failure.md](bugs/flush-raised-a-later-failure.md): `flush()` raised a later message's failure
- [folder-without-a-log.md](bugs/folder-without-a-log.md): `log dump` and `last-entry --data` exited 0 on a folder with no log
- [folders-draft-cannot-be-cosigned.md](bugs/folders-draft-cannot-be-cosigned.md): The folder's copy of a change could be neither pushed nor cosigned
- [force-recovery-of-every-source.md](bugs/force-recovery-of-every-source.md): `force-recovery` for one controller also forced every other for which the node was waiting
- [force-recovery-refused.md](bugs/force-recovery-refused.md): A controller beside one dead and one lying neighbour stayed `recovering`, named nobody, and refused `force-recovery`
- [forced-block-reuses-settled-seqs.md](bugs/forced-block-reuses-settled-seqs.md): A restored block that is forced uses settled seqs again
- [forced-quorum-of-one.md](bugs/forced-quorum-of-one.md): A forced quorum of one
- [foreign-topic-acknowledged.md](bugs/foreign-topic-acknowledged.md): A controller with an old config acknowledged messages that no node delivered, and its stream stopped for good
- [forgotten-deletion-stayed-failed.md](bugs/forgotten-deletion-stayed-failed.md): A deletion stayed failed after it had run
- [forgotten-source-again.md](bugs/forgotten-source-again.md): A controller that was added again after `init --forget` used its seqs a second time
- [forgotten-source-damage.md](bugs/forgotten-source-damage.md): Damage to a forgotten controller's last entry kept `check` failing for good
- [forgotten-state-topic.md](bugs/forgotten-state-topic.md): A state topic that was forgotten as `init` advised left no node ready
- [forked-controller-answers.md](bugs/forked-controller-answers.md): A `forked` controller handed out the state of its backup
- [forked-controller-never-answers.md](bugs/forked-controller-never-answers.md): A controller that had become `forked` never answered the publishes that it had admitted
- [forked-node-skips.md](bugs/forked-node-skips.md): A `forked` node skipped into the clean stream, and gave one seq two contents
- [format-numbers.md](bugs/format-numbers.md): Logs and peers from before the countersignature were misread as damaged or lying
- [from-now-after-a-retired-controller.md](bugs/from-now-after-a-retired-controller.md): `apply --from-now` exited 1 once a retired controller had been deleted from the config
- [full-disk.md](bugs/full-disk.md): A node whose log had filled its disk could not start again
- [full-tables-hid-an-apply.md](bugs/full-tables-hid-an-apply.md): Full tables hid a stuck run, or a whole `apply`
- [gap-of-a-quiet-controller.md](bugs/gap-of-a-quiet-controller.md): `apply` said nothing of orders that retention had taken
- [gap-that-was-never-missed.md](bugs/gap-that-was-never-missed.md): A subscriber that had missed nothing was told of a gap
- [gaps-in-a-row-fill-memory.md](bugs/gaps-in-a-row-fill-memory.md): A compromised controller and one liar could fill their neighbours' memory, gap after gap
- [get-ignored-a-publisher-after-the-standby-left.md](bugs/get-ignored-a-publisher-after-the-standby-left.md): `get` ignored another publisher once a topic's last standby had left
- [gets-fill-the-memory.md](bugs/gets-fill-the-memory.md): A controller stopped serving all its clients, with no fault
- [giving-up-a-lost-order-took-another.md](bugs/giving-up-a-lost-order-took-another.md): Giving up an order that the log had lost used up the next
- [giving-up-an-order-used-up-another.md](bugs/giving-up-an-order-used-up-another.md): Giving up a failed order used up another
- [good-deletion-waited-for-a-successor.md](bugs/good-deletion-waited-for-a-successor.md): A deletion up to the good seq was hidden until a successor ran
- [growing-the-torus.md](bugs/growing-the-torus.md): Growing the torus by the documented steps left a controller `recovering`
- [guard-hung-up-on-its-group.md](bugs/guard-hung-up-on-its-group.md): The exit of `apply`'s program sent SIGHUP and SIGCONT to `apply`'s whole process group
- [half-a-routing-table.md](bugs/half-a-routing-table.md): Half of a routing table stayed in force
- [healthy-nodes-named-as-slow.md](bugs/healthy-nodes-named-as-slow.md): `status` named healthy nodes among those that hold a controller back
- [heavy-controllers-starve-a-light-one.md](bugs/heavy-controllers-starve-a-light-one.md): Busy controllers of a high weight push a slow node past retention on a light one
- [hidden-advice.md](bugs/hidden-advice.md): A neighbour that needed `force-recovery` did not say so
- [history-denied-a-withheld-key.md](bugs/history-denied-a-withheld-key.md): `history` said that a withheld key had no value
- [hole-everywhere.md](bugs/hole-everywhere.md): Old entries that no node had never became a gap
- [host-named-like-a-range.md](bugs/host-named-like-a-range.md): A job for the host `2-5` ran on four others
- [hostlist-named-another-node.md](bugs/hostlist-named-another-node.md): An order went to a node that its hostlist did not name
- [hosts-with-many-dots.md](bugs/hosts-with-many-dots.md): `init` wrote configs that nothing could load, if `hosts` had over 256 dots
- [id-ages-during-an-upload.md](bugs/id-ages-during-an-upload.md): An id aged while its large value was on its way
- [id-from-a-recovering-controller.md](bugs/id-from-a-recovering-controller.md): A `ReconnectingPublisher` never sent its message after a reimage
- [ids-of-a-new-controller.md](bugs/ids-of-a-new-controller.md): A node that became a controller said that ids were lost, although its log held them
- [inherited-promise-refused.md](bugs/inherited-promise-refused.md): A controller bid again and again, because its reimaged neighbours had inherited each promise before they were asked for it
- [input-that-does-not-block.md](bugs/input-that-does-not-block.md): `publish --jsonl` gave lines the wrong answers if its input did not block
- [interrupted-fence.md](bugs/interrupted-fence.md): After an interrupted `key fence`, `init` reported success without a fence
- [interrupted-key-change.md](bugs/interrupted-key-change.md): After an interrupted `key revoke`, some hosts were never named, and kept the revoked key
- [interrupted-key-switch.md](bugs/interrupted-key-switch.md): After an interrupted `key switch`, `init` did not name the host, and the next step cut it off
- [interrupted-trim-looks-like-damage.md](bugs/interrupted-trim-looks-like-damage.md): After a start had failed on a full disk, the next one reported missing segments and had holes
- [invented-state.md](bugs/invented-state.md): A compromised controller had `apply` hand over a routing table that no log held
- [inventory-refuses-ipv6.md](bugs/inventory-refuses-ipv6.md): `init` refused IPv6 addresses
- [inventory-slips-accepted.md](bugs/inventory-slips-accepted.md): `init` accepted values that could not have been meant
- [job-killed-its-guard.md](bugs/job-killed-its-guard.md): A job that killed its own session stopped `apply`
- [job-signalled-applys-group.md](bugs/job-signalled-applys-group.md): One job's `kill 0` had every job launched again without end
- [keys-that-print-alike.md](bugs/keys-that-print-alike.md): Different keys that were not UTF-8 printed alike in JSON
- [killed-controller-kept-its-value.md](bugs/killed-controller-kept-its-value.md): A controller that was killed as it began to send a value kept the file
- [lacked-entries-outlive-their-age.md](bugs/lacked-entries-outlive-their-age.md): Entries that a stuck neighbour lacked outlived `retain_age_s`
- [large-order-through-dev-stdin.md](bugs/large-order-through-dev-stdin.md): A program that opened `/dev/stdin` failed every large order
- [large-orders-escaped-back-pressure.md](bugs/large-orders-escaped-back-pressure.md): Large orders escaped back-pressure, so a slow node lost them
- [large-publish-refused-under-load.md](bugs/large-publish-refused-under-load.md): A large publish was refused while its neighbours only waited for room
- [large-state-counted-twice.md](bugs/large-state-counted-twice.md): Large state that fitted its limit was refused
- [large-value-skipped-after-a-reimage.md](bugs/large-value-skipped-after-a-reimage.md): A subscriber passed over a large value that its reimaged node was about to fetch
- [late-end-epoch.md](bugs/late-end-epoch.md): A late retry of `end-epoch` ended the new epoch
- [late-proposals-count-as-bad.md](bugs/late-proposals-count-as-bad.md): An honest controller's proposals could count as bad frames
- [late-shards-throttle-a-stream.md](bugs/late-shards-throttle-a-stream.md): One liar that sent its shards late throttled a stream for good
- [leap-drops-staged-entries.md](bugs/leap-drops-staged-entries.md): Two liars made a controller's neighbours leap over acknowledged entries that only they had, and those were lost
- [left-out-line-deletes-state.md](bugs/left-out-line-deletes-state.md): A line that was left out of the inventory deleted a topic's keys
- [left-out-or-deleted.md](bugs/left-out-or-deleted.md): After a revocation, `apply` could not tell a key that was left out from one that was deleted
- [liar-fills-a-slow-link.md](bugs/liar-fills-a-slow-link.md): On slow links, one liar kept a controller `recovering` by asking two of its neighbours for an old entry
- [liar-spends-the-detour.md](bugs/liar-spends-the-detour.md): One liar kept an honest controller `recovering`, by asking two of its neighbours for an old entry
- [liar-steers-the-turns.md](bugs/liar-steers-the-turns.md): One liar kept a controller `recovering` for minutes, by steering the length of the turns in a transfer
- [liar-takes-every-turn.md](bugs/liar-takes-every-turn.md): One liar kept a restarted neighbour from catching up, and so its controller from restarting
- [liar-trickles-its-turn.md](bugs/liar-trickles-its-turn.md): One liar kept a controller `recovering` for minutes, by handing over its entries slowly
- [links-turn-slow-in-a-flood.md](bugs/links-turn-slow-in-a-flood.md): A node whose links turn slow in a flood falls past retention
- [lists-pin-the-memory.md](bugs/lists-pin-the-memory.md): One local user could keep all others' longer requests from being read
- [lock-across-the-controller.md](bugs/lock-across-the-controller.md): Beside a dead controller and a dead neighbour, a restarted neighbour waited for an entry that only the opposite one held
- [log-fuzzer-crash.md](bugs/log-fuzzer-crash.md): A forged checkpoint left a hole at entry 0, and the log's fuzzer crashed on it
- [log-shrank-too-little-for-a-value.md](bugs/log-shrank-too-little-for-a-value.md): A log that had filled its disk shrank just too little for a large value
- [long-jobs-result-dropped-at-once.md](bugs/long-jobs-result-dropped-at-once.md): A long job's result was dropped as it arrived
- [lost-right-to-an-unkept-topic.md](bugs/lost-right-to-an-unkept-topic.md): A node with an old config denied a key that a controller had published without keeping it
- [low-disks-deleted-a-new-large-order.md](bugs/low-disks-deleted-a-new-large-order.md): Disks that ran low together deleted a new large order everywhere
- [lower-key-limit.md](bugs/lower-key-limit.md): A lower `max_state_keys` deleted current state for good
- [lowered-limit-false-stamp.md](bugs/lowered-limit-false-stamp.md): A controller whose `max_state_keys` had been lowered could stamp a false fingerprint
- [many-keys.md](bugs/many-keys.md): Many keys of state made an idle node deaf
- [mark-outlasts-a-stolen-key.md](bugs/mark-outlasts-a-stolen-key.md): A compromised controller and two liars in turn split the nodes
- [metrics-idle-connections.md](bugs/metrics-idle-connections.md): Two idle connections, from anybody, silenced the metrics endpoint
- [missed-orders-waited-behind-new-ones.md](bugs/missed-orders-waited-behind-new-ones.md): A node that was paused within retention lost large orders
- [missing-controller-unseen.md](bugs/missing-controller-unseen.md): `check --torus` said OK, although a node's config lacked a controller
- [missing-state-said-ok.md](bugs/missing-state-said-ok.md): `check` said OK while all of a node's state was still missing
- [mixed-copies-of-a-log.md](bugs/mixed-copies-of-a-log.md): A stale `segment-N.open` hid the whole segment, and seqs were used again
- [moved-copy-taken-for-a-backup.md](bugs/moved-copy-taken-for-a-backup.md): A cursor that had begun as a copy passed its orders over when it was moved
- [moved-cursor-vouched-for-its-backup.md](bugs/moved-cursor-vouched-for-its-backup.md): A restored host ran orders again if its cursor had been moved
- [moved-source.md](bugs/moved-source.md): Moving a source to another host silently dropped its signing keys
- [moved-topic-lost-its-keys.md](bugs/moved-topic-lost-its-keys.md): Moving a topic, or making a keeper a standby, deleted keys that nobody had asked to delete
- [neighbours-replaced-in-turn.md](bugs/neighbours-replaced-in-turn.md): No node was ready again after three neighbours of a stopped controller had been replaced one by one
- [new-node-key-made-nodes-look-like-liars.md](bugs/new-node-key-made-nodes-look-like-liars.md): Replacing a node key beside large values made healthy nodes look like liars
- [new-node-key-with-a-tail.md](bugs/new-node-key-with-a-tail.md): Restarted neighbours waited without saying why, after their controller's node key had been replaced in mid-send
- [new-source-inherits-a-fence.md](bugs/new-source-inherits-a-fence.md): A new source inherited the fence and the revoked keys of its host's former one
- [new-standby-stopped-apply.md](bugs/new-standby-stopped-apply.md): A new standby stopped an `apply` that followed only state
- [no-leap-after-a-skip.md](bugs/no-leap-after-a-skip.md): A controller's neighbour never leapt after a skip in a burst, and beside two dead nodes the stream stopped
- [no-stop-while-a-fence-waits.md](bugs/no-stop-while-a-fence-waits.md): Nothing could be installed in a stop while a fence waited
- [node-without-room-gave-a-large-order-up.md](bugs/node-without-room-gave-a-large-order-up.md): A node that had no room for a large order gave it up, though its neighbours had it
- [nul-in-a-json-line.md](bugs/nul-in-a-json-line.md): `publish --jsonl` ignored whatever followed a NUL in a line
- [octal-options.md](bugs/octal-options.md): `get --source 010` gave the value of controller 8
- [offer-ended-in-a-gap.md](bugs/offer-ended-in-a-gap.md): The pieces of an offer that had ended in a gap stayed on the disk
- [offers-evicted-large-orders.md](bugs/offers-evicted-large-orders.md): State, retries and refused publishes evicted large orders that were within their limit
- [old-backup-copied-over-a-log.md](bugs/old-backup-copied-over-a-log.md): An old backup that was copied over a log was not refused
- [old-config-after-a-skip.md](bugs/old-config-after-a-skip.md): A node with an old config denied a key, and hid a rival, if it had missed the entries that held them
- [old-config-denies-a-key.md](bugs/old-config-denies-a-key.md): A node with an old config said that an acknowledged key had never been published
- [old-config-drops-state-again.md](bugs/old-config-drops-state-again.md): A config from the time that a topic was dropped erased its state again, after it had been put back
- [old-config-drops-state.md](bugs/old-config-drops-state.md): A controller that came back with an old config erased a state topic on every node
- [old-configs-in-a-block.md](bugs/old-configs-in-a-block.md): A plane that came back with old configs was ready, and denied a new controller's keys
- [old-disk-then-liar.md](bugs/old-disk-then-liar.md): A neighbour caught up without a lock, on the denials of an old disk and of a liar that began afterwards
- [old-disks-beside-a-leader.md](bugs/old-disks-beside-a-leader.md): While the controller ran, neighbours on old disks said where its stream ended, and `get` gave a replaced value
- [old-disks-claim-an-end.md](bugs/old-disks-claim-an-end.md): Neighbours on old disks said where a stream ended before they had caught up, and `get` gave a replaced value
- [old-disks-lose-a-publish.md](bugs/old-disks-lose-a-publish.md): An acknowledged publish was lost when a controller's neighbours came back from backups one at a time
- [old-disks-split.md](bugs/old-disks-split.md): A compromised controller split healthy nodes after two of its neighbours came back from backups
- [old-folder-overwrites-a-key.md](bugs/old-folder-overwrites-a-key.md): A site folder from a backup overwrote a host's only secret
- [old-folder-undoes-a-revocation.md](bugs/old-folder-undoes-a-revocation.md): A site folder from a backup undid a revocation that was installed in a stop
- [old-large-order-filled-the-disk.md](bugs/old-large-order-filled-the-disk.md): An old large order filled the disk as the state grew
- [old-rounds-held-publishers.md](bugs/old-rounds-held-publishers.md): Old rounds of the roll call held publishers after an overload
- [old-value-after-a-pause.md](bugs/old-value-after-a-pause.md): A node that woke from a pause said `ready`, and `get` gave a value that had been replaced
- [old-votes-freeze-a-node.md](bugs/old-votes-freeze-a-node.md): A liar that asked for old votes froze its neighbours
- [one-controller-stops-state.md](bugs/one-controller-stops-state.md): One controller that was unheard stopped `get` and `apply` for all the others
- [one-deletion-voided-the-good-seq.md](bugs/one-deletion-voided-the-good-seq.md): One deletion after the good seq lost all of a revoked controller's state
- [one-pipe-for-two-keys.md](bugs/one-pipe-for-two-keys.md): `txn` gave a key an empty value if one pipe was named for two keys
- [orphans-stayed-zombies.md](bugs/orphans-stayed-zombies.md): A run's orphans stayed zombies, so a program that waited for one never ended
- [overload-loses-messages.md](bugs/overload-loses-messages.md): With no fault, healthy nodes fell past retention and never got acknowledged messages
- [own-offer-stops-a-low-controller.md](bugs/own-offer-stops-a-low-controller.md): A controller's own large value stops it on a small disk
- [part-of-a-changing-file.md](bugs/part-of-a-changing-file.md): Part of a changing file was acknowledged
- [paused-in-mid-turn.md](bugs/paused-in-mid-turn.md): A controller that was paused in the middle of a turn admitted a publish under an old version
- [paused-node-never-caught-up-on-large-orders.md](bugs/paused-node-never-caught-up-on-large-orders.md): One pause stopped a node's large orders for as long as the load lasted
- [pipelined-status.md](bugs/pipelined-status.md): A reader that pipelined `status` slowed a controller's publishes fifty-fold
- [plane-behind-a-dead-plane-cannot-skip.md](bugs/plane-behind-a-dead-plane-cannot-skip.md): A plane that is past retention behind a dead plane cannot skip its gap
- [plane-waited-for-an-evicted-large-value.md](bugs/plane-waited-for-an-evicted-large-value.md): A plane that was off waited for ever for a large value that the rest had evicted
- [polls-in-step.md](bugs/polls-in-step.md): Restarted neighbours never caught up, because their Polls always met a full link
- [postinst-with-existing-group.md](bugs/postinst-with-existing-group.md): The package did not install where its group existed
- [program-inherited-ignored-signals.md](bugs/program-inherited-ignored-signals.md): A program could hang only under systemd
- [promise-outlasts-a-stolen-key.md](bugs/promise-outlasts-a-stolen-key.md): A promise that the thief of a node key had planted kept that neighbour from staging, under its new key too
- [promise-outlives-its-epoch.md](bugs/promise-outlives-its-epoch.md): A promise of the old epoch kept a controller's neighbour from staging anything in the new one
- [publish-returns-anothers-answer.md](bugs/publish-returns-anothers-answer.md): The C++ `publish()` returned another message's answer
- [publish-timeout.md](bugs/publish-timeout.md): `publish --timeout` did not hold on a paused daemon
- [publishers-dropped.md](bugs/publishers-dropped.md): Many publishers of large messages were disconnected instead of blocked
- [push-passed-though-a-stamp-took-the-keys.md](bugs/push-passed-though-a-stamp-took-the-keys.md): A revocation with a good seq exited 0, though the good keys were gone
- [python-connect.md](bugs/python-connect.md): Python's `status(timeout=)` blocked for as long as the daemon was paused
- [questions-on-a-full-link.md](bugs/questions-on-a-full-link.md): A node that lacked state went on queueing questions on a full link
- [quiet-source-looks-young.md](bugs/quiet-source-looks-young.md): A connected node fell past retention on a source that was quiet after a burst
- [readded-controller-forgot-older-ids.md](bugs/readded-controller-forgot-older-ids.md): A controller that was removed and added again sent an old retry twice
- [readers-cursors-displaced-roots.md](bugs/readers-cursors-displaced-roots.md): A user with no grant could put root's cursor in doubt
- [readers-of-a-large-value-stalled-apply.md](bugs/readers-of-a-large-value-stalled-apply.md): One user's readers of a large value held up root's `apply`
- [ready-after-a-hung-disk.md](bugs/ready-after-a-hung-disk.md): When a hung disk answered at last, the node said `ready` before it had written what had waited
- [ready-behind-a-partition.md](bugs/ready-behind-a-partition.md): Behind a partition, two liars kept honest nodes `ready`, and `get` gave replaced values
- [ready-behind-slow-links.md](bugs/ready-behind-slow-links.md): A node behind slow or cut cables, or on a hung disk, said `ready` and gave old values
- [ready-below-resume-after.md](bugs/ready-below-resume-after.md): After a renumbering, nodes were `ready` without the old epoch's last messages, and `get` gave replaced values
- [ready-in-an-ended-epoch.md](bugs/ready-in-an-ended-epoch.md): Hosts with the config of an ended epoch were `ready`, and `get` gave replaced values
- [ready-without-an-acknowledged-message.md](bugs/ready-without-an-acknowledged-message.md): After a power cut, every node said `ready` and gave a replaced value while the controller and two neighbours stayed down
- [ready-without-large-state.md](bugs/ready-without-large-state.md): A reimaged node was ready while it lacked large state
- [ready-without-state.md](bugs/ready-without-state.md): A replaced node said `ready` before it had any state, and replacing all nodes in turn lost values for good
- [receipts-outlived-their-offer.md](bugs/receipts-outlived-their-offer.md): A paused controller acknowledged a value that the nodes had deleted
- [reimaged-controller-got-large-state-evicted.md](bugs/reimaged-controller-got-large-state-evicted.md): A publish to a reimaged controller got an acknowledged large value deleted on every node
- [reimaged-neighbour-passes-copies.md](bugs/reimaged-neighbour-passes-copies.md): A compromised controller alone split healthy nodes through two neighbours that had been reimaged long before
- [reimaged-owner-met-a-stale-condition.md](bugs/reimaged-owner-met-a-stale-condition.md): A reimaged owner took an earlier owner's seq for its own
- [remedy-for-lost-state.md](bugs/remedy-for-lost-state.md): The runbook's remedy for state that no node has was refused
- [removed-controller-loses-its-ids.md](bugs/removed-controller-loses-its-ids.md): A removed controller lost its publish ids
- [removed-controllers-value-stayed.md](bugs/removed-controllers-value-stayed.md): A removed controller's value stayed after a deletion, or counted as failing for good
- [removed-segment.md](bugs/removed-segment.md): A daemon exited when retention came to an old segment that had been removed
- [removed-source-could-not-be-revoked.md](bugs/removed-source-could-not-be-revoked.md): A removed source could not be revoked while its host ran another
- [renewal-stopped-reads.md](bugs/renewal-stopped-reads.md): A topic could not be read if its owner died as a standby left
- [renewed-term-hid-the-good-keys.md](bugs/renewed-term-hid-the-good-keys.md): A takeover from a revoked owner copied nothing, once a standby had left
- [renumbering-drops-removed-streams.md](bugs/renumbering-drops-removed-streams.md): A node that was down for a renumbering never got a removed controller's settled orders
- [renumbering-forgot-a-dead-apply.md](bugs/renumbering-forgot-a-dead-apply.md): A renumbering forgot a dead `apply`
- [renumbering-leaves-ids-on-one-disk.md](bugs/renumbering-leaves-ids-on-one-disk.md): After a renumbering, a controller called its publish ids lost while its former neighbours had them
- [reopened-windows.md](bugs/reopened-windows.md): A liar that closed and reopened its windows was sent 47 MiB a second, where the documents promise 2
- [repaired-liar-copies.md](bugs/repaired-liar-copies.md): A repaired liar's copy helped a later liar and a compromised controller to split the nodes
- [replaced-liar-still-named.md](bugs/replaced-liar-still-named.md): `torus` named a healthy node as lying, long after the liar in its place had been replaced
- [replayed-state.md](bugs/replayed-state.md): `apply` installed an old value of state after the newest
- [republished-key.md](bugs/republished-key.md): Publishing the output of `subscribe` again changed some keys in silence
- [requeued-job-on-former-order.md](bugs/requeued-job-on-former-order.md): A requeued Slurm job started on its former order
- [resent-message-overtaken.md](bugs/resent-message-overtaken.md): A `ReconnectingPublisher` let a key end on its older value
- [restart-beside-a-large-value-saved-no-state.md](bugs/restart-beside-a-large-value-saved-no-state.md): A node that restarted beside a large value saved no more state
- [restart-evicted-the-newest-large-order.md](bugs/restart-evicted-the-newest-large-order.md): After a restart, nodes evicted the newest large order and kept older ones
- [restart-forgot-accept-risk.md](bugs/restart-forgot-accept-risk.md): A standby that restarted during `take-over --accept-risk` left the topic without an owner
- [restart-takes-back-age.md](bugs/restart-takes-back-age.md): Each restart of a quiet node took back most of its messages' age
- [restarted-container-took-anothers-name.md](bugs/restarted-container-took-anothers-name.md): A restarted container stood in for another that had died
- [restarted-controller-outran-a-slow-node.md](bugs/restarted-controller-outran-a-slow-node.md): A controller's restart pushed a slow node past retention
- [restarts-move-the-checkpoint.md](bugs/restarts-move-the-checkpoint.md): Two restarts voided the good seq of a later revocation
- [restored-block.md](bugs/restored-block.md): A block that came back from one backup acknowledged seqs that were taken, and never said `forked`
- [restored-cursor-after-renumbering.md](bugs/restored-cursor-after-renumbering.md): A host that was restored after a renumbering ran its orders again
- [restored-past-retention.md](bugs/restored-past-retention.md): A block whose backup was older than retention acknowledged seqs that were taken, while the rest was up
- [result-lost-at-a-clean-stop.md](bugs/result-lost-at-a-clean-stop.md): A job that had run was `not-begun`
- [results-lost-at-a-hang-up.md](bugs/results-lost-at-a-hang-up.md): A program's results were lost if it exited beside a slow daemon
- [resumed-subscriber-told-of-a-gap.md](bugs/resumed-subscriber-told-of-a-gap.md): A subscriber that was resumed by hand was told of a gap that it had not missed
- [resuming-skips.md](bugs/resuming-skips.md): The documented way to resume a subscription skipped messages, with no gap
- [retired-config-key.md](bugs/retired-config-key.md): Every config of the earlier release was refused, by `init` and `key` too
- [retired-controller-called-a-liar.md](bugs/retired-controller-called-a-liar.md): `torus` called a controller that was being retired a liar
- [retired-root-counted-as-its-controller.md](bugs/retired-root-counted-as-its-controller.md): The root of a retired source's trees was taken for its controller
- [retired-stamp-hides-orders.md](bugs/retired-stamp-hides-orders.md): A controller without its state acknowledged orders under a stamp that called their topic retired
- [retried-condition-was-unknown-for-good.md](bugs/retried-condition-was-unknown-for-good.md): The retry of a condition was unknown for good
- [retry-and-restart-deleted-a-large-order.md](bugs/retry-and-restart-deleted-a-large-order.md): A retry and a restart deleted a large order everywhere
- [retry-at-a-former-controller.md](bugs/retry-at-a-former-controller.md): A retry at a host that was no longer a controller was "refused", although its first try had been delivered
- [retry-refused-beside-its-first-try.md](bugs/retry-refused-beside-its-first-try.md): A retry was refused, and its first try was then delivered
- [retry-refused.md](bugs/retry-refused.md): A retry was refused, although its first try was delivered everywhere
- [retry-took-the-room-of-its-first-try.md](bugs/retry-took-the-room-of-its-first-try.md): The retry of a large order took the room of its first try
- [revocation-forgets-dropped-topics.md](bugs/revocation-forgets-dropped-topics.md): After a revocation, the stamp no longer named the topics that used to be state
- [revoked-keeper-blocked-conditions.md](bugs/revoked-keeper-blocked-conditions.md): No controller took `--if KEY=0` once a topic's oldest keeper was revoked
- [revoked-signing-key.md](bugs/revoked-signing-key.md): A revoked signing key erased a controller's state, or stopped that controller for good
- [revoked-value-given-up-in-a-partition.md](bugs/revoked-value-given-up-in-a-partition.md): A short partition made a node give up a revoked controller's large order
- [rollback-overwrote-a-publish.md](bugs/rollback-overwrote-a-publish.md): `rollback` overwrote a value that was published while it searched
- [rollback-restored-a-withheld-value.md](bugs/rollback-restored-a-withheld-value.md): `rollback` installed a revoked controller's forged value
- [rollback-revived-an-expired-value.md](bugs/rollback-revived-an-expired-value.md): `rollback` made an expired value permanent
- [rollback-skipped-the-previous-value.md](bugs/rollback-skipped-the-previous-value.md): `rollback` restored an older value than the previous one
- [rollback-succeeded-unconfirmed.md](bugs/rollback-succeeded-unconfirmed.md): `rollback` exited 0 although nobody had confirmed it
- [rollout-outlived-a-deleted-publish.md](bugs/rollout-outlived-a-deleted-publish.md): A rollout of a new key outlived a publish that was deleted again
- [root-took-a-retired-source-for-its-own.md](bugs/root-took-a-retired-source-for-its-own.md): Clients on one controller took a retired source for its own
- [rot-stalls-the-cluster.md](bugs/rot-stalls-the-cluster.md): One flipped bit in old history made a node drop its links, and could stall the cluster
- [rot-stops-a-controller.md](bugs/rot-stops-a-controller.md): One flipped bit in a controller's old history stopped its stream
- [routes-example.md](bugs/routes-example.md): The routes example installed another table than was sent, and exited 0
- [routes-nhid.md](bugs/routes-nhid.md): One route with `nhid` kept the routes example from ever removing a route again
- [routes-rejected-at-boot.md](bugs/routes-rejected-at-boot.md): A routing table that had passed its rollout was rejected at the next boot
- [routes-rejected-table.md](bugs/routes-rejected-table.md): The routes example put part of a rejected table in force at every retry, and a kill left it there
- [saved-up-site-rate-passed-retention.md](bugs/saved-up-site-rate-passed-retention.md): A saved-up second of the declared rate was more than the logs kept
- [second-attacker-stayed-free.md](bugs/second-attacker-stayed-free.md): While a fence waited, a second compromised controller could not be stopped
- [second-container-went-unheard.md](bugs/second-container-went-unheard.md): `--wait applied` missed a failure in a second container
- [second-restore-ran-orders-again.md](bugs/second-restore-ran-orders-again.md): A second restore ran orders again
- [second-revoke-only-rotates.md](bugs/second-revoke-only-rotates.md): A second `--revoke` signed only a rotation of the keys
- [segments-in-a-tight-loop.md](bugs/segments-in-a-tight-loop.md): The log began new segments without a pause while unsaved state held an old one back
- [seqs-used-again-after-a-revocation.md](bugs/seqs-used-again-after-a-revocation.md): After a revocation, a seq that some node had delivered was used again for other bytes
- [short-pause-lost-large-orders.md](bugs/short-pause-lost-large-orders.md): A short pause made a node give up large orders that all the others had
- [sighup.md](bugs/sighup.md): SIGHUP stopped the daemon, and systemd did not restart it
- [sign-announces-a-deletion-that-it-does-not-make.md](bugs/sign-announces-a-deletion-that-it-does-not-make.md): `config sign` announced a deletion that the change did not make
- [signed-revocation-discarded.md](bugs/signed-revocation-discarded.md): `init --signed` exited 0 and discarded a signed revocation
- [signing-key-left-by-a-move.md](bugs/signing-key-left-by-a-move.md): `key revoke` revoked the signing key that was in use, after its source had moved
- [simulator-missed-the-signature.md](bugs/simulator-missed-the-signature.md): The simulator no longer changed an entry's signature
- [skip-keeps-planted-copies.md](bugs/skip-keeps-planted-copies.md): A node delivered a forgery, because planted copies outlasted their liars
- [skip-outlasts-a-revocation.md](bugs/skip-outlasts-a-revocation.md): A skip that a compromised controller had provoked outlasted its revocation
- [skip-to-the-present.md](bugs/skip-to-the-present.md): A skip gave up history that the neighbours still kept
- [skipped-node-stays-at-the-edge.md](bugs/skipped-node-stays-at-the-edge.md): A node that had skipped went on losing new orders
- [slewed-clock-stops-settling.md](bugs/slewed-clock-stops-settling.md): A slewed clock stopped settling
- [slow-disk-given-up.md](bugs/slow-disk-given-up.md): A node on a slow disk was given up between two commits, and fell past retention
- [slow-node-named-only-at-times.md](bugs/slow-node-named-only-at-times.md): A controller that was held back at times named nobody
- [slow-node-uneven-lag.md](bugs/slow-node-uneven-lag.md): A slow node fell more than a second and a half further behind on one source than on another
- [slow-start-after-a-power-cut.md](bugs/slow-start-after-a-power-cut.md): A node on an empty disk was once `ready` only 33 s after a power cut
- [slow-state-held-up-orders.md](bugs/slow-state-held-up-orders.md): A slow answer about state held up orders, and a request to stop
- [small-segments-fill-a-small-disk.md](bugs/small-segments-fill-a-small-disk.md): A log with small segments filled a small disk while its node caught up
- [source-number-used-again.md](bugs/source-number-used-again.md): A source number was used again after a renumbering, so one seq had two contents
- [spare-key-locks-a-node-out.md](bugs/spare-key-locks-a-node-out.md): A wiped node got no links if its key file ended in a key that was never signed
- [staged-entries-dropped.md](bugs/staged-entries-dropped.md): A start could drop staged entries without saying that the node forgot
- [staged-entries-skipped.md](bugs/staged-entries-skipped.md): Neighbours skipped acknowledged entries that they had staged, because the controller had trimmed them
- [stale-config-of-a-returning-host.md](bugs/stale-config-of-a-returning-host.md): `init` accepted a falling epoch when a former host came back
- [stale-neighbours-under-overload.md](bugs/stale-neighbours-under-overload.md): Under overload a controller's neighbours stayed `ready`, and `get` gave a table that had been replaced 7 s before
- [stale-promise.md](bugs/stale-promise.md): A restarted controller proposed a rival of a delivered entry, on the promise of a neighbour that had since lost its disk
- [stale-rows-fill-the-table.md](bugs/stale-rows-fill-the-table.md): A node that was past retention never regained the state while keys were updated
- [stale-statement.md](bugs/stale-statement.md): Two liars completed a certificate with the statement of a neighbour that had lost its disk and caught up
- [stall-beside-silent-neighbours-not-named.md](bugs/stall-beside-silent-neighbours-not-named.md): A controller did not name its stream while three neighbours were silent
- [stall-outlived-its-partition.md](bugs/stall-outlived-its-partition.md): After a partition a node was ready without its large orders
- [stalled-stream-trimmed-by-a-busy-one.md](bugs/stalled-stream-trimmed-by-a-busy-one.md): A busy source trimmed what a connected node still lacked of a quiet one
- [stamp-took-keys-that-passed-for-deleted.md](bugs/stamp-took-keys-that-passed-for-deleted.md): Keys that an attacker's stamp had taken away passed for deleted
- [stand-ins-outvote-two-trees.md](bugs/stand-ins-outvote-two-trees.md): Nodes stayed `ready`, and `get` gave a replaced value, while two trees named the newer one
- [start-hung-on-an-old-large-order.md](bugs/start-hung-on-an-old-large-order.md): A start on a full disk never ended beside an old large order
- [start-replays-old-copies.md](bugs/start-replays-old-copies.md): Two restarts brought deleted keys back, and left a controller's whole state unreadable
- [starved-subscribers.md](bugs/starved-subscribers.md): Retention took messages from a subscriber that read at once
- [state-ahead-of-the-log-lost-its-value.md](bugs/state-ahead-of-the-log-lost-its-value.md): A node whose state was ahead of its log dropped a current large value
- [state-asked-for-late.md](bugs/state-asked-for-late.md): A controller that had skipped said `ready`, and refused messages on its state topics for half a second
- [state-files-mended-one-by-one.md](bugs/state-files-mended-one-by-one.md): Damaged files of state were mended at one a second
- [state-grew-beside-an-unfinished-value.md](bugs/state-grew-beside-an-unfinished-value.md): State that grew beside an unfinished large value stopped the daemon
- [statements-name-trimmed-entries.md](bugs/statements-name-trimmed-entries.md): Sentinels that had leapt went on naming trimmed entries
- [status-miscounts-lost-disks.md](bugs/status-miscounts-lost-disks.md): A recovering controller said for a moment that it needed more neighbours, when it needed one seeded
- [stolen-key-roll-waits.md](bugs/stolen-key-roll-waits.md): The runbook's roll for a stolen node key waited for an OK that could not come
- [stolen-signing-key.md](bugs/stolen-signing-key.md): A stolen signing key and one lying neighbour got a forgery delivered everywhere when the controller restarted
- [stop-behind-a-reload.md](bugs/stop-behind-a-reload.md): SIGTERM hung while a reload of the config was blocked
- [stopped-controller-says-ok.md](bugs/stopped-controller-says-ok.md): A controller whose stream had stopped said `ready`
- [stranded-stream.md](bugs/stranded-stream.md): A stranded stream had no way out, and two seeds stalled
- [subscribed-deletions-refused.md](bugs/subscribed-deletions-refused.md): `publish --jsonl` refused the line that `subscribe` prints for a deletion
- [subscribed-transactions-refused.md](bugs/subscribed-transactions-refused.md): `publish --jsonl` refused the lines that `subscribe` prints for a transaction
- [subscribers-got-withheld-state.md](bugs/subscribers-got-withheld-state.md): Subscribers got a revoked controller's withheld values as plain state
- [successor-could-not-renew-its-term.md](bugs/successor-could-not-renew-its-term.md): At level 1 a successor refused its topic after a good seq had failed
- [successor-deleted-the-good-state.md](bugs/successor-deleted-the-good-state.md): A successor deleted all the good state if one topic had left its lists
- [successor-false-receipt.md](bugs/successor-false-receipt.md): A controller that lied from its first start got two contents for one seq across a renumbering
- [successor-forced-past-the-sentinels.md](bugs/successor-forced-past-the-sentinels.md): A successor could be forced past sentinels that had more
- [successor-lost-its-topic-with-its-last-key.md](bugs/successor-lost-its-topic-with-its-last-key.md): A successor lost its topic by deleting its last key
- [takeover-chose-the-wrong-keys.md](bugs/takeover-chose-the-wrong-keys.md): `take-over --accept-risk` chose older keys than it had to
- [tests-that-depended-on-the-machine.md](bugs/tests-that-depended-on-the-machine.md): Tests failed for reasons that lay in the machine
- [timeout-printed-no-json.md](bugs/timeout-printed-no-json.md): `publish --json` printed nothing at a short timeout
- [topic-in-brackets.md](bugs/topic-in-brackets.md): `subscribe --topic '[launch]'` gave the messages of `launch`
- [transaction-over-a-lowered-limit.md](bugs/transaction-over-a-lowered-limit.md): A transaction crashed the controller after `max_state_keys` was lowered
- [transaction-retried-in-another-order.md](bugs/transaction-retried-in-another-order.md): The retry of a transaction was refused if its keys came in another order
- [trimmed-order-acknowledged-after-a-pause.md](bugs/trimmed-order-acknowledged-after-a-pause.md): A paused controller acknowledged an order that most nodes had skipped
- [trimmed-order-acknowledged-after-a-reimage.md](bugs/trimmed-order-acknowledged-after-a-reimage.md): A reimaged controller acknowledged an order that most nodes had skipped
- [trimmed-order-acknowledged-after-a-short-outage.md](bugs/trimmed-order-acknowledged-after-a-short-outage.md): After a short outage, an order was acknowledged that only its controller had
- [twelfth-state-topic.md](bugs/twelfth-state-topic.md): A topic in `state_topics` was not kept, and its acknowledged values went with retention
- [twelfth-topic-had-no-claim-slot.md](bugs/twelfth-topic-had-no-claim-slot.md): A twelfth topic that replaced another could not be taken over
- [twin-beside-old-neighbours.md](bugs/twin-beside-old-neighbours.md): Beside neighbours that run 0.2.0, neither copy of a controller said `forked`
- [twin-that-cannot-recover.md](bugs/twin-that-cannot-recover.md): A controller ran twice, and neither copy said `forked`
- [two-copies-of-the-state.md](bugs/two-copies-of-the-state.md): A returning node filled its disk with two copies of the state
- [two-keepers-both-took-the-lock.md](bugs/two-keepers-both-took-the-lock.md): Two controllers of one topic both met `--if lock=0`
- [undecided-end.md](bugs/undecided-end.md): A power cut during `end-epoch` stranded an acknowledged message, and the documented way out dropped it
- [undrained-renumbering.md](bugs/undrained-renumbering.md): A renumbering without draining lost acknowledged messages, and used their seqs again
- [unhelpful-errors.md](bugs/unhelpful-errors.md): Two errors did not say what to do
- [unread-answers-dropped.md](bugs/unread-answers-dropped.md): A `ReconnectingPublisher` threw away answers that had arrived
- [unreadable-sector.md](bugs/unreadable-sector.md): One unreadable sector ended a daemon, and it never started again
- [unready-beside-a-stalled-neighbour.md](bugs/unready-beside-a-stalled-neighbour.md): Nodes that had every message were not `ready` while a running controller's neighbours were stalled
- [unsettled-hole-beside-a-dead-node.md](bugs/unsettled-hole-beside-a-dead-node.md): A restart never settled beside a dead node
- [unsynced-promises-split.md](bugs/unsynced-promises-split.md): A compromised controller split the nodes through promises that were never synced
- [useless-promise-ends-the-bidding.md](bugs/useless-promise-ends-the-bidding.md): One liar kept a controller `recovering`, with its five honest neighbours ready
- [value-before-was-guessed.md](bugs/value-before-was-guessed.md): `rollback` and a canary each guessed the value before
- [value-like-an-option.md](bugs/value-like-an-option.md): The command line cut short a value that looked like an option
- [very-slow-links-wasted.md](bugs/very-slow-links-wasted.md): Behind very slow links, a node wasted most of them beside three controllers, and fell past retention
- [wait-confirmed-a-value-that-was-given-up.md](bugs/wait-confirmed-a-value-that-was-given-up.md): `--wait all` confirmed a node that had never had a large order
- [wait-counts-a-forked-node.md](bugs/wait-counts-a-forked-node.md): `publish --wait all` confirmed a node that had other bytes for that seq
- [wait-hides-a-node-with-a-gap.md](bugs/wait-hides-a-node-with-a-gap.md): `publish --wait` did not confirm a node that had the message, and a gap after it
- [wait-within-a-wait-saved-no-job.md](bugs/wait-within-a-wait-saved-no-job.md): An ended job was not saved while `apply` waited within another wait
- [waiting-job-dropped-at-a-reconnection.md](bugs/waiting-job-dropped-at-a-reconnection.md): A pause of the daemon made `apply` drop a waiting job
- [waiting-order-ran-damaged.md](bugs/waiting-order-ran-damaged.md): A large order that was damaged while it waited ran with the wrong bytes
- [waiting-orders-used-up-descriptors.md](bugs/waiting-orders-used-up-descriptors.md): Waiting large orders used up the descriptors of `apply`
- [waiting-publishes-fill-the-memory.md](bugs/waiting-publishes-fill-the-memory.md): `publish --max-wait` blocked for a whole outage
- [way-back-forks.md](bugs/way-back-forks.md): The way back from a renumbering forked the stream of a controller that had been drained
- [way-back-loses-a-key.md](bugs/way-back-loses-a-key.md): The way back from a renumbering lost the signing key of a controller that the renumbering had added
- [went-back-to-an-expired-value.md](bugs/went-back-to-an-expired-value.md): A canary went back to a value that had expired
- [withdrawn-good-seq-lost-the-successors-keys.md](bugs/withdrawn-good-seq-lost-the-successors-keys.md): Withdrawing a good seq lost the successor's own keys
- [withheld-keys-blocked-a-takeover.md](bugs/withheld-keys-blocked-a-takeover.md): An attacker's keys kept a standby from taking the topic over
- [withheld-state-came-by-default.md](bugs/withheld-state-came-by-default.md): Programs that did not test `is_withheld` still acted on an attacker's state
- [without-on-odd-links.md](bugs/without-on-odd-links.md): With an odd number of links, `check --without` cleared an outage beside which a controller could not restart
- [without-says-ok.md](bugs/without-says-ok.md): `check --without` said OK, and eight healthy nodes then stalled
- [witnesses-in-turn.md](bugs/witnesses-in-turn.md): Two liars in turn made every node hand over a value that no entry had held
- [word-outlasts-the-disk.md](bugs/word-outlasts-the-disk.md): A sentinel's word outlasted its disk
- [wrongly-absent-key.md](bugs/wrongly-absent-key.md): `get` said for certain that a key had not been published, although it had
