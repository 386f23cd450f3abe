# A bounded share of a turn for each neighbour

This decision still stands. [The design](../docs/design/work-budgets.md) has the budgets and the prices.

**The problem.** A review found three cheap ways to buy work: false certificates, windows that ask
for old votes only, and stamps that change the state topics. The limits of the time counted frames
and bytes that were sent, and not work. Going through every frame and entry found more: an entry of
2,400 empty state keys, a false fingerprint that had every node copy its table without end, and one
read of an entry for each of its values that was saved.

## What we chose

- **Prices, and not a clock.** Timing each frame would catch every kind, but would blame a neighbour
  for the node's wait for a core, and no test could count it. We did not build it.
- **Two budgets, and not one.** A neighbour that catches up needs gigabytes read for it. In one account
  a liar could spend those on floods, and an honest neighbour's live copies would go unread.
- **Earnings, and not a fixed share.** A controller's storm is priced at a fifth of the time, and a fixed
  share would have to give every liar as much.
- **A message counts as 1 KiB.** Small messages are the only content that costs far more than its bytes.
- The work account replaced the links' fixed rate of frames. The buckets for syncs, queries, detours,
  repeats and replacements stay: they bound what a liar can send through an honest node, and so keep
  it from spending that node's account at the next hop.

Three first attempts were wrong. Charging a detour's read to the port that it came in on let a liar
drain the allowance of the honest node that forwarded it; we saw that by reading. Keeping the rest of a
128 KiB read broke the bound of 64 MiB on paper, so reads are 50 KiB and the rest takes the decoder's
place. Asking all neighbours for rows at once made a false stamp dearer, so a useless answer is now
followed by a pause that grows with its size.

## What it gave

`bench/frame-floods` on a VM with 32 vCPUs of an AMD EPYC, with the logs on tmpfs. Figures are the
others' p99 over calm, which was 11 to 15 ms. Each is one run of three seconds, and none is left out.
"Before" is 7585c81, with `retract` added to its list of forms so that it builds; its stamps were
already mended. "First" is the first version of cfa0ffa, and "second" is 37a6120. **During two thirds of
"before" and "second" the VM waited for its host**, which made bench/peak.toml two to seven times slower.

| form | before | first | second |
|---|---|---|---|
| `state-keys` | 62 | **1.88** | **2.08, 1.96, 1.92** |
| `history` | 8.3 | 1.15 | 1.12 |
| `certificate` | 6.4 | 1.12 | 1.21 |
| `accept` | 3.1 | **2.17** | **2.36, 1.63**, 1.33 |
| `empty-messages` | 2.6 | 0.98 | 0.92 |
| `copy` | 1.3 | 1.26 | 1.48 |
| `release` | | **1.94** | 1.00, 1.37, 1.47 |
| `rows-sent` | | 1.24 | **2.83** |
| `stamps` | | 1.06 | **1.54** |
| `ids-sent` | | 1.13 | **1.52** |
| `value-sent` | | 1.35 | **1.51** |
| `lead` | | 1.34 | 1.50 |
| each of the other 29 | | 1.00 to 1.43 | 0.93 to 1.46 |

**The target of 1.5 was missed for `state-keys`, and was not settled for `accept`.** Five more forms were
above it in one run each. `state-keys` rewrites 14,000 keys a second under a false fingerprint. [A later
profile](long-steps-under-floods.md) found the causes of both. The pause after useless answers did not help it. Frames that cost
nearly nothing, such as `lead`, also reach 1.2 to 1.5; the likely cause is that the liar's true copies come
late behind its flood. `publish-ids` failed the check of the logs in the first set, because the checker took every id
that it had not planned for a forgery. It now knows the flood's ids by their prefix.

Honest traffic overdrew no account. Against a9480c5, in three alternating runs of the first set:

| | a9480c5 | with the budgets |
|---|---|---|
| `peak.toml`, p99 in ms | 16.2, 14.5, 13.8 | 15.3, 14.6, 14.7 |
| `peak.toml`, cores a node | 0.416, 0.406, 0.397 | 0.418, 0.413, 0.412 |
| `storm.toml`, p99 in ms | 607, 309, 254 | 625, 310, 376 |
| `outage.toml`, seconds to catch up | 3.6, 4.0, 3.4 | 3.4, 4.1, 4.2 |

