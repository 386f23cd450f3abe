# Timeouts that follow the round trip

**The problem.** The new data path had only run on one machine. With 128 nodes on eight VMs it fell seconds behind at the peak, even without faults. The `wire_ratio` was 1.5,
and there were millions of copies in spare trees. Round trips between those machines take 6 to 30 ms under load, so the timeouts for parity and spares
fired on jitter. An open spare carries an entry four and a half times more, which made every hop slower still.

The figures are single runs of 10 to 12 s on shared 8-core VMs, whose speed changes by the minute. We did not keep the reports of these trials. Times are p50 / p99 in ms.

## What mattered

We switched parts off, on one hire and without faults.

| | latency | `wire_ratio` | cores a node |
|---|---|--:|--:|
| as it was | 1,943 / 6,664 | 1.41 | 0.32 |
| no spares, parity after 200 ms, 64 MiB more for tallies | 82 / 386 | 1.12 | 0.27 |
| and rests of 4 ms, seals every 20 ms, commits every 8 | 66 / 431 | 1.11 | 0.21 |
| the usual rests, no spares, parity after 50 ms | 80 / 330 | 1.27 | 0.26 |
| the same, with spares | 126 / 593 | 1.52 | 0.28 |

So the spares did most of the harm. Longer rests made it *quicker*, presumably because the tunnel pays for each packet.

## Options

1. *Keep learning from the wait between the third vote and the fourth.* That is the only wait that two liars cannot stretch, and it is often zero on a jittery network.
   A compromised controller could stretch it too.
2. *Time every tree of every source,* and take the third latest. Not built: quiet sources give few samples.
3. *Ask the kernel for TCP's round trip.* Not built: it leaves out the wait for a core, and the simulator has no TCP.
4. *Ping the neighbours,* and take the third slowest link. We built this (cd8dc41). It replaced the estimate of option 1 with its three patches, and with it the controller's attack.

A request for parity may have to cross the torus and come back, so the timeouts are multiples of that time. With half of it for parity and twice it for the spares, latency ranged from 49 / 159 to 93 / 579,
with a ratio of 1.4 to 1.5. With 1.5 and 6 times, and rests that follow the queueing, it was 50 / 354 at a ratio of 1.13. We kept those.

**Rests.** We also tried resting longer by how late the process wakes. That gave 54 / 266 beside 59 / 499 for queueing, which is within the noise. But one busy machine wakes nearly as late (80 µs against 130), so
it would have slowed that case. A fixed 4 ms gave 51 / 379.

**Parity at lower rates.** At 1,500 msg/s full parity sent 160 MB/s from a machine, as much as 2,000 msg/s without it. It is now left out sooner where links queue. In the one undisturbed pair of runs on 1,024 nodes
that gave 126 / 280 and 112 MB/s, against 135 / 435.

**Timeouts without bounds** (65fbe4a, removed). Past the machines' capacity the spares still open, and the cluster falls further behind than 5244d55 does. Letting the timeouts grow cut the spare copies from 25 to 15 million
at the peak, with no better latency. At 2,000 msg/s one pair of runs favoured it, and three more did not. It would also make every outage cost more. This overload is not solved.
In the report `replaced-3000`, the three slowest machines have a `wire_ratio` of 2, so about half of what they receive is of no use. The next thing to try is that a node which is behind takes four shards and no spares.

## Wrong guesses

- **BBR.** CUBIC sent fewer packets again, and was no quicker.
- **The disks.** Logs in memory changed nothing.
- **A stall every two seconds** looked like one of our timers. It was the lab, [again](scale.md): checking the logs left 6.7 GB of page cache, the next run freed it, and the VM handed it back to its host bit by bit.
  A log that is opened for reading now drops its cache as it goes.
- **Choosing the best 64 of 84 machines.** The stolen time moved to others.

## The cost on one machine

These are medians of three runs that alternate with bca68e1, and the worst in brackets, on a 32-vCPU AMD EPYC VM with logs on tmpfs. The host was busy during our first run.

| | bca68e1 | 7396c81 |
|---|---|---|
| `peak.toml`: p99 | 15.3 (16.2) | 16.1 (28.3) |
| its slowest message; cores a node | 22.6; 0.41 | 35.6; 0.42 |
| `deep.toml`: p99; cores; `wire_ratio` | 127 (169); 0.28; 1.23 | 64 (89); 0.25; 1.09 |
| `storm.toml`: p99 | 434 (495) | 412 (427) |
| `storm-others.toml`: the others' p99 | 34 (89) | 34 (38) |
| `quiet.toml` for 4 s: slowest; cores | 29 (30); 0.0155 | 32 (40); 0.0169 |

A new fault now costs a longer first delay. In one run of `rack.toml` the phases with an outage had a p99 of 49 to 60 ms, where [they had 19 to 26](opening-spare-trees.md#the-cost).
We did not repeat the runs on capped links.
