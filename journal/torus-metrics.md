# Metrics for the whole torus

The alert on forged copies fired on each node that had outvoted one. Those nodes are innocent, and the liar's own metrics looked well. No metric gave the latency of delivery.

## Naming the liar

The roll call could already name it, so a controller's exporter calls the roll at each scrape. `torus` calls until every tree has answered for every node, which never happens beside a dead one.
Forty controllers would then call for 3 s of every scrape interval. The exporter stops once every node is heard, or after three rounds.

## The latency

| option | why not |
|---|---|
| A time in each entry's header, which would give every node a true histogram | It changes the signed format and the log, for a metric. |
| Time `CallRoll` until all nodes hold a message | Rounds are 50 ms apart, and deliveries took under 12 in the calm run below. |
| Nodes report the age of their delivery, which needs no common clock | It leaves out the time that the call took on its way, which is most of what is wanted. |
| Four more bytes in each report | A controller keeps six reports for each of 4,096 nodes, and its memory stood at 63.9 of 64 MiB. |

So the wall time of a node's newest delivery takes 24 bits of the report's `held`, in rounds that name no seq. The controller subtracts the time at which it admitted that message, and believes what one tree more than the fault budget reaches.

To check it, one controller published at random intervals for 12 s to 27 nodes on two cores. The true figures are from the client's `send` to each node's sync, over all messages. All are medians, in ms.

| messages a second | scrapes | median node: true | metric | last node: true | metric |
|--:|--:|--:|--:|--:|--:|
| 75 | 43 | 7.8 | 6.5 | 11.0 | 9.5 |
| 2,000 | 32 | 24.0 | 17.3 | 34.1 | 26.1 |

It reads 14% to 28% low. It lacks the wait before admission, and a commit's newest message has waited least. We did not measure the two apart.

## Not done

The dashboard's queries run against Prometheus in a test, but nobody has opened it in Grafana. The cost of forty controllers' scrapes on 4,096 nodes is not measured.

## The status in detail

