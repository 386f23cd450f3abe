# A bounded share of a turn for each neighbour

This decision still stands. [The design](../docs/work-budgets.md) has the budgets and the prices.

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
