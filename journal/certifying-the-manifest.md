# How a change of the manifest comes into force

## The problem

Each node read its policy from its own file, so a new topic took a restart of every daemon, and nodes whose files differed gave wrong answers.
The statements carried a hash of the table of controllers, and several guards guessed from unknown sources that a config was old.
With one signed [manifest](../docs/guide/manifest.md), the question is when a node may apply the next version. It must never apply another version N than any other node, beside two lying sentinels and disks that are wiped or restored.

## Options

| | why not |
|---|---|
| Apply whatever the site keys have signed | Their thief and any one node could add a controller. Two signed drafts would split the cluster. |
| One vote from each sentinel, and 11 votes are the certificate | This was the first plan. It fails with wiped disks: see below. |
| Eleven statements are the certificate | The same, and each statement also lists every stream. |
| **A choice in the dated statements, and a vote once a quorum share it** | Chosen. It costs one more flood and one more small file write. |

A sentinel that has been wiped can ask the others what they have voted for. It cannot learn whether a liar holds its own old vote, and votes never expire.
Let eight vote for draft A, and wipe four of them. The other six and the two liars all say that they have seen nothing, so the four feel free. A ninth then votes for A, which with the liars makes 11.
The four, the last five and the liars vote for B, which makes 11 too. The planted bug `a-choice-is-a-vote` is that design, and the simulator's audit answers it with "two certificates".

Statements count for only 2.5 s. So with two phases, a wiped sentinel waits that long, and eight witnesses then show it any draft that has had a quorum. The quorum's streams already had that rule.

## Split votes

The plan left every split vote to a forced install. But a sentinel may always act as if it had lost its disk, so it may also withdraw a choice, with no new argument.
It does so only if the rival already has the eight witnesses that it will need. Splits of 8, 9 and 10 of 16 then end within 3 s.
Rounds with a leader would also end a split that liars keep up. That takes two signed drafts as well as the liars, so it was left out.

## Spreading

Only the sentinels read changes from the log, and make certificates. Every other node gets the change with its certificate from a neighbour, which is also how a reimaged node gets it. So there is one path, and retention does not matter to it.
Every neighbour that is ahead sends. Asking only one would save five copies of a kilobyte or two, and would need timeouts for a liar that withholds.

## What went wrong

- A sentinel that had just adopted a version made one statement with the new version and its old ballot. The audit took that for a second certificate in 19 of 24 random runs. No real one could have come of it, since a change's digest covers its version.
- At first a controller could bring the sentinels only one draft of each version. With one controller, a sentinel that had missed the first draft and taken the second could then never join the majority. Each may now bring two.
- Seed 122 left a draft chosen by two sentinels, with nobody pushing it, and a revocation was then refused as a second draft. That is as designed, so the refusal now says to push the first one again, and the simulated operator does.
- Changes were hidden from subscribers to all topics. The lab's own subscriber then reported a seq out of order, as any program that checks its seqs would. They are now shown, like the end of an epoch.

## What it costs

These are from 48 daemons with 40 controllers on four cores, which other work shared. Each change gave every controller another topic, so each controller sealed an entry for it, and 24 sentinels spoke for those.

| | |
|---|---|
| `config push` with no traffic, two runs of 20 | median 0.65 and 0.75 s, worst 1.14 s |
| CPU for one change, on each node | 58 and 64 ms, of which nearly half is libsodium. On four cores that alone explains the time above |
| `config push` at a twentieth of the peak, beside a liar and a paused node, five runs | medians from 0.82 to 1.95 s, worst 3.48 s. No message was wrong or missing |
| p99 of delivery there, in two pairs of runs | 0.14 and 0.29 s without changes; 1.01 and 1.16 s with about one a second |
| a wiped node has 20 later versions | 0.34 and 0.64 s after its start, and is ready after 2.6 and 2.8 s |

