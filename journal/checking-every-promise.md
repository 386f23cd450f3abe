# One check for every promise

## The problem

[The page of promises](../docs/development/promises.md) came from a check outside the repository, so nobody else could repeat it. That check left three promises out, knew none of the new features, and was too short to reach back-pressure's backstop.
The repository's own check, `tests/independent`, had 75 judges but no table by promise, and none for the new features either.

A model that had written none of the product extended the second. It worked from the documents and `--help`. It read the product's code for the commands' JSON, for the size of the backstop, and to explain failures.
Of the earlier parts, the model that wrote `data-path` had reviewed that code, and the one that rewrote `macs_spare_checks` and `forgers_raise_an_alarm` had written the counter and the alarm that they read.

## Decisions

| question | options | chosen, and why |
|---|---|---|
| How to cut a cable | SIGSTOP; the check's TCP proxy; a namespace for each node; a filter on the loopback device | The filter. A paused node cannot answer wrongly, and a proxy still acknowledges and accepts connections. It diverts packets on arrival, so the sender sees no error. |
| How to judge transactions and take-overs | Replay the logs; chain the transactions | Each transaction tests the key `head` and names itself in every key that it puts. So the clients' record alone gives one history across controllers, even where an answer was *unknown*. |
| How to reach the backstop with the shipped retention | 1 GiB of random bytes, which is 27 GB on 27 nodes; a flat torus, which takes only one fault; tables that compress | Tables that compress 16 to 1. Back-pressure counts bytes before compression, so the run keeps under 5 GB. |
| How to know that it was reached | Count bytes; ask the controller | Both: `status` must call the liar `falling_behind`. The site then declares a lower rate, and the same liar must hold the controller to it. |
| M3 and M4, which conflict with the design | Reword them; fail every run; report them apart | Two judges keep the wording. The table always prints their result, and they fail no run. |

## What it found

- **A host's new key could be destroyed by following the manual.** `init` makes each host's keys, and keeps them in `hosts/HOST`. A host that replaces one has the only copy of the new secret, and the next "give each host its files" overwrote it with the old one.
  After all keys were replaced and the torus was renumbered, the three nodes that were asked had no link. `config sign` and `init` now move such a file to `replaced-keys/`. Deleting it would have lost a key for a mistyped record.
- **The log passes `retain_bytes` for a moment.** With 24 MiB in segments of 4, a controller held up to 34 MiB, on a machine with a load of 140. The judge allows one segment more than the limit, and flagged 16 of 3,917 samples, and 5 in each of two other suites.
  By reading, a trim waits until state and publish ids are saved and young entries are written again, and one that is missed waits for the next segment. Writers wait for that only if the disk is nearly full. This is open, and the judge is unchanged.

Two new episodes were first played on builds with a known bug, and failed there. A plane that was cut off with a revoked controller left all nine of its nodes `forked`. A restored host whose neighbours had restarted ran three of three orders again. Both hold since their fixes.

## Why `macs` failed

| check | what was seen | the cause |
|---|---|---|
| `forgers_raise_an_alarm` | no alarm about the signature | The lab's forgeries named version 1 of the manifest after a change of key. That had been mended, and the suite had not been run since. |
| `no_mac_means_a_check` | a node without MACs checked the signatures of just under half of its entries | One seal covers a stretch of entries, and a node that pulls checks only the newest seal of a chain. Both grow on a busy machine. |
| `macs_spare_checks` | 4 checks for 5 late MACs, in 1 of 504 counts | By reading, the same chain. It did not recur in 554 counts. |

`status` now counts `seals` and `chained_seals`. With `--prefer-pull` at 200 messages a second, 4 of 26 counts fell to half or less, such as 102 checks for 224 entries. Those had 186 seals, of which 84 were chained.
In all 52 counts of two runs the checks were exactly the seals less the chained ones. So the product was right, and the judges now count seals.

A second model read that change, and found it looser in one way: it believes the daemon's own count. So the episode also sends 20 messages one at a time, and each must cost every node a check.

## Where the new parts were wrong at first

- The first cuts matched a packet's two addresses, and cut nothing, since a daemon does not bind the address from which it dials. The judges of partitions failed at once. Each cable now has an address.
- It swapped addresses that a node never dials, and expected those links to fall.
- It expected a removed controller's stream to outlast a renumbering, which the manual says it does not. The controller is now added again before that, so dropping one is not played.
- It read the logs of level 2 with the old release's `log dump`, which rightly refuses.
- It took a change of the manifest to be logged once. One that waits beside a rival draft was logged twice, one may be pushed on two controllers, and a rise of the level is published again as `confirmed`. No second reader has seen that correction.
