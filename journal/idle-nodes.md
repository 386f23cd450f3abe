# An idle node wakes on a beat

**The problem.** The quorum doubled an idle relay's CPU. Sixteen sentinels, six neighbours' pings, its own pings and its links' tick each woke it once a second, each at another moment.
A wake-up with cold caches costs about 80 µs, whatever it brings.

These are single runs of commit 134de7e, on 3x3x8 with 40 controllers, on a quiet 32-vCPU AMD EPYC VM.

| | thousandths of a core | wake-ups a second |
|---|--:|--:|
| 0cfc4eb, which has no quorum | 1.4 | 15 |
| with the quorum | 3.1 | 38 |
| ... and one timerfd in place of epoll's timeout | 3.2 | 39 |
| ... and heartbeats, pings and ticks all at the start of a second | 1.7 | 14 |
| ... and that with the timerfd, fewer pings, and a rest of 0.3 ms after each turn | 2.1 | 23 |

**The beat is the wall clock's second,** read once at the start. Only the number of wake-ups depends on it, so a clock that is wrong or is set later does no harm. The other way, to hold
heartbeats back at each hop until more have come, needs no clock. We did not build it, since 25 such waits would age every answer.

**Only idle sentinels keep to it.** In the trial, busy ones did too. At 21 messages a second that saved a tenth of the CPU, but on 16x3x3 the p99 was 38 ms where 0cfc4eb had 14. We take the cause to be that every node
checked sixteen signatures at the same moment, on shared cores, though that run also had fewer pings. So a sentinel with news in two seconds running moves to a phase of its own, and comes back after three heartbeats.
Each move costs one statement, which comes early and never late, so no node's knowledge grows older than before. For the same reason the streams' tick of 200 ms is not aligned.

What we kept was timed only on a crowded host, in two rounds of three clusters at once. It took 1.9 and 2.0 thousandths of a core, for 22 and 21 wake-ups a second.
52be16f, which has the quorum and no beat, took 2.7 and 2.4, and 0cfc4eb took 1.3 and 1.4. In one round with the pings off the beat, there were 27 wake-ups.

On a deep torus the sentinels' heartbeats reach a node up to a few milliseconds apart, so it will gain less. We did not measure that.
