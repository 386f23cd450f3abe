# The independent check: past runs

[The check](../tests/independent/README.md) was written from the documents, by models that had not read
the code. It records what clients send and get back while nodes fail under load, and then judges
that record. This repeats it on one machine, as root, in about thirteen minutes on 32 cores:

    tests/independent/all.py --bin build/bin --dir /dev/shm --seed 11

**At commit fa2fa77, one promise failed on one machine: [the bound on memory](#what-failed), at peak.** That is fixed in b22df67,
where the same run and `all.py --seed 11` held. All others that it tried at fa2fa77 held. With power cuts, at 51bf6a0, two
checks have no verdict [because of faults in the check](#where-the-check-itself-was-wrong), and the others that were tried held. Both held in [later power cuts](#power-cuts-under-asynchronous-commits). The [spare trees](#spare-trees), [the new data path](#the-data-path) and [MACs, asynchronous commits and the paged index](#macs-asynchronous-commits-and-the-paged-index)
came later, and have results of their own. Of those, `macs_spare_checks` and `forgers_raise_an_alarm` failed at random, and [have been replaced](#two-checks-that-failed-at-random). So has [service by busy, damaged and lagging nodes](#busy-damaged-and-lagging-nodes). In the run of [pulls and half votes](#pulls-and-half-votes) one episode failed and was replaced. Five suites were later run [on three cores](#on-three-cores). Earlier
commits [failed three times](#what-it-found-earlier). Some promises it [does not try](#what-it-did-not-exercise).

## The promises

Each check is a function in `tests/independent/promises*.py`. The numbers count pieces of evidence,
such as a delivery, a sample of `status` or an episode, over all the runs below. Where a row names
two checks, they count the second.

| promise | made in | check | on one machine | on 27, with power cuts |
|---|---|---|---|---|
| Only the bytes that the source sent, also with two liars who hold its key, three who do, or four who do not | README | `exact_bytes` | held (18,714,811) | held (9,502,351) |
| Never twice with different contents; a controller on an old or empty disk reuses no seq | README, protocol | `one_value` | held (19,661,328) | held (9,647,411) |
| Each source in order, without gaps, also after `--after` | README, client protocol | `in_order` | held (18,465,919) | held (9,502,351) |
| Delivered, reported or acknowledged only once on that node's disk | README, client protocol | `durable` | held (2,950) | held (222) |
| An acknowledged publish is never lost | README | `never_lost` | held (9,357,830) | held (3,916,620) |
| Every healthy node delivers every message; damaged disks are mended | README | `all_or_none` | held (464) | held (34) |
| ... by itself, soon after faults end, which is taken to mean 30 s | README, fault model | `catches_up` | held (4,914) | held (27) |
| Two faults hold nothing up: nodes, or cables that are cut, drop, corrupt, delay or forge | README | `two_faults_stall_nothing` | held (3,672) | untried |
| No delivery without a majority; the node says what is undecided | README | `no_majority_no_delivery` | held (1,262) | untried |
| No acknowledgement without a majority of the controller's neighbours | client protocol | `no_majority_no_ack` | held (6) | untried |
| A retry with the same id gets the first seq, also after a restart | client protocol | `sent_once` | held (927,340) | held (142,064) |
| Refused has no effect; topics and sizes are enforced | client protocol | `refusals` | held (18,781) | held (2,793) |
| `ready` only once caught up | protocol, fault model | `ready_is_true` | held (43,595) | held (110,678) |
| A ready controller takes publishes | client protocol | `ready_takes_publishes` | held (946,517) | held (145,060) |
| SIGKILL and power loss are safe; SIGTERM exits 0; no peer ends a daemon | configuration | `stays_up` | held (1,661) | held (54) |
| Memory stays within `memory_bytes`, also under 100,000 invented ids a second | configuration | `bounded_memory` | **failed** in seed 32; held at b22df67 | held (127,678) |
| No healthy neighbour sends bad frames; an alarm means compromise | client protocol | `no_false_blame` | held (56,131) | held (127,678) |
| The trees are independent | trees | `independent_trees` | held (1,300) | untried |
| Keys can be replaced under load; a revoked one vouches for old messages and no new ones | runbook | `exact_bytes`, `catches_up` | held, in each `all.py` | untried |
| `publish --wait` confirms no node that lacks the message | monitoring | `wait_is_true` | held (48,972) | held (45,441) |
| ... and with two faults hides none that has it | monitoring | `wait_hides_nobody` | held (35) | untried |
| `torus` shows no healthy node as lying | monitoring | `no_healthy_liar` | held (9) | untried |
| `get` gives the newest message, or refuses | current state | `get_is_newest` | held (8,133) | held (33,486) |
| State outlives retention, lost disks and its controller | current state | `state_returns` | held (1,277) | no verdict |
| `apply` skips nothing, passes over what has expired, and repeats one message for a crash | clients | `apply_skips_nothing` | held (1,408) | held (4,644) |
| Behind retention a node stops, says so, and skips only when told | fault model | `stops_behind_retention` | held (18) | untried |
| Subscribers see each gap, exactly, and no other | client protocol | `in_order`, `gaps_are_real` | held (449) | untried |
| A compromised controller, also with one more liar, cannot split the healthy nodes | README, consensus | `agreement` | held (114,292) | untried |
| After the runbook's revocation nothing planted is delivered, and no node is forked or alarmed | README, runbook | `revocation_is_clean` | held (932) | untried |
| Acknowledged or delivered reaches all while the controller and one more node stay down | README, consensus | `outlives_its_controller` | held (1,675) | held (75) |
| A controller returns beside a dead and a reimaged neighbour, when forced, and after revocation | fault model, runbook | `controller_returns` | held (12) | untried |
| `force-recovery` needs four answers and `--accept-risk` | runbook | `force_needs_consent` | held (6) | untried |
| A controller restored with its rack says `forked`, or takes the true history | consensus | `fork_is_told` | held (4) | untried |
| Two flooders keep no node from `ready`; that they stall nothing is counted above | rate limits | `floods_keep_nobody_from_ready` | held (100) | untried |
| Neighbours hold a flooder to its bytes a second | rate limits | `rate_is_enforced` | held (8) | untried |
| A retry gets its first seq after an outage past retention, also with three disks wiped | publish ids | `retries_outlive_retention` | held (360) | untried |
| A skip gives up nothing that four neighbours still keep | fault model | `gaps_are_narrow` | held (75) | untried |
| Rot in history that the neighbours have trimmed stops nothing | README, protocol | `old_rot_stops_nothing` | held (8) | untried |
| A node whose log vanishes stops, says so, and takes nothing new | log format | `vanished_log_stops` | held (130) | untried |
| `apply` converges on each key's newest value, through kills, gaps and rejected values | README, clients | `apply_converges` | held (65,620) | no verdict |
| Reading, publishing a topic and operating are separate rights | configuration | `rights_hold` | held (42) | untried |

Liars, sprays and faulty cables were played only on one machine. There, SIGKILL spares the page
cache, so `durable` shows only that the write came first. The power cuts show that the sync did.
A controller died with one more node 67 times on one machine, and three times by a loss of power.

## The runs

All are on 3x3x3. The rate is what was really acknowledged, faults included: the mean, and the median
second. Memory is the highest resident size of any daemon.

**On one machine** of 32 cores, busy with other work, with logs in memory, at fa2fa77:
`tests/independent/run.py --seed SEED ARGUMENTS`. Seeds 11 and 12 are those of `all.py`.

| seed | arguments | messages | a second | MiB |
|---|---|---|---|---|
| 11 | `--suite controllers --rate 300` | 32,752 | 318; 215 | 40.1 |
| 11 | `--suite history --rate 600 --retain-mib 24` | 79,018 | 491; 506 | 44.8 |
| 11 | `--suite nodes --rate 400` | 70,507 | 328; 368 | 45.4 |
| 11 | `--suite nodes --rate 400 --retain-mib 16` | 39,890 | 363; 380 | 38.6 |
| 11 | `--suite revocations --rate 300` | 26,296 | 207; 196 | 40.3 |
| 12 | `--suite controllers --rate 300` | 27,363 | 322; 220 | 47.7 |
| 12 | `--suite history --rate 600 --retain-mib 24` | 66,407 | 488; 493 | 42.5 |
| 12 | `--suite nodes --rate 400` | 56,661 | 350; 376 | 43.4 |
| 12 | `--suite nodes --rate 400 --retain-mib 16` | 35,330 | 357; 378 | 40.6 |
| 12 | `--suite revocations --rate 300` | 19,695 | 205; 192 | 39.6 |
| 21 | `--suite controllers --rate 1500 --peak-mix --seconds 25 --only fork flood` | 14,409 | 379; 367 | 40.3 |
| 22 | `--suite controllers --rate 400 --seconds 1 --only flood` | 11,511 | 1,279; 1,815 | 32.7 |
| 31 | `--suite history --rate 3150 --peak-mix --retain-mib 256 --seconds 80 --only orphan long_outage` | 182,767 | 1,846; 2,004 | 52.1 |
| 32 | `--rate 3150 --peak-mix --controllers 8 --retain-mib 384 --seconds 60 --only two_faults two_liars blackout` | 185,153 | 1,991; 2,206 | 70.3 |
| 33 | `--suite history --rate 600 --retain-mib 64 --seconds 180 --only orphan` | 78,378 | 431; 406 | 41.1 |

In seed 21 the machine was too busy for the flooders to reach their limits. In seed 22 each sent 3.0 MB of payload a
second, against a limit of 4.

**On 27 virtual machines** of 3 cores, one node to each, with controllers 0, 13 and 26, at 51bf6a0:
`tests/independent/host.py serve --peak-mix --watch-every 4 --seed 501 --rate 1000`.

| the power was cut to | messages | a second | MiB |
|---|---|---|---|
| 13 and its six neighbours; 0 and 1, 13 and 14, and 26 and 17, each pair for 15 s; 13 and its neighbours, and 13 came back empty; all | 142,046 | 776; 903 | 46.0 |

Each cut killed the programs and dropped unsynced writes. It tore no blocks, and heavy writing may have
flushed some of a log early. The run lasted 183 s.

## Spare trees

The suite `spares` runs 216 daemons as 6x6x6, with two controllers and 40 messages a second. A bar, block, ring or
plane is dead, paused, cut off or slow, always where a controller's own trees would leave nodes waiting. Two liars
with the controllers' keys are elsewhere. During such outages, nodes return on their own, empty and old disks, a
controller restarts, and liars ask for spares. One outage has no load. All the checks above apply too.

These are the results of `all.py --seed 11` at d80aab5, on a machine that was busy with other work. The other five suites held.

| promise | made in | check | result |
|---|---|---|---|
| With a box off and two liars, each node that has four honest live neighbours delivers | spare trees | `box_stalls_nobody` | held (5,364) |
| ... never 3 s late, and without waiting for a box that is slow | spare trees | `box_delays_nobody` | **failed** in one outage |
| Such a node is `ready`; one that returns is so only once it has caught up | spare trees | `ready_on_spares` | held (2,698) |
| `on_spares` appears, and goes away again | spare trees | `spares_are_shown` | **failed** in the same outage |
| The spares close by themselves | spare trees | `spares_close` | held (2,160) |
| `check --without` names exactly those who stall in the long run | monitoring | `forecast_is_true` | held (2,860) |
| Three liars with the keys, one of them a spare's root, get no forgery delivered | spare trees | `lying_root_forges_nothing` | held (269,023) |
| Tallies stay within their memory, also beside liars that ask for spares | spare trees | `bounded_tallies`, `bounded_memory` | held (42,381) |
| The trees of each spare are independent | trees | `independent_trees` | held (1,720) |

In the outage that failed, a ring turned slow while the machine was overloaded. Eleven nodes stayed 0.4 s behind when the
overload had ended, and did not turn to the spares. The episode `stutter` now overloads the nodes on purpose. At 112b11c
it failed in two of four plays with that ring, and not in one with a plane. Once, five nodes were still that far behind after
36 s, and mostly said `catching-up`.

Since 4f270ab a long wait [probes the spares](../docs/design/spare-trees.md#opening-spare_trees-overdue_timer). **At ed4589c, with that fix and with compression, all six suites of
`all.py --seed 11` held,** including three plays of `stutter`. That took 11 minutes.

The first four checks also fail on the daemons of 2edac19, which have no spares. `publish --wait` and `torus` are
[not promised](../docs/design/spare-trees.md) to reach every node during an outage, and are not asked to.

## The data path

Pulled entries, signature stretches, the record layer and commits on the event loop's thread put these promises at risk.
The suite `data-path` tries them with `prefer_pull` on every node. Its author wrote none of that code. All the checks above
apply too. The counts are from `--seed 11` at df65b82, which takes two and a half minutes. That commit had no pulls yet: its
nodes saved the same bytes by declining two shards, and the option was called `--parity-on-demand`.

| promise | under what | check | result |
|---|---|---|---|
| Pulling saves bytes | no fault | `entries_come_once` | held (1) |
| Two faults hold nothing up | liars that also spoil shards; mute, paused, killed, slow, wiped and returning nodes, beside a controller and away from it; faulty cables; every disk stalling for 2 to 50 ms | `two_faults_stall_nothing` | held (1,189) |
| What is acknowledged reaches all without its controller | its neighbours take votes only | `outlives_its_controller` | held (50) |
| A retry gets its first seq | a controller is killed, stopped or wiped amid messages of 64 KiB | `sent_once` | held (34,882) |
| Nothing is delivered, reported, acknowledged or confirmed before it is synced | a quick disk hangs | `hung_disk_shows_nothing` | held (5,117) |
| ... nor vouched for | the controller needs that neighbour's word | `no_majority_no_ack` | held (4) |
| ... and all that was shown is on the disk | SIGKILL, which loses the write that hangs | `durable` | held (198) |
| A node relays while its disk hangs | a neighbour needs its tree | `hung_disk_stops_no_relay` | held (4) |
| ... and answers `status` | | `hung_disk_stops_no_status` | held (12) |
| A failed write stops the daemon, with advice | the write that hung fails | `failed_write_stops` | held (3) |
| SIGTERM gives exit code 0 | it comes while the disk hangs | `stays_up` | held |

The disk is simulated: [a preloaded library](../tests/cluster/faulty_disk.cc) delays or fails `pwrite` and asynchronous writes. Reads and
`stat` never hang, and a hang lasts about two seconds.

These runs at df65b82 also had `--parity-on-demand`, and every check that they tried held.

| seed | arguments | messages | a second | MiB |
|---|---|---|---|---|
| 11 | `--suite data-path --rate 300 --peak-mix` | 34,843 | 288; 285 | 49.8 |
| 11 | `--suite nodes --rate 400` | 43,209 | 354; 382 | 38.4 |
| 12 | `--suite nodes --rate 400 --retain-mib 16` | 31,646 | 368; 390 | 33.6 |
| 12 | `--suite controllers --rate 300` | 23,475 | 345; 228 | 41.1 |
| 12 | `--suite history --rate 600 --retain-mib 24` | 55,656 | 501; 533 | 35.2 |
| 11 | `--suite spares --shape 6x6x6 --controllers 2 --rate 40 --seconds 100` | 4,551 | 41; 41 | 31.2 |
| 41 | `--suite data-path --rate 3150 --peak-mix --controllers 8 --seconds 35 --only hang stalls pair mid_burst` | 141,388 | 2,885; 3,029 | 52.9 |

At 20f0add, after the last fix to the data path, all eight runs of `all.py --seed 11` held. That took ten minutes.

## MACs, asynchronous commits and the paged index

Three suites try these. All the checks above apply too. The counts are from `--seed 11` with the daemons of 21baf69, on a 32-vCPU AMD EPYC (Zen 5) VM.
Each suite takes about 50 s. `real-disk` has 24 MiB of spares and of retention on a real disk, and 100 messages a second.

| promise | made in | suite | check | result |
|---|---|---|---|---|
| A node with no fault on a shortest path to it checks almost no signatures, which is taken to mean under 5% of a source's entries | seal MACs | `macs` | `macs_spare_checks` | **failed** in 47 of 513 |
| A stale or missing `[[peer]]`, a key without its exchange key, and a dead or lying node above, each cost the signature check | seal MACs | `macs` | `no_mac_means_a_check` | held (32) |
| ... and nothing else: no stall, and no alarm | seal MACs | `macs` | `no_false_blame`, `two_faults_stall_nothing` | held (511) |
| Four or six forgers without the signing key get nothing delivered, and raise an alarm | seal MACs, fault model | `macs` | `exact_bytes`, `forgers_raise_an_alarm` | held (690) |
| Acceptors refuse a proposal under an unlisted key and say so, and no other node sees it | consensus, runbook | `macs` | `no_majority_no_ack`, `acceptors_check_signatures` | held (27) |
| Commits that overwrite go through asynchronous I/O | log format | `real-disk` | `commits_are_asynchronous` | held (93) |
| Nothing is shown before such a commit is synced | README | `real-disk` | `hung_disk_shows_nothing` | held (907) |
| ... and all that was shown is on the disk after a kill, also in a recycled segment | README | `real-disk` | `durable` | held (192) |
| A node relays and answers while that write hangs, or the call that submits it | log format | `real-disk` | `hung_disk_stops_no_relay`, `hung_disk_stops_no_status` | held (6) |
| If that write fails, the daemon stops | configuration | `real-disk` | `failed_write_stops` | held (1) |
| All but a source's newest 1,024 entries are in index pages | log format | `index` | `index_is_paged` | held (4) |
| Nodes that are over 3,328 entries of each source behind catch up, and so does a wiped one beside two faults | README | `index` | `two_faults_stall_nothing`, `catches_up` | held (162) |
| Ten readers all over the log get every message, through a kill, and when every page rots under the running daemon | log format | `index` | `in_order`, `far_readers_get_all` | held (44) |
| A start with every page damaged loses no entry, although nothing can be fetched | log format | `index` | `damaged_pages_cost_no_entry` | held (1) |
| With the defaults the sum fits `memory_bytes`, on a controller or beside one; a node with a higher sum says so | memory | `index` | `bounds_fit_or_are_told` | held (8) |
| The resident size stays within `memory_bound_bytes` | memory | every suite | `resident_within_bounds` | held (7,400 in these three) |

The last check is stricter than [the document](../docs/design/memory.md#outside-the-sum), which leaves some memory out of the sum. These runs stayed under 31 MiB, so they come nowhere near the bounds.

The kernel is the witness for asynchronous I/O: the check reads the position of each daemon's ring of completions from `/proc`. Five
hangs also caught a submitted write, and the sixth caught the call itself. Only the three nodes whose disks hang run with the preloaded library.

**Entries overtake their MACs** now and then, without any fault. That costs CPU, and changes no delivery. How often varies widely from run to run of the same daemons, so
`macs_spare_checks`, as it then was, failed in some runs and held in others. The whole suite failed twice at 21baf69, and held once at e788943. These are the shares of entries
whose signature was checked in `--suite macs --rate 300 --only calm`, with the worst node's in brackets. The last six runs alternated between the three kinds.

| daemons | 1 hop from the controller | 2 hops | 3 hops | failed |
|---|---|---|---|---|
| 21baf69, 3 runs | 0.01 to 0.04% (0.7%) | 0.2 to 1.5% (14.9%) | 0.5 to 3.6% (13.4%) | 1 |
| e788943, 4 runs | 0.01 to 0.05% (1.1%) | 0.2 to 0.5% (5.3%) | 0.8 to 1.3% (7.2%) | 3 |
| e788943 with `pace_us = 1`, 2 runs | 0 to 0.01% (0.4%) | 0.05 to 0.15% (3.2%) | 0.2 to 0.4% (2.5%) | 0 |

At d3d84e2, after the last fix, ten of the eleven runs of `all.py --seed 11` held. In `macs`, only `macs_spare_checks` failed, in 1 of its 513 counts: a node
checked 12 signatures for 224 entries.

## Power cuts under asynchronous commits

These ran at 3ff9416, on nine AMD EPYC virtual machines of 3 cores with ext4. Each had a row of 3x3x3, and ran
`host.py serve --peak-mix --watch-every 2` with 190 s of load. Segments had 4 MiB.

| `--seed`, `--rate` | `[log]` | the power was cut to | messages | result |
|---|---|---|---|---|
| 601, 400 | 1 GiB of spares | controller 13's machine; all; one whose disk was capped at 3 MiB/s; 13's and its neighbours' five; all | 65,972 | 20 checks held; `apply_converges` failed by [a fault in the check](#where-the-check-itself-was-wrong) |
| the same, with the check mended | the same | the same | 66,103 | all 21 that were tried held |
| 602, 300 | 160 MiB of spares and of retention, so segments were recycled | all; 13's, and again 3 s after its return; all, with one disk capped; all | 48,782 | all 20 that were tried held |

No message that was acknowledged or delivered was lost, changed or reordered. `log dump` read all 237 logs as the cuts had left them without an error,
and all 27 nodes were ready within 30 s of the last start. Every final log held over 100 index pages.

A daemon lost its power 237 times. In 228 of them its ring of asynchronous completions had moved in the last second. The other nine were on
the capped disk. The final logs of seed 601 held 130 and 148 commits of over 2 MiB, which are written in pieces and not asynchronously.

**What this cannot show.** The cuts killed the programs and dropped unsynced writes from the page cache, but they kept every `O_DIRECT` write and tore no block.
Commits are such writes. So the runs show that nothing is delivered before it is written, and that recovery copes with what a cut leaves. They would
also have passed without `O_DSYNC`, or on a device that loses its cache. `/proc` did show that flag on each daemon's descriptor for commits.
Any sync also saved all creations and renames, so a missing sync of the directory could have gone unnoticed too.

## Timeouts that follow the round trip

Timeouts, rests and lanes now follow the [round trip](../docs/design/protocol.md#round-trips-round_trips). Somebody who wrote none of that ran `all.py --seed 13` on a
32-vCPU AMD EPYC (Zen 5) VM, and again after a fix to how lanes are shared. Each time, ten of the eleven runs held, and one check of `macs` failed.

| commit | what **failed** | what was seen | MiB |
|---|---|---|---|
| 7396c81 | `macs_spare_checks`, in 1 of 525 | A node checked 12 signatures for 229 entries, much as at d3d84e2. Two other cores were busy meanwhile. | 39.5 |
| 3e7cee7 | `forgers_raise_an_alarm`, in 1 of 9,516 | Among four forgers, a node delivered nothing and said what it was waiting for, but raised no alarm in 31 s. Six forgers did raise one. | 38.3 |

The cause of the missing alarm is not proven. For every fourth entry the forgers vote true and spoil their shards instead, and a node whose three sources all wait at such an entry sees no forgery.
That would happen in one attack of 64, and fits the record, which lacks the entries' indexes. Four forgers are past the fault budget, and no message was wrong or lost in either run.
These runs have too few controllers to make the lanes compete for memory.

## Two checks that failed at random

The results above are of the old forms of these checks. [The journal](checks-that-failed-at-random.md) has the causes and the options.

- `forgers_raise_an_alarm` had found a gap in the product: forgers that voted true and spoiled their shards raised no alarm. They now do.
  The check used to ask for one alarm on any source. It now asks for an alarm of the right kind on every source that the forgers stall.
- `macs_spare_checks` measured the machine's scheduler. `status` now counts the MACs that came late, and the check demands exactly one signature check for each
  of those, and none besides. So a single MAC that is lost or wrong fails it, where one in twenty used to pass. The limit of 5% on late MACs now applies to
  the median count, and in most of each node's counts they must be under half. That is looser on lateness than the old check. So `LoadedTorusWithMacs` applies the old limit,
  5% of every count at every node, to the same load in the simulator, whose schedule is fixed.

## Busy, damaged and lagging nodes

The suite `service` takes about 40 s on 3x3, and is part of `make test`. The suite `service-long` plays the same on 3x3x3, and adds the last three rows.
They count work and do not time it, so a slow machine should only make them longer. All the checks of the first table apply too.
`subscribers_keep_up` later failed once, at 12e0b7d on a real disk. Its subscriber had joined late and was reading history, so it now begins level, and its bound is stricter.
These results are of 3b86dc8, with seeds 1 and 11. The last column is `service` on the daemons of a9480c5, which did not yet keep these promises.

| promise | made in | check | result | at a9480c5 |
|---|---|---|---|---|
| 128 publishers that outrun a controller are blocked, and none is dropped | client protocol | `publishers_are_blocked` | held | failed: 70 dropped |
| A small order waits only behind the 4 MiB that were admitted | client protocol | `small_orders_pass` | held | held |
| A subscriber keeps up with its node, beside eight that read all of history | client protocol | `subscribers_keep_up` | held | failed |
| 1,200 clients keep neither `check` nor `publish` out | client protocol | `crowds_lock_nobody_out` | held | failed |
| Rot that a reader meets is repaired, and no link or reader is dropped | log format | `damage_is_repaired_in_place` | held | failed |
| A start after a kill reads only the end of the log, and leaves no small segment | log format | `starts_read_the_end` | held | failed |
| A node starts on a full disk, and delivers | log format | `starts_on_a_full_disk` | held | failed |
| `check` names a hung disk, a small disk and missing state | monitoring | `check_sees_trouble` | held | failed |
| No `ready` and no `get` that is 3 s stale, behind slow cables, a hung disk or a pause | protocol, current state | `no_stale_answer` | held | failed |
| A liar that floods frames overdraws its account, and stalls nobody | work budgets | `flooders_are_held_back`, `two_faults_stall_nothing` | held | its rogue cannot flood |
| The scrub finds rot that nobody reads | log format | `scrub_finds_rot` | held | untried |
| A compromised controller splits nobody while a neighbour is reimaged, or lies and is repaired, and then another node lies | fault model | `agreement` | held | untried |
| That neighbour then does not stay `forgot` | consensus | `forgot_ends` | held | untried |

Some of these are weaker than the promise. The 3 s are the promised second and the 2 s that the documents allow when a fault begins.
The subscriber takes no data, and only the median of its samples counts. The log has about 140 MB. The lab's rogue does not aim its lies at a
mended neighbour, so the scripted attacks in `tests/sim/mended_fault_test.cc` are much sharper than this one.

The other suites were run with seed 11 at 780fc7e, which is before back-pressure, on a machine that was heavily overloaded with other work.
Nine of the eleven runs of `all.py` held. `nodes` failed as the table below says, and held with the mended check. `spares` has no verdict: it was stopped
after 15 minutes, when the machine ran out of memory. At f438a78, with back-pressure, `service`, `controllers`, `history` and `nodes` (at its default rate) held.
`spares` was cut off there by a time limit, in its last episodes. Its own checks held on that partial record. `never_lost`, `all_or_none` and
`apply_converges` need the end of a run, and so failed on it and have no verdict.

No failure was the product's. The check was wrong four times:

| check | run | the cause | now |
|---|---|---|---|
| `never_lost`, `in_order`, `all_or_none`, `stays_up` | `nodes`, seed 11 | A bit flipped in the ninth of 86 segments of a stopped node, which had delivered that message. A start no longer reads so far back, nobody asked for the message, and the node never ran for long enough to be scrubbed. | If a log still shows damage after an episode of rot, the run waits for one pass of the scrub. The checks are unchanged. |
| `starts_read_the_end` | `service`, seed 1 | It allowed 80 MiB. The start scanned 17 segments as documented, and read 82 MiB, since it reads some bytes twice. | It allows four fifths of the log. |
| `flooders_are_held_back` | `service`, seed 1; `service-long`, seed 11 | The rogue was no controller, and crashed. Later it expected an overdraft from large copies, which takes about 200 MB a second on a link. | A controller floods, and only the dearest forms must overdraw. |
| `ready_takes_publishes` | `service-long`, seed 11 | It blamed a controller that had been ready for the refusals of the rogue that took its place. | Readiness ends with the process. The same record then held. |

## A check that failed with three liars

`wait_is_true` failed once in 135,624 observations, at 6b4850d, with `--suite spares --shape 6x6x6 --controllers 2 --rate 40` and seed 1. The run's other checks showed no failure.
`publish --wait` confirmed node 74 for a message that the node did not have: it was paused, and its log was 25 entries short when it resumed.

Three liars with stolen keys, 110, 116 and 140, were at work in the `lying_root` scene. They lie on the paths from node 74 to controller 145 in trees 0, 2 and 3, and the lab's liar
says of every silent node below it that it has everything. The controller believed three versions of a report. `RollCall.ThreeLiarsCannotVouchForAPausedNode` repeats the case.
A confirmation [now takes four](roll-call.md#a-majority-for-confirmations), and the check is unchanged. With that fix the same suite and seed played the same three liars,
and every check that it tried held, `wait_is_true` in 125,213 observations. That was one run.

## Pulls and half votes

Someone who wrote none of that code repeated the check at ab4708b, with `--seed 11`, on one machine of 32 cores. Up to four suites ran at once,
but `spares` and `macs` had no other beside them. The arguments are those of `all.py`. **No message was wrong, lost or out of order, but one controller did not come back.**

| suite | messages | verdict |
|---|--:|---|
| `nodes`; with `--prefer-pull`; with `--retain-mib 16` | 84,537; 86,110; 34,561 | held |
| `data-path` | 80,450 | held |
| `controllers`; `revocations` | 31,422; 13,461 | held |
| `history` | 53,604 | held |
| `spares` | 14,521 | held |
| `macs`; `index`; `real-disk` | 13,566; 15,780; 3,612 | held |
| `service`, on 3x3x3 | 3,732 | held |
| `service-long` | 2,936 | **`catches_up` and `forgot_ends` failed** in its first episode, which ended the run |
| `service-long --seconds 35 --only backlog frame_flood scrub` | 7,381 | held |

In that episode a controller showed one entry to four neighbours and a rival to two, and one of the four was reimaged just then. Three whole statements and
a half are no certificate, and after the controller's honest restart they were no `Release` for the other two. So it stayed `recovering` with all six neighbours up, and the reimaged
one went on saying `forgot`. Started again from the kept folders, it named the two locked nodes in `status`. That was a price of half votes, which [catching up](../docs/design/consensus.md#an-acceptor-that-restarts-catch_up-peer_poll) has since replaced,
and is a [stated limit](../docs/design/fault-model.md#when-a-restart-waits). The episode was wrong to demand a recovery without a revocation.
Its second form, with a repaired liar, was not reached. A first try of the last row left out `backlog`, so the check found nothing to damage and broke off without a verdict.

Someone who wrote neither the half votes nor the old episode replaced it. It still restarts the controller honestly and waits 30 s. It revokes the controller only in the form with a reimaged
neighbour, only if that one says `forgot`, and only if the controller has all its links and names locked neighbours. The checks are unchanged. This suite's cluster has no inventory, so the episode writes
the keys and the fence that `key fence` would. In one run of `service-long --controllers 2 --seed 11`, with a daemon built shortly before ab4708b, the same stall arose and the controller was revoked.
Every check that the run tried held, on 8,652 messages. The form with a repaired liar recovered without a revocation. `revocations`, which shares the steps, held too, on 11,587 messages.

The lab also played `bench/overload/steady.toml` once with `--rate-scale 1.27`, a liar from second 1, and a node wiped at second 3. All 8,335 acknowledged
messages were in all 48 logs, and none was wrong. There were no power cuts and no run at peak.

## On three cores

These ran at 0aa382e with `--seed 11`, on three cores of a busy machine, with the logs on a shared disk. That is too little for the rates of `all.py`.

| suite | verdict |
|---|---|
| `macs --rate 300` | held |
| `service-long` | **`revocation_is_clean` failed.** A neighbour that caught up after the fence raised an alarm about the revoked key's two values, and kept it. That is [fixed](bugs/alarm-outlasts-a-revocation.md). All else held. |
| `nodes --rate 400` | **`catches_up` failed,** which ended the run. A wiped node advanced steadily through about 400 MB, and was ready after 31 s, where 30 are allowed. |
| `data-path --rate 300` | **`catches_up` failed** likewise, with a wiped node halfway there after 30 s. It was stopped before it had everything, so `never_lost` and `all_or_none` failed for that node too. |
| `nodes --rate 60`; `data-path --rate 50` | held, in every episode. These lighter runs do not replace the two above. |
| `spares` | no verdict: its 216 nodes could not stay `ready` even before the first fault |

At 9cd05fa, on 14 cores with the logs on tmpfs and the same seed, `nodes --rate 400` and `data-path --rate 300 --peak-mix --prefer-pull` both held, side by side.
`spares` was stopped after five minutes and 20 episodes, before its record was judged, so it still has no verdict.

## What failed

`bounded_memory`, in seed 32. A node beside four controllers was paused. While it caught up, its resident size rose from
44.1 to 70.3 MiB, against a `memory_bytes` of 64. The check does not allow for the publish ids and state that the documents
put on top of that. They come to an estimated 4.5 MiB in this run. A controller sent up to 3 MiB of whole entries to a neighbour that was behind, and
this node had four such controllers. Since b22df67 it sends 256 KiB beyond what is unsettled. The same run, made once more, then reached 52.7 MiB.

`stays_up`, in the history suite of `all.py --seed 11` at e311f5e. A reimaged node skipped, leapt six entries further, and
could not get those either. `log dump` then called its sound log damaged, and exited 1. Such a hole is now recorded as part
of the skip. The other four suites held at that commit, and the history suite held with the fix.

## That the checks can fail

Each check fails on a doctored record, in `make test`. These also fail on real daemons:

| check | where |
|---|---|
| `outlives_its_controller`, `controller_returns`, `retries_outlive_retention`, `old_rot_stops_nothing`, `vanished_log_stops`, `apply_converges`, `rights_hold` | at 5244d55, before the faults that they are about were mended |
| `rate_is_enforced` | when the flooders' neighbours have the limit lifted too |
| `hung_disk_stops_no_status` | when the second thread never takes the event loop over |
| `entries_come_once` | when every node takes all six shards, so that a node takes in 1.57 times the payload or more |

`gaps_are_narrow` and `fork_is_told` pass at 5244d55, although that commit was wrong in both respects, so
their episodes are [weaker than their promises](independent-check.md). The episodes of equivocation,
revocation, floods and `force-recovery` need commands or settings that it lacks.

## What it did not exercise

- The refusal of wrong wiring, keys and epochs, and so hidden overlap; renumbering.
- A compromised controller's topics; two processes as one controller; retiring topics; adding a controller.
- Lies that the lab's rogue does not tell: about where a log begins or a stream ends, a second form of a
  signature, a neighbour's statements or locks. What `check` says of an equivocation.
- A disk that fills while the node runs; a clock that jumps; reseeding after more than two neighbours lost their disks.
- More than 65,536 ids between a try and its retry; `forget-ids`.
- With retention: `apply` on an ordered topic at a gap, the size on disk, the least retention time.
- The limit on entries a second, and floods of empty entries or at rates that no node can write.
- `apply` when two controllers have one key, or a value has expired; the routes example.
- `check --torus`, `metrics`, `skip_gaps`, `key` other than `key fence`, the client libraries, and the package.
- The limits on the clients' memory, handshakes and log lines. Back-pressure, and `LimitWait`.
- Latency, also under floods; 40 controllers, and anything about more than 216 nodes.
- Replacing keys and revoking at peak. One run of revocations at 1,000 messages a second (seed 2, at f31397c) has no
  verdict: it was stopped after seven minutes, when its logs had nearly filled the memory.
- Good MACs with a bad signature, and a forger who has the victim's own key. The lab's rogue does neither.
- A kernel that refuses asynchronous I/O; the spacing of commits; a loss of power that drops a direct write.
- The index at its limit of 2,097,152 entries, or with retention; any bound on memory when it is reached.
- Torn writes.

[The fault model](../docs/design/fault-model.md) names the other tests.

## Where the check itself was wrong

Each of these was reported as a failure, traced in the record, and mended in the check.

| check | run | the cause | now |
|---|---|---|---|
| `old_rot_stops_nothing` | `history`, seed 1 | The node was kept down for longer than retention while its log was read, so it rightly stopped. | It rots while it runs, and restarts at once. |
| `stays_up` | the same | It expected a clean log after rot that nobody can mend. | That damage may stay, and no other. |
| `gaps_are_narrow` | `history`, seed 11 | It took a hole from later rot for part of a skip. The node had delivered those messages. | The log is read right after the skip. |
| `no_false_blame` | `spares`, seed 11 | The node that counted bad frames was itself a rogue, and had asked for spares with forged windows. | Only such a process may blame a healthy neighbour. |
| `state_returns` | power cuts | Four nodes were asked as their neighbours were stopping, and rightly refused. | All stay up for 30 s more. |
| `apply_converges` | power cuts | `apply` was started before its daemon, exited, and was not restarted. | It waits for the daemon. |
| `apply_converges` | power cuts, seed 601 | The last `apply` began 0.2 s after the other machines had stopped their daemons, and rightly waited for a node that was `catching-up`. The starts just before it had handed over all 32 keys. | Clients end 30 s before the daemons. |
| `hung_disk_shows_nothing` | `real-disk`, seed 11 | Only the call that submits a write was made to hang, and for 1.5 s the node's commits did not use it. | That hang begins when a call hangs. |
| `commits_are_asynchronous` | the same | It expected them within 0.4 s from nodes that had restarted with no spare. And a chore's hung write hid where the commit hung. | It waits for a segment to overwrite, and the library reports the commit. |

The first four and the last two passed with the same seeds afterwards. The three of the power cuts have since passed
[with power cuts](#power-cuts-under-asynchronous-commits).

## What it found earlier

No run has shown a message wrong, lost, repeated or out of order. These failed, and the daemon was
fixed each time. All depend on timing, so a seed that passes does not prove the fix.

| check | commit and arguments | what was seen | the fix |
|---|---|---|---|
| `no_false_blame` | 39b43c3 to aa8da47: `--seed 1`; `--seed 9 --rate 3000 --controllers 8 --seconds 25`; `--seed 13 --rate 200 --seconds 70 --only many_liars` | A node that was catching up counted bad frames from a healthy neighbour: once under one sprayer, twice after four liars. | A crowded lane is no bad frame. |
| `ready_is_true` | 39b43c3: `--seed 2 --rate 300` | A wiped controller said `ready` with 1,429 of its own messages on disk, when every node had had 1,459. | A controller is ready only once it has synced. |
| `bounded_memory` | 090b5c4: `--seed 105` PEAK `--retain-mib 384` | A controller that caught up after a pause of 1.1 s reached 64.4 MiB, against a `memory_bytes` of 64. | 4355bd7 [sets more aside](lanes.md). The same seed is the first run above. |

## After the fixes to 0.2.0

All but the last of these played `all.py --small --seed 367662`.

- **616cdb1f.** 81 of 86 promises held. Logs of 24 MiB reached 34, which broke R5. M3 and M4 did not hold as worded. B1 and C1 were flagged because the check took a repeated change of the manifest for a new message, and has since been told of that.
- **55af1fc4,** stopped after eight runs, broke B5 twice. They are [a slow start after a power cut](bugs/slow-start-after-a-power-cut.md) and [a restart among rival locks](bugs/restart-among-rival-locks.md). On starved cores a flood of frames once failed to overdraw its sender's account, and the cause was not shown.
- **1726a31b,** on 32 cores with a load average of up to 245, was stopped after 15 runs. Five broke B5's bound of 30 s. In the three whose records we read, the first late node was `ready` within 40 s, and in one an `apply` was still handing over keys when the run ended.
  Four of the five held at a6d817a1 with a load average of about 50. The fifth is `service-long`.
- **a6d817a1** is [below](#the-table-of-promises-at-a6d817a1-and-later-runs). Its three flags came from the manifest that the rogue had left in a node's folder. A revocation followed by `missing_state` showed all three in one run, and none once the check removed that file.
  One more run of `service-long` on that seed, on four cores that other clusters shared, did not get that far. After `mended_beside_a_villain lie`, the compromised controller and one other node were not ready within 30 s. Its cause was not shown then.
- **Shortly before 9e289ebc,** `service-long` held on that seed. That episode alone then stalled in three tries of three, and `status` showed [known issue 130](bugs/restart-among-rival-locks.md): the controller named two locked neighbours, and the repaired one abstained.
  So the check was wrong to ask for a revocation only beside a reimaged neighbour. With the revocation, two of those tries held.
- **daf4b940.** An independent test with a checker of its own judged a longer list of 127 promises, on four cores, with 202 faults and 21,400 writes. 125 held, about 15 of them only in part. R5 broke by [a known issue](bugs/log-passes-retain-bytes.md), and one was not exercised. One run of it at 2b3299b9 flagged nothing. That checker is not in this repository.

## The table of promises at a6d817a1, and later runs

D7 broke after this run. It holds again since the skip's margin was taken back, as a rerun of the `history` suite with the same seed showed. P1 and P2 have not been checked since back-pressure changed, so their rows describe the earlier code.

This is the run of `all.py --bin build/bin --dir /dev/shm --small --seed 367662` at commit a6d817a1. It took 13 minutes on 32 busy cores, with 27 nodes, and 216 in one suite.
**All 86 promises held in 16 of the 17 runs. The other ended early for a fault of the check, and held when it was [played again](#the-run-that-was-played-again).** Other tests have shown [the known issues](../docs/known-issues.md), some of which break these promises.

D3 does not cover a forced start, which needs an operator and, from level 3 on, [leaves out seqs](../docs/guide/runbook.md).

*Held* means that no case in this run broke the promise. A case is one delivery, answer or episode that a judge has examined.

| | promise | result |
|---|---|---|
| U1 | Killing, pausing, cutting off or restarting a node makes no answer wrong | held in 8,118,033 cases |
| U2 | A node on an old or empty disk catches up before it votes or answers | held in 207,838 cases |
| U3 | An acknowledged message is never lost | held in those 16 runs, and in 364,959 cases of the repeat |
| B1 | A node delivers only what the source sent | held in 7,674,008 cases |
| B2 | What is delivered is in the node's durable log | held in 3,408 cases |
| B3 | Each source's messages come in order, or after a reported gap | held in 7,514,548 cases |
| B4 | No seq has two contents | held in 7,860,208 cases |
| B5 | Every connected node delivers everything within 30 s after faults end | held in those 16 runs and in the repeat, but see the known issue below |
| B6 | Nothing is delivered without a majority, and a stalled node names what is undecided | held in 470 cases |
| B7 | Two faults hold no message up | held in 11,068 cases |
| B8 | A spray of invented ids costs neither memory nor messages | held in 15,945 cases |
| B9 | A source's trees are independent, and wrong wiring gets no link | held in 6,585 cases |
| B10 | A rack, ring or plane that is off stalls no other node | held in 65,512 cases |
| D1 | An acknowledged message spreads while its controller and one more node are down | held in 300 cases |
| D2 | An acknowledgement takes the disks of the controller and four neighbours | held in 2,257 cases |
| D3 | A killed controller goes on by itself, on any disk | held in 23 cases |
| D4 | Damage to old history holds up no live delivery | held in 4 cases |
| D5 | A damaged entry is fetched again or becomes a gap, and is never served | held in 1 case |
| D6 | With `skip_gaps = false`, a node behind retention stops until it is told | held in 9 cases |
| D7 | A skip gives up nothing that a majority of the trees has | held in 82 cases, and again since [a later fault](#later-runs) was mended |
| D8 | Compressed messages come out as they were sent | held in 1,896,675 cases |
| C1 | A retry gets its first seq or *unknown*, and is not delivered twice | held in 239,665 cases |
| C2 | What is refused is never delivered, and a ready controller refuses nothing valid | held in 249,107 cases |
| C3 | Publish ids belong to their topic, and to their content | held in 20 cases |
| C4 | Pipelined publishes get one answer each, in order | held in 300 cases |
| C5 | Overload blocks publishers, and disconnects none | held in 2 cases |
| C6 | A subscription begins where it asked to, and has just its topics | held in 197 cases |
| C7 | A gap counts exactly what is missing | held in 58 cases |
| C8 | A prompt subscriber keeps up with its node | held in 1 case |
| C9 | No client can crash the daemon or lock others out | held in 9 cases |
| S1 | `get` gives the newest message that its node has delivered, or refuses | held in 8,989 cases |
| S2 | `get` is at most 1.25 s behind, and denies no key that was acknowledged | held in 8,514 cases |
| S3 | State outlives retention, lost disks and its controller | held in 1,243 cases |
| S4 | No winner is chosen for a key of two controllers | held in 9 cases |
| S5 | `apply` converges on each key's newest value, and never goes back | held in 30,982 cases |
| S6 | `apply` hands over an ordered topic whole and in order | held in 700 cases |
| S7 | `apply` hands over nothing that has expired | held in 280 cases |
| M1 | `publish --wait` confirms no node that lacks the message | held in 214,490 cases |
| M2 | `publish --wait` hides no healthy node that has it | held in 31 cases |
| M3 | A node that is behind is neither `ready` nor OK | held in 99,929 cases |
| M4 | `check` reports a dead, stuck or missing node | held in 12 cases |
| M5 | No healthy node is blamed, and no alarm is false | held in 109,876 cases |
| M6 | `check --without` names the nodes that would stall | held in 3,424 cases |
| R1 | A daemon ends only when told to, or for a wrong config or a log that it cannot write | held in those 16 runs, and in 83 cases of the repeat |
| R2 | A failed write stops the daemon with advice, and it starts again on a full disk | held in 4 cases |
| R3 | On a hung disk a node relays and answers, and delivers nothing new | held in 2,268 cases |
| R4 | A node whose log vanishes stops | held in 12 cases |
| R5 | The log keeps within its limit on size | held in 11,465 cases |
| R6 | Memory keeps within its bound | held in 328,884 cases |
| R7 | The documented procedures lose and change nothing | held in 1,026 cases |
| R8 | A controller on a history that the cluster has left says so, or takes the true one | held in 1 case |
| X1 | A compromised controller cannot split the nodes | held in 14,425 cases |
| X2 | No node delivers a topic that its controller may not publish | held in 27 cases |
| X3 | A controller is held to its rate, and starves no other | held in 27 cases |
| X4 | Nothing that a revoked controller left is delivered | held in 832 cases |
| X5 | A local user does only what is granted | held in 22 cases |
| X6 | A stranger gets no link, and a neighbour's flood is held back | held in 62 cases |
| Q1 | A message is acknowledged only with a quorum, unless it asks for the early answer | held in 381 cases |
| Q2 | A controller that is cut off with its plane leaves the others `ready` and answering | held in 36 cases |
| P1 | Below the declared rate a slow liar holds no publisher back, even past its backstop | held in 3 cases |
| P2 | Above that rate a slow node is waited for and named, and the rate still flows | held in 2 cases |
| A1 | `--wait applied` gives each target's true result, and exits 0 only if all succeeded | held in 2,664 cases |
| A2 | Two faults hide no healthy node's result | held in 231 cases |
| A3 | Results outlast a restart of the daemon or of `apply` | held in 27 cases |
| A4 | An order with `--to` runs only on its targets | held in 2,677 cases |
| A5 | A host that is restored from a backup runs no order again | held in 3 cases |
| L1 | A large value is handed over whole or not at all | held in 463 cases |
| L2 | An acknowledged large value reaches every node, also without its controller | held in 79 cases |
| T1 | A transaction shows whole or not at all, and no deleted key comes back | held in 2,444 cases |
| T2 | Of transactions that test the same value, at most one takes effect | held in 1,307 cases |
| T3 | A reading of many keys has all that was acknowledged before it | held in 2,444 cases |
| H1 | A take-over loses no value, and only the new owner then acknowledges | held in 72 cases |
| O1 | A rollout keeps a value only if it succeeded everywhere, and stops at a failed canary | held in 52 cases |
| O2 | A value on trial is not the key's value | held in 4 cases |
| O3 | Nodes go back from a failed rollout, by themselves if they are cut off | held in 164 cases |
| F1 | `config push` exits 0 only for a change in force, and takes none without the site's keys | held in 28 cases |
| F2 | Each version of the manifest is the same on every node | held in 18,454 cases |
| F3 | A node without the version in force is not `ready` | held in 2,084 cases |
| K1 | Keys are replaced while delivery goes on | held in 146 cases |
| K2 | A replaced node key gets no link | held in 48 cases |
| V1 | All nodes stop at one fence, which leaves out nothing that was honestly acknowledged | held in 344 cases |
| V2 | A revoked controller's state is withheld | held in 26 cases |
| G1 | A rolling upgrade, its way back, and a rise of the level lose nothing | held in 2,838 cases |
| G2 | After the level has risen, a release that is too old does not run | held in 1 case |
| E1 | MACs spare signature checks, and pulled entries come once | held in 533 cases |
| E2 | Commits are asynchronous, the index is paged, and a start reads only the log's end | held in 97 cases |

### The run that was played again

In `service-long`, the check had left a false manifest in one node's folder, and the daemon refused to start there, [as it must](../docs/guide/signing.md#if-a-daemon-refuses-the-file). That flagged U3, B5 and R1.
The check is mended. On the same seed, with a build from shortly before 9e289ebc, all 44 checks that this suite tries held.

One of its episodes often meets [a known issue](bugs/restart-among-rival-locks.md): a compromised controller stays `recovering` after an honest restart, which breaks B5 for it and one neighbour.
If `status` shows just that case, the check now revokes the controller, as the manual says. It judges B5 after that. [The journal](independent-check-runs.md#after-the-fixes-to-020) has the other runs.

### Later runs

Three more runs were repeated on that seed, with builds from shortly before 133de96d. `controllers` held in all its 36 checks. `backstop` was stopped after four minutes on a shared disk, with no verdict.

**`history` broke D7 in 5 of 27 cases,** and held in its other 31 checks. A node skipped about 100 messages of a source that four neighbours still kept. The likely cause was [a margin](failing-machines.md#the-margin-was-taken-back) that a skip then left, and which is gone again. Without it the same seed held in all 32 checks, with 40 cases of D7.

### Where the design differs from the wording

A controller that is cut off with its plane still sends orders, but acknowledges only those that ask for the early answer. Its trouble must not make other nodes unready, which is Q2.

- **M3.** The other nodes stay `ready` without those orders, since that speaks only of [what is settled](../docs/design/readiness.md#what-ready-does-not-say). A run fails if a `ready` node lacks any other message that was acknowledged 2 s before.
