# The bulk path

**The problem.** On 128 machines of 32 nodes each, a machine received about 94 MB/s to store 12, and a third of its CPU went to bytes between machines.
A machine that had lost half of its cores fell behind for good, since catching up cost two thirds as much as keeping up. 3,418 nodes opened spares, which brought more bytes still.

**The decision.** A node that is far behind or on long turns takes only votes from the trees. One neighbour pushes it whole entries, and a majority for any entry of that run proves all before it.
The same mechanism serves a node that keeps up and one that catches up, so there is no cliff between them. [flow-control.md](../docs/design/flow-control.md) has the rules.

## The options

| option | what we found |
|---|---|
| Pull each entry, as before | A request for each entry doubles the latency, and any neighbour may answer, so bytes cross between machines many times. It stays for level 2, and for full links, where it uses all six. |
| One fixed tree of shortest paths | By arithmetic, 8 to 16 of its lines enter a block of 4x4x2, so a machine would save little. Not built. |
| **Each node chooses among its neighbours that are nearer to the source** | The choices cannot form a circle. If each prefers its shortest link, only one corner of a block takes bytes from outside. |
| Tell near from far by the nodes' own pings | By reading, those take one turn on every link. The kernel's least round trip does not include the turns. |
| Vote on one recent entry only, for any length of run | A run must be held until its last entry is proven. Sixteen of the largest entries for each of 40 sources are 44 MB. So the stride follows the credit, and is 2 to 16. |
| Let each node choose its stride alone | By reading, two nodes in a slow block could each wait for a vote that the other does not take. So a node also takes the votes that its near children need. |
| Pass on only decided entries | The first version did. The bytes then wait for the slowest majority on their way, and near a controller with two faults that takes a whole ring. See the table. |

## What each change gains

These are single simulated runs of 12x12x6, in machines of 4x4x2, with turns of 10 ms, 60 orders of 4 KiB a second, and two paused nodes beside the busier controller. The times are to the last healthy node.

| | p50 / p99, ms | bytes into a machine, for each stored | bytes into a node | windows a second |
|---|--:|--:|--:|--:|
| six shards | 95 / 175 | 12.7 | 1.16 | 84 |
| the bulk path, with decided entries only | 180 / 255 | 1.0 | 0.95 | 112 |
| entries passed on at once, and prompt windows only while bytes are late | 115 / 195 | 1.3 | 0.95 | 68 |
| a supplier may trail by two round trips and not three, and by eight and not 24 on a longer link | 110 / 180 | 1.4 | 0.95 | 69 |

The stored bytes are estimated from the orders, and a little too high, which is why a node seems to take less than one.
With three machines of 27 given about half of the CPU that they need, the healthy nodes' p50 was 280 to 340 ms on the bulk path, and 370 with shards. A slow machine took 2.2 bytes from outside for each stored, and 21.7 with shards.
But its lag grew to 2.8 s, against 1.8 s. The simulator charges as much for sending a byte as for storing it, and no more for one that crosses machines. We did not find out whether that explains it.

On loopback the gain is small. With 72 daemons, 14 controllers, 3,000 orders a second and the first version, a plain relay took 0.066 and 0.068 core with shards, and 0.063 and 0.068 on the bulk path.
On 4,096 nodes the first version ran together with larger entries, Zstandard and new back-pressure. The peak then held for the first time, and a machine received 13 MB/s.

## What failed

- **Catching up does not cost a third of keeping up.** On 4x4x4 at 10 MB/s, after a pause of 4 s, keeping up took 5.2 ms for a MB, and catching up 4.2 for one node and 4.6 for a block of eight. These are means of two rounds on a busy host, one of them under the profiler, and they predate the last change to the spares below.
  Before this work and the larger entries, they took 7.7 to 8.6 and 5.2 to 6.0. Both got cheaper, since both are now the same path, and what remains is mostly the price of the bytes.
  In one profile of catching up, the kernel took 40%, with 15% for writing to tmpfs, and hashes and signatures 23%.
- **A starved machine is no cheaper than a healthy one.** On 4,096 nodes its nodes took 0.08 core, and lagged by 2 to 10 s. The profiles of other machines were flat.
- Those nodes got about 1.7 votes for each entry on each link. By reading, each new division of the lanes made the parents send all undecided votes again. A node on the bulk path now offers only its narrowest lane, which never shrinks.
- That run also counted 454 bad frames between healthy nodes. By reading, a vote that was sent again after the change of path was counted without its shard by the parent, and with it by the child. Such a vote is now crowded out, and sent again.
- In the next run on 4,096 nodes, machines with five cores stolen kept up. But three whose disks stalled fell 13 to 20 s behind. Writes bypass the kernel's cache, so by reading, the nodes of such a block read entries back from the same disk only to vote for each other. Each node now remembers its latest 128 votes of each source, which is all that the memory bound has room for. A supplier still reads from its disk what its cache has lost.
- A node that took one vote in eight let its spares, which vote for every entry, win each time and so stay open. They are now not asked while its own trees have a majority.
- Opening the spares after 120 ms, in place of 400, cut the healthy p50 beside slow machines from 365 to 295 ms in one simulated run. It is not built, since three more families of votes cost CPU where it is short.

A controller on a starved machine still delays its own stream. Serving that stream first was not tried.

## A stall on the way in

`StormBesideSlowLiars` fell to 312 messages in 500 ms, against 398 beside dead nodes. A trace showed why. Forty nodes heard of the head at one tick and left the trees, six did not, and nothing moved until the next tick, 200 ms later. After that the rate was twice as high as by shards.
Letting a node join when it supplies a neighbour and lacks shards changed nothing. It now joins when three neighbours have and it is eight entries behind, and the test passes. Two nodes still joined a tick late in that trace, and we have not found out why.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### The bulk path (`bulk_receiver`, `bulk_sender`, `entry_run`)

One neighbour, the **supplier**, sends the node each entry whole, unasked, within a credit of 137 KiB to 2 MiB for each source. The node passes these entries on to those that it supplies, and holds them as a **run**.
Each entry names the hash of the one before, so once four trees of one family have voted for any entry of the run, all up to there are decided. Each is still checked for validity.

A bare vote takes no room for a shard on this path, so a node that is behind still passes on the votes for up to 256 later entries. One that lacks 64 entries, or [is behind as a whole](../docs/design/flow-control.md#a-node-that-is-behind-node_lag), takes votes only for every second to sixteenth entry, as the usual size of the entries allows. Its parents remember the votes for their latest 128 entries, so only the supplier needs those. The log's cache drops last what a supplier has yet to send.
It opens no [spares](../docs/design/spare-trees.md) while it has votes and lacks bytes.

The supplier is a neighbour that is nearer to the source. The node prefers the links with the shortest round trip as the kernel measures it, so a machine with many nodes takes each byte from outside about once.

| if the supplier | the node |
|---|---|
| trails another neighbour by two round trips, or by eight if that one is on a longer link | turns to that neighbour, and returns later. A congested node stays while entries come |
| sends a false entry | asks it for decided entries only, since it may have passed on a liar's. After a second one, it passes that supplier over for at least 10 s |
| exceeds its credit | passes it over for at least 10 s |
| and all others bring nothing for over a second | leaves the bulk path for 3 s, so no delivery depends on a supplier |
