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