The second set gave 0.371, 0.372 and 0.373 cores before, and 0.369, 0.380 and 0.384 after. So the peak may
cost 2% more processor time.

## Every frame's price

An honest neighbour passes on what a liar further away has sent. That must not use up its budgets, so two kinds of frame have limits of their own:
undecided copies, for each source and child, and the detours, for each source, pair of acceptors and way between them. [Current state](../docs/guide/current-state.md) also has its own allowance, since it is not read from the log.
All of them are a `base/rate_limit`, and the next table has their rates.

Every read costs 2 µs, and 0.5 µs for each TLS record and each KiB. The price below comes on top, and
"by size" means 0.5 µs more for each KiB. The first column is the `form` of the lab's
[`frame-flood`](../docs/development/lab.md) fault.

| frame | dearest form | price, µs | what else bounds it |
|---|---|---|---|
| `copy`, `large-copy` | replaces every vote of every window, or overfills every lane | by size | the lane; at most one attempt to rebuild in a step; 256 KiB a second of replacements go on to each child |
| `retract` | follows each copy, so that it is passed down the tree | 0.5 | it goes on only after a copy has |
| `window` | closes and opens every family | 0.5 | the read budget; for undecided copies, the same limit as for replacements |
| `history` | windows at the start of every stream, for votes only, so that no link fills | 0.5 | the read budget |
| `range-advert` | changes its floor and head each time | 0.5 | three go on in 200 ms |
| `seal-macs` | for every index | 0.5 | one goes on for each entry |
| `pull` | names old entries | 0.5 | the read budget |
| `pulled` | is a large entry that nobody asked for | 0.5, and its bytes | it is dropped unread |
| `ping`, `pong` | claims the longest round trip | 0.5 | one answer a step |
| `backfill-request` | for scattered old entries | 5 | one waits for each source; the read budget; 20 a second go up the tree |
| `backfill-reply` | the largest | by size | one is checked for each request |
| `adopted` | rising versions | 0.5 | a look at each stream, at most once for each version that this node has |
| `bid`, `prepare` | rising numbers, each of which needs a sync | 0.5 | 20 syncs a second |
| `recheck`, `rechecked` | any | 0.5 | one answer a step |
| `lead` | of a false generation, which raises an alarm | 0.5 | one counts on a connection |
| `fetch` | 1,024 old entries | 0.5 | one waits; the read budget |
| `accept` | the largest, of empty messages | by size | 512 proposals; one bad signature on a connection; after one malformed entry or false body, the rest are not parsed |
| `certificate`, `release` | a false proof from every acceptor, each of which needs a MAC | 5 | |
| `query` | about scattered old entries | 5 | 160 answers a second; the read budget |
| `promise`, `fetched` | the largest, of empty messages | by size | one signature check for each question |
| `noted`, `accepted`, `progress`, `disowned` | any | 0.5 | one proof counts for each entry and connection, and a changed one for the last entry is passed on 20 times a second |
| `locked` | about another entry each time | 0.5 | 20 queries a second follow |
| `detour` | fetches of old entries, and false certificates | 1 or 10, and by size | 4 MiB a second on each way, of which five share a link to a controller, with a certificate as 16 KiB; a read that would wait is dropped |
| `poll` | has false MACs | 10 | 80 a second for each author and each way that it comes by |
| `ids-wanted` | a full page, which comes from memory | 25 | one waits for each source; the read budget |
| `ids-sent` | a full page | by size | it is read only while ids are missing |
| `roll-call` | for every source, each of which surveys the node | 25 | 25 rounds a second for each source |
| `roll-answer` | any | 0.5 | it is only copied |
| `rows-wanted`, `value-wanted` | a full page; the largest value | 25 | one of each waits; 4 MiB a second after 64 MiB; no wait for the disk |
| `rows-sent`, `value-sent` | the largest, with a false hash; or pages that trickle | by size | one is looked at for each question; all neighbours are asked at once; only the paths to rows that the table lacks are hashed |
| [statements and responses](../docs/design/quorum.md#spreading-them-gossip) (no form) | a lying sentinel's, each newer than the last | 50, and by size | one bad signature a second for each link and sentinel; 60 statements a second go on; a response is checked only if it was asked for |
| heartbeats and challenges (no form) | a false preimage; another token each time | 5; 0.5 | 20 challenges a second go on towards each sentinel |
| `reconnect` | hangs up as soon as the link is up | | [10 handshakes a second](../docs/reference/links.md#what-a-hostile-peer-can-cost) |

An entry costs every node, so it must cost in proportion to what its source's rate is charged for it.

| form | what it tries | why it gains nothing |
|---|---|---|
| `stamps` | changes the state topics in each entry, under a false fingerprint | only the rows that are dropped are visited; values go to their files 16 in a turn; a neighbour whose rows did not prove the table is asked for about 1,000 rows a second |
| `state-keys`, `publish-ids`, `empty-messages` | fills an entry with tiny messages, each of which is hashed and handed to subscribers | a message counts as at least 1 KiB, so an entry holds at most 68; an entry's values are saved with one read, and its paths of the Merkle tree are hashed as it is decided |
| `compressed` | 64 KiB of zeros in a few hundred bytes | a message counts at its size before compression |

    bench/frame-floods                  # every form, in about seven minutes
    bench/frame-floods history accept   # only these
    bench/frame-floods --rounds 3       # the median and the worst of three

It plays `bench/frame-flood.toml` on real daemons, checks every log, and prints the others' p99 over
that of calm runs. [The results](past-results.md#floods-of-each-kind-of-frame) have the figures.

These costs are left:

- Each rewritten key still costs every node about 2 µs.
- A neighbour that offers a whole table of false rows has them all hashed in one step, twice in about five seconds.
- Three reads on the loop's thread can still wait for the disk, and no neighbour can repeat them at
  will: the entries whose state values are saved, the oldest entry once after each trim for the roll
  call, and the entry after a hole. Opening a file waits too, if its inode has left the cache.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### Work budgets

One thread serves all of a node's neighbours, and any of them may be hostile. This page says how much
of that thread one neighbour or one controller can take. Three budgets do it:

| budget | bounds | for each | in a turn | in a second |
|---|---|---|---|---|
| [the work account](../docs/design/work-budgets.md#the-work-account) | the frames that are read | neighbour | 0.6 ms | a tenth, and what decided entries earn |
| [the read budget](../docs/design/work-budgets.md#the-read-budget) | the log that is read on its behalf | neighbour | 1 MiB, and the entries that the turn decides | 1 GB until its allowance is gone; then 4 MiB and three times the live traffic |
| [the source's rate](../docs/guide/rate-limits.md) | the entries that every node must take | controller | | as configured |

A neighbour that has used up a budget is not read, or not served, until later. Nothing is dropped and
no link is closed, so a budget can cost an honest neighbour time but never a message.

### The work account

`net/work_account` gives each frame a price in nanoseconds, from its kind and size alone. A link is read until its share of the turn is used up, and not at all while its account is overdrawn. TCP then holds the neighbour back.

An account holds at most 50 ms, and gains a tenth of the time that passes. Each entry that the node decides adds more than an honest neighbour's frames for it cost, so real traffic pays for itself.
`status --json` counts each link's `overdrafts`. If they keep rising, that neighbour floods.

### The read budget

A neighbour is charged for each entry that is read from the log for it. Its allowance is 16 GiB or twice the retention, because one that asks for all of history cannot be told from one that has lost its disk. No such read waits for the disk.

### Each frame in its dearest form

A frame's price is about what its most expensive form costs. [The journal](work-budgets.md#every-frames-price) lists each form, with its price and its other bounds.
`bench/frame-floods` floods real daemons with each. Before there was flow control, the worst raised the others' p99 to [about 1.4 times calm](past-results.md#floods-of-each-kind-of-frame).

### Limits

- A liar that floods also relays late. The nodes below it then wait for another tree,
  as they do below any slow neighbour, and no budget prevents that.

- The default rates let one controller use most of a core on every node. Set each controller's rate.
- A flood of bare TCP connections is [not charged to anybody](../docs/reference/links.md#what-a-hostile-peer-can-cost).
- Someone who copies a link's knock from its cable can spend that link's account.
