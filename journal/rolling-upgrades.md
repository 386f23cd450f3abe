# Rolling upgrades

## The problem

Every upgrade so far stopped the cluster. The handshake named a range of protocol versions, but no code asked which of them a link had, and a link's version cannot help with entries, which are signed and cross many links, or with files.
A new daemon also wrote its new log format at its first start, so there was no way back.

## One number

| | |
|---|---|
| A version for each link, and a level for entries and files | Two mechanisms, and a node that speaks two dialects at once. |
| **One level in the manifest, for everything** | Chosen. The Hello names the levels that a release supports, and each end checks that its own level is among the peer's. Nothing is negotiated, so there is nothing to downgrade: a peer that understates its range loses its own link. |

The price is that a better frame waits for the rise, although two new neighbours could use it sooner.

## A node that is too old

It could stay up and refuse to answer, but then every service would need that state, and a node whose data has the new formats cannot start anyway. So it exits. A neighbour's word must not be enough for that, or one liar could stop six nodes.
It takes the certificate and the site's signatures, which the handshake already hands over. So a rise comes in a change of its own, which any release can read, and `apply_change` no longer depends on the release.

The file of the version that raised the level cannot guard the data, because a node starts without a version whose file has rotted. The guard is an empty file, `level-2`, which is synced before the version is adopted.
The test's first draft showed why by accident: it read the logs with a tool that passed the mark but lacked the format, and that tool listed 556 of 683 messages and exited 0.

## Two liars

The roll call takes the third highest of six trees' versions, so two liars on the way cannot change a node's level. A liar that overstates its own harms only itself. One that understates it has a veto, hence `--leave-behind`.
To pass over two old nodes unasked would stop honest ones that had merely been forgotten. A sentinel could also have checked its six neighbours' Hellos, but that gives liars a veto which no option lifts.

"Every node that answers" is empty if the roll call fails. So a rise also needs a quorum of sentinels to have answered, and at most two nodes that are silent with their links up.

## What failed: a rise that outlived its push

At first only the command looked at the nodes, and a rise was an ordinary change. An independent test cut the power after three sentinels had chosen it, and rolled the cluster back.
In the next roll the sentinels found the rise in their logs, the fifteenth completed a quorum, and the 12 of 27 nodes that were still old exited. Meanwhile the three ballots had blocked every other change.

A sentinel now chooses or votes for a rise only within 6 s of a time at which its publication was not yet settled. That excludes entries which are restored or fetched as history, and needs no wall clock.
The same test then found a second way. A controller that was cut off just after the roll call held its message for 15 s, which therefore looked new, and six nodes that had been rolled back exited.
So a vote now takes a second publication, which the controller makes only if the command is still asking when a quorum have chosen. That one can be late too, but by then `check --torus` names the choice.

A lapsed choice is withdrawn by the existing path through doubt, which needs eight sentinels that name no such choice.
So if nine or more of 16 have chosen it, it stays, and blocks other changes until it is pushed again. Letting each sentinel that has not voted simply forget would end that, but wiped sentinels and liars could then collect votes for two drafts.
A design without this limit would have the manifest only *allow* a level, and a controller's signed word turn it on, which needs no vote since it has no rival. That was not built. The limit was [ended in another way](bugs/cut-short-rise-blocks-changes.md).

## The order of restarts

| | steps for 4,096 nodes |
|---|--:|
| One node at a time | 4,096 |
| The fault budget at a time | 2,048 |
| **Scattered batches of a 64th, checked by the model of stalls** | 64 |

Larger batches were not tried. The model must pass each batch without the spare trees, which open only after a wait, and a batch that fails is halved. Planning for 40 controllers and checking the plan takes the unit test about a second.
A hard limit of 64 nodes gave 65 batches, since the last nodes fitted none that had room.

