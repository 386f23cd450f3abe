# MACs in place of signature checks

**The problem.** After the new data path, checking signatures was the largest single cost of a relay: 29 of 130 µs for each entry, on a 32-vCPU AMD EPYC (Zen 5) VM.
Stretches do not help at peak, where 3,000 messages make 2,560 entries a second. With the check switched off, one pair of runs went from 0.354 to 0.292 core, and from 12.7 to 10.7 ms at p99.

**Options.**

1. *Drop the check, or skip it when all six trees agree.* Within the fault budget it is redundant. But it is why any number of liars without the key can forge nothing, and we keep that promise.
2. *Check faster.* The arithmetic is three quarters of the cost. Debian 12 has no library that checks several RSA signatures at once with vector instructions. Not built.
3. *One-time signatures from hashes, certified ahead of time.* We would have had to write the scheme ourselves, and each signature is over 1 KB. Not built.
4. *A few MACs under keys that many nodes share.* Enough compromised nodes would hold all of a victim's keys. Not built.
5. *One MAC for each node.* We first dismissed this, because 4,096 MACs are larger than the entry. But a node needs only those of its subtree, which on average are twelve.
   And they need not survive a fault, since the signature is still there. So one plain tree will do, and the tally knows nothing of it.

We built the last. [docs/design/seal-macs.md](../docs/design/seal-macs.md) describes it.

**Two things that it forced.** A MAC proves nothing to a third party, so a lying controller could have had an entry with a bad signature delivered at only some nodes. The acceptors
now check the signature before they stage. The planted bug `acceptors-check-no-signature` shows that a test notices if they do not. And the key for MACs must go when its signing key goes, so its
public half is part of the same line of the config. We considered having nodes send their keys up the tree, which needs no config. That would let a liar make the controller do key exchanges, so a controller lists all nodes instead.

**What it gained.** Commit 71ddffc has the switches. These are medians of three runs of `peak.toml --from-s 2 --duration-s 6`, on a 32-vCPU AMD EPYC (family 25) VM with logs on tmpfs. The liar spoils the MACs that it passes on.

| | p50 ms | p99 ms | cores |
|---|--:|--:|--:|
| 5244d55 | 17.2 | 22.6 | 0.415 |
| no MACs | 12.0 | 18.3 | 0.476 |
| **MACs** | 10.8 | 16.3 | 0.425 |
| and Ed25519 keys | 9.5 | 14.8 | 0.414 |
| and sealing on the loop's own thread | 9.6 | 15.0 | 0.414 |
| ... with half the spacing between stretches | 9.1 | 14.0 | 0.423 |
| ... or with rests of 0.6 ms | 8.1 | 14.7 | 0.460 |
| ... and full parity too | 8.1 | 13.4 | 0.468 |

Sealing on the loop's thread was quicker in two of the three rounds and slower in one, so the medians hide it. We kept it for jobs under 0.2 ms, on weak evidence. With RSA no job is that quick.

**Ed25519 won at peak, and lost on catching up.** With few checks left, its quick signing counts for more than its slow checking. We made it the default (bb09f73), and p99 at peak was 13.0 ms (13.6) on 0.39 core,
against 14.4 (16.9) on 0.41 with RSA in another set of runs. On the Zen 5 VM a node also caught up fast enough. On the slower VM it managed 7,960 messages a second, against 11,300 with RSA, and it must reach 9,000. A node that catches up has
no MACs. So RSA is the default again.

**What was left.** The first three have [since been dealt with](commit-round.md), and Ed25519 is the default.

- A node that catches up could check only the newest entry of a run, since the hash chain vouches for the others. That would let Ed25519 be the default.
- In `peak.toml` the two faulty nodes are beside the busiest controller, and about a sixth of the entries are still checked.
- We expected a MAC never to be overtaken without a fault. But the trees go round a node that is late for its turn, and the MAC cannot. The share that is checked grows with distance, and
  [an independent check fails on it](independent-check.md). Late MACs are now passed on all the same; we have not measured what that gains. A second tree, which takes the axes in the opposite order, should help with this and with faults.
- We have not run it on 4,096 daemons, where a controller computes and sends 32 KiB of MACs for each seal.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### Keys (`wire/signing`, `config/host_keys`)

An exchange key is derived from each signing key, and is the part of its public key after the comma. The key for MACs is the hash of the cluster's name and of the X25519 secret between that and the node's own key.
The MAC is the 64 bits of SipHash-2-4 of the seal's digest. A forger can test a guess only together with a majority of the trees, and the first wrong guess raises an alarm.

### The way to the nodes (`broadcast/mac_tree`, `torus/shortest_paths`)

The MACs leave the controller with the proposal, on two trees of shortest paths. A node keeps the frame's first eight bytes, and gives each child the part for its subtree.
On 16x16x16 a controller sends 64 KiB for each seal, and a node receives 200 bytes on average. A torus of over 16,384 nodes does without MACs.

`signature_checks` in `status --json` counts the entries whose MACs were lost, wrong or late. A node that catches up gets no MACs, and checks one signature for up to 64 entries, since the hash chain covers the rest.
