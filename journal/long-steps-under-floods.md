# Long steps under floods

This decision still stands. Its effect on the others' p99 was [measured later](#every-form-on-a-quiet-machine).

**The problem.** With [the work budgets](work-budgets.md), `state-keys` still doubled the others' p99, `accept` gave
1.3 to 2.4 times calm, and `rows-sent` and `release` were each above 1.5 once. We ran `perf` on the daemons under each.

| form | what we found | what we did |
|---|---|---|
| `state-keys` | The Merkle tree was hashed only when somebody looked, and so nearly whole. All six neighbours' answers were kept whole, compared with the table at their end, and freed, often in the same step. | Each entry hashes its own paths. Rows that the table has are dropped page by page. |
| `rows-sent` | One row that the table lacked bought a copy of the whole table. | The fingerprint is computed over the table and the offered rows together, without a copy. |
| `accept` | Parsing an entry of empty messages took about 64 µs, and is priced at 32. The flood spent its whole share of each turn on that. | After one malformed entry or false body, a connection's proposals are not parsed. An honest controller sends neither. |
| `release` | Nothing of its own shows in the profile, and its turns are no longer than calm ones. | Nothing. Its one high run was probably noise. |

Checking the count of messages before parsing would have mended only that one form of `accept`: a false body costs a
hash of the whole entry. Putting the offered rows and taking them out again would have hashed their paths twice. We
built neither.

## What it gave

A throwaway program drove one `Keeper` and `Courier` through 2,400 entries, 5 ms apart, under a false stamp, with six
neighbours that answer at once. It took each step's processor time as the least of seven repeats. Here are two runs of it.

| | longest step before, ms | after | mean step before, µs | after |
|---|---|---|---|---|
| each entry rewrites 68 of 4,096 keys | 9.0, 6.6 | 0.34, 0.38 | 108, 96 | 124, 124 |
| 2,108 keys stay, and one neighbour offers 800 false rows | 3.9, 2.3 | 0.86, 0.70 | 26, 23 | 9, 9 |

So hashing with each entry costs about a fifth more in all, since fewer paths are shared. At first it cost 159 µs
a step; comparing slots inline and replacing a row in place brought that down.

On real daemons, at a twentieth of the honest traffic, the turns of more than 1 ms of processor time fell from 2,011 to 729
under `accept`, and from 722 to 475 under `rows-sent`. Calm runs had 351 and 265. Under `state-keys`, before the
last tuning, they rose from 3,215 to 4,348, while those of more than 4 ms fell from 382 to 192. Each is one run on eight
cores of a machine whose load was above 300, where a turn takes in many entries and even calm runs had turns of 7 ms.

## Every form on a quiet machine

One run of each form at 5ef34bb put six above 1.4 times calm. The latency of each 100 ms, from `--timeline`, told them apart better than a profile of the whole run did.

| form | what we found | what we did | before | after, median of three |
|---|---|---|--:|--:|
| `stamps`, `rows-sent` | Every form that publishes 2,000 keys, except `state-keys`, which keeps replacing them, had a spike of 22 to 29 ms two seconds later. All 27 nodes then wrote the values to their files, 500 in a chore. | A chore writes or removes at most 16 files, and at most one begins in a turn. The keeper fills the shelf again only when all is saved, since that looks at every row. | 1.61, 1.44 | 1.09, 1.20 |
| `value-sent` | Each value was hashed although nobody had asked for it, and the busiest controller used a whole core. | One value is looked at for each question. | 1.51 | 1.18 |
| `large-copy` | The busiest controller used a whole core here too. A shard is copied, compared and passed on, but was priced like a vote. | A copy is priced by its size. An entry still earns more than its shards cost. | 1.45 | 1.17 |
| `lead`, `noted` | One or two spikes of 20 to 30 ms, in a run that is otherwise close to calm. | Nothing. | 1.61, 1.55 | 1.40, 1.20 |

Our first guess for `stamps` was the six neighbours' pages of rows. It came from a profile at a fifth of the traffic, where the logs stay so short that
no value is ever written to a file. Part of that spike belongs to the benchmark, whose nodes share their cores, so a real cluster gains less from the change.
It costs one more sync of the directory for each 16 files.

**What is left.** `ping`, `lead`, `release` and `copy` have [medians of 1.40 to 1.44](past-results.md#floods-of-each-kind-of-frame), and single runs of up to 1.84. Their p50 is close to calm, and the p99 is made by a few spikes of 20 to
38 ms. With `ping` and `lead` the highest came about 1.5 s after the flood began, in at least six of the eight runs at the two commits, so it is not the host's noise. We did not find its cause. We suspect that the liar's
true copies come in bursts behind its flood, so that its trees are trusted again and then cost a timeout. A liar that is simply mute gave 1.00 in one run.

The benchmark cannot be scaled down to 8-vCPU VMs: at a tenth to three tenths of the traffic, their calm p99 ranged from 14 to 43 ms.