Four cores cannot carry the peak: messages waited half a minute or more. In two such runs the median push took 2.9 and 7.5 s, and the worst 10 s. `bench/config-push` repeats this on a machine that can. On 32 cores the median push [took 0.24 s](past-results.md#a-change-of-the-manifest), and one a second raised the p99 of delivery from 15 to 89 ms.

**Where that time goes.** We profiled one pair of runs on four busy cores, at a fiftieth of the peak. With ten changes, libsodium had 7,172 samples at 499 Hz, and without them 2,121. The daemon's own code and the kernel had no more.
That is about 20 ms of signature work on each of 48 nodes for each change. By reading, a node checks three more statements of each of the 24 sentinels, and then 15 votes before it passes the certificate on, all on its loop.
The entries of a controller that the change concerns also wait at each node until that has adopted it. We did not measure the two apart, and have mended neither.
Only the sentinels and the pushing controller need those statements at once, so that is where to begin.

The simulator put 1,920 versions into force in 1,000 seeds, and 812 in 400 after the last change above, with no two of one number. All 15 planted bugs of this part are caught:
the three false certificates by seeds 0 and 7, and the others by scripted tests.

## What a forger can cost

| a forger can | and that costs |
|---|---|
| send false certificates on a link | one check a second, of at most a quorum's signatures |
| send them in handshakes | one such check for each handshake, of which [there are few](../docs/reference/links.md#what-a-hostile-peer-can-cost) |
| ask for old versions over and over | 1 MiB a second on its link |
| as a controller, publish false changes | one check a second and 64 KiB on each sentinel |
| the same, with the site keys | two changes of each version in each sentinel's memory |
| as a sentinel, state false votes | one signature check for each version |

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/manifest.md), which has the main rules.

### The manifest

[Signing a change](../docs/guide/signing.md) covers the first step, and [changing a running cluster](../docs/guide/live-changes.md) says what each kind of change does. This page is about how one comes into force.

### Pushing

| it is refused as | what to do |
|---|---|
| old | nothing: it has been in force, and a later version is |

A refused change changes nothing. After `--timeout`, by default 30 s, the command exits 1 and says what the change waits for. **It may then still come into force**, so push the same file again, and sign no other draft of that version.

On 48 nodes at 3,000 messages a second, a push [takes a quarter of a second](past-results.md#the-features), and holds some messages up for about a tenth.

### Watching it

`status` gives the node's version and release. `torus` and `check --torus` name the nodes whose version or release is not the controller's.
`config show` prints a node's newest version, and warns unless a quorum has lately confirmed it. With `--json` it lists every node's key, and with `--config FILE` it reads a stopped node.

A node that lacks the version in force is not [ready](../docs/design/readiness.md), and `get` and `apply` give nothing there. As with a replaced value, `get` can go on for at most 1.25 s on a node that is cut off, and never denies a key in that time.
Any one neighbour is enough to get the version. Two things can keep a node from it:

| `status` says | |
|---|---|
| the manifest's files cannot be written | Mend the disk. The node tries again by itself. |
| the sentinels have version N, for more than a moment | It has missed a forced install. Give it the `manifest` file of a host that is ready, and restart it. |

### When nothing can be pushed

A change needs one running controller and a true quorum. `force-quorum` does not lower that, since every node must be able to check the result.
Without them, or if a split vote does not end, root [installs the change on every host](../docs/guide/signing.md#changes-while-the-cluster-is-stopped). What is in a host's `manifest` file needs no votes. Put that file into the host's image too.

### Certification (`reconfig/voter`)

1. The controller checks the change, and publishes it on the topic `toruscast.manifest`. Back-pressure does not hold it up.
2. A sentinel that has logged it and found it valid **chooses** it. It saves that choice, and then names it in its [statements](../docs/design/quorum.md).
3. Once the statements of 11 sentinels name its choice, each known to have stood within the last 2.5 s, it saves and states a **vote**, which is a signature by its node key.
4. Eleven votes, under the keys of the version before, are the **certificate**. Any sentinel that has them sends it to its neighbours with the change.
5. Each node checks the votes and the site's signatures, passes both on, saves them, and then adopts the version. A sentinel says so at once.

**Site keys alone change nothing**, because only a majority of the trees puts a change into a sentinel's log. Nor does a controller alone. Both together are the root of trust, so keep the site keys off the cluster.

**No two drafts of one version are certified.** Two quorums share six sentinels, and one of those remembers its choice beside two liars and three restored disks.
A sentinel that finds its disk empty or its ballot damaged is **in doubt**. It waits 2.5 s, so that its old choice has expired. It then needs eight others that are not in doubt to name either no draft, or the one that it is about to choose.
Any eight include an honest member of every quorum. So beside two liars, any number of sentinels may be wiped, as long as none is restored.

**A split vote** takes two signed drafts, pushed at the same moment. A sentinel that has not voted gives its choice up once eight name the other draft; of two equals, the lower hash wins. It is then in doubt as if it had been wiped, so this takes 2.5 s.
If neither draft has eight, the vote waits for the sentinels that are away. Liars can keep it split, and so can an even split on some toruses of under 16 nodes.

**A rise of the level that has lapsed** makes way. Each sentinel that chose it, and knows that it never voted, **stands aside**: its ballot says so, and counts towards no quorum. Those that have chosen another change then say that they have not voted either.
A sentinel turns to another change once 11 have said so, or have chosen nothing, at least 2.5 s after it stood aside. Every vote that rested on its choice was given by then, and beside two liars and three restored disks those are at most ten.
A sentinel that took its choice over while in doubt never says so. A rise that three have voted for does not lapse.

A [revocation](../docs/guide/revocation.md) takes a second version, with the fence, which the sentinels agree on among themselves.

### Spreading (`reconfig/manifest_sync`)

Each node tells its neighbours its newest version, and any that is ahead sends the next ones with their certificates. A node that has been reimaged starts from its `manifest` file, and checks each step by the keys of the one before.
It trusts those old keys for that. So destroy replaced keys, or give the hosts' images a newer file.

Such a node may know none of its neighbours' present keys. So the end that is ahead also hands versions over [during the handshake](../docs/reference/links.md), to any key that has ever been that node's, even if the link is then refused.

Each statement names the sentinel's version. A node counts it towards its freshness only if it has that version, with the same digest.

Every version stays in memory and in the data folder, since entries are judged by it for ever. A start checks each again.
