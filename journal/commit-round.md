# Taking the waits out of the commit round

**The problem.** `--stages` put 4.7 ms between a publish and its fourth vote, where the bare operations take 0.3. Sealing was 1.9 ms of that, and two of the acceptors' rests 1.7.
Beside two faults, about a fifth of all entries also had their signatures checked.

## What each change gains by itself

Commit eea2765 has the switches, and `bench/round-switches` to run them. The figures are from the same switches on 2080a79: medians (worst) of three alternating runs of 6 s with new seeds,
on a quiet 32-vCPU AMD EPYC VM with logs on tmpfs, a liar and a paused node. Tracing was on. *Round* is the mean time from a publish to the fourth vote.

| `real-orders.toml`, 48 nodes | round, ms | p50 | p99 | cores a node | the busiest | entries a second | signature checks |
|---|--:|--:|--:|--:|--:|--:|--:|
| every switch off | 4.70 | 8.7 | 16.3 (19.6) | 0.443 | 1.00 | 2,585 | 97,161 |
| every switch on | 2.17 | 6.1 | 10.8 (12.1) | 0.437 | 0.64 | 2,696 | 15,124 |
| ... but RSA keys | 3.96 | 8.1 | 13.2 (13.4) | 0.472 | 1.06 | 2,659 | 14,774 |
| ... but one tree of MACs | 2.59 | 7.1 | 12.3 (12.9) | 0.471 | 0.62 | 2,688 | 113,036 |
| ... but seals strictly spaced | 2.31 | 6.2 | 10.8 (11.3) | 0.429 | 0.61 | 2,577 | 12,615 |
| ... but twice as many seals allowed | 2.08 | 6.1 | 10.1 (10.5) | 0.441 | 0.66 | 2,836 | 18,682 |
| ... but no doorbell | 2.51 | 6.3 | 10.0 (10.6) | 0.428 | 0.64 | 2,699 | 14,422 |
| **... but the certificate waits for a turn (kept)** | 2.37 | 6.2 | 9.7 (10.1) | 0.400 | 0.60 | 2,705 | 14,618 |

| 27 nodes, eight controllers in a corner, random bytes | round, ms | p50 | p99 | cores a node | a plain relay | entries a second | signature checks |
|---|--:|--:|--:|--:|--:|--:|--:|
| every switch off | 4.28 | 7.1 | 10.3 (10.3) | 0.475 | 0.312 | 2,226 | 50,764 |
| every switch on | 1.75 | 4.3 | 6.9 (7.0) | 0.483 | 0.291 | 2,589 | 2,536 |
| ... but twice as many seals allowed | 1.66 | 4.3 | 6.5 (6.5) | 0.503 | 0.304 | 2,760 | 3,308 |

**Ed25519 is most of the gain.** It had lost before because [catching up was slow](seal-macs.md). A node that is far behind pulls whole entries, many at once, so it now checks only the newest signature of each chain.
On 27 nodes of a busy machine, after 4 s away, it caught up at 11,862 messages a second (11,035 at worst of three). Checking every seal it managed 7,377, and with RSA 10,191.
The default also had to wait for [an entry that cannot be signed again](bugs/entry-signed-again.md).

**The second tree of MACs** takes the share of checked entries from about 23% to 3% on 48 nodes, and to 1% on 27, counting all checks against the seconds with faults. Two faults on different axes beside a controller still leave up to a quarter of a large torus
checking that one source. The tree cost a block behind slow links two points of their rate in the simulator, from 75.5% to 73.3%. So a neighbour that is catching up gets no MACs, which gives 76.9%.

**Sealing at once gains little,** 0.1 to 0.2 ms of the round for 5% more entries. The controller keeps its old average of one seal in two turns, and may save up 16 ms of it. Twice that average takes 0.4 ms off p99, and costs every plain relay 4% more CPU.
Relays are nearly all of a torus, so we kept the old average.

**We expected that waking the acceptors for everything would win, and it lost.** Listening for the certificate and writing the votes at once takes 0.4 ms off that stage. But it is a whole extra turn for each entry, and where each node has five controllers
beside it, that is 9% more CPU and a longer tail. Where cores are idle it would gain those 0.4 ms. The doorbell takes 0.5 ms off its stage and gives 0.16 back in the controller's writes, for 2% more CPU. It did not shorten p99 on this full machine.
We kept it for its 0.3 ms of the round, on weak evidence: we did not run without both.

## How to wake a resting node

1. *Listen to every controller's link.* A controller also relays, so that is a wake-up for each of its turns. It has a switch, but no quiet run.
2. *TCP urgent data.* It needs no second socket, but a proxy that does not expect it drops that byte from the stream. Not built.
3. *A second TLS connection.* It needs buffers and a handshake of its own, and the consensus relies on one order of frames and of a link's end. Not built.
4. *An empty UDP datagram* between the connection's own ports. It carries nothing, so losing it costs only time. We built this.

## Which syncs precede a delivery

Two must: four acceptors' staging, and the node's own log. To say `Accepted` before the first would let a power cut take an entry from all the acceptors after a distant node has delivered it.
The third, the note that an entry is certified, only the acknowledgement needs. But the controller used to wait for it before it logged the entry, so its own delivery took three syncs in a row.
It now logs at once, beside the notes, and an acknowledgement takes two in a row. This has no switch, and its gain by itself is not measured.

`small.toml` at a third of its rate, on one shared disk and without faults, had a p99 of 8.6 ms (9.0) on 0.32 core with every switch on. Staging was 1.1 ms of the mean wait, and the last node's commit 1.4.

A certificate also went to each acceptor three times, with four, five and six proofs. It now goes once, unless the acceptor could not use one lately. That is not timed by itself either.

## What is left

The aim was 1.2 ms, and the round takes 2.4 on 48 nodes. The wait for the acceptor's turn is 0.9 of that, and 0.44 passes before the controller has admitted the message. The other five stages take 0.1 to 0.3 ms each, where their bare operations take 0.02 to 0.05.
By reading, each interruption still runs a whole step of the node, and the controller makes twelve system calls for a proposal, one after another.
