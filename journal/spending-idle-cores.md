# What idle cores can buy

**The problem.** On 128 machines the typical order needs 184 ms to reach half of them, against a limit of 40, while nearly half of the cores are idle. It waits for a seal, for a turn at each hop, and for a commit, and each of those waits saves CPU.

## The question, written before the hire

What does each of those waits save, on machines with tunnels, real disks and four nodes to a core, and which should be given up first? One machine has neither the tunnels nor 16 disks. 16 machines with `bench/fleet/orders-512.toml` have the same nodes to a machine as the full size, and a torus that counts as deep.

The first hire showed that the machines' wall clocks differ by up to 23 ms. A second is to tell whether [the wave](wave.md) at twice its speed beats alternating turns, with those clocks and with good ones.

## The outcome

**The pace stays as it was.** Every shorter wait cost CPU in about the same proportion, and at full size the quickest variant lengthened the tail. [The switches](patches/pace-switches.patch) are kept as a patch.

## On 16 machines

Each row is one run of 12 or 14 s, counted from second 5. The hypervisor took between one and five cores from the worst machine, and a different amount in each run, so differences of 10 ms or 0.01 core mean nothing. Times are in ms, for the typical order.

| | first node | half of the machines | the last | a relay's cores | most cores stolen |
|---|--:|--:|--:|--:|--:|
| **the first set** | | | | | |
| as shipped: turns of 10 ms, a commit in 30 ms, seals by 200 ms | 41, 53 | 120, 138 | 147, 230 | 0.091, 0.079 | 0.8, 3.5 |
| the end of a commit wakes the node | 50 | 125 | 4,460 | 0.084 | 1.7, and one disk took 78 MB/s of 205 |
| ... and a commit in every turn | 48 | 117 | 1,861 | 0.092 | 3.6 |
| seals by 50 ms | 35 | 124 | 368 | 0.095 | 4.1 |
| turns of 5 ms, and a commit in 15 | 44 | 97 | 3,549 | 0.103 | 4.0 |
| **the second set, with the clocks as they came** | | | | | |
| as shipped | 61 | 138 | 167 | 0.070 | 1.6 |
| the wave, with steps of 2.5 ms | 53 | 130 | 318 | 0.080 | 4.5 |
| turns of 5 ms | 52 | 112 | 158 | 0.091 | 1.9 |
| **the same, with the clocks set by one machine** | | | | | |
| as shipped | 52, 63 | 128, 158 | 164, 249 | 0.085, 0.082 | 1.1, 3.1 |
| the wave | 55 | 123 | 197 | 0.084 | 2.9 |
| ... with a commit in 20 ms that wakes the node | 48 | 107 | 169 | 0.088 | 2.4 |
| turns of 5 ms | 57 | 120 | 311 | 0.091 | 4.3 |
| the end of a commit wakes the node | 56 | 134 | 228 | 0.076 | 3.1 |
| ... and a commit in every turn | 60 | 133 | 269 | 0.080 | 3.5 |

**We expected the wave to win,** since it has the packets of 10 ms turns and the steps of 5 ms ones, and we expected good clocks to help it. Neither shows above the noise. Only turns of 5 ms gained in all three comparisons, so those went on to the full size.

## On 128 machines

These are two runs of 20 s with the site's messages as orders, one after the other on the same machines. About 60 of them had lost a core or more. In the second, a node went to 10 ms only once it waited 1 ms for a core.

| typical / slowest 1%, ms | [as shipped](../bench/fleet/reports/site-trial-orders.json) | [turns of 5 ms, and commits that wake](../bench/fleet/reports/site-trial-orders-5ms.json) |
|---|--:|--:|
| half of the machines had finished | 182 / 383 | **138** / 535 |
| the last had | **590** / 4,372 | 2,634 / 5,177 |
| the median machine's p99 | **370** | 524 |
| cores a node; idle cores of 8 | **0.075**; 3.3 | 0.087; 2.7 |
| a node's cores on the three slowest machines | 0.061 to 0.065 | 0.068 to 0.075 |

So 44 ms cost a sixth more CPU, and the starved machines paid too, although they keep long turns. One run each cannot show that the longer tail is the variant's doing. But a machine that falls behind now holds all publishers back, so we did not take the risk.

## Why 80 ms is out of reach on these machines

By the rows above, each 0.001 core buys about 3 ms from the turns and about 1 ms from the seals, and each halving buys half as much as the one before for twice the price.
80 ms needs turns of 2.5 ms and seals by 50 ms. By extrapolation that is about 0.14 core, so that 32 nodes and their kernel would need six of the eight cores, which a fifth of the machines do not have.
A hop between machines also takes 1 to 2 ms by itself, which is the whole step of such turns.

Passing each packet on as it arrives would need no clocks, and no more packets. We did not build it: by arithmetic its 500 further wake-ups a second cost more for each ms than turns of 5 ms do.

## A machine that is full

512 nodes on 32 cores have no idle core, and fall behind with state. Longer turns and rarer seals do not rescue them. These are single runs of 12 s with state, on two machines, and give the p99 to the last node in ms.

| | first machine | second machine |
|---|--:|--:|
| as shipped | 10,055, without readers | 9,431 |
| turns of up to 40 ms | 14,615, on a starved host | 6,592, with commits up to 80 ms apart |
| seals by 400 or 500 ms | 9,245 | 8,148, likewise |
| both | 6,007 | |
| turns of up to 80 ms, and commits up to 100 ms apart | 3,156 | |
| `pace_us = 10000`, so that the load does not begin on short turns | | 8,801 |

A node that waits tens of milliseconds for a core takes few turns anyway, and what is left is the price of the bytes and the messages. Turns of 80 ms would also make every node of a deep torus count as lagging, so they stay for nodes that are behind.
