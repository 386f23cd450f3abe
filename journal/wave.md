# The wave: half of the packets on long turns

**It was taken out again.** On 128 machines a hop took 7.4 ms in place of 5.2, so the median machine's p50 went from 191 to 235 ms, for 0.080 core in place of 0.088. That is one run of each, on other machines and with other changes between them.
The model had promised 17 ms, and gives 38 with clocks that are off by 5 ms, as those may have been. The CPU was already within the goal of 0.1 core, and the wait is far from its own. [This patch](patches/wave-in-the-pacer.patch) puts it back.

**The problem.** On 128 machines a healthy node took 0.08 core against a target of 0.06, and no function had 3% of it.
So we priced its work by what it is done for. This is a plain relay at the peak with turns of 10 ms, on an AMD EPYC VM with logs on tmpfs, where it took 0.062 to 0.072 core.

| for each | % of the CPU | how we know |
|---|--:|---|
| turn | about 35 | Turns of 20 ms saved 18, 20 and 21%, with a few commits fewer. |
| ... of which `send`, `recv`, and the sleep | 9, 4 and 5 | a profile |
| stored byte: SHA-256, AES-GCM, the copies, the write | about 27 | the same profile, sorted by reading |
| entry: votes, MACs, deciding, windows, the log's index | about 28 | likewise |
| commit | 4 | A commit in every turn added 6, 9 and 6%, which is about 80 µs each. |

**The design.** On a deep torus with turns of 10 or 20 ms, plain relays follow a wave of four levels. Each link is written in every other interval, and half of the nodes leave out every other turn.
That saves an eighth of a relay's CPU, and a message takes about 17 ms longer to cross. [Shorter waits at the controller](where-an-order-waits.md) more than make up for that.

## The model

It follows the real trees of 16x16x16, in machines of 4x4x2. A turn begins about 0.6 ms late, and a packet between machines takes 1 ms and a random part.
With *good* delays that part has a mean of 0.7 ms and the clocks are off by 0.2. With *poor* ones, those are 1.5 and 0.7. The times are in ms, from the certificate until half of the machines have a majority.

| schedule | turns; packets a second | good | poor | clocks off by 5 ms |
|---|---|--:|--:|--:|
| alternating, 10 ms, as before | 100; 600 | 91 | 96 | 102 |
| alternating, 12.5 ms, with the bytes | 80; 480 | 113 | 117 | |
| alternating, 5 ms | 200; 1,200 | 56 | 62 | 59 |
| **four levels, steps of 5 ms** | 75; 300 | 108 | 118 | 140 |
| four levels, steps of 4 ms | 94; 375 | 91 | 104 | 115 |
| eight levels, steps of 2.5 ms | 88; 300 | 105 | 127 | 121 |
| eight levels, steps of 3.3 ms | 66; 225 | 111 | 139 | 148 |
| sixteen levels, steps of 2.5 ms | 47; 150 | 174 | 213 | 200 |

**We hoped to cross several hops in one interval, and that does not work on such machines.** A third of the hops cross between machines, and take 2 to 4 ms with the work. A step must cover that, or the copy loses a whole period.
So more levels gain nothing. Four levels keep the step that we had, and their turns are a subset of the alternating ones, so a node can join or leave alone. They cost as much of the wait as turns of 12.5 ms, which by the table above would save about 7%.

The bytes of the bulk path change direction more often than the votes, and add 4 to 5 ms in the model. Suppliers that keep a direction would give back 2 or 3, so we left those alone.
Forwarding on arrival was not built. Votes arrive about 2,600 times a second, and a turn costs about 250 µs.

## In the daemon

The schedules took turns every 2 s within one run, on a quiet 32-vCPU VM with `pace_us = 10000`. Each cell has three runs. [The patch](patches/wave.patch) has the switches and the models.

| | alternating | the wave |
|---|---|---|
| 12x4x4, 40 controllers, the peak: a relay's CPU, in thousandths of a core | 58.6, 57.8, 56.8 | **50.9, 51.6, 49.9** |
| ... p50 to the last node, ms | 110, 109, 110 | 124, 121, 127 |
| 20x4x4, 8 controllers, 600 orders a second: CPU | 27.7, 27.9, 25.8 | 24.5, 24.0, 22.0 |
| ... p50 | 136, 134, 134 | 157, 152, 147 |
| ... segments a second, the mean node | 573, 576, 574 | 367, 367, 370 |

The wave commits once in a period, which is 50 times a second in place of 33, and that is in these figures. On tmpfs the end of a commit seldom has to wait for a turn, so a real disk may give other waits.

Controllers and their neighbours stay out of the wave, since all nodes wait for them. A link carries at most 512 KiB for each write, so a node also leaves it while it takes a storm or supplies a neighbour that catches up.
The simulator has the wave's turns, but holds no link back, which to the protocol is only a slower link.

## What gained little

| | change of a relay's CPU, % |
|---|--:|
| [Light turns](patches/light-turns.patch): between two commits a relay only passes frames on, and decides nothing | -1.5, -2.6, -1.5 |
| ... and steps only the services that got a frame, and serves no client | -3.3, -4.2, -1.4 |
| huge pages for the heap | +1.3, +0.4, -0.6 |
| the same addresses in all daemons, by `setarch -R` | -7.2, -2.9, -1.6 |

The variants ran side by side on the relays of one cluster, the first two with 24 relays each and the others with six, on a busy host.
**We expected much from light turns,** since the profile looks like cold code, and the model gave deciding late a cost of only 2 ms. But the cost of a turn is in its packets and in receiving them.
The last row suggests that daemons on one core evict each other's branch predictions. It would help only where nodes share a machine, and would give up a defence, so we did not pursue it.

## Beside it

A node with one turn in a period ends one commit and begins the next in that turn. The standby thread took the second call for one of many, and left its alarm set.
On a real disk it then woke in vain 36 times in a second of `strace`. It now wakes once.

A relay also hashes an entry's publish ids while the body is still in the caches, and fetches a body at once before it walks it for a subscriber. The two walks had about 2 and 1.5% of the profile. Beside the old programs in one cluster on a busy host, the new ones took +0.9, -2.4, +0.3 and -2.4% of CPU, **which is within the noise.**