A batch is larger than the fault budget, so we feared that one new fault could stall nodes, and thought of having the planner try every such fault. We first asked the model, with the spare trees, for every batch beside every further faulty node. No case stalled any node, so the planner is unchanged. This is the model's word for an otherwise healthy torus, and no proof for other shapes. `RestartPlan.LeavesRoomForAnyOneNewFault` repeats a part of it.

| shape | controllers | cases | with a stall |
|---|--:|--:|--:|
| 6x6x6 | 8 | 92,880 | 0 |
| 4x8x8 | 8 | 130,560 | 0 |
| 8x8x8 | 8 | 261,632 | 0 |
| 16x16x16 | 4 | 1,048,320 | 0 |

[A later section](#what-a-roll-costs) has the waits during a roll.

## The test's next release

A second build of the project would take 45 CPU-minutes. `toruscastd-next` is the shipped libraries with another `release.cc` and one more file. That file uses the layers through which the lab embeds a node, and the linker's `--wrap` to add a service, so the shipped daemon has no hook for it.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### Adding a format

What an older release may safely pass over needs no level: use an [extension or an ignorable frame](../docs/reference/wire-format.md#extensions). For any other change to a frame, an entry or a file:

1. Raise the newest level in [`supported_levels()`](../src/wire/release.cc), unless that has been done since the last release. Raise that of [`tests/cluster/next_release`](../tests/cluster/next_release/daemon.cc), of its tests and of `bench/upgrade` with it.
2. **Write** the new format only if `Settings::level` has reached that level. A client, such as `apply` with its cursor, finds it under `manifest.level` in the status.
3. **Read** both formats at any level. A neighbour may adopt the rise first, and a node that has lost a file of the manifest starts at a lower level than its data.
4. Judge an entry's format by the level of the version that the entry names, and a change's fields by the level of its parent. Otherwise two releases would disagree on what is valid. Only a renumbering, in which no node runs, may bring the rise that its own fields need.

Three things must stay readable by every release, since they tell an old node that it has been left behind: the [Hello](../docs/reference/links.md#handshake), the certified change that raises the level, and the name `level-N`.

### Dropping a level

Raise the oldest level in `supported_levels()`, and delete the code that writes or sends the dropped formats. Keep all that reads them, since entries are signed and cannot be rewritten.
Keep the rules by which a version of that level is applied too, because each start replays the manifest's history.

A node may still have a manifest of the dropped level, as a reimaged one does. It then works at the oldest supported level, and links only with releases that support that.
If the whole cluster has that manifest, it takes no change but the rise, and marks its data so that no older release opens it. [The journal](dropping-level-1.md) gives the reasons.

### The tests

| test | what it shows |
|---|---|
| `tests/cluster/test_samples.py` | Sites that the programs of 0.2.0 and 0.3.0 wrote open whole, with their state, large values, publish ids, cursors, a revocation and a take-over. |
| `tests/cluster/test_upgrade.py` | So do three sites of 0.1.0, after the changelog's steps. |
| `tests/cluster/test_levels.py` | A cluster rolls to `toruscastd-next`, whose level 4 has another frame and other names for its segments. |
| `make upgrade-test` | A cluster of the last release's programs, which it builds from Git's history, rolls forward under load, back, forward again and through the rise. CI does not run it. |

## What a roll costs

`bench/upgrade` rolls a cluster under load, with messages of 10 KB on average. The times are until the last healthy node has a message. All nodes shared four cores of a busy AMD EPYC host, with their logs on tmpfs.

| Nodes | Messages a second | Restarts | Median | 99% | Longest |
|--:|--:|--:|--:|--:|--:|
| 48 | 300 | none | 41 ms | 100 ms | 169 ms |
| 48 | 300 | 144, in each of three runs | 56 to 72 ms | 153 to 194 ms | 258 to 604 ms |
| 256 | 10 | 768 | 181 ms | 620 ms | 912 ms |

No message was lost or wrong. A roll has not been measured on 4,096 nodes or at the peak load.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/upgrades.md), which has the main rules.

### Upgrading

A level is one set of formats, for the links and the disk. A node sends and writes only those of the manifest's level, so releases that share that level can run side by side, and open each other's data.
This release supports levels 2 and 3, and opens the data of every earlier release. `toruscast status` gives your cluster's level, and [the changelog](../CHANGELOG.md) says what else each release asks of you.

### Rolling a release

On a controller, `toruscast batches` prints a safe order, with one hostlist on each line. For 4,096 nodes and 40 controllers there are 64 lines.

Then run `toruscast torus`, which names every node whose release is not the controller's. To go back, do the same with the old package. `toruscast batches HOSTLIST` plans for some hosts only, as after an interrupted roll.

No two nodes of a batch are neighbours or share one, so a controller and its six neighbours lose one of their number at most. A batch has one controller at most, leaves a [quorum](../docs/design/quorum.md) of sentinels, and stalls no node by [the model of the trees](../docs/design/tail-stalls.md).
Batches without a controller come first. A controller takes no publishes while it restarts, and a [`ReconnectingPublisher`](../docs/guide/clients.md) waits for it.

The plan allows for the faults that the roll call finds, and leaves those nodes out with a warning. If a host cannot be spared, as beside a controller with two dead neighbours, the command names it, prints no plan and exits 1.
On over 128 nodes a batch is larger than the fault budget, so a new fault may stall some nodes until that batch is back.

### Raising the level

Without `level` in the inventory, a cluster keeps its level, and a new cluster gets the highest that `init` supports. `status` gives the level and the release's highest. `torus` says when every node that answers supports a higher one.

`config push` first calls the roll, and publishes nothing in these cases:

| it says | what to do |
|---|---|
| level 3 needs a newer release on some hosts | Upgrade them. A liar can say this for ever, so give it to `--leave-behind HOSTLIST`. |
| some hosts seem to run, but have not said whether they support it | More nodes than the fault budget have their links up and are silent. Try again, or give them to `--leave-behind`. |
| too few sentinels are known to support it | Upgrade them, or bring them up. A sentinel never votes for a level that it lacks. |

Nodes that are off hold nothing up, and are named in a warning. **Sign the rise only after the roll has ended,** since a compromised controller that has the file can publish it without a roll call.

### If the push does not end

**Once `config push` has said "raising the level", roll no node back,** even if it then fails. Push it again.
The sentinels vote for a rise only after a running push has seen a quorum choose it. Once three have voted, it finishes by itself. Otherwise it lapses after 6 s, and `check --torus` and `batches` say so while sentinels still name it.
Another change, such as a revocation, can then take its place: sign that with `--after N`. This needs a quorum of sentinels that have not lost their disks since they chose the rise.

### A node that comes back

| with | |
|---|---|
| a release that has the level | It links, fetches the manifest and catches up, also on an old or empty disk. |
| an older release | Its neighbours refuse it, and hand it the certified rise. It exits 1 with "this release is too old", and from then on does not open its data. It is never `ready` meanwhile. Install the new release, which goes on with that data. |

### From level 1 in one stop

You can also raise it during the stop. Put `level = 3` in the inventory, [install that change](../docs/guide/signing.md#changes-while-the-cluster-is-stopped) with `init --stopped`, and give every host its files before any daemon starts.

### What a roll costs

`bench/upgrade` rolls a cluster under load to a build with one more level, back, and forward again, and then raises the level. It kills each batch and starts it 0.2 s later. Messages have 10 KB on average.
The times are until the last healthy node has a message. All nodes shared four cores of a busy AMD EPYC host, with their logs on tmpfs and a short retention.

No message was lost or wrong. The last row is `--shape 8x8x4 --controllers 0,146 --per-s 10 --retain-mib 16 --step-s 2`. A roll has not been measured on 4,096 nodes, or at the peak load.
