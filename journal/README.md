# The journal

The journal has one page for each decision, with the problem, the options and their numbers, and the wrong guesses. [Each bug](#bugs) has a page too, and [patches/](patches) has code that was tried and not kept. Most figures here come from single runs. Quote [the results](../bench/RESULTS.md) instead.

## Ten pages to read first

1. [payload](payload.md) explains why each tree carries a shard of an entry, and not all of it.
2. [source-recovery](source-recovery.md) explains how a restarted controller avoids contradicting itself.
3. [lying-controllers](lying-controllers.md) explains why a controller's neighbours agree on each entry first.
4. [opening-spare-trees](opening-spare-trees.md) explains how messages get round a dead rack.
5. [readiness](readiness.md) explains why sixteen nodes vouch for what is up to date.
6. [log](log.md) explains how the log tells a torn write from damage.
7. [flow-control](flow-control.md) explains why overload used to collapse the cluster, and no longer does.
8. [one-backstop](one-backstop.md) explains when publishers must wait.
9. [simulator](simulator.md) explains what seeded simulation has found.
10. [where-the-time-goes](where-the-time-goes.md) explains where a message's time goes on 4,096 nodes.

## Decisions

*Stands* means that the product still follows the decision, though its constants and class names may have changed. *Record* marks a page of findings or measurements, which describes the code of its time.

### Trees and broadcast (`src/torus`, `src/broadcast`)

| Page | Subject | Status |
|---|---|---|
| [payload](payload.md) | Six copies, shards, or one path with pull | Shards stand. [Pulling](flow-control.md) and [the bulk path](bulk-path.md) were added. |
| [parity-on-demand](parity-on-demand.md) | Four shards and six votes | Replaced by [pulling](flow-control.md). |
| [opening-spare-trees](opening-spare-trees.md) | Spares that cost nothing until a rack is off, and close without causing a stall | Stands. |
| [where-the-spare-roots-lie](where-the-spare-roots-lie.md) | Searching 221 billion outages, and moving the roots off the diagonal | Stands. |
| [round-trips](round-trips.md) | How parity and spares brought crowded machines down, and timeouts that follow the round trip | Stands, but the timeout for parity [is gone](flow-control.md). |
| [holes-and-gaps](holes-and-gaps.md) | Repairing old history beside the live stream, and skipping no more than is gone | Stands, but a node now [skips without consent](skipping-by-default.md). |
| [skipping-by-default](skipping-by-default.md) | A node skips by itself | Stands. |
| [one-chain-walk](one-chain-walk.md) | One walk of the hash chain | Stands. |
| [bulk-path](bulk-path.md) | Votes from six trees, and bytes from one neighbour | Stands. |
| [two-stalls](two-stalls.md) | A timeout that outlasted its cause, and a controller that waited for itself after a skip | Record. |
| [spares-opened-in-vain](spares-opened-in-vain.md) | One backoff for all sources, and what else lateness costs | Stands. |

### Entries and signatures (`src/wire`)

| Page | Subject | Status |
|---|---|---|
| [signatures](signatures.md) | Which signature scheme and which hash to use | SHA-256 stands. [Ed25519](commit-round.md) replaced RSA as the default. |
| [seal-macs](seal-macs.md) | A MAC for each node in place of the signature check | Stands. |
| [stretches](stretches.md) | One signature for several entries, on a thread of its own | Stands. |
| [compression](compression.md) | LZ4 and then Zstandard, each with our own decoder | Stands. |
| [dense-entries](dense-entries.md) | Filling by stored size, rarer seals, and parsing a body once | Stands. |
| [who-and-when](who-and-when.md) | The publisher's user id and time in two bytes a message | Stands. |
| [targeted-orders](targeted-orders.md) | Room for attributes in a message, and what names a node | Stands. |
| [frame-numbers](frame-numbers.md) | Numbering and extending frames, and what their signatures cover | Stands. |

### Agreement around a controller (`src/consensus`)

| Page | Subject | Status |
|---|---|---|
| [source-recovery](source-recovery.md) | How a controller avoids contradicting itself, and why Raft's way and not Paxos's | Stands, with [a round of agreement](lying-controllers.md) added. |
| [lying-controllers](lying-controllers.md) | A round of agreement among a controller's neighbours, what it costs, and why we pay it | Stands. |
| [mended-faults](mended-faults.md) | Two splits in which a fault that had been mended met a new one | The first two decisions stand. [Catching up at every start](bugs/old-disks-split.md) replaced the rest. |
| [model-checking](model-checking.md) | Six acceptors in Spin, and the deadlocks that a lock can cause | Stands, but its half weights were [replaced](bugs/old-disks-split.md). |
| [stalled-controllers](stalled-controllers.md) | Four seeds in 300,000, and the two deadlocks behind them | Record. |
| [commit-round](commit-round.md) | Taking the waits out of the commit round | Stands. |
| [where-an-order-waits](where-an-order-waits.md) | The wait before an order enters the trees | Stands. |
| [forced-starts](forced-starts.md) | A forced start leaves out seqs | Stands. |
| [one-command-for-a-stalled-restart](one-command-for-a-stalled-restart.md) | How an operator's consent reaches five nodes | Stands. |
| [publish-ids](publish-ids.md) | How a retry is recognised after retention has taken the first try | Stands. |
| [reused-publish-ids](reused-publish-ids.md) | Telling a retry from another message, without hashing it on every node | Stands. |
| [ids-as-long-as-the-log](ids-as-long-as-the-log.md) | Knowing an id for as long as the log keeps it | Stands. |

### The quorum and readiness (`src/quorum`, `src/node`)

| Page | Subject | Status |
|---|---|---|
| [quorum](quorum.md) | Sentinels' statements for one hash a second, and dating them without the nodes' keys | Stands, but [acks](acks.md) now answer publishes. |
| [placing-sentinels](placing-sentinels.md) | A set and a quorum for every shape | Stands. |
| [readiness](readiness.md) | Readiness rests on the quorum | Stands. |
| [counting-hearsay-up](counting-hearsay-up.md) | How long a part that is cut off goes on saying `ready` | Replaced by [the quorum](readiness.md). |
| [knowing-that-one-is-behind](knowing-that-one-is-behind.md) | `ready` behind slow links, and on a disk that hangs | Stands. |
| [acks](acks.md) | A publish is answered by the sentinels' acks, which no relay checks | Stands. |
| [pace-of-settling](pace-of-settling.md) | How often sentinels speak for orders, and what that costs | Replaced by [acks](acks.md). |
| [what-a-sentinel-vouches-for](what-a-sentinel-vouches-for.md) | A sentinel vouches only for what it has whole | Stands. |
| [restarts-and-the-quorum](restarts-and-the-quorum.md) | A controller asks the sentinels at every start | Stands. |
| [unsettled-entries](unsettled-entries.md) | What has not settled is neither skipped nor trimmed | Stands. |
| [lateness-causes-no-work](lateness-causes-no-work.md) | Lateness causes no work elsewhere | Stands. |
| [statements-on-demand](statements-on-demand.md) | Prompt statements go only where somebody waits | Stands. |

### Overload and attacks (`src/broadcast`, `src/rollcall`)

| Page | Subject | Status |
|---|---|---|
| [flow-control](flow-control.md) | A scheduler for each link, and pulling entries when behind | Stands. |
| [roll-call](roll-call.md) | "has it arrived?" and "who is faulty?" | Stands. |
| [back-pressure](back-pressure.md) | Holding a controller to the pace of all but a slow minority | The reports stand. [One backstop](one-backstop.md) replaced the rule for holding back. |
| [declared-rate](declared-rate.md) | Two faults could hold every controller to 64 KiB/s | The rate stands. Its backstop was [reworked](one-backstop.md). |
| [one-backstop](one-backstop.md) | Holding a controller back only where a log would lose something | Stands. |
| [overload-loses-nothing](overload-loses-nothing.md) | Why the slowest nodes of an overloaded cluster fell past retention, the slack that they now have, and why half cannot be promised | Stands. |
| [slow-nodes](slow-nodes.md) | What a node does when it cannot keep up | Stands, but skipping to the present was [undone](bugs/skip-to-the-present.md). |
| [cheaper-when-behind](cheaper-when-behind.md) | What a starved node leaves out, and the roofline of catching up | Stands. |
| [long-links](long-links.md) | A longer path was taken for a queue, so slow nodes fell behind and a slow block set the pace | Stands. |
| [storms](storms.md) | One controller's storm, and the sources beside it | Stands. |
| [lanes](lanes.md) | Windows that follow the load | The idea stands. Its allocator was [replaced](lanes-without-a-clock.md). |
| [lanes-for-slow-hops](lanes-for-slow-hops.md) | A source that its lanes held back looked like a quiet one | Replaced by [a simpler allocator](lanes-without-a-clock.md). |
| [lanes-without-a-clock](lanes-without-a-clock.md) | Dividing the lanes by decided bytes, and which allowances the scheduler made needless | Stands. |
| [windows](windows.md) | Windows for a storm at 24 hops, and why 27 machines collapsed | Stands. |
| [feedback-loops](feedback-loops.md) | Which feedback loops the data path needs | Stands. |
| [memory-bound](memory-bound.md) | How the bounds on memory came to add up to 64 MiB | Stands. |
| [floods](floods.md) | Shares and rates against controllers that flood | Stands. |
| [attacks](attacks.md) | What two hostile nodes can cost the others | Record. |
| [work-budgets](work-budgets.md) | A bounded share of a turn for each neighbour, and a flood of each kind of frame | Stands. |
| [long-steps-under-floods](long-steps-under-floods.md) | Hashing the state with each entry, one malformed proposal on a connection, and the state's files a few at a time | Stands. |
| [three-cannot-be-lying](three-cannot-be-lying.md) | Why publishers wait for the third slowest node, and what that costs | Stands. |
| [back-pressure-in-four-parts](back-pressure-in-four-parts.md) | How that code is divided, and which guesses must stay while level 3 does | Stands. |

### The log (`src/log`)

| Page | Subject | Status |
|---|---|---|
| [log](log.md) | Telling a torn write from damage | Stands. |
| [log-speed](log-speed.md) | Every commit is one write and one sync | Stands. |
| [repair-in-place](repair-in-place.md) | Damage that needs no restart, a start that reads only the end of the log, and the scrub | Stands. |
| [vanished-log](vanished-log.md) | A sync that succeeds on a file that is gone | Stands. |
| [volatile-logs](volatile-logs.md) | Refusing storage on which a sync saves nothing | Stands. |
| [full-disks-and-clocks](full-disks-and-clocks.md) | Retention on a full disk, and with a clock that jumps | Stands. |
| [an-hour-of-history](an-hour-of-history.md) | An hour of history, and the default retention | Stands. |
| [shared-disk](shared-disk.md) | Chasing the tail into the disk | Record. |
| [commits-on-a-busy-disk](commits-on-a-busy-disk.md) | Asynchronous commits on a busy disk | Stands, but commits are [no longer spaced](ways-to-commit.md). |
| [ways-to-commit](ways-to-commit.md) | Two ways to commit | Stands. |
| [reading-back](reading-back.md) | What a slow disk reads back, and for whom | Stands. |
| [waiting-for-room](waiting-for-room.md) | What a node does when its disk is full | Stands. |

### Links, turns and CPU (`src/net`, `src/replica`, `src/daemon`)

| Page | Subject | Status |
|---|---|---|
| [links](links.md) | Epoll, TLS over buffers, and what a write costs | Stands, but [our own code](tls-records.md) now frames the records. |
| [tls-records](tls-records.md) | Framing TLS records ourselves, and whose AES-GCM to call | Stands. |
| [sending-threads](sending-threads.md) | Why a fork and a join did not free a controller's main thread | Stands. |
| [pacing](pacing.md) | Batching at each hop, or at the source | Stands, with [another schedule](phased-turns.md). |
| [when-links-are-written](when-links-are-written.md) | Why plain turns beat sweeps and trains, and what may interrupt one | [Phased turns](phased-turns.md) replaced its schedule. |
| [phased-turns](phased-turns.md) | Phased turns, and fewer of everything for the same wait | Stands, but the signal for a lack of cores was [replaced](waiting-for-a-core.md). |
| [waiting-for-a-core](waiting-for-a-core.md) | How a node knows that it lacks a core | Stands. |
| [long-turns](long-turns.md) | What follows the length of a turn | Stands. |
| [spending-idle-cores](spending-idle-cores.md) | What shorter turns, commits and seals buy on real machines | Record. The pace stayed. |
| [state-at-full-size](state-at-full-size.md) | Where the time goes on 4,096 nodes with routes and policy as state | Record. |
| [idle-nodes](idle-nodes.md) | An idle node wakes on a beat | Stands. |
| [wave](wave.md) | Writing each link in every other turn, to halve the packets | Taken out, because it lengthened the wait. |
| [cheaper-turns](cheaper-turns.md) | The floor of a turn, and five designs that did not lower it enough | None was kept. |
| [cost-of-a-turn](cost-of-a-turn.md) | What a turn costs, and what did not make it cheaper | Record. |
| [cost-of-an-entry](cost-of-an-entry.md) | Cold state, a smaller tally, and the allocators and flags that did not help | Stands. |
| [cost-after-deciding](cost-after-deciding.md) | Commits, subscribers, the heap and the cryptographic calls, and why BLAKE3 lost | Stands. |
| [the-relays-path](the-relays-path.md) | The protocol's share of a relay's CPU | Stands. |
| [costs-in-proportion](costs-in-proportion.md) | Two costs that grew too fast | Stands. |
| [data-path-bounds](data-path-bounds.md) | Where time and CPU go at peak, and the most that each redesign could gain | Record. |
| [rules-without-io](rules-without-io.md) | The rules for clients leave the daemon, and the seeds send large values, read keys and run `apply` | Stands. |
| [cold-caches](cold-caches.md) | Prefetching a turn's memory, and what the build could gain | Stands. |

### State and large values (`src/state`, `src/standby`, `src/blobs`)

| Page | Subject | Status |
|---|---|---|
| [current-state](current-state.md) | State that outlives retention | Stands. |
| [transactions](transactions.md) | Several keys in one entry, deletions without stored tombstones, and reads of one moment without a copy | Stands. |
| [standby-controllers](standby-controllers.md) | Standby controllers | Stands. |
| [approvals](approvals.md) | A stolen controller cannot install a table | Stands. |
| [one-verdict-on-approvals](one-verdict-on-approvals.md) | What a node does about a tree of approvals that it lacks | Stands. |
| [handing-over](handing-over.md) | How a deposed owner's last writes reach the new owner | Stands. |
| [large-values](large-values.md) | The bytes travel beside the log, and ahead of their message | Stands. |
| [confirming-large-values](confirming-large-values.md) | When a large value counts as on a quorum | Stands. |
| [resuming-transfers](resuming-transfers.md) | A restart keeps the pieces of a large value | Stands. |
| [cheaper-state](cheaper-state.md) | Stamps that are checked on demand, and values that are saved in packs | Stands. |

### The manifest, revocations and upgrades (`src/manifest`, `src/reconfig`, `src/site`)

| Page | Subject | Status |
|---|---|---|
| [certifying-the-manifest](certifying-the-manifest.md) | How a change of the manifest comes into force | Stands. |
| [adopting-a-version](adopting-a-version.md) | Adopting a version while the node runs | Stands. |
| [site-signing](site-signing.md) | Signing changes of the manifest offline | Stands. |
| [replacing-keys-live](replacing-keys-live.md) | Replacing a key in one step | Stands. |
| [revoking-a-controller](revoking-a-controller.md) | The order of the steps, and what the clean controller must not inherit | [One signed change](fence-agreement.md) replaced its procedure. |
| [fence-agreement](fence-agreement.md) | Who chooses the fence when nothing restarts | Stands. |
| [revoked-state](revoked-state.md) | Withholding an attacker's values, and what the clean controller inherits | Stands. |
| [rolling-upgrades](rolling-upgrades.md) | Rolling upgrades | Stands, but level 1 was [dropped](dropping-level-1.md). |
| [dropping-level-1](dropping-level-1.md) | Dropping level 1 | Stands. |
| [dropping-level-2](dropping-level-2.md) | Dropping level 2 | Stands. |

### Clients (`src/client`, `python`)

| Page | Subject | Status |
|---|---|---|
| [clients-without-queues](clients-without-queues.md) | Slow subscribers and fast publishers | Stands. |
| [clients-of-a-busy-node](clients-of-a-busy-node.md) | Subscribers that keep up with a storm, publishers that wait in their sockets, and whom to disconnect | Stands. |
| [client-libraries](client-libraries.md) | The client libraries: a package, pipelining and reconnection | Stands. |
| [client-rights](client-rights.md) | Reading, publishing and operating as separate rights | Stands. |
| [shared-clients](shared-clients.md) | Clients that threads or processes share | Stands. |
| [cost-of-a-delivery](cost-of-a-delivery.md) | What a subscriber costs its node | Stands. |
| [feeding-subscribers](feeding-subscribers.md) | From a decided entry to the disk and the subscriber | Stands. |
| [failing-over](failing-over.md) | Why `apply`, and not a controller, recognises an order's copy | Stands. |

### Applying orders (`src/apply`, `src/results`, `src/rollout`)

| Page | Subject | Status |
|---|---|---|
| [apply](apply.md) | Deliveries with a kind, jobs, and where a new cursor begins | Stands, but orders now run [at most once](orders-run-at-most-once.md). |
| [applying-state](applying-state.md) | Why `apply` compares with the state, and does not replay the log | Stands. |
| [orders-run-at-most-once](orders-run-at-most-once.md) | An order runs at most once | Stands. |
| [when-an-order-is-pending](when-an-order-is-pending.md) | An order is pending until each `apply` that owes it has ended it or is past it | Stands. |
| [orders-passed-over](orders-passed-over.md) | Orders that `apply` passes over | Stands. |
| [values-before-orders](values-before-orders.md) | An order waits for its controller's earlier values | Stands. |
| [waiting-for-a-table](waiting-for-a-table.md) | What counts as applied after a reboot, and a table for each node | Stands. |
| [restored-cursors](restored-cursors.md) | How a restored host learns that it has run those orders | Stands, but a cursor now has [one name](one-name-for-a-cursor.md). |
| [one-name-for-a-cursor](one-name-for-a-cursor.md) | One name for a cursor | Stands. |
| [results](results.md) | The way back for an order's results, past liars and dead racks | Stands. |
| [following-results](following-results.md) | A standing sweep in place of a query for each order | Stands. |
| [rollouts](rollouts.md) | Where a value on trial lives, and a lease without a wall clock | Stands. |

### Operation and examples (`packaging`, `examples`)

| Page | Subject | Status |
|---|---|---|
| [operating](operating.md) | Old messages under new configs | [The manifest](adopting-a-version.md) replaced its rule for topics, and [`apply` was rebuilt](apply.md). The rest stands. |
| [debian-package](debian-package.md) | The Debian package | Stands. |
| [torus-metrics](torus-metrics.md) | Metrics for the whole torus | Stands. |
| [one-alert-for-an-outage](one-alert-for-an-outage.md) | Naming a cable that corrupts, and one alert for one outage | Stands. |
| [unread-standard-error](unread-standard-error.md) | A log collector or supervisor that does not keep up | Stands. |
| [hostlist-order](hostlist-order.md) | Slurm's order for three brackets, without renumbering a site | Stands. |
| [slurm-example](slurm-example.md) | The Slurm example | Stands. |
| [routes-that-vanish](routes-that-vanish.md) | Routes that vanish | Stands. |

### Testing (`tests`, `lab`)

| Page | Subject | Status |
|---|---|---|
| [simulator](simulator.md) | The bugs that seeds found | Stands. |
| [simulating-overload](simulating-overload.md) | Rates, costs and the daemon's own assembly in the simulator, and how it compares with real daemons | Stands. |
| [simulating-spare-trees](simulating-spare-trees.md) | Who must deliver while a box is out, and what a liar's requests cost | Stands. |
| [faults-on-real-daemons](faults-on-real-daemons.md) | The bugs that only real daemons showed | Record. |
| [random-procedures](random-procedures.md) | Real daemons against a model, and the bugs of 0.2.0 that it finds | Stands. |
| [fuzzers](fuzzers.md) | Fuzzers that found nothing, and how far to believe them | Stands. |
| [independent-check](independent-check.md) | Episodes that passed a commit known to be wrong, and how they were sharpened | Stands. |
| [checking-every-promise](checking-every-promise.md) | One check for every promise | Stands. |
| [checking-release-0.4](checking-release-0.4.md) | The promises of 0.4.0, and the check's own mistakes | Record. |
| [checking-the-round-of-causes](checking-the-round-of-causes.md) | What was run on the fixes after 0.4.0 | Record. |
| [independent-check-latest](independent-check-latest.md) | The table of promises in the last run | Record. |
| [independent-check-runs](independent-check-runs.md) | The independent check: past runs | Record. |
| [checks-that-failed-at-random](checks-that-failed-at-random.md) | A missing alarm, and a check that measured the scheduler | Record. |
| [races-in-tests](races-in-tests.md) | The kinds of race that made cluster tests fail by chance, and how each was found | Record. |
| [continuous-integration](continuous-integration.md) | Markers for the planted bugs, the quick tests and ThreadSanitizer | Stands. |
| [changed-tests](changed-tests.md) | Which tests have changed, and whether they are as strict | Record. |
| [checking-the-round-of-alarms](checking-the-round-of-alarms.md) | What was run on the fixes of hangs, alarms and full disks, and the leads that are left | Stands. |
| [what-the-check-had-missed](what-the-check-had-missed.md) | Why the independent check passed 0.4.0, and what now fails on it | Stands. |

### Measuring, and runs at scale (`lab`, `bench`)

| Page | Subject | Status |
|---|---|---|
| [lab](lab.md) | How the lab measures | Stands. |
| [measuring-stages](measuring-stages.md) | A trace for the time, and samples for the CPU | Stands. |
| [the-labs-subscribers](the-labs-subscribers.md) | Why the lab starved its own subscribers, and one decoding for each machine | Stands. |
| [capping-nodes](capping-nodes.md) | A bottleneck for the lab, and how a9480c5 collapses behind it | Stands. |
| [rack-outages-in-the-lab](rack-outages-in-the-lab.md) | Outages that bite, and the most expensive way to ask for spares | Record. |
| [fleet-report](fleet-report.md) | A report that names the machines behind the tail, from small summaries | Stands. |
| [floor-for-many-machines](floor-for-many-machines.md) | The least that any broadcast could do on the same machines, and whether it should rest | Stands. |
| [scale](scale.md) | Running all 4,096 nodes | Record. |
| [earlier-runs-on-many-machines](earlier-runs-on-many-machines.md) | Earlier runs on many machines | Record. |
| [starved-cluster](starved-cluster.md) | 4,096 daemons on 32 cores | Record. |
| [starved-machines](starved-machines.md) | 1,024 nodes on 32 machines | Record. |
| [peak-on-4096-nodes](peak-on-4096-nodes.md) | The peak on 4,096 nodes | Record. |
| [holding-the-peak](holding-the-peak.md) | Holding the peak on 4,096 nodes | Record. |
| [runs-of-0.4](runs-of-0.4.md) | The runs of release 0.4.0 on 4,096 nodes, with plain orders | Record. |
| [runs-of-616cdb1](runs-of-616cdb1.md) | The runs on 4,096 nodes before the data path was rebuilt | Record. |
| [where-the-time-goes](where-the-time-goes.md) | Where the time goes at full size, and what stands in the way | Record. |
| [failing-machines](failing-machines.md) | Machines that fail at the peak | Stands. |
| [cost-of-the-fixes](cost-of-the-fixes.md) | The main job and the interfaces, before and after the fixes to 0.2.0 | Record. |
| [past-results](past-results.md) | The published results of earlier commits | Record. |
| [the-lab-plays-a-site](the-lab-plays-a-site.md) | State, readers and the check of the tables in the lab | Stands. |

## Bugs

Each page gives the bug's symptom, cause, fix and test. [Known issues](../docs/known-issues.md) has remedies for the open ones.

### Open, wholly or in part

- [abandoned-publish-evicted-orders](bugs/abandoned-publish-evicted-orders.md): An abandoned publish evicted old large orders from a small disk
- [apply-orders-beside-state](bugs/apply-orders-beside-state.md): `apply` skipped in silence the orders of a controller that was given a state topic while it was stopped
- [default-rates](bugs/default-rates.md): The default rates guarantee almost no retention, and `check` did not say so
- [fence-waits-for-a-third-holder](bugs/fence-waits-for-a-third-holder.md): A fence waits for an operator after the neighbours of a compromised controller have restarted
- [large-values-passed-their-limit](bugs/large-values-passed-their-limit.md): Large values that came together stayed past `retain_value_bytes`
- [lock-beside-a-reimaged-neighbour](bugs/lock-beside-a-reimaged-neighbour.md): A controller stays `recovering` beside one dead and one reimaged neighbour, if a third is locked
- [log-passes-retain-bytes](bugs/log-passes-retain-bytes.md): A busy log passed `retain_bytes`
- [lost-lock-spreads](bugs/lost-lock-spreads.md): A controller's restart waited for the operator, after its neighbours had taken over a lock that had lost
- [passed-descriptors](bugs/passed-descriptors.md): A local reader could freeze the daemon with a passed descriptor
- [plane-strands-an-entry](bugs/plane-strands-an-entry.md): A plane that is cut off in the middle of an entry leaves the rest unready
- [promise-strands-acknowledged-messages](bugs/promise-strands-acknowledged-messages.md): An acknowledged message reached no node after a start of its controller that died with its promises
- [promise-that-few-have](bugs/promise-that-few-have.md): No node is ready for a source whose controller left a promise with a few neighbours, after the others restart
- [reimage-doubts-orders-between-two-outages](bugs/reimage-doubts-orders-between-two-outages.md): After a reimage, a controller doubted the orders between two outages
- [restart-among-rival-locks](bugs/restart-among-rival-locks.md): A controller that has equivocated stays `recovering` after an honest restart, if a neighbour restarted meanwhile
- [restart-beside-two-faults](bugs/restart-beside-two-faults.md): A stream stops if a neighbour of its controller restarts while two others are faulty
- [slow-links-half-used](bugs/slow-links-half-used.md): One controller used only half of a slow link, and that link's queue was twice its least window
- [small-values-starved-a-large-one](bugs/small-values-starved-a-large-one.md): A stream of small values starved a larger one
- [state-holds-trim-disk-fills](bugs/state-holds-trim-disk-fills.md): One new state value stopped all trimming, a small disk filled, and the daemon never started again
- [statements-starved-slow-links](bugs/statements-starved-slow-links.md): The sentinels' statements starved slow links
- [stranded-on-three-sentinels](bugs/stranded-on-three-sentinels.md): Entries that are stranded on a few sentinels
- [too-many-closing-entries](bugs/too-many-closing-entries.md): After 512 failed starts in a row a controller never recovers by itself
- [younger-keeper-refuses-absence](bugs/younger-keeper-refuses-absence.md): A younger keeper of a shared topic refuses a bare `KEY=0`
- [forged-rank-blocks-a-key](bugs/forged-rank-blocks-a-key.md): A forged rank keeps a successor from changing a key (open).
- [dead-plane-hides-slow-nodes](bugs/dead-plane-hides-slow-nodes.md): A plane that is off hides slow nodes from back-pressure.
- [late-write-of-a-cut-off-owner](bugs/late-write-of-a-cut-off-owner.md): The late write of an owner that was cut off took an approved value out of force.
- [slow-links-fill-with-control-frames](bugs/slow-links-fill-with-control-frames.md): Very slow links fill with control frames (open).
- [guarantees-outran-slow-nodes](bugs/guarantees-outran-slow-nodes.md): The guaranteed rates alone outran slow nodes.

### Fixed as far as any rule can

- [retired-apply-is-expected-back](bugs/retired-apply-is-expected-back.md): A retired `apply` was expected back after a restart
What is left of these is among [the limits](../docs/limits.md#what-no-node-can-know).

- [node-among-faults-falls-past-retention](bugs/node-among-faults-falls-past-retention.md): A connected node among three faults falls past retention
- [orders-repeated-after-a-restore](bugs/orders-repeated-after-a-restore.md): An order ran again after a crash, or after a restore that nobody can see
- [went-back-to-a-withheld-value](bugs/went-back-to-a-withheld-value.md): A canary went back to a value that a revocation had withheld

### Fixed: agreement and restarts

- [acknowledged-messages-wait-for-a-dead-controller](bugs/acknowledged-messages-wait-for-a-dead-controller.md): Acknowledged messages reached no node while their controller stayed down
- [answer-of-a-dead-peer](bugs/answer-of-a-dead-peer.md): A controller stayed `recovering` beside one dead neighbour, with every disk intact
- [bid-from-a-wrong-clock](bugs/bid-from-a-wrong-clock.md): One start with a wrong clock kept a controller `recovering` at every later start
- [false-certificates](bugs/false-certificates.md): False certificates took a whole core of each of a controller's neighbours
- [force-recovery-of-every-source](bugs/force-recovery-of-every-source.md): `force-recovery` for one controller also forced every other for which the node was waiting
- [force-recovery-refused](bugs/force-recovery-refused.md): A controller beside one dead and one lying neighbour stayed `recovering`, named nobody, and refused `force-recovery`
- [inherited-promise-refused](bugs/inherited-promise-refused.md): A controller bid again and again, because its reimaged neighbours had inherited each promise before they were asked for it
- [late-proposals-count-as-bad](bugs/late-proposals-count-as-bad.md): An honest controller's proposals could count as bad frames
- [liar-fills-a-slow-link](bugs/liar-fills-a-slow-link.md): On slow links, one liar kept a controller `recovering` by asking two of its neighbours for an old entry
- [liar-spends-the-detour](bugs/liar-spends-the-detour.md): One liar kept an honest controller `recovering`, by asking two of its neighbours for an old entry
- [liar-steers-the-turns](bugs/liar-steers-the-turns.md): One liar kept a controller `recovering` for minutes, by steering the length of the turns in a transfer
- [liar-takes-every-turn](bugs/liar-takes-every-turn.md): One liar kept a restarted neighbour from catching up, and so its controller from restarting
- [liar-trickles-its-turn](bugs/liar-trickles-its-turn.md): One liar kept a controller `recovering` for minutes, by handing over its entries slowly
- [lock-across-the-controller](bugs/lock-across-the-controller.md): Beside a dead controller and a dead neighbour, a restarted neighbour waited for an entry that only the opposite one held
- [old-disk-then-liar](bugs/old-disk-then-liar.md): A neighbour caught up without a lock, on the denials of an old disk and of a liar that began afterwards
- [old-disks-lose-a-publish](bugs/old-disks-lose-a-publish.md): An acknowledged publish was lost when a controller's neighbours came back from backups one at a time
- [old-disks-split](bugs/old-disks-split.md): A compromised controller split healthy nodes after two of its neighbours came back from backups
- [old-votes-freeze-a-node](bugs/old-votes-freeze-a-node.md): A liar that asked for old votes froze its neighbours
- [polls-in-step](bugs/polls-in-step.md): Restarted neighbours never caught up, because their Polls always met a full link
- [reimaged-neighbour-passes-copies](bugs/reimaged-neighbour-passes-copies.md): A compromised controller alone split healthy nodes through two neighbours that had been reimaged long before
- [repaired-liar-copies](bugs/repaired-liar-copies.md): A repaired liar's copy helped a later liar and a compromised controller to split the nodes
- [staged-entries-dropped](bugs/staged-entries-dropped.md): A start could drop staged entries without saying that the node forgot
- [stale-promise](bugs/stale-promise.md): A restarted controller proposed a rival of a delivered entry, on the promise of a neighbour that had since lost its disk
- [stale-statement](bugs/stale-statement.md): Two liars completed a certificate with the statement of a neighbour that had lost its disk and caught up
- [stall-beside-silent-neighbours-not-named](bugs/stall-beside-silent-neighbours-not-named.md): A controller did not name its stream while three neighbours were silent
- [status-miscounts-lost-disks](bugs/status-miscounts-lost-disks.md): A recovering controller said for a moment that it needed more neighbours, when it needed one seeded
- [stranded-stream](bugs/stranded-stream.md): A stranded stream had no way out, and two seeds stalled
- [unsynced-promises-split](bugs/unsynced-promises-split.md): A compromised controller split the nodes through promises that were never synced
- [useless-promise-ends-the-bidding](bugs/useless-promise-ends-the-bidding.md): One liar kept a controller `recovering`, with its five honest neighbours ready

### Fixed: gaps and skipping

- [behind-with-no-way-on](bugs/behind-with-no-way-on.md): A node that was behind never delivered again, and `skip-gap` said that there was nothing to skip
- [catching-up-trims-new-orders](bugs/catching-up-trims-new-orders.md): A node that had caught up trimmed a quiet controller's newest orders first
- [controller-leaps-over-its-tail](bugs/controller-leaps-over-its-tail.md): A liar's floor made a recovering controller leap over its undecided tail, and the stream stayed stuck after the liars had gone
- [cornered-and-unheard](bugs/cornered-and-unheard.md): Beside a dead node, a stream can wait for entries that a controller's neighbours trimmed before they had passed them on
- [cornered-between-pauses](bugs/cornered-between-pauses.md): A cornered node that was paused every few seconds never asked to leap
- [gaps-in-a-row-fill-memory](bugs/gaps-in-a-row-fill-memory.md): A compromised controller and one liar could fill their neighbours' memory, gap after gap
- [hole-everywhere](bugs/hole-everywhere.md): Old entries that no node had never became a gap
- [leap-drops-staged-entries](bugs/leap-drops-staged-entries.md): Two liars made a controller's neighbours leap over acknowledged entries that only they had, and those were lost
- [no-leap-after-a-skip](bugs/no-leap-after-a-skip.md): A controller's neighbour never leapt after a skip in a burst, and beside two dead nodes the stream stopped
- [skip-keeps-planted-copies](bugs/skip-keeps-planted-copies.md): A node delivered a forgery, because planted copies outlasted their liars
- [skipped-node-stays-at-the-edge](bugs/skipped-node-stays-at-the-edge.md): A node that had skipped went on losing new orders
- [staged-entries-skipped](bugs/staged-entries-skipped.md): Neighbours skipped acknowledged entries that they had staged, because the controller had trimmed them
- [stalled-stream-trimmed-by-a-busy-one](bugs/stalled-stream-trimmed-by-a-busy-one.md): A busy source trimmed what a connected node still lacked of a quiet one

### Fixed: the log and the disk

- [a-flood-took-the-others-history](bugs/a-flood-took-the-others-history.md): One controller's flood took the others' history
- [evicted-history](bugs/evicted-history.md): History that had left the page cache was served at one entry in many seconds
- [files-past-retain-bytes](bugs/files-past-retain-bytes.md): A log's files could be a sixteenth larger than `retain_bytes`
- [format-numbers](bugs/format-numbers.md): Logs and peers from before the countersignature were misread as damaged or lying
- [full-disk](bugs/full-disk.md): A node whose log had filled its disk could not start again
- [interrupted-trim-looks-like-damage](bugs/interrupted-trim-looks-like-damage.md): After a start had failed on a full disk, the next one reported missing segments and had holes
- [lacked-entries-outlive-their-age](bugs/lacked-entries-outlive-their-age.md): Entries that a stuck neighbour lacked outlived `retain_age_s`
- [log-fuzzer-crash](bugs/log-fuzzer-crash.md): A forged checkpoint left a hole at entry 0, and the log's fuzzer crashed on it
- [mixed-copies-of-a-log](bugs/mixed-copies-of-a-log.md): A stale `segment-N.open` hid the whole segment, and seqs were used again
- [old-backup-copied-over-a-log](bugs/old-backup-copied-over-a-log.md): An old backup that was copied over a log was not refused
- [restart-takes-back-age](bugs/restart-takes-back-age.md): Each restart of a quiet node took back most of its messages' age
- [rot-stalls-the-cluster](bugs/rot-stalls-the-cluster.md): One flipped bit in old history made a node drop its links, and could stall the cluster
- [rot-stops-a-controller](bugs/rot-stops-a-controller.md): One flipped bit in a controller's old history stopped its stream
- [small-segments-fill-a-small-disk](bugs/small-segments-fill-a-small-disk.md): A log with small segments filled a small disk while its node caught up
- [stall-outlasted-its-cause](bugs/stall-outlasted-its-cause.md): A short stall of a disk became a lasting lag, and then a gap
- [unreadable-sector](bugs/unreadable-sector.md): One unreadable sector ended a daemon, and it never started again
- [forced-trim-forgot-publish-ids](bugs/forced-trim-forgot-publish-ids.md): A controller on a full disk forgot publish ids, and sent retries again.
- [full-disk-stopped-the-daemon](bugs/full-disk-stopped-the-daemon.md): A full disk stopped the daemon, and could keep it from starting.
- [state-chore-held-up-the-next-segment](bugs/state-chore-held-up-the-next-segment.md): Saving large values of the state made slow nodes stand still, and skip.

### Fixed: overload

- [a-burst-passed-for-a-return](bugs/a-burst-passed-for-a-return.md): Controllers that flooded in turns passed three slow nodes
- [backstop-ignores-small-disks](bugs/backstop-ignores-small-disks.md): With disks smaller than `retain_bytes`, a slow node lost acknowledged messages
- [backstop-small-entries](bugs/backstop-small-entries.md): A slow node fell past retention while a controller sent small messages one at a time
- [burst-passed-retain-age](bugs/burst-passed-retain-age.md): The start of a burst pushed a slow node past `retain_age_s`
- [busy-nodes-seemed-to-stand-still](bugs/busy-nodes-seemed-to-stand-still.md): Slow nodes that were busy with one stream seemed to stand still on another
- [clock-jump](bugs/clock-jump.md): A clock that jumped ahead for four seconds turned off retention by age
- [each-kill-let-a-slow-node-fall-further](bugs/each-kill-let-a-slow-node-fall-further.md): Each kill let a slow node fall further behind
- [entries-limit-bytes](bugs/entries-limit-bytes.md): A low `max_entries_per_s` kept a controller below its `max_bytes_per_s`
- [heavy-controllers-starve-a-light-one](bugs/heavy-controllers-starve-a-light-one.md): Busy controllers of a high weight push a slow node past retention on a light one
- [late-shards-throttle-a-stream](bugs/late-shards-throttle-a-stream.md): One liar that sent its shards late throttled a stream for good
- [links-turn-slow-in-a-flood](bugs/links-turn-slow-in-a-flood.md): A node whose links turn slow in a flood falls past retention
- [old-rounds-held-publishers](bugs/old-rounds-held-publishers.md): Old rounds of the roll call held publishers after an overload
- [overload-loses-messages](bugs/overload-loses-messages.md): With no fault, healthy nodes fell past retention and never got acknowledged messages
- [plane-behind-a-dead-plane-cannot-skip](bugs/plane-behind-a-dead-plane-cannot-skip.md): A plane that is past retention behind a dead plane cannot skip its gap
- [quiet-source-looks-young](bugs/quiet-source-looks-young.md): A connected node fell past retention on a source that was quiet after a burst
- [removed-segment](bugs/removed-segment.md): A daemon exited when retention came to an old segment that had been removed
- [reopened-windows](bugs/reopened-windows.md): A liar that closed and reopened its windows was sent 47 MiB a second, where the documents promise 2
- [restarted-controller-outran-a-slow-node](bugs/restarted-controller-outran-a-slow-node.md): A controller's restart pushed a slow node past retention
- [saved-up-site-rate-passed-retention](bugs/saved-up-site-rate-passed-retention.md): A saved-up second of the declared rate was more than the logs kept
- [slow-disk-given-up](bugs/slow-disk-given-up.md): A node on a slow disk was given up between two commits, and fell past retention
- [slow-machine-was-left-behind](bugs/slow-machine-was-left-behind.md): A slow machine was left behind, and nobody waited
- [slow-node-named-only-at-times](bugs/slow-node-named-only-at-times.md): A controller that was held back at times named nobody
- [slow-node-uneven-lag](bugs/slow-node-uneven-lag.md): A slow node fell more than a second and a half further behind on one source than on another
- [stalls-on-the-way-to-the-bulk-path](bugs/stalls-on-the-way-to-the-bulk-path.md): Nodes stalled for a tick or two on their way onto the bulk path
- [timer-fired-early](bugs/timer-fired-early.md): A timer was given a time in the future
- [very-slow-links-wasted](bugs/very-slow-links-wasted.md): Behind very slow links, a node wasted most of them beside three controllers, and fell past retention
- [age-overtook-a-slow-node](bugs/age-overtook-a-slow-node.md): The limit on age overtook nodes that were advancing.
- [each-start-brought-new-credit](bugs/each-start-brought-new-credit.md): Each start of a controller brought new credit.
- [paused-controller-blamed-the-nodes](bugs/paused-controller-blamed-the-nodes.md): A controller that was paused blamed the nodes for its own silence.
- [restart-let-waiting-values-pass](bugs/restart-let-waiting-values-pass.md): A restart let every large value pass that was waiting.
- [bare-connections-kept-the-daemon-busy](bugs/bare-connections-kept-the-daemon-busy.md): Bare connections to the link port kept the daemon busy.
- [mute-name-server-held-up-a-start](bugs/mute-name-server-held-up-a-start.md): A mute name server held up a start.

### Fixed: the quorum and readiness

- [acknowledged-before-it-settled](bugs/acknowledged-before-it-settled.md): An order was acknowledged before it had settled
- [backstop-waits-in-vain](bugs/backstop-waits-in-vain.md): With a tiny log, a controller crept along for a node that had already lost the messages
- [blank-logs-vouch](bugs/blank-logs-vouch.md): Sentinels with destroyed logs vouched, so `get` gave a replaced value
- [false-twin-alarm](bugs/false-twin-alarm.md): A plain restart of a controller left a neighbour saying that it ran twice
- [forced-block-reuses-settled-seqs](bugs/forced-block-reuses-settled-seqs.md): A restored block that is forced uses settled seqs again
- [forced-quorum-acknowledged](bugs/forced-quorum-acknowledged.md): A true quorum denied what a forced one had acknowledged
- [forced-quorum-of-one](bugs/forced-quorum-of-one.md): A forced quorum of one
- [forked-controller-never-answers](bugs/forked-controller-never-answers.md): A controller that had become `forked` never answered the publishes that it had admitted
- [forked-node-skips](bugs/forked-node-skips.md): A `forked` node skipped into the clean stream, and gave one seq two contents
- [neighbours-replaced-in-turn](bugs/neighbours-replaced-in-turn.md): No node was ready again after three neighbours of a stopped controller had been replaced one by one
- [old-disks-beside-a-leader](bugs/old-disks-beside-a-leader.md): While the controller ran, neighbours on old disks said where its stream ended, and `get` gave a replaced value
- [old-disks-claim-an-end](bugs/old-disks-claim-an-end.md): Neighbours on old disks said where a stream ended before they had caught up, and `get` gave a replaced value
- [old-value-after-a-pause](bugs/old-value-after-a-pause.md): A node that woke from a pause said `ready`, and `get` gave a value that had been replaced
- [ready-after-a-hung-disk](bugs/ready-after-a-hung-disk.md): When a hung disk answered at last, the node said `ready` before it had written what had waited
- [ready-behind-a-partition](bugs/ready-behind-a-partition.md): Behind a partition, two liars kept honest nodes `ready`, and `get` gave replaced values
- [ready-behind-slow-links](bugs/ready-behind-slow-links.md): A node behind slow or cut cables, or on a hung disk, said `ready` and gave old values
- [ready-without-an-acknowledged-message](bugs/ready-without-an-acknowledged-message.md): After a power cut, every node said `ready` and gave a replaced value while the controller and two neighbours stayed down
- [restored-block](bugs/restored-block.md): A block that came back from one backup acknowledged seqs that were taken, and never said `forked`
- [restored-past-retention](bugs/restored-past-retention.md): A block whose backup was older than retention acknowledged seqs that were taken, while the rest was up
- [slewed-clock-stops-settling](bugs/slewed-clock-stops-settling.md): A slewed clock stopped settling
- [slow-start-after-a-power-cut](bugs/slow-start-after-a-power-cut.md): A node on an empty disk was once `ready` only 33 s after a power cut
- [stale-neighbours-under-overload](bugs/stale-neighbours-under-overload.md): Under overload a controller's neighbours stayed `ready`, and `get` gave a table that had been replaced 7 s before
- [stand-ins-outvote-two-trees](bugs/stand-ins-outvote-two-trees.md): Nodes stayed `ready`, and `get` gave a replaced value, while two trees named the newer one
- [statements-name-trimmed-entries](bugs/statements-name-trimmed-entries.md): Sentinels that had leapt went on naming trimmed entries
- [stopped-controller-says-ok](bugs/stopped-controller-says-ok.md): A controller whose stream had stopped said `ready`
- [trimmed-order-acknowledged-after-a-pause](bugs/trimmed-order-acknowledged-after-a-pause.md): A paused controller acknowledged an order that most nodes had skipped
- [trimmed-order-acknowledged-after-a-reimage](bugs/trimmed-order-acknowledged-after-a-reimage.md): A reimaged controller acknowledged an order that most nodes had skipped
- [trimmed-order-acknowledged-after-a-short-outage](bugs/trimmed-order-acknowledged-after-a-short-outage.md): After a short outage, an order was acknowledged that only its controller had
- [twin-beside-old-neighbours](bugs/twin-beside-old-neighbours.md): Beside neighbours that run 0.2.0, neither copy of a controller said `forked`
- [twin-that-cannot-recover](bugs/twin-that-cannot-recover.md): A controller ran twice, and neither copy said `forked`
- [unknown-just-after-an-outage](bugs/unknown-just-after-an-outage.md): Publishes were answered *unknown* at once just after an outage
- [unready-beside-a-stalled-neighbour](bugs/unready-beside-a-stalled-neighbour.md): Nodes that had every message were not `ready` while a running controller's neighbours were stalled
- [unsettled-hole-beside-a-dead-node](bugs/unsettled-hole-beside-a-dead-node.md): A restart never settled beside a dead node
- [word-outlasts-the-disk](bugs/word-outlasts-the-disk.md): A sentinel's word outlasted its disk

### Fixed: current state

- [conditions-waited-for-a-heartbeat](bugs/conditions-waited-for-a-heartbeat.md): A condition on a shared topic waited for up to a second
- [costly-stamps](bugs/costly-stamps.md): A controller's stamps made every node rebuild its index, and a slow liar held up a reimaged node's state
- [deletion-missed-between-two-pages](bugs/deletion-missed-between-two-pages.md): `apply` missed a deletion between two pages of a listing
- [dropped-topic-was-acknowledged](bugs/dropped-topic-was-acknowledged.md): A controller acknowledged state on a topic that it had already lost
- [forked-controller-answers](bugs/forked-controller-answers.md): A `forked` controller handed out the state of its backup
- [lower-key-limit](bugs/lower-key-limit.md): A lower `max_state_keys` deleted current state for good
- [lowered-limit-false-stamp](bugs/lowered-limit-false-stamp.md): A controller whose `max_state_keys` had been lowered could stamp a false fingerprint
- [many-keys](bugs/many-keys.md): Many keys of state made an idle node deaf
- [moved-source](bugs/moved-source.md): Moving a source to another host silently dropped its signing keys
- [questions-on-a-full-link](bugs/questions-on-a-full-link.md): A node that lacked state went on queueing questions on a full link
- [ready-without-state](bugs/ready-without-state.md): A replaced node said `ready` before it had any state, and replacing all nodes in turn lost values for good
- [remedy-for-lost-state](bugs/remedy-for-lost-state.md): The runbook's remedy for state that no node has was refused
- [retired-stamp-hides-orders](bugs/retired-stamp-hides-orders.md): A controller without its state acknowledged orders under a stamp that called their topic retired
- [saving-state-stopped-a-node](bugs/saving-state-stopped-a-node.md): Saving the state stopped a node for 18 s
- [segments-in-a-tight-loop](bugs/segments-in-a-tight-loop.md): The log began new segments without a pause while unsaved state held an old one back
- [stale-rows-fill-the-table](bugs/stale-rows-fill-the-table.md): A node that was past retention never regained the state while keys were updated
- [start-replays-old-copies](bugs/start-replays-old-copies.md): Two restarts brought deleted keys back, and left a controller's whole state unreadable
- [state-asked-for-late](bugs/state-asked-for-late.md): A controller that had skipped said `ready`, and refused messages on its state topics for half a second
- [state-files-mended-one-by-one](bugs/state-files-mended-one-by-one.md): Damaged files of state were mended at one a second
- [transaction-over-a-lowered-limit](bugs/transaction-over-a-lowered-limit.md): A transaction crashed the controller after `max_state_keys` was lowered
- [twelfth-state-topic](bugs/twelfth-state-topic.md): A topic in `state_topics` was not kept, and its acknowledged values went with retention
- [two-copies-of-the-state](bugs/two-copies-of-the-state.md): A returning node filled its disk with two copies of the state
- [witnesses-in-turn](bugs/witnesses-in-turn.md): Two liars in turn made every node hand over a value that no entry had held
- [wrongly-absent-key](bugs/wrongly-absent-key.md): `get` said for certain that a key had not been published, although it had

### Fixed: clients

- [answers-shifted-by-one](bugs/answers-shifted-by-one.md): The C++ publishers gave a message the answer of the one before
- [asyncio-hangs](bugs/asyncio-hangs.md): An asyncio program hung in three ways
- [crowd-starves-a-subscriber](bugs/crowd-starves-a-subscriber.md): One local reader could starve another user's subscriber until retention took its messages
- [crowds-of-clients](bugs/crowds-of-clients.md): Clients could lock an operator out, or kill the daemon
- [expiry-in-seconds-from-a-library](bugs/expiry-in-seconds-from-a-library.md): A library's expiry in seconds made an order that ran nowhere
- [flush-raised-a-later-failure](bugs/flush-raised-a-later-failure.md): `flush()` raised a later message's failure
- [gap-that-was-never-missed](bugs/gap-that-was-never-missed.md): A subscriber that had missed nothing was told of a gap
- [gets-fill-the-memory](bugs/gets-fill-the-memory.md): A controller stopped serving all its clients, with no fault
- [lists-pin-the-memory](bugs/lists-pin-the-memory.md): One local user could keep all others' longer requests from being read
- [pipelined-status](bugs/pipelined-status.md): A reader that pipelined `status` slowed a controller's publishes fifty-fold
- [polling-subscriber-slept](bugs/polling-subscriber-slept.md): A C++ subscriber that polled `fd()` slept at a large value
- [prefix-ran-out-of-descriptors](bugs/prefix-ran-out-of-descriptors.md): A prefix of many large values could not be read
- [publish-returns-anothers-answer](bugs/publish-returns-anothers-answer.md): The C++ `publish()` returned another message's answer
- [publisher-stayed-with-a-useless-controller](bugs/publisher-stayed-with-a-useless-controller.md): A publisher stayed with a controller that could not serve it
- [publishers-dropped](bugs/publishers-dropped.md): Many publishers of large messages were disconnected instead of blocked
- [python-connect](bugs/python-connect.md): Python's `status(timeout=)` blocked for as long as the daemon was paused
- [python-reporter-dropped-reports](bugs/python-reporter-dropped-reports.md): Python's `Reporter` dropped reports in silence
- [resumed-subscriber-told-of-a-gap](bugs/resumed-subscriber-told-of-a-gap.md): A subscriber that was resumed by hand was told of a gap that it had not missed
- [resuming-skips](bugs/resuming-skips.md): The documented way to resume a subscription skipped messages, with no gap
- [starved-subscribers](bugs/starved-subscribers.md): Retention took messages from a subscriber that read at once
- [unread-answers-dropped](bugs/unread-answers-dropped.md): A `ReconnectingPublisher` threw away answers that had arrived
- [waiting-publishes-fill-the-memory](bugs/waiting-publishes-fill-the-memory.md): `publish --max-wait` blocked for a whole outage
- [fail-over-sent-a-value-again](bugs/fail-over-sent-a-value-again.md): A publisher that failed over sent a value again.
- [timeout-ignored-at-a-large-value](bugs/timeout-ignored-at-a-large-value.md): `next(timeout)` blocked for five minutes at a large value.
- [value-put-back-was-taken-for-a-retry](bugs/value-put-back-was-taken-for-a-retry.md): A value that was read and published again restored nothing.

### Fixed: the manifest and configs

- [config-goes-back](bugs/config-goes-back.md): A node whose config had gone back denied keys that were in its own log
- [cut-short-rise-blocks-changes](bugs/cut-short-rise-blocks-changes.md): A rise of the level whose push was cut short blocked every other change
- [damaged-manifest-gave-up-entries](bugs/damaged-manifest-gave-up-entries.md): A damaged entry was given up if the version that added its controller was damaged too
- [folders-draft-cannot-be-cosigned](bugs/folders-draft-cannot-be-cosigned.md): The folder's copy of a change could be neither pushed nor cosigned
- [foreign-topic-acknowledged](bugs/foreign-topic-acknowledged.md): A controller with an old config acknowledged messages that no node delivered, and its stream stopped for good
- [forgotten-source-again](bugs/forgotten-source-again.md): A controller that was added again after `init --forget` used its seqs a second time
- [forgotten-state-topic](bugs/forgotten-state-topic.md): A state topic that was forgotten as `init` advised left no node ready
- [hosts-with-many-dots](bugs/hosts-with-many-dots.md): `init` wrote configs that nothing could load, if `hosts` had over 256 dots
- [inventory-refuses-ipv6](bugs/inventory-refuses-ipv6.md): `init` refused IPv6 addresses
- [inventory-slips-accepted](bugs/inventory-slips-accepted.md): `init` accepted values that could not have been meant
- [left-out-line-deletes-state](bugs/left-out-line-deletes-state.md): A line that was left out of the inventory deleted a topic's keys
- [lost-right-to-an-unkept-topic](bugs/lost-right-to-an-unkept-topic.md): A node with an old config denied a key that a controller had published without keeping it
- [old-config-after-a-skip](bugs/old-config-after-a-skip.md): A node with an old config denied a key, and hid a rival, if it had missed the entries that held them
- [old-config-denies-a-key](bugs/old-config-denies-a-key.md): A node with an old config said that an acknowledged key had never been published
- [old-config-drops-state-again](bugs/old-config-drops-state-again.md): A config from the time that a topic was dropped erased its state again, after it had been put back
- [old-config-drops-state](bugs/old-config-drops-state.md): A controller that came back with an old config erased a state topic on every node
- [old-configs-in-a-block](bugs/old-configs-in-a-block.md): A plane that came back with old configs was ready, and denied a new controller's keys
- [paused-in-mid-turn](bugs/paused-in-mid-turn.md): A controller that was paused in the middle of a turn admitted a publish under an old version
- [retired-config-key](bugs/retired-config-key.md): Every config of the earlier release was refused, by `init` and `key` too
- [sign-announces-a-deletion-that-it-does-not-make](bugs/sign-announces-a-deletion-that-it-does-not-make.md): `config sign` announced a deletion that the change did not make

### Fixed: commands and monitoring

- [answers-lost-on-a-nonblocking-pipe](bugs/answers-lost-on-a-nonblocking-pipe.md): A late reader of a non-blocking pipe lost output
- [blank-line-fails-a-publish](bugs/blank-line-fails-a-publish.md): A blank line made `publish --jsonl` exit 1 although every message was published
- [check-passes-beside-a-stuck-stream](bugs/check-passes-beside-a-stuck-stream.md): `check` passed beside a stuck stream
- [check-without-counted-hung-sentinels](bugs/check-without-counted-hung-sentinels.md): `check --without` missed a lost quorum
- [commands-counted-a-removed-controller](bugs/commands-counted-a-removed-controller.md): `check --without` counted a removed controller
- [dump-called-a-hole-damage](bugs/dump-called-a-hole-damage.md): `log dump` called a sound log damaged
- [empty-option](bugs/empty-option.md): `publish --id= FILE` sent standard input instead of the file
- [folder-without-a-log](bugs/folder-without-a-log.md): `log dump` and `last-entry --data` exited 0 on a folder with no log
- [forgotten-source-damage](bugs/forgotten-source-damage.md): Damage to a forgotten controller's last entry kept `check` failing for good
- [healthy-nodes-named-as-slow](bugs/healthy-nodes-named-as-slow.md): `status` named healthy nodes among those that hold a controller back
- [hidden-advice](bugs/hidden-advice.md): A neighbour that needed `force-recovery` did not say so
- [hidden-keys-warned-for-ever](bugs/hidden-keys-warned-for-ever.md): An attacker's rollout left `check` at WARNING on every node
- [hostlist-named-another-node](bugs/hostlist-named-another-node.md): An order went to a node that its hostlist did not name
- [input-that-does-not-block](bugs/input-that-does-not-block.md): `publish --jsonl` gave lines the wrong answers if its input did not block
- [keys-that-print-alike](bugs/keys-that-print-alike.md): Different keys that were not UTF-8 printed alike in JSON
- [metrics-idle-connections](bugs/metrics-idle-connections.md): Two idle connections, from anybody, silenced the metrics endpoint
- [missing-controller-unseen](bugs/missing-controller-unseen.md): `check --torus` said OK, although a node's config lacked a controller
- [missing-state-said-ok](bugs/missing-state-said-ok.md): `check` said OK while all of a node's state was still missing
- [nul-in-a-json-line](bugs/nul-in-a-json-line.md): `publish --jsonl` ignored whatever followed a NUL in a line
- [octal-options](bugs/octal-options.md): `get --source 010` gave the value of controller 8
- [one-pipe-for-two-keys](bugs/one-pipe-for-two-keys.md): `txn` gave a key an empty value if one pipe was named for two keys
- [outage-hid-healthy-nodes](bugs/outage-hid-healthy-nodes.md): An outage hid healthy nodes from `publish --wait` and `torus`
- [publish-timeout](bugs/publish-timeout.md): `publish --timeout` did not hold on a paused daemon
- [replaced-liar-still-named](bugs/replaced-liar-still-named.md): `torus` named a healthy node as lying, long after the liar in its place had been replaced
- [republished-key](bugs/republished-key.md): Publishing the output of `subscribe` again changed some keys in silence
- [revoked-owner-looked-well](bugs/revoked-owner-looked-well.md): A revoked controller's topic looked well
- [sighup](bugs/sighup.md): SIGHUP stopped the daemon, and systemd did not restart it
- [stop-behind-a-reload](bugs/stop-behind-a-reload.md): SIGTERM hung while a reload of the config was blocked
- [subscribed-deletions-refused](bugs/subscribed-deletions-refused.md): `publish --jsonl` refused the line that `subscribe` prints for a deletion
- [subscribed-transactions-refused](bugs/subscribed-transactions-refused.md): `publish --jsonl` refused the lines that `subscribe` prints for a transaction
- [timeout-printed-no-json](bugs/timeout-printed-no-json.md): `publish --json` printed nothing at a short timeout
- [topic-in-brackets](bugs/topic-in-brackets.md): `subscribe --topic '[launch]'` gave the messages of `launch`
- [topic-without-an-owner-looked-well](bugs/topic-without-an-owner-looked-well.md): A state topic without an owner looked well
- [unhelpful-errors](bugs/unhelpful-errors.md): Two errors did not say what to do
- [value-like-an-option](bugs/value-like-an-option.md): The command line cut short a value that looked like an option
- [wait-counts-a-forked-node](bugs/wait-counts-a-forked-node.md): `publish --wait all` confirmed a node that had other bytes for that seq
- [wait-hides-a-node-with-a-gap](bugs/wait-hides-a-node-with-a-gap.md): `publish --wait` did not confirm a node that had the message, and a gap after it
- [without-on-odd-links](bugs/without-on-odd-links.md): With an odd number of links, `check --without` cleared an outage beside which a controller could not restart
- [without-says-ok](bugs/without-says-ok.md): `check --without` said OK, and eight healthy nodes then stalled
- [out-replaced-what-it-named](bugs/out-replaced-what-it-named.md): `--out` replaced whatever it named.
- [outages-fired-no-alert](bugs/outages-fired-no-alert.md): Outages fired no alert.
- [small-slips-of-the-commands](bugs/small-slips-of-the-commands.md): Small slips of the commands and the guides.
- [stranded-entry-failed-the-health-check](bugs/stranded-entry-failed-the-health-check.md): A stranded entry failed the health check of sound nodes.
- [liar-hides-a-corrupting-cable](bugs/liar-hides-a-corrupting-cable.md): A liar nearby hid a corrupting cable from `torus` and `check`.

### Fixed: publish ids and retries

- [colliding-publish-ids](bugs/colliding-publish-ids.md): A publisher could choose ids that froze its controller for seconds after each start
- [evicted-retry-refused](bugs/evicted-retry-refused.md): A retry was refused when its connection was evicted, and its first try was then delivered
- [fetched-ids-not-saved](bugs/fetched-ids-not-saved.md): Publish ids that were fetched quickly were not saved
- [id-from-a-recovering-controller](bugs/id-from-a-recovering-controller.md): A `ReconnectingPublisher` never sent its message after a reimage
- [ids-of-a-new-controller](bugs/ids-of-a-new-controller.md): A node that became a controller said that ids were lost, although its log held them
- [late-retry-of-a-plain-id](bugs/late-retry-of-a-plain-id.md): A late retry with a plain id was delivered twice
- [readded-controller-forgot-older-ids](bugs/readded-controller-forgot-older-ids.md): A controller that was removed and added again sent an old retry twice
- [refused-and-delivered](bugs/refused-and-delivered.md): A publish was *refused*, and was delivered
- [removed-controller-loses-its-ids](bugs/removed-controller-loses-its-ids.md): A removed controller lost its publish ids
- [resent-message-overtaken](bugs/resent-message-overtaken.md): A `ReconnectingPublisher` let a key end on its older value
- [retried-condition-was-unknown-for-good](bugs/retried-condition-was-unknown-for-good.md): The retry of a condition was unknown for good
- [retry-at-a-former-controller](bugs/retry-at-a-former-controller.md): A retry at a host that was no longer a controller was "refused", although its first try had been delivered
- [retry-refused-beside-its-first-try](bugs/retry-refused-beside-its-first-try.md): A retry was refused, and its first try was then delivered
- [retry-refused](bugs/retry-refused.md): A retry was refused, although its first try was delivered everywhere
- [retry-was-told-of-an-earlier-drop](bugs/retry-was-told-of-an-earlier-drop.md): A retry was told that its key was dropped, while the value was in force
- [skip-to-the-present](bugs/skip-to-the-present.md): A skip gave up history that the neighbours still kept
- [transaction-retried-in-another-order](bugs/transaction-retried-in-another-order.md): The retry of a transaction was refused if its keys came in another order

### Fixed: `apply` and results

- [applied-failed-without-a-quorum](bugs/applied-failed-without-a-quorum.md): `--wait applied` failed although the order had run on all its targets
- [applied-key-answered-for-its-transaction](bugs/applied-key-answered-for-its-transaction.md): `applied --key` gave another key's failure
- [apply-arguments](bugs/apply-arguments.md): `apply` ran its program with other arguments than it was given
- [apply-asked-one-controller-at-a-time](bugs/apply-asked-one-controller-at-a-time.md): `apply` fell ever further behind beside many controllers
- [apply-counter-fell](bugs/apply-counter-fell.md): A counter of commands fell when a program left
- [apply-cursor-rot](bugs/apply-cursor-rot.md): A flipped bit in the cursor made `apply` skip orders in silence
- [apply-expired](bugs/apply-expired.md): `apply` handed over an order that had expired while its node was paused
- [apply-last-orders](bugs/apply-last-orders.md): `apply` dropped waiting orders in silence when their topic became state
- [apply-late-rival](bugs/apply-late-rival.md): `apply` chose a winner for a key that two controllers had published
- [apply-orphan](bugs/apply-orphan.md): A child of a killed `apply`'s program installed an old value after the newest
- [apply-replays-forgotten-state](bugs/apply-replays-forgotten-state.md): `apply` took a forgotten controller's old state for orders
- [apply-source-skips-orders](bugs/apply-source-skips-orders.md): `apply --source` skipped another controller's waiting orders when their topic became state
- [apply-spell-of-state](bugs/apply-spell-of-state.md): `apply` dropped waiting orders if their topic was made state and then ordered again
- [apply-state-outruns-orders](bugs/apply-state-outruns-orders.md): With a slow state topic, `apply` let retention overtake its ordered topic
- [apply-stopped-beside-an-older-daemon](bugs/apply-stopped-beside-an-older-daemon.md): `apply` did nothing more once its daemon had gone back to 0.2.0
- [apply-stream-anew](bugs/apply-stream-anew.md): `apply` skipped orders in silence after a stream had begun anew
- [apply-without-its-grant-was-dead](bugs/apply-without-its-grant-was-dead.md): An `apply` that had lost its grant was called dead
- [check-ok-while-a-job-blocked-apply](bugs/check-ok-while-a-job-blocked-apply.md): `check` was OK while a job held up everything
- [check-ok-while-apply-could-not-start](bugs/check-ok-while-apply-could-not-start.md): `check` was OK while `apply` failed at every start
- [clean-reboot-forgot-the-installer](bugs/clean-reboot-forgot-the-installer.md): After a clean reboot, a node did not miss its installer
- [closed-standard-descriptors](bugs/closed-standard-descriptors.md): `apply` died at its first warning if it was started with its standard descriptors closed
- [containers-doubt-each-other](bugs/containers-doubt-each-other.md): Two containers with one cursor path put each other in doubt
- [copy-ran-again-after-a-reimage](bugs/copy-ran-again-after-a-reimage.md): An order that had failed over ran again after a reimage, or after 65,536 others
- [cursor-copied-out-of-sight](bugs/cursor-copied-out-of-sight.md): A cursor that could not see its old place guessed, and orders ran twice or not at all
- [deletion-applied-before-the-rival-ran](bugs/deletion-applied-before-the-rival-ran.md): `delete --wait applied` succeeded while the deleted value stayed
- [dropped-stream-runs-again](bugs/dropped-stream-runs-again.md): A dropped stream's orders ran again after a seeding or a restore
- [early-mark-was-forgotten](bugs/early-mark-was-forgotten.md): A job waited for an order that `apply` had passed over
- [ended-job-unsaved-beside-a-paused-daemon](bugs/ended-job-unsaved-beside-a-paused-daemon.md): A job that had ended was launched again if the daemon was paused
- [failing-keys-hid-running-jobs](bugs/failing-keys-hid-running-jobs.md): Failing keys hid running jobs
- [forced-start-stopped-every-apply](bugs/forced-start-stopped-every-apply.md): A forced start of a quiet controller stopped every `apply`
- [forgotten-deletion-stayed-failed](bugs/forgotten-deletion-stayed-failed.md): A deletion stayed failed after it had run
- [full-tables-hid-an-apply](bugs/full-tables-hid-an-apply.md): Full tables hid a stuck run, or a whole `apply`
- [gap-of-a-quiet-controller](bugs/gap-of-a-quiet-controller.md): `apply` said nothing of orders that retention had taken
- [giving-up-a-lost-order-took-another](bugs/giving-up-a-lost-order-took-another.md): Giving up an order that the log had lost used up the next
- [giving-up-an-order-used-up-another](bugs/giving-up-an-order-used-up-another.md): Giving up a failed order used up another
- [guard-hung-up-on-its-group](bugs/guard-hung-up-on-its-group.md): The exit of `apply`'s program sent SIGHUP and SIGCONT to `apply`'s whole process group
- [host-named-like-a-range](bugs/host-named-like-a-range.md): A job for the host `2-5` ran on four others
- [invented-state](bugs/invented-state.md): A compromised controller had `apply` hand over a routing table that no log held
- [job-failed-after-a-risky-takeover](bugs/job-failed-after-a-risky-takeover.md): A job failed after `take-over --accept-risk`, although its table was installed
- [job-killed-its-guard](bugs/job-killed-its-guard.md): A job that killed its own session stopped `apply`
- [job-ran-on-the-table-before-its-own](bugs/job-ran-on-the-table-before-its-own.md): A job ran on the table before its own
- [job-signalled-applys-group](bugs/job-signalled-applys-group.md): One job's `kill 0` had every job launched again without end
- [long-jobs-result-dropped-at-once](bugs/long-jobs-result-dropped-at-once.md): A long job's result was dropped as it arrived
- [lost-value-of-another-key-stopped-apply](bugs/lost-value-of-another-key-stopped-apply.md): The lost value of an order for another key stopped `apply --key`
- [missing-program-used-up-a-job](bugs/missing-program-used-up-a-job.md): A program that could not start used up the job after its order
- [moved-copy-taken-for-a-backup](bugs/moved-copy-taken-for-a-backup.md): A cursor that had begun as a copy passed its orders over when it was moved
- [moved-cursor-vouched-for-its-backup](bugs/moved-cursor-vouched-for-its-backup.md): A restored host ran orders again if its cursor had been moved
- [new-hosts-ran-a-retired-controllers-orders](bugs/new-hosts-ran-a-retired-controllers-orders.md): New hosts ran the old orders of a retired controller
- [one-controller-stops-state](bugs/one-controller-stops-state.md): One controller that was unheard stopped `get` and `apply` for all the others
- [order-ran-before-an-earlier-value](bugs/order-ran-before-an-earlier-value.md): An order ran before an earlier value of its controller
- [order-ran-beside-a-contested-table-in-silence](bugs/order-ran-beside-a-contested-table-in-silence.md): An order ran on the old table, while two controllers contested the new one
- [order-started-after-its-expiry](bugs/order-started-after-its-expiry.md): An order started after its expiry
- [orphans-stayed-zombies](bugs/orphans-stayed-zombies.md): A run's orphans stayed zombies, so a program that waited for one never ended
- [past-revocation-failed-a-job](bugs/past-revocation-failed-a-job.md): A past revocation failed a job that named the successor's table
- [pending-order-counted-as-forgotten](bugs/pending-order-counted-as-forgotten.md): An order that had yet to end counted as forgotten
- [prefix-result-changed-after-retention](bugs/prefix-result-changed-after-retention.md): With `--prefix`, a result changed once the log had trimmed the message
- [program-could-not-open-dev-stdin](bugs/program-could-not-open-dev-stdin.md): A program could not open /dev/stdin for a large value
- [program-inherited-ignored-signals](bugs/program-inherited-ignored-signals.md): A program could hang only under systemd
- [readers-cursors-displaced-roots](bugs/readers-cursors-displaced-roots.md): A user with no grant could put root's cursor in doubt
- [removed-controllers-value-stayed](bugs/removed-controllers-value-stayed.md): A removed controller's value stayed after a deletion, or counted as failing for good
- [replayed-state](bugs/replayed-state.md): `apply` installed an old value of state after the newest
- [restart-failed-the-job-after-a-trimmed-job](bugs/restart-failed-the-job-after-a-trimmed-job.md): A restart of the daemon failed the job that waited for a trimmed job
- [restarted-container-took-anothers-name](bugs/restarted-container-took-anothers-name.md): A restarted container stood in for another that had died
- [result-lost-at-a-clean-stop](bugs/result-lost-at-a-clean-stop.md): A job that had run was `not-begun`
- [results-lost-at-a-hang-up](bugs/results-lost-at-a-hang-up.md): A program's results were lost if it exited beside a slow daemon
- [retired-state-topic-stopped-the-installer](bugs/retired-state-topic-stopped-the-installer.md): A retired state topic stopped the installer at a gap
- [retired-topic-hid-an-apply](bugs/retired-topic-hid-an-apply.md): Retiring a topic hid an `apply` on its other topics
- [revocations-and-the-values-before-an-order](bugs/revocations-and-the-values-before-an-order.md): Around a revocation, an order passed its table, or waited for one that could never come
- [revoked-controllers-orders-still-started](bugs/revoked-controllers-orders-still-started.md): A revoked controller's orders still started
- [second-container-went-unheard](bugs/second-container-went-unheard.md): `--wait applied` missed a failure in a second container
- [second-restore-ran-orders-again](bugs/second-restore-ran-orders-again.md): A second restore ran orders again
- [seeded-node-denied-its-runs](bugs/seeded-node-denied-its-runs.md): A seeded node denied its runs, and forgot a dead `apply`
- [slow-state-held-up-orders](bugs/slow-state-held-up-orders.md): A slow answer about state held up orders, and a request to stop
- [stopped-apply-hid-a-failure](bugs/stopped-apply-hid-a-failure.md): Stopping an `apply` hid its failure from a waiting job
- [trial-that-could-not-begin-reran-the-program](bugs/trial-that-could-not-begin-reran-the-program.md): A trial that could not begin ran the program without end
- [wait-within-a-wait-saved-no-job](bugs/wait-within-a-wait-saved-no-job.md): An ended job was not saved while `apply` waited within another wait
- [waiting-job-dropped-at-a-reconnection](bugs/waiting-job-dropped-at-a-reconnection.md): A pause of the daemon made `apply` drop a waiting job
- [waiting-orders-were-lost-with-the-log](bugs/waiting-orders-were-lost-with-the-log.md): Waiting orders were lost once the log had dropped them
- [apply-fell-behind-its-node](bugs/apply-fell-behind-its-node.md): `apply` fell ever further behind on a node that was short of cores.
- [emptied-node-judged-before-its-programs-were-back](bugs/emptied-node-judged-before-its-programs-were-back.md): An emptied node judged a wait before its programs were back.
- [false-gap-beside-a-long-job](bugs/false-gap-beside-a-long-job.md): After a crash beside a long job, `apply` stopped at a false gap.
- [job-failed-for-a-dropped-success](bugs/job-failed-for-a-dropped-success.md): A job failed because the success of its prerequisite had been dropped.
- [results-that-changed-or-never-came](bugs/results-that-changed-or-never-came.md): A failure became *interrupted*, a retry was hidden, and an order was pending for ever.
- [successors-order-taken-for-the-attackers](bugs/successors-order-taken-for-the-attackers.md): A successor's waiting order was taken for the attacker's.
- [waiting-large-job-was-lost](bugs/waiting-large-job-was-lost.md): A large job that waited was lost in a crash, and its copy held up `apply`.
- [one-run-as-root-locked-apply-out](bugs/one-run-as-root-locked-apply-out.md): One run as root locked `apply` out.
- [key-filter-beside-an-old-daemon](bugs/key-filter-beside-an-old-daemon.md): `apply --key` handed nothing over beside a daemon of 0.3.0.
- [waiting-orders-held-evicted-values](bugs/waiting-orders-held-evicted-values.md): Large orders that waited in `apply` kept the node's room.
- [deletion-missed-after-a-fence](bugs/deletion-missed-after-a-fence.md): `apply --deletions` missed a deletion after a revocation.
- [follower-gave-up-on-a-long-job](bugs/follower-gave-up-on-a-long-job.md): `applied --follow` gave up on a long job at a restart of its node's daemon.

### Fixed: large values

- [backlog-of-large-orders-stopped-jobs](bugs/backlog-of-large-orders-stopped-jobs.md): A backlog of large orders stopped all jobs
- [copy-discarded-a-mended-value](bugs/copy-discarded-a-mended-value.md): A takeover could discard a large value that had just been mended
- [count-limit-evicted-anothers-order](bugs/count-limit-evicted-anothers-order.md): One controller's many small values evicted another's only large order
- [damaged-large-values-were-confirmed](bugs/damaged-large-values-were-confirmed.md): Damaged copies of a large value were confirmed and served, and never mended
- [dead-controllers-offer](bugs/dead-controllers-offer.md): A dead controller's offer kept its room for ever
- [full-disk-cost-waiting-orders](bugs/full-disk-cost-waiting-orders.md): A disk that was full for 15 s cost the large orders that waited in `apply`
- [id-ages-during-an-upload](bugs/id-ages-during-an-upload.md): An id aged while its large value was on its way
- [killed-controller-kept-its-value](bugs/killed-controller-kept-its-value.md): A controller that was killed as it began to send a value kept the file
- [large-order-through-dev-stdin](bugs/large-order-through-dev-stdin.md): A program that opened `/dev/stdin` failed every large order
- [large-orders-escaped-back-pressure](bugs/large-orders-escaped-back-pressure.md): Large orders escaped back-pressure, so a slow node lost them
- [large-publish-refused-under-load](bugs/large-publish-refused-under-load.md): A large publish was refused while its neighbours only waited for room
- [large-state-counted-twice](bugs/large-state-counted-twice.md): Large state that fitted its limit was refused
- [large-value-skipped-after-a-reimage](bugs/large-value-skipped-after-a-reimage.md): A subscriber passed over a large value that its reimaged node was about to fetch
- [large-values-escaped-back-pressure](bugs/large-values-escaped-back-pressure.md): Large values escaped back-pressure in six ways
- [log-shrank-too-little-for-a-value](bugs/log-shrank-too-little-for-a-value.md): A log that had filled its disk shrank just too little for a large value
- [low-disks-deleted-a-new-large-order](bugs/low-disks-deleted-a-new-large-order.md): Disks that ran low together deleted a new large order everywhere
- [missed-orders-waited-behind-new-ones](bugs/missed-orders-waited-behind-new-ones.md): A node that was paused within retention lost large orders
- [node-without-room-gave-a-large-order-up](bugs/node-without-room-gave-a-large-order-up.md): A node that had no room for a large order gave it up, though its neighbours had it
- [offer-ended-in-a-gap](bugs/offer-ended-in-a-gap.md): The pieces of an offer that had ended in a gap stayed on the disk
- [offers-evicted-large-orders](bugs/offers-evicted-large-orders.md): State, retries and refused publishes evicted large orders that were within their limit
- [old-large-order-filled-the-disk](bugs/old-large-order-filled-the-disk.md): An old large order filled the disk as the state grew
- [own-offer-stops-a-low-controller](bugs/own-offer-stops-a-low-controller.md): A controller's own large value stops it on a small disk
- [part-of-a-changing-file](bugs/part-of-a-changing-file.md): Part of a changing file was acknowledged
- [paused-node-never-caught-up-on-large-orders](bugs/paused-node-never-caught-up-on-large-orders.md): One pause stopped a node's large orders for as long as the load lasted
- [plane-waited-for-an-evicted-large-value](bugs/plane-waited-for-an-evicted-large-value.md): A plane that was off waited for ever for a large value that the rest had evicted
- [readers-of-a-large-value-stalled-apply](bugs/readers-of-a-large-value-stalled-apply.md): One user's readers of a large value held up root's `apply`
- [ready-without-large-state](bugs/ready-without-large-state.md): A reimaged node was ready while it lacked large state
- [receipts-outlived-their-offer](bugs/receipts-outlived-their-offer.md): A paused controller acknowledged a value that the nodes had deleted
- [refusal-outlived-the-shortage](bugs/refusal-outlived-the-shortage.md): Readers got gaps for "no room" after room had been made
- [reimaged-controller-got-large-state-evicted](bugs/reimaged-controller-got-large-state-evicted.md): A publish to a reimaged controller got an acknowledged large value deleted on every node
- [restart-beside-a-large-value-saved-no-state](bugs/restart-beside-a-large-value-saved-no-state.md): A node that restarted beside a large value saved no more state
- [restart-evicted-the-newest-large-order](bugs/restart-evicted-the-newest-large-order.md): After a restart, nodes evicted the newest large order and kept older ones
- [restart-renewed-a-values-time](bugs/restart-renewed-a-values-time.md): A restart on a full disk cost a large order
- [retry-acknowledged-beside-a-gap](bugs/retry-acknowledged-beside-a-gap.md): A retried large order was acknowledged, though some nodes had a gap for it
- [retry-and-restart-deleted-a-large-order](bugs/retry-and-restart-deleted-a-large-order.md): A retry and a restart deleted a large order everywhere
- [retry-took-the-room-of-its-first-try](bugs/retry-took-the-room-of-its-first-try.md): The retry of a large order took the room of its first try
- [short-pause-lost-large-orders](bugs/short-pause-lost-large-orders.md): A short pause made a node give up large orders that all the others had
- [stall-outlived-its-partition](bugs/stall-outlived-its-partition.md): After a partition a node was ready without its large orders
- [start-hung-on-an-old-large-order](bugs/start-hung-on-an-old-large-order.md): A start on a full disk never ended beside an old large order
- [state-ahead-of-the-log-lost-its-value](bugs/state-ahead-of-the-log-lost-its-value.md): A node whose state was ahead of its log dropped a current large value
- [state-grew-beside-an-unfinished-value](bugs/state-grew-beside-an-unfinished-value.md): State that grew beside an unfinished large value stopped the daemon
- [transfer-outlived-its-files](bugs/transfer-outlived-its-files.md): A retried large order blocked a healthy node's stream
- [wait-confirmed-a-value-that-was-given-up](bugs/wait-confirmed-a-value-that-was-given-up.md): `--wait all` confirmed a node that had never had a large order
- [waiting-order-ran-damaged](bugs/waiting-order-ran-damaged.md): A large order that was damaged while it waited ran with the wrong bytes
- [waiting-orders-used-up-descriptors](bugs/waiting-orders-used-up-descriptors.md): Waiting large orders used up the descriptors of `apply`
- [waiting-value-counted-as-idle](bugs/waiting-value-counted-as-idle.md): Nodes that returned gave up large orders, or were ready without them
- [gap-for-a-value-that-came](bugs/gap-for-a-value-that-came.md): A short lack of room gave a live subscriber a final gap.

### Fixed: revocations and keys

- [alarm-outlasts-a-revocation](bugs/alarm-outlasts-a-revocation.md): After a revocation, a neighbour raised an alarm about the revoked key
- [another-first-manifest](bugs/another-first-manifest.md): Daemons started on another version 1, which undid a pushed revocation
- [apply-forgot-withheld-keys](bugs/apply-forgot-withheld-keys.md): `apply` forgot the keys that its node had withheld for a while
- [attackers-deletion-of-a-later-value](bugs/attackers-deletion-of-a-later-value.md): `apply` handed over an attacker's deletion of a value from after the good seq
- [base-refused-after-a-stop](bugs/base-refused-after-a-stop.md): `--base` was refused after a revocation in a stop
- [entry-signed-again](bugs/entry-signed-again.md): A thief of a signing key stalled a restart, by signing an undecided entry again
- [first-init-ignores-revoke](bugs/first-init-ignores-revoke.md): The first `init` ignored `--revoke`
- [good-deletion-waited-for-a-successor](bugs/good-deletion-waited-for-a-successor.md): A deletion up to the good seq was hidden until a successor ran
- [good-seq-after-a-takeover-passed](bugs/good-seq-after-a-takeover-passed.md): `--state-of` exited 0 after a takeover, and restored nothing
- [history-denied-a-withheld-key](bugs/history-denied-a-withheld-key.md): `history` said that a withheld key had no value
- [interrupted-fence](bugs/interrupted-fence.md): After an interrupted `key fence`, `init` reported success without a fence
- [interrupted-key-change](bugs/interrupted-key-change.md): After an interrupted `key revoke`, some hosts were never named, and kept the revoked key
- [interrupted-key-switch](bugs/interrupted-key-switch.md): After an interrupted `key switch`, `init` did not name the host, and the next step cut it off
- [left-out-or-deleted](bugs/left-out-or-deleted.md): After a revocation, `apply` could not tell a key that was left out from one that was deleted
- [mark-outlasts-a-stolen-key](bugs/mark-outlasts-a-stolen-key.md): A compromised controller and two liars in turn split the nodes
- [new-node-key-made-nodes-look-like-liars](bugs/new-node-key-made-nodes-look-like-liars.md): Replacing a node key beside large values made healthy nodes look like liars
- [new-node-key-with-a-tail](bugs/new-node-key-with-a-tail.md): Restarted neighbours waited without saying why, after their controller's node key had been replaced in mid-send
- [new-source-inherits-a-fence](bugs/new-source-inherits-a-fence.md): A new source inherited the fence and the revoked keys of its host's former one
- [no-stop-while-a-fence-waits](bugs/no-stop-while-a-fence-waits.md): Nothing could be installed in a stop while a fence waited
- [old-folder-overwrites-a-key](bugs/old-folder-overwrites-a-key.md): A site folder from a backup overwrote a host's only secret
- [old-folder-undoes-a-revocation](bugs/old-folder-undoes-a-revocation.md): A site folder from a backup undid a revocation that was installed in a stop
- [one-deletion-voided-the-good-seq](bugs/one-deletion-voided-the-good-seq.md): One deletion after the good seq lost all of a revoked controller's state
- [prefix-deletion-spared-withheld-keys](bugs/prefix-deletion-spared-withheld-keys.md): `delete --prefix` exited 0, and left the attacker's keys in every program
- [promise-outlasts-a-stolen-key](bugs/promise-outlasts-a-stolen-key.md): A promise that the thief of a node key had planted kept that neighbour from staging, under its new key too
- [push-passed-though-a-stamp-took-the-keys](bugs/push-passed-though-a-stamp-took-the-keys.md): A revocation with a good seq exited 0, though the good keys were gone
- [removed-source-could-not-be-revoked](bugs/removed-source-could-not-be-revoked.md): A removed source could not be revoked while its host ran another
- [renamed-host-got-a-new-secret](bugs/renamed-host-got-a-new-secret.md): `init` made a secret for a renamed host whose public key it had
- [restarts-move-the-checkpoint](bugs/restarts-move-the-checkpoint.md): Two restarts voided the good seq of a later revocation
- [returning-node-gave-subscribers-revoked-state](bugs/returning-node-gave-subscribers-revoked-state.md): A returning node gave its subscribers a revoked controller's state
- [revocation-forgets-dropped-topics](bugs/revocation-forgets-dropped-topics.md): After a revocation, the stamp no longer named the topics that used to be state
- [revoked-signing-key](bugs/revoked-signing-key.md): A revoked signing key erased a controller's state, or stopped that controller for good
- [revoked-value-given-up-in-a-partition](bugs/revoked-value-given-up-in-a-partition.md): A short partition made a node give up a revoked controller's large order
- [second-attacker-stayed-free](bugs/second-attacker-stayed-free.md): While a fence waited, a second compromised controller could not be stopped
- [second-revoke-only-rotates](bugs/second-revoke-only-rotates.md): A second `--revoke` signed only a rotation of the keys
- [secret-key-passed-for-a-public-one](bugs/secret-key-passed-for-a-public-one.md): A secret key was accepted in the place of a public one
- [seqs-used-again-after-a-revocation](bugs/seqs-used-again-after-a-revocation.md): After a revocation, a seq that some node had delivered was used again for other bytes
- [signed-revocation-discarded](bugs/signed-revocation-discarded.md): `init --signed` exited 0 and discarded a signed revocation
- [signing-key-left-by-a-move](bugs/signing-key-left-by-a-move.md): `key revoke` revoked the signing key that was in use, after its source had moved
- [skip-outlasts-a-revocation](bugs/skip-outlasts-a-revocation.md): A skip that a compromised controller had provoked outlasted its revocation
- [spare-key-locks-a-node-out](bugs/spare-key-locks-a-node-out.md): A wiped node got no links if its key file ended in a key that was never signed
- [stamp-took-keys-that-passed-for-deleted](bugs/stamp-took-keys-that-passed-for-deleted.md): Keys that an attacker's stamp had taken away passed for deleted
- [stolen-key-roll-waits](bugs/stolen-key-roll-waits.md): The runbook's roll for a stolen node key waited for an OK that could not come
- [stolen-signing-key](bugs/stolen-signing-key.md): A stolen signing key and one lying neighbour got a forgery delivered everywhere when the controller restarted
- [subscribers-got-withheld-state](bugs/subscribers-got-withheld-state.md): Subscribers got a revoked controller's withheld values as plain state
- [successor-could-not-renew-its-term](bugs/successor-could-not-renew-its-term.md): At level 1 a successor refused its topic after a good seq had failed
- [successor-deleted-the-good-state](bugs/successor-deleted-the-good-state.md): A successor deleted all the good state if one topic had left its lists
- [successor-forced-past-the-sentinels](bugs/successor-forced-past-the-sentinels.md): A successor could be forced past sentinels that had more
- [successor-lost-its-topic-with-its-last-key](bugs/successor-lost-its-topic-with-its-last-key.md): A successor lost its topic by deleting its last key
- [withdrawn-good-seq-lost-the-successors-keys](bugs/withdrawn-good-seq-lost-the-successors-keys.md): Withdrawing a good seq lost the successor's own keys
- [withheld-state-came-by-default](bugs/withheld-state-came-by-default.md): Programs that did not test `is_withheld` still acted on an attacker's state
- [good-seq-divided-a-transaction](bugs/good-seq-divided-a-transaction.md): A good seq inside a transaction put half of it into force.
- [no-good-seq-without-state](bugs/no-good-seq-without-state.md): A controller without state could not be given a good seq in a stop.
- [one-controller-kept-all-unready](bugs/one-controller-kept-all-unready.md): One compromised controller kept every node from being ready.
- [rival-queued-revocations](bugs/rival-queued-revocations.md): Of two rival revocations behind a waiting fence, each stopped its controller only on some nodes.
- [false-stamp-blocks-the-successor](bugs/false-stamp-blocks-the-successor.md): After a false stamp and a named good seq, no node was ready and the successor refused its topics.

### Fixed: renumbering

- [abort-after-second-renumbering](bugs/abort-after-second-renumbering.md): No daemon started after a second renumbering
- [apply-kept-the-epoch-of-its-start](bugs/apply-kept-the-epoch-of-its-start.md): `apply` ran orders again if the epoch changed under it
- [controller-among-new-hosts](bugs/controller-among-new-hosts.md): After a renumbering, a controller among new or long absent hosts stayed `recovering`
- [false-receipt](bugs/false-receipt.md): A compromised controller got two contents for one seq across a renumbering
- [from-now-after-a-retired-controller](bugs/from-now-after-a-retired-controller.md): `apply --from-now` exited 1 once a retired controller had been deleted from the config
- [growing-the-torus](bugs/growing-the-torus.md): Growing the torus by the documented steps left a controller `recovering`
- [late-end-epoch](bugs/late-end-epoch.md): A late retry of `end-epoch` ended the new epoch
- [promise-outlives-its-epoch](bugs/promise-outlives-its-epoch.md): A promise of the old epoch kept a controller's neighbour from staging anything in the new one
- [ready-below-resume-after](bugs/ready-below-resume-after.md): After a renumbering, nodes were `ready` without the old epoch's last messages, and `get` gave replaced values
- [ready-in-an-ended-epoch](bugs/ready-in-an-ended-epoch.md): Hosts with the config of an ended epoch were `ready`, and `get` gave replaced values
- [renumbering-drops-removed-streams](bugs/renumbering-drops-removed-streams.md): A node that was down for a renumbering never got a removed controller's settled orders
- [renumbering-forgot-a-dead-apply](bugs/renumbering-forgot-a-dead-apply.md): A renumbering forgot a dead `apply`
- [renumbering-leaves-ids-on-one-disk](bugs/renumbering-leaves-ids-on-one-disk.md): After a renumbering, a controller called its publish ids lost while its former neighbours had them
- [restored-cursor-after-renumbering](bugs/restored-cursor-after-renumbering.md): A host that was restored after a renumbering ran its orders again
- [retired-controller-called-a-liar](bugs/retired-controller-called-a-liar.md): `torus` called a controller that was being retired a liar
- [retired-root-counted-as-its-controller](bugs/retired-root-counted-as-its-controller.md): The root of a retired source's trees was taken for its controller
- [root-took-a-retired-source-for-its-own](bugs/root-took-a-retired-source-for-its-own.md): Clients on one controller took a retired source for its own
- [source-number-used-again](bugs/source-number-used-again.md): A source number was used again after a renumbering, so one seq had two contents
- [stale-config-of-a-returning-host](bugs/stale-config-of-a-returning-host.md): `init` accepted a falling epoch when a former host came back
- [successor-false-receipt](bugs/successor-false-receipt.md): A controller that lied from its first start got two contents for one seq across a renumbering
- [undecided-end](bugs/undecided-end.md): A power cut during `end-epoch` stranded an acknowledged message, and the documented way out dropped it
- [undrained-renumbering](bugs/undrained-renumbering.md): A renumbering without draining lost acknowledged messages, and used their seqs again
- [way-back-forks](bugs/way-back-forks.md): The way back from a renumbering forked the stream of a controller that had been drained
- [way-back-loses-a-key](bugs/way-back-loses-a-key.md): The way back from a renumbering lost the signing key of a controller that the renumbering had added
- [moved-source-forgot-a-dead-apply](bugs/moved-source-forgot-a-dead-apply.md): Moving a source made its new host forget a dead `apply`.
- [renumbering-forgot-whom-a-job-was-for](bugs/renumbering-forgot-whom-a-job-was-for.md): A renumbering made `apply` and the node forget whom a job was for.

### Fixed: standby controllers

- [apply-unheard-standby](bugs/apply-unheard-standby.md): One unheard controller made `apply` hold back the others' orders, until retention took them
- [backlog-outranked-the-new-owner](bugs/backlog-outranked-the-new-owner.md): A planned takeover under load took the acknowledged table out of force
- [deletion-missed-across-owners](bugs/deletion-missed-across-owners.md): An `apply` that was away never heard of a deletion
- [deletion-of-a-left-out-key-counted-as-applied](bugs/deletion-of-a-left-out-key-counted-as-applied.md): The deletion of a key that a takeover had left out counted as applied
- [departed-keeper-brought-older-values-back](bugs/departed-keeper-brought-older-values-back.md): Removing one of two keepers brought the other's older values back
- [emptied-owner-stopped-answering](bugs/emptied-owner-stopped-answering.md): An owner without keys stopped answering once it had lost its topic
- [equal-claims-lost-every-approved-key](bugs/equal-claims-lost-every-approved-key.md): Two takeovers at once left the new owner without keys
- [full-successor-cannot-renew](bugs/full-successor-cannot-renew.md): A successor whose table is full took no change of a topic with standbys
- [get-ignored-a-publisher-after-the-standby-left](bugs/get-ignored-a-publisher-after-the-standby-left.md): `get` ignored another publisher once a topic's last standby had left
- [hidden-key-erased-the-term](bugs/hidden-key-erased-the-term.md): One crafted key made every later takeover delete its own term record
- [moved-topic-lost-its-keys](bugs/moved-topic-lost-its-keys.md): Moving a topic, or making a keeper a standby, deleted keys that nobody had asked to delete
- [new-standby-stopped-apply](bugs/new-standby-stopped-apply.md): A new standby stopped an `apply` that followed only state
- [prefix-deletion-dropped-its-approvals](bugs/prefix-deletion-dropped-its-approvals.md): `delete --prefix` failed for more than 32 approved keys
- [reimaged-owner-met-a-stale-condition](bugs/reimaged-owner-met-a-stale-condition.md): A reimaged owner took an earlier owner's seq for its own
- [renewal-stopped-reads](bugs/renewal-stopped-reads.md): A topic could not be read if its owner died as a standby left
- [renewal-took-publishes-for-copies](bugs/renewal-took-publishes-for-copies.md): Publishes during an owner's renewal were acknowledged and withheld
- [renewed-term-hid-the-good-keys](bugs/renewed-term-hid-the-good-keys.md): A takeover from a revoked owner copied nothing, once a standby had left
- [restart-forgot-accept-risk](bugs/restart-forgot-accept-risk.md): A standby that restarted during `take-over --accept-risk` left the topic without an owner
- [returning-node-served-an-older-approved-table](bugs/returning-node-served-an-older-approved-table.md): A returning node served an older approved table
- [revoked-keeper-blocked-conditions](bugs/revoked-keeper-blocked-conditions.md): No controller took `--if KEY=0` once a topic's oldest keeper was revoked
- [stamp-outgrew-its-entry](bugs/stamp-outgrew-its-entry.md): A publish aborted a controller that had handed approved topics on
- [subscriber-got-gaps-for-approved-values](bugs/subscriber-got-gaps-for-approved-values.md): A subscriber got gaps in place of approved values
- [take-back-passed-the-key-limit](bugs/take-back-passed-the-key-limit.md): A take-back passed `max_state_keys` after its claim, and stopped the topic
- [take-back-revived-a-lost-transaction](bugs/take-back-revived-a-lost-transaction.md): Taking a topic back put a transaction into force that had lost
- [takeover-chose-the-wrong-keys](bugs/takeover-chose-the-wrong-keys.md): `take-over --accept-risk` chose older keys than it had to
- [twelfth-topic-had-no-claim-slot](bugs/twelfth-topic-had-no-claim-slot.md): A twelfth topic that replaced another could not be taken over
- [two-keepers-both-took-the-lock](bugs/two-keepers-both-took-the-lock.md): Two controllers of one topic both met `--if lock=0`
- [unapproved-deletion-was-passed-in-silence](bugs/unapproved-deletion-was-passed-in-silence.md): A deletion from before approvals were required was passed over in silence
- [withheld-keys-blocked-a-takeover](bugs/withheld-keys-blocked-a-takeover.md): An attacker's keys kept a standby from taking the topic over
- [forced-takeover-erased-values](bugs/forced-takeover-erased-values.md): A takeover under a forced quorum erased values that a true quorum had acknowledged.
- [lost-ranks-let-an-older-value-back](bugs/lost-ranks-let-an-older-value-back.md): Lost ranks let an older approved value back.
- [part-of-an-approved-transaction](bugs/part-of-an-approved-transaction.md): Part of an approved transaction could be published alone.
- [takeovers-of-approved-topics](bugs/takeovers-of-approved-topics.md): Takeovers of topics that need approvals.

### Fixed: rollouts

- [canary-lost-a-successors-table](bugs/canary-lost-a-successors-table.md): A take-over made a canary delete a successor's good table
- [canary-went-back-to-a-rejected-value](bugs/canary-went-back-to-a-rejected-value.md): A canary that had rejected the current value kept a failed rollout's
- [canary-went-back-too-far](bugs/canary-went-back-too-far.md): A canary went back too far, or declined every rollout
- [dropped-keys-came-back-through-history](bugs/dropped-keys-came-back-through-history.md): A dropped topic's keys came back through `history` and `rollback`
- [failed-rollout-deleted-a-working-value](bugs/failed-rollout-deleted-a-working-value.md): A failed rollout deleted the canary's working value
- [revoking-a-thief-deleted-the-table](bugs/revoking-a-thief-deleted-the-table.md): Revoking a thief deleted the approved table on every node of its trial
- [rewritten-record-rolled-a-table-back](bugs/rewritten-record-rolled-a-table-back.md): A rewritten record of a rollout rolled an approved table back
- [rollback-overwrote-a-publish](bugs/rollback-overwrote-a-publish.md): `rollback` overwrote a value that was published while it searched
- [rollback-restored-a-withheld-value](bugs/rollback-restored-a-withheld-value.md): `rollback` installed a revoked controller's forged value
- [rollback-revived-an-expired-value](bugs/rollback-revived-an-expired-value.md): `rollback` made an expired value permanent
- [rollback-skipped-the-previous-value](bugs/rollback-skipped-the-previous-value.md): `rollback` restored an older value than the previous one
- [rollback-succeeded-unconfirmed](bugs/rollback-succeeded-unconfirmed.md): `rollback` exited 0 although nobody had confirmed it
- [rollout-outlived-a-deleted-publish](bugs/rollout-outlived-a-deleted-publish.md): A rollout of a new key outlived a publish that was deleted again
- [value-before-was-guessed](bugs/value-before-was-guessed.md): `rollback` and a canary each guessed the value before
- [went-back-to-an-expired-value](bugs/went-back-to-an-expired-value.md): A canary went back to a value that had expired

### Fixed: the package and the examples

- [example-units-started-a-stopped-daemon](bugs/example-units-started-a-stopped-daemon.md): The example units started a daemon that had been stopped
- [half-a-routing-table](bugs/half-a-routing-table.md): Half of a routing table stayed in force
- [postinst-with-existing-group](bugs/postinst-with-existing-group.md): The package did not install where its group existed
- [requeued-job-on-former-order](bugs/requeued-job-on-former-order.md): A requeued Slurm job started on its former order
- [routes-example](bugs/routes-example.md): The routes example installed another table than was sent, and exited 0
- [routes-nhid](bugs/routes-nhid.md): One route with `nhid` kept the routes example from ever removing a route again
- [routes-of-an-expired-table-stayed-away](bugs/routes-of-an-expired-table-stayed-away.md): The routes of an expired or contested table stayed away after a link flap
- [routes-rejected-at-boot](bugs/routes-rejected-at-boot.md): A routing table that had passed its rollout was rejected at the next boot
- [routes-rejected-table](bugs/routes-rejected-table.md): The routes example put part of a rejected table in force at every retry, and a kill left it there
- [units-failed-under-systemd](bugs/units-failed-under-systemd.md): The units and the manual failed under a real systemd.
- [cancelled-job-left-its-order](bugs/cancelled-job-left-its-order.md): A cancelled Slurm job left its order behind.

### Fixed: the tests

- [simulator-missed-the-signature](bugs/simulator-missed-the-signature.md): The simulator no longer changed an entry's signature
- [tests-that-depended-on-the-machine](bugs/tests-that-depended-on-the-machine.md): Tests failed for reasons that lay in the machine

## Commits that are not in the history

Some pages name commits that were later rebased or dropped, so their runs cannot be repeated exactly:
12e0b7d, 25f08a6, 37a6120, 391d3ee, 3b86dc8, 4be225a, 590970f, 5ef34bb, 6b4850d, 74b4cde, 7585c81, 780fc7e, 89e8781, a2f452b, ab4708b, cfa0ffa, e2d550d, ee6a84e, f438a78 and fe9a47e.
