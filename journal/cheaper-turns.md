# The floor of a turn, and five designs that did not lower it enough

**The problem.** At the default pace, half of a relay's CPU is its 800 turns, at about 155 µs and 15 system calls each. The goal of 25 ms on 0.1 core needs fewer or cheaper ones.

**The outcome.** Nothing here won by a tenth at the same wait, so the quick turn is as it was. **The kernel alone takes 60 to 70 µs a turn, which is 0.05 core,** and it charges for packets and not for calls.
With about as much again for the peak's bytes, 0.1 core is spent before any entry or commit. A site that needs less must take [long turns](long-turns.md).

[The patch](patches/cheaper-turns.patch) has all the code. The figures are from a 32-vCPU Zen 5 VM that was busy with compilers, on loopback and tmpfs. So compare the rows of a table, and take the absolute figures as high.

## The roofline

`bench/bare_turn.cc` in the patch has 27 processes sleep, read six links, and write 2.5 KB to each, 800 times a second. They do nothing else. These are three alternating runs.

| way | system calls | µs a turn |
|---|--:|---|
| only the sleep | 1 | 12, 13, 13 |
| **epoll, `recv` and `send`, as the daemon does** | 14 | 71, 71, 71 |
| ... with Reno in place of BBR | 14 | 71, 72, 71 |
| ... with `TCP_QUICKACK` turned off after each write | 20 | 80, 73, 73 |
| ... writing only three links in each turn | 8 | 55, 50, 55 |
| no epoll: read every link | 13 | 71, 60, 59 |
| io_uring: one submission for the reads, and one for the writes | 3 | 73, 60, 70 |
| one UDP socket, with `recvmmsg` and `sendmmsg` | 3 | 48, 54, 55 |

**We expected io_uring to win, and it saved nothing** over plain calls without epoll. A packet costs about 6 µs in TCP whoever submits it. So we did not build it into the daemon.
There were hardly any pure acknowledgements to save either: a turn that keeps its pace sends 6.0 segments, since each link carries data both ways.

A relay's profile at half of the peak agrees. Of its CPU, `send` has 19%, `recv` 8%, the sleep 9%, epoll 2.5%, the commit 9%, the subscriber 7% and TLS 5%. Deciding has 15%, and `malloc` and `free` have 3.5% in all, with no caller over 0.8%.
Idle streams were already left out by the `Agenda`, and a link with nothing queued was already not written. But under load every link has copies in every turn.

## In the daemon

The variants took turns every 250 ms within one run at 40% of the peak, each against the unchanged slots beside it. A figure is the median of 11 slots, with its standard error.

| 3x3x3, a plain relay with 0.16 core | change of CPU, % |
|---|--:|
| the links leave epoll while the node is paced, and are read directly | +1.9 ± 2.5 |
| a plain sleep in place of `ppoll`, where nothing is urgent | 0.0 ± 2.1 |
| the manifest, state and blobs are stepped, and chores sought, only in every eighth turn | -1.2 ± 1.6 |
| all three | -2.0 ± 1.7 |
| a commit in every other turn, which deep tori already have | -2.6 ± 1.5 |

## A wave

Fewer packets are what would help, so we looked for a schedule that writes each link half as often and keeps the time of a hop. Take x + y + z modulo 4 as a node's level, and a period of four steps.
A node writes to the level above at the step of its own level, and to the level below on a mirrored clock. At odd levels those two turns coincide. So a period has one and a half turns and six packets, where alternating turns have two and twelve.

A copy that keeps its direction still takes one step a hop, and one that reverses may lose two. Unlike [the sweeps](phased-turns.md#the-model), a step is long enough for a real hop.
The waits are that page's model of 16x16x16, as a p99 in ms. CPU was measured as above, on 4x4x2.

| schedule | turns; packets a second | hops of 0.15 ms | and clocks off by 0.1 ms | clocks that disagree | hops of 0.25 ms | change of CPU, % |
|---|---|--:|--:|--:|--:|--:|
| **alternating, 1.25 ms** | 800; 4,800 | 17.7 | 17.6 | 21.3 | 17.7 | |
| a wave of 2 ms | 750; 3,000 | 16.5 | 17.3 | 31.8 | 16.9 | -6.5 ± 0.9 |
| a wave of 2.5 ms | 600; 2,400 | 20.3 | 20.6 | 37.9 | 20.6 | -9.9 ± 1.8 |
| eight levels, in 3.2 ms | 547; 1,875 | 18.0 | 23.5 | 47.4 | 22.5 | not built |

**It works, and we did not keep it.** At the same wait it saves about 0.01 core. It needs sides that are multiples of four, and a site with bad clocks would wait half as long again, so it would also need a way to notice those.
It is the next thing to try on a real 16x16x16 with good clocks. On long turns the model gives it little: a wave of 20 ms took 190 ms, and alternating turns of 14 ms took 200, with as many wake-ups.

## Our own TLS records still earn their place

With `SSL_read` and `SSL_write` in place of [our records](tls-records.md), TLS had 18.7 and 18.5% of a relay's samples, against 5.8 and 5.3%. That was at the peak on 3x3, with two runs each.
So libssl would add about 16% to a relay. Part of that is the cipher, since OpenSSL 3.0 cannot use VAES. The process clock was too noisy on that host to confirm it.
