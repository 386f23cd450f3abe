# Turns, sweeps and trains

**The problem.** A busy node wrote its links every 2 ms, so each hop waited 1 ms on average. A proposal waited for
four more turns before it even entered the trees. [The breakdown](data-path-bounds.md) put 10.8 ms between a proposal
and its fourth vote, and 9.5 ms in the trees.

Commit 8683acf has every option below behind a switch in the environment. Its phases come from the wall clock, which all
nodes of one machine share, so they are as good as learning them from the neighbours could ever make them.

## The schedules

- **Turns:** all links at once, at the node's own phase.
- **Alternating turns:** the same, but neighbours are half a period apart, so that every hop waits exactly that long.
- **Sweeps:** two turns a period. One writes the + links at a phase that rises with x + y + z, and the other the - links at a phase that falls.
- **Trains:** a link is written when the batch from the opposite link arrives. This needs no clock.

`bench/peak.toml` is only four hops across and leaves no core idle, so we added `bench/long.toml`. These are single runs from
second 1, on a 32-vCPU Xeon VM with logs on tmpfs. Its p99 has a tail of about 9 ms in every row, whose cause we did not find, so read p50.

| | period, ms | p50 | p99 | cores a node |
|---|--:|--:|--:|--:|
| turns | 2 | 14.9 | 24.1 | 0.172 |
| turns | 1 | 9.0 | 18.9 | 0.221 |
| turns | 0.5 | 5.5 | 14.0 | 0.278 |
| no rest at all | | 5.4 | 14.8 | 0.312 |
| alternating turns | 2 | 14.1 | 23.8 | 0.180 |
| alternating turns | 1 | 8.4 | 21.4 | 0.222 |
| sweeps, 0.25 ms a step | 2 | 10.9 | 21.8 | 0.216 |
| sweeps, 0.125 ms a step | 2 | 11.6 | 21.1 | 0.202 |
| sweeps, 0.25 ms a step | 1 | 7.2 | 64.2 | 0.314 |
| trains | 2 | 11.0 | 20.5 | 0.298 |

**We expected sweeps to win, and for the same CPU they lost to plain turns.** They save writes and not wake-ups, and here a wake-up
with cold caches is most of a turn's cost. They also need a hop to be much shorter than half a period, and on these VMs a hop
that waits for nothing takes about as long as a step. On `deep.toml` at a quarter of its rate, and on `peak.toml`, sweeps were about level
with turns, and trains were worse. Alternating turns gained 6% of p50 and nothing of p99, which is not worth a dependence on clocks.

So we kept **plain turns**. They use no clock but the node's own, and no liar has a say in them. Sweeps deserve another try on
machines whose hops take well under 0.1 ms, and on 24 hops: `long.toml` has about ten.

## What a turn does

These rows change one thing in turns of 1 ms, on the same scenario.

| | p50 | cores a node |
|---|--:|--:|
| as kept | 9.0 | 0.221 |
| copies are passed on after the slow work, not before | 10.2 | 0.244 |
| proposals wait for turns | 13.1 | 0.214 |
| the acceptors also listen for the certificate, and write their votes at once | 8.8 | 0.252 |
| every commit goes to the disk's thread | 9.2 | 0.274 |

**Proposals interrupt the rest.** A controller listens to its publishers and its signing thread, writes a proposal at once, listens for
the answers that are due, and writes the certificate at once. An acceptor answers as soon as its disk has. It still reads the
proposal and the certificate in its turns, because a resting node cannot tell that a socket holds one without waking for every batch. Eight
interruptions a turn are the most that anybody can cause.

This had a cost that we did not foresee. The busiest controller used to put a whole turn's messages into one entry, and now signed
nearly each one. Every entry costs every node a signature check, so it now waits two turns between stretches, and at most 3 ms.

**A quick disk is written by the loop's own thread.** Handing a commit over costs two wake-ups, which is more than a write to
tmpfs takes. We had rejected this once, because a disk that hangs would stop the relaying. Now a
second thread sleeps on an alarm, which the first keeps putting off, and takes the loop over within 6 ms if a commit does not return. A disk whose commits take over
0.3 ms on average gets the worker thread as before, and the shared virtual disks that we had are all of that kind. The first version of the second thread
looked every 5 ms, which cost about 0.01 core.

**The rest follows the machine.** It is at most 1 ms, plus three times how late the node has lately woken, up to 4 ms. With a fixed 1 ms, a
machine at peak used 7% more CPU for the same p99. The daemon also asks Linux for a short time slice. That took p50 at peak from
19.6 to 14.1 ms on the Xeon (one run each), and gained a tenth to a fifth on a noisy AMD VM.

## What did not help

- **Reno in place of BBR,** which these machines use: no change at peak or in a storm.
- **Not resting at all in a storm** (56e3bcb). One run with `--pace-us 0` had kept up, but three runs of this commit had a p99 of 288 to 425 ms.
  A storm on this machine either keeps up or does not, and one run says little. Later runs that did rest had 47 to 245 ms, but after a longer warm-up, so the comparison is weak.
- b416f33 has more switches for the storm, with one run each against 236 and 313 ms. Windows of 8 MiB, a larger socket buffer for the client, and commits on the worker gained nothing.
  A cache of 1.5 MiB gave 193 ms, BLAKE3 108 ms, and ten times the [timeout for parity](parity-on-demand.md) 87 ms. Several together gave 55 and 58 ms.

## Where that leaves us

At 20f0add we had a quarter off p99 at peak, for a tenth more CPU than 5244d55. We had aimed for half of each.

At peak the 48 nodes keep 23 of the 32 virtual cores busy, and every stage waits for one. So p99 hardly depends on the period any more, and only
less work will bring it down. On the AMD VM, libcrypto alone is 43% of a node's CPU, or about 0.2 core, and our aim for the whole node is 0.23. It has grown since
5244d55, whose signatures had [the exponent 3](signatures.md) and which had no round of certificates. The rest of the profile is flat: our own code is 17%, and no function of it has 1%.

[MACs](seal-macs.md) have since taken most of the signature checks away, and [the results](past-results.md#after-the-new-data-path) are newer.
