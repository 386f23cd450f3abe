# A floor for many machines

**The problem.** The networks of rented machines stall, so a p99 measured on them says little about
the broadcast. The floor for one machine has no network, and cannot tell the two apart.
[`host --floor`](../docs/development/lab-fleet.md#the-floor) sends one copy down one shortest-path tree over the
same links, and makes the same durable writes. The product is judged by its ratio to that floor, so
anything slow in the floor would flatter the product.

## The design

These were choices by reasoning. No alternative was built.

- **Two threads a node.** With one, a synchronous write would hold up every node further down the
  tree. Both ask the scheduler for the same prompt wake-ups as the daemon does.
- **One copy in user space**, into the log's aligned buffer and on the writing thread. A message stays
  in the chunk that it was received into, and the children's queues and the log's share that chunk.
- **No flow control.** The trees of different sources use a ring's links in a cycle, so nodes that
  stop reading while a child is full could deadlock. A node always reads and queues without a bound,
  which a yardstick can afford. A machine that cannot keep up shows as latency and memory.
- **Sockets between nodes on one machine too**, because the daemons have them.
- **The ordinary summary.** A message's seq is its place among its source's, so `merge` finds what is
  missing from where the logs end, as it does for a run.

## Does a rest between turns help?

We expected that more nodes than cores, each waking for every message, would do better with a rest.
These are single runs of 3,000 messages a second with a mean of 10 KB, measured for 3 s over loopback
on a 32-vCPU AMD EPYC (Zen 5) VM. Each cell has the p50 and p99 to the last node in ms, and the mean
cores of a node.

| `--pace-us` | 18 nodes on 8 vCPUs, logs in memory | the same, logs on the disk | 128 nodes as 8 hosts on 32 vCPUs, logs in memory |
|---|---|---|---|
| none | 0.3, 1.0, 0.12 | 2.5, 8.1, 0.16 | 0.9, 2.4, 0.13 |
| 200 | 0.6, 33.0, 0.17 | 1.4, 2.7, 0.17 | |
| 250 | | | 1.6, 3.4, 0.17 |
| 500 | 1.4, 2.4, 0.11 | | 2.7, 4.1, 0.14 |
| 1,000 | 2.7, 3.9, 0.06 | 3.0, 4.3, 0.09 | 5.1, 6.9, 0.09 |
| toruscast, by default | 5.9, 10.4, 0.30 | 8.2, 16.3, 0.34 | |

With the logs in memory the guess was wrong: the cores were not all busy, and a rest only added its
length at each hop. On a disk that 18 logs share, a rest of 200 µs was the best, though one run
cannot tell that from the noise of the disk. We did not find the cause of the one p99 of 33 ms. The
best rest may depend on the machines, so it stays an option, with none by default.

## On real machines

**Our first floor was slower than the product.** On 8 machines it fell 3 to 5 s behind. Its paths took their last steps along z, the axis that was cut most, so each
machine sent 220 MB/s. They now end along the axis that is cut least. That gives 27 MB/s and a p99 of 14 ms there, and 140 MB/s on 64 machines at the peak.

**On 64 machines it is still no floor.** It fell seconds behind at rates that the product held. We suspected its allocator, and then the congestion control, and
[changing either did not help](earlier-runs-on-many-machines.md). The sockets showed the cause: a few tunnels lost packets and had 4 MB waiting, and one tree has no way round them.
