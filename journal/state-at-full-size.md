# Routes and policy as state on 4,096 nodes

**The problem.** Every figure published for 0.4.0 sent routes and policy as plain orders, while the manual makes them state topics. Set up that way, a633326b collapsed at the peak.

## The starting point

A model that had not written the code made these runs. Each column is one run of `bench/fleet/orders-4096.toml` for 45 s, on the same 128 shared machines of 8 cores. A quarter of the messages were routes and policy, on 32 keys for each topic and controller.
The trial allowed 12 statements a second, saved values after 10 s, and had four changes to reading back, which were not tried one by one. No delivery was wrong.
Times are in ms, for the typical message and the slowest 1%. The limit is [the floor's](where-the-time-goes.md#how-it-was-counted) 40 ms to half of the machines.

| | as orders | as state | as state, the trial |
|---|--:|--:|--:|
| acknowledged | all | 93% | 88% |
| missing deliveries; nodes with gaps | 0; 0 | 3,717,137; 15 | 3,554,111; 31 |
| on the first node's disk | 69 / 264 | 251 / never | 101 / never |
| half of the machines had finished | **184** / 394 | **987** / never | **357** / never |
| 90% had | 217 / 435 | 3,278 / never | 868 / never |
| the last had | 453 / 1,252 | never | never |
| machines whose typical wait was over 1 s | 0 | 87 | 8 |
| nodes that left `ready` | 60 | 3,039 | 922 |
| cores a node | 0.078 | 0.147 | 0.114 |
| statements checked, millions | 4.7 | 46 | 16 |
| copies on spares, millions; nodes on spares | 16; 96 | 276; 3,660 | 168; 2,643 |
| signatures checked, millions | 0.7 | 4.5 | 2.6 |
| **the quickest 90% of the machines** | | | |
| cores of 8: nodes; lab; kernel and tunnels; stolen; idle | 2.5; 0.3; 1.0; 0.4; 3.8 | 4.8; 0.2; 1.3; 0.4; 1.4 | 3.7; 0.2; 1.1; 0.4; 2.6 |
| a node waits for a core, % | 9 | 47 | 23 |
| MB/s written; read back | 198; 0 | 217; **152** | 195; 13 |
| **the last machine** | | | |
| cores stolen; a write, ms | 4.5; 10 | 5.0; 21 | 5.6; 17 |

On one machine of 32 cores with logs on tmpfs, these were the medians of three alternating runs of 12 s, with the worst in brackets.

| nodes | as orders: p99, ms | cores a node | as state: p99, ms | cores a node |
|--:|--:|--:|--:|--:|
| 48 | 11.7 (17.2) | 0.35 | 25.5 (32.8) | 0.46 |
| 256 | 238 (295) | 0.077 | 1,161 (2,311) | 0.113 |
| 256, with 12 statements a second in place of 50 | | | 346 (1,330) | 0.105 |
| 512 | 2,101 (7,106) | 0.056 | 12,550 (12,826) | 0.057, which is all there is |

## The questions, written before the hires

One machine holds at most 512 nodes, with no disks, no tunnels and no stolen cores, and it has 14 hops where the full size has 24. So these need 128 machines. They are hired once 256 and 512 nodes on one machine carry the site's traffic whole.

1. With cheaper statements and tables, does the site's traffic hold on 4,096 nodes, and what does it cost beside the same messages as orders?
2. Where does the time go then, and why is the last machine last?
3. What do turns of 5 ms on machines with idle cores gain there, and what do they cost the starved machines? [16 machines](spending-idle-cores.md) could not tell, since half of their nodes are controllers' neighbours.