These are the fields of 0.4.0. [The reference](../docs/reference/client-protocol.md#status) explains the main ones.

| field | |
|---|---|
| `state`, `reason` | `ready`, `catching-up`, `recovering` (a controller that cannot publish yet), `behind-retention` or [`forked`](../docs/guide/runbook.md); and why, unless ready |
| `retention_left_ms` | the least of any source, or null |
| `cluster`, `node`, `shape`, `hosts`, `epoch`, `controller` | from the config |
| `trees`, `majority`, `fault_budget` | from the shape |
| `budget_left` | the budget less this node's links that are down or refused; negative when they exceed it. A node cannot see faults further away |
| `budget_left_after_lies` | the same, less the links that in the last five minutes brought bad frames, or any one source's forgeries |
| `release`, `highest_level` | the daemon's version number, and the highest [level](../docs/guide/upgrades.md) that it supports |
| `manifest` | the `version` that it has adopted, with its `digest` and `level`; the newest that is `installed` by file, and the newest that is `certified`; `refused_certificates` since the start; the `approved_topics`; and a `problem` with its files or keys, or empty |
| `quorum` | `needed`, `heard`, `working`, `forced`, `signature_checks`, `statements_checked`, `challenges`, and `sentinels`: each has `node`, [`state`](../docs/design/quorum.md), `age_ms` or null, its version of the `manifest`, and its `ballot` for the next: empty, `in-doubt`, or the digest that it has chosen. Each source also has `settled`, a seq |
| `tally_bytes` | memory in undecided copies |
| `round_trip_us`, `queueing_us` | the [round trip](../docs/design/protocol.md) to the neighbours, and the part of it that is spent in queues; 0 while the node is idle |
| `memory_bound_bytes` | [the sum of this node's bounds](../docs/design/memory.md), were they all reached at once |
| `payload_bytes_delivered` | data of the messages added to the log since the process started, at its size before compression |
| `log` | `disk_bytes`; `committed_bytes`, which commits have written since the log was opened; [`least_retention_ms`](../docs/guide/rate-limits.md); `limited_by_disk`, if the disk is too small for `retain_bytes`; `volatile`, if [a reboot loses it](../docs/reference/log-format.md); `disk_wait_ms`, for which a write has been waiting; `disk_hangs`, once that is 5 s; `has_holes`, while missing entries are being fetched; `lost`, the `source`, `first_seq` and `last_seq` of those that no neighbour still kept; `damaged_entries`, which reads and [the scrub](../docs/reference/log-format.md) have found since the start; `damaged_segments`, the files with known damage; `scrubbed_bytes` and `scrub_passes`, since the start; `skips`, the times since the start that it [skipped](../docs/design/protocol.md); `findings`, sentences on what was found at the start or since |
| `crawls`, `slow_neighbours` | on a controller: whether its messages reach the torus [seconds late](../docs/design/readiness.md), and the neighbours that have not accepted what it proposed over a second ago |
| `back_pressure` | null, or on a controller: whether it was [`held_back`](../docs/design/back-pressure.md) in the last second; `held_back_by`, the nodes that are near their backstops, slowest first, and none if it only waits for their next reports; `held_back_ms` since the start; `left_out`, the nodes that were away or catching up in the last round; `falling_behind`, those that were past their backstops and not waited for; `window_bytes`, how much of this stream alone a node may lack; `site_bytes_per_s`; `guaranteed_bytes_per_s`; `rounds` |
| `kept` | for each `source` with [state](../docs/guide/current-state.md): its `topics`, the index that each is `kept_from`, the number of `keys`, whether this node `lacks_keys`, the number of `lacking_values`, its [`checkpoint`](../docs/guide/current-state.md) if it has one, and the source's latest `fence` if any. If it has `dropped` topics: each `topic`, with the `last_seq` of its time as state, or null if it is retired. If keys are `withheld` [after a revocation](../docs/guide/current-state.md): for each such topic, the number of `keys` and the `reason`. The `lost_topics` are those that a revoked controller has dropped unasked. `taken_over` maps each topic that has changed hands since the fence to its owner's `source`, and the `version` of that takeover |
| `owners` | for each `topic` that has [standbys](../docs/guide/standby.md): the `source` that owns it, or null and the `obstacle` |
| `appliers` | for each `topic` and `name` that [reports results](../docs/guide/results.md): its `state`, a `detail`, the commands that are `running`, and those that have `succeeded` and `failed` since the daemon started. `topic_succeeded`, `topic_failed` and `topic_skipped` are for all programs of the topic, even those that have left |
| `sources`, `links` | lists, as below |

| of a source | |
|---|---|
| `source`, `node`, `state`, `topics` | `node` is its controller, which may publish `topics`. It keeps `state_topics`. `removed` says whether the manifest has [removed it](../docs/guide/live-changes.md). After a renumbering a removed source shares the `node` of a running one, and is listed after it |
| `activity` | `flowing`, `idle`, `lagging`, `unheard` or `stuck`: see [monitoring](../docs/guide/monitoring.md) |
| `age_ms` | the node has all that was settled this long ago; null until a quorum has confirmed anything |
| `stall` | why [the stream cannot go on](../docs/design/readiness.md), if this node knows and is not at fault; or empty |
| `stranded` | added after 0.4.0: it is stuck on an entry that no quorum has, and hears a quorum |
| `idle_ms`, `stuck_ms` | since its last entry, or null; how long it has been stuck, or 0 |
| `signature_checks` | how many signatures the node has checked for want of a [MAC](../docs/design/seal-macs.md) |
| `seals`, `chained_seals` | how many seals it has had to verify; and those of them that took neither a MAC nor a check, because it had pulled a later entry whose hashes lead back to them |
| `abstains` | the node is this controller's neighbour, and has not yet caught up with the others since it started |
| `forgot` | the node is this controller's neighbour, and [has lost its promises](../docs/design/consensus.md) with its disk |
| `late_macs`, `last_mac` | how many MACs came after their entries were decided; the index of the last entry for which one came |
| `on_spares` | [spare trees](../docs/design/spare-trees.md) bring this source to the node |
| `outvoted_lately` | the ports that brought forgeries in the last five minutes |
| `delivered` | the last seq on disk |
| `last_entry` | the last entry in the log, as `INDEX:DIGEST`. A [revocation](../docs/guide/runbook.md) needs it |
| `undecided` | open tallies |
| `retention_left_ms` | while the lag grows, [about how long](../docs/design/flow-control.md) until retention passes this node; 0 once it has; otherwise null |
| `lag_entries` | how far the trees or the sentinels are ahead, and what has been waiting for a disk that lags |
| `alarm` | evidence that the controller, or more than the budget, is compromised; or empty |
| `waiting_for` | null, or the first undecided entry: `seq`, `index`, `age_ms`, `reason`, `credible` (more trees have spoken than the budget), and `trees`, each with its `tree`, its `port` and the digest it `said`, or null |

| of a link | |
|---|---|
| `port`, `neighbour`, `up` | |
| `problem` | why it is down or was refused |
| `release` | the neighbour's, by its own word; empty while the link is down |
| `bytes_received`, `bytes_sent`, `connects`, `copies`, `spare_copies` | counters |
| `bad_copies` | outvoted. The fault is on that tree's path, not necessarily in this neighbour |
| `overdrafts` | how often the neighbour has used up its [work account](../docs/design/work-budgets.md), and was not read for a while |
| `bad_frames` | malformed or outside the window. No healthy neighbour sends these |
| `damaged_records` | failed their check, each of which has ended a connection |
| `bad_frames_lately`, `damaged_lately` | in the last five minutes |

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/monitoring.md), which has the main rules.

### Prometheus: `metrics`

| `toruscast_` | label | |
|---|---|---|
| `source_signature_checks_total` | `source` | entries whose [MAC](../docs/design/seal-macs.md) was missing or wrong |
| `retention_left_seconds` | | [the time left](../docs/design/flow-control.md) while the lag grows; 0 behind retention; otherwise `+Inf` |
| `disk_wait_seconds`, `log_limited_by_disk` | | how long a write has been waiting; 1 if the log keeps less than `retain_bytes` for want of room |
| `round_trip_seconds`, `queueing_seconds` | | the [round trip](../docs/design/protocol.md) to the neighbours, and the part of it that is spent in queues; 0 while idle. Queueing that lasts means that cores or links are overloaded |
| `log_damaged_entries_total`, `log_damaged_segments`, `log_scrubbed_bytes_total`, `log_scrub_passes_total` | | what reads and [the scrub](../docs/reference/log-format.md) have found, and how far the scrub has come |
| `held_back`, `held_back_seconds_total`, `back_pressure_{window_bytes,left_out_nodes,falling_behind_nodes}` | | only on a controller: see [back-pressure](../docs/design/back-pressure.md) |
| `back_pressure_slow_nodes`, `slow_node` | `rank`, for the latter | how many nodes are halfway to their backstops, and the ids of up to eight, or -1 |
| `held_back_by_node` | `rank` | while it is held back, the ids of up to eight of the nodes that it waits for; rank 0 is the slowest |
| `apply_skipped_total` | `topic` | the messages in gaps that they have passed over, of which any may have been an order. `check` names the count too, and stays OK |
| `link_up`, `link_{connects,received_bytes,sent_bytes,spare_copies,bad_copies,bad_frames,damaged_records}_total` | `port`, `cable` | both ends give a cable the same name |

### The whole torus

On a controller, each scrape also makes up to three rounds of the [roll call](../docs/design/roll-call.md), and adds what `torus` shows. These series also have the label `cluster`.

| `toruscast_torus_` | labels | |
|---|---|---|
| `nodes` | `condition` | how many are `well`, `suspect`, `lagging`, `stuck`, `silent`, `dead` or `lying`. They may also be in `alarm`, `stalled-stream`, `lacking-state`, `failing-apply` or `halted-apply` |
| `node_unwell` | `condition`, `node` | 1 for each of the first 32, by host name or id. [ToruscastLiar](../docs/guide/runbook.md#toruscastliar) fires once for each liar |
| `delivery_seconds` | `share` | the time from admission until 0.5, 0.9, 0.99 or all (1) of the nodes had their newest message of this controller on disk |

### Alerts

The rules are in `packaging/prometheus`, and in the package. Scrape every node, and give each cluster a job of its own.
One outage fires one alert, which counts the nodes and names up to 32. It is the gravest of these that holds: no quorum, a topic's owner down, stuck nodes, a spent budget, few sentinels, and nodes down.
Each alert has a `runbook_url` into the package's copy of [the runbook](../docs/guide/runbook.md#alerts). To use another, give Prometheus its address as the external label `runbook`.

### Grafana

Import `packaging/grafana/toruscast.json`, which the package has in `/usr/share/doc/toruscast/grafana`.
