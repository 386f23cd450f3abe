# Spares that are opened in vain

**The problem.** When 4,096 nodes on starved machines got late, the spare trees carried 276 million copies in 45 s, against 16 million in a run that held. Every source has a timer for each port, so a node has 240, and each had to learn of the lateness by firing.

**The decision.** A node remembers one figure for all sources (`SpareBackoff`). If it opened the spares for a true copy, and the source's own trees then decided that entry, no timer of the bulk path fires before twice that wait. The figure is at most 2 s, and halves in 8 s. Probes also keep half a second apart after such an opening.
It never exceeds the usual timeout, which is 400 ms unless most of the node's own links are slow. So a slow or lying controller can do no more than that to the other sources. A liar cannot raise it with an invented copy, since only the decided digest counts.
On the bulk path a spare's window is also no longer repeated at each tick, and no spare's window causes a review of the stream.

## The stand-in

`tests/lateness/hosted_torus.h` puts the simulator's nodes on hosts of 16, with four cores and the daemon's pacer. A hypervisor takes all cores of a host in bursts of 30 ms on average. *Noise* takes 25 to 55% from a fifth of the hosts, and *overload* takes about 72% from all. [A patch](patches/lateness-stand-in.patch) has the driver and the switches.
On 16x8x4 with noise, the typical wait was 160 ms and the p99 385, much as at full size.

It showed what the spares are worth. In an overload they brought 2.3 copies and 2 windows for each entry, and decided 4 entries in 1,000. With no spares at all, the median wait was 545 ms in place of 660. With noise they changed nothing. Beside one very slow host they cut the healthy nodes' longest wait from 1,250 to 465 ms, for 0.01 copy an entry.

## What each option gains

These are single runs on 12x6x4 with eight sources, in spare copies for each delivered entry. An entry takes 5.6 copies in its own trees.

| | noise | the first 4 s of an overload | the next 4 s |
|---|--:|--:|--:|
| before | 0.67 | 1.46 | 0.43 |
| no windows at ticks | 0.59, and 0.37 fewer windows | 1.53 | 0.38 |
| a timer that fired in vain goes back to the usual timeout | 0.55 | 1.14 | 0.54 |
| ... or learns the whole wait | 0.65 | 1.35 | 0.38 |
| no second request while the first is open | 0.64 | 1.43 | 0.39 |
| a node that overslept its deadline waits on | 0.56 | 1.25 | 0.38 |
| it waits four of its present round trips | 0.60 | 0.81 | 0.27 |
| a ration of vain openings for the node | 0.36 | 0.35 | 0.23 |
| **one timeout for the node,** in a second set, where the first row was 0.46, 1.49 and 0.32 | 0.17 | 0.26 | 0.09 |

Nothing that stayed within one timer helped. The last row has the first change too.
**The present round trips were built and taken out.** They were meant to tell a node that is itself late. But a node beside a failing machine has slow links too, and `FailingMachine` and `MachineOutage` both failed.

With 20 sources on 16x8x4, one run each:

| | spare copies | all frames | CPU µs | p50 / p99 ms |
|---|--:|--:|--:|--:|
| noise | 0.44; **0.06** | 21.3; **20.3** | 461; **453** | 150 / 405; **145 / 410** |
| the first 4 s of an overload | 1.77; **0.23** | 24.6; **20.2** | 474; **434** | 550 / 1,035; **510 / 945** |
| the next 4 s | 0.44; **0.07** | 21.0; **20.2** | 455; **446** | 580 / 1,030; **555 / 1,010** |
| the first 1.5 s after a plane is paused amid noise | 2.47; **1.77** | 23.8; **21.4** | 488; **470** | 175 / 700; **175 / 750** |

So an entry now takes no more frames in an overload than with noise. On 4,096 nodes the spares then carried 64 to 93 copies a second to each node, where the collapse had 1,500. Those runs had other changes and other machines, and did not collapse. The earlier run that held had 87.

## The cost

An outage that begins amid lateness is found later, by up to the usual timeout. The p99 of its first 1.5 s rose from 700 to 750 ms above, and from 460 to 535 on the smaller torus. On a calm torus it was 355 and 365 ms.
`bench/rack.toml` on eight starved cores had a p99 of 725 and 508 ms before, and 717 and 499 after, with 30% fewer spare copies. That says nothing of a quiet machine, where the nodes are not on the bulk path and the timeouts are as before.

## What else we looked at

- **Signatures are a small part.** The collapse checked 24 entries a second on each node, or about 1% of its CPU. A slow host in the simulator caused under 0.01 check an entry, since a later seal covers the earlier ones. A dead plane caused 0.1 to 0.2. By arithmetic a third tree of MACs would cost more in frames than it saved.
- **Bytes do not come twice.** A node took 0.98 to 1.02 pieces for each entry in every case, and pulled none.
- **Ticks send 8 of the 17 frames that come with an entry, but take little CPU.** With four times the interval, a plain relay among 84 daemons took 0 and 2% less for each hashed byte, in two pairs of runs. We left them, since [stale windows cause stalls](bugs/stalls-on-the-way-to-the-bulk-path.md).
- **We guessed that late bursts of state count as lone changes,** and are stated to all nodes. A trace of the sentinels showed only the first six.

## A node that is behind is no cheaper than before

Twelve real daemons that got 30 to 47% of their CPU time spent 0.49 to 0.61 of the calm figure on a MB. `bench/catch-up` gave 0.65. The target is a third.
In the profile of the run at 0.61, hashing, decrypting, copying and writing the bytes took about a third, which is 0.2 of the calm figure. The rest of the kernel took 16%, the sentinels' statements 17%, and all of the broadcast's own code about 17%. So the target needs most of those three to go, and no rule for the trees can meet it.
Wider strides save less than we thought. A simulated host that was 1.3 s behind still took five votes for each entry, since its light streams keep drawing level, and each narrowing has the votes sent again.
