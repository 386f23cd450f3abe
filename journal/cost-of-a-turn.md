# What a turn costs, and what did not make it cheaper

**The problem.** A plain relay took 0.31 core at the peak, against a roofline of 0.08. We aimed for 0.55 times that, and for half at 1,000 and at 100
messages a second. **The loop's side of that aim was missed.** This page has what we tried.

Commit 134de7e has each option behind a switch, and `bench/trial`, which made these figures. They are from a quiet 32-vCPU AMD EPYC VM, on loopback and tmpfs. The torus is 3x3x3 with eight
controllers in a corner, a liar and a paused node. Each figure is one run of 6 s. Two to four clusters ran at once on separate cores, and equal ones differed by up to 14%.
CPU is that of the seven plain relays, in thousandths of a core, and times are p50 / p99 in ms. That commit precedes the shorter commit round and the cheaper bookkeeping.

## The cost is the number of turns

| at the peak | wake-ups a second | CPU | latency |
|---|--:|--:|---|
| 0cfc4eb, three runs | 647 to 702 | 305 to 318 | 10.0 to 11.5 / 15.3 to 23.9 |
| turns of 0.7 ms | 1,025 | 382 | 12.8 / 24.7 |
| 1 ms, two runs | 861, 882 | 343, 346 | 11.5, 10.7 / 20.6 |
| 1.3 ms | 717 | 322 | 11.2 / 20.1 |
| 4 ms | 268 | 216 | 85 / 110 |

That is **210 µs a turn,** where we aimed for 90, and 0.16 core for the entries. The two clusters nearly filled the machine, which lengthened these waits.

A turn already made one `recv` and at most one `send` for each link. Frames were already read in place and encoded into their TLS record, and an entry was already copied once for the log.
In a profile at 1,000 messages a second, on a crowded host, TCP took 22% of a relay, sleeping and waking 15%, AES-GCM 4%, the log's system calls 5%, and the subscriber's 1%. No function of ours had 1%.
So we found no copy or call whose removal would gain more than the noise. What is left is the kernel's price for a packet and a wake-up, with cold caches.

## Each idea alone

| | CPU at 100 a second | its p50 | CPU at 21 a second | kept |
|---|--:|--:|--:|---|
| 0cfc4eb, which has no quorum | 59, 59 | 3.9, 4.0 | 16.4, 16.3 | |
| turns of 1 ms, with eight saved up | 66, 58 | 4.6, 4.2 | 18.8 | with 32 |
| 32 saved up; two; none | 69; 66; 63 | 4.3; 5.5; 6.4 | | |
| a rest of 0.3 ms after every turn | 72 | 4.5 | | no |
| a rest of 1 ms after a turn that decides | 62 | 4.8 | | no |
| one timerfd that is seldom set, in place of epoll's timeout | 59 | 4.3 | 19.3 | no |
| a ping for 32 entries in place of 4, and no probe for mere copies | 55 | 4.1 | 18.5 | no |
| link-time optimization (346 and 340 at the peak) | 57 | 4.0 | | no |
| [periodic work on a common beat](idle-nodes.md) | 60 | 4.4 | 17.0 | only when idle |

**We expected short rests to gather a lone entry's six copies, and they added wake-ups.** An entry wakes a node 5.5 times, at about 105 µs each. Its copies come too far apart
for a short rest to catch two, and the end of a rest is itself a wake-up.

Pings looked promising, since at 100 a second 1,150 of about 4,000 writes held only a ping or a pong. Fewer gained about 5%, and would make a node slower to learn that its links are slow.

Huge pages for the heap changed nothing in three simultaneous pairs on a crowded host. Deciding before the copies are passed on made p50 up to 0.7 ms worse, or no different, so they are still passed on first.
Phased turns [came later](phased-turns.md), with another pacer.

## The pacer

It had three feedback loops: the process's CPU time, the queueing in round trips, and how late it wakes. We first removed all three. With 27 nodes on four cores at 1,000 a second, that gave 48 / 126,
where 0cfc4eb had 24 / 45 and a fixed 2 ms had 29 / 59. So the lateness stays, but counts only beyond 167 µs. A machine with cores to spare now has turns of 1 ms in place of 1.3, which 25 hops need.
**That costs about 7% of a relay's CPU at the peak.** The pacer that we kept was not itself timed on a quiet machine.

The CPU time took a system call in each turn, and made a node under a medium load spend a quarter of a core however cheap its turns became. The queueing lengthened the
other controllers' waits in a storm on full links, from 41 / 65 to 79 / 141 in the simulator. It had [helped on machines joined by tunnels](round-trips.md), where a fixed `pace_us = 4000` did as well. We have not run those again.

## Why turns of 4 ms take 100 ms

With `--stages` at 0cfc4eb, 77 of the 96 ms of the slowest messages lay in one stage, `decided`: the node had its majority and lacked the bytes. The trees took 8 ms.
By reading, `LinkCredit` takes 3 ms beyond the least round trip for a queue, and two rests of 4 ms exceed that. A congested node then asks for only four shards, and beside a faulty tree it waits
for a timeout that is a multiple of the same round trip. We did not confirm this by changing the 3 ms. The pacer now stops at 3 ms in place of 4.
