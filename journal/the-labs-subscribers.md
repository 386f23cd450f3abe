# The lab's subscribers

**The problem.** On 8x8x6 a run said `ok`, although four nodes without a fault had given their subscribers gaps of 38,593 messages. And with `compare_deliveries` the lab decoded every message once for each node.
That took 0.75 of a machine's 8 cores in the runs on 4,096 nodes, and about twice that in a trial with Zstandard.

## The verdict

The rule against such gaps held only with `compare_deliveries` or `allow_skips`, and that run had neither. It now always holds.

The opposite mistake was there too. A node that had skipped past retention was called `wrong`, 2,762 times in one run, which could have hidden a real wrong answer.
A jump that the log itself records as a skip now makes its messages `missing`. Any other jump is still out of order.

## The lab starved itself

We found two causes, and both are in the lab. We did not repeat the run on 8x8x6, so we cannot rule out a third in the daemon.

- **One thread read up to 1,024 subscribers** when they took no data. On 384 nodes that is over a million deliveries a second. A thread now has 16.
- **Each daemon had a session of its own, and the whole lab had one.** Linux's `sched_autogroup` shares the cores out by session, so more threads would have gained little.

We noticed the second because making the check cheaper changed nothing. On 80 nodes and 10 overloaded cores, at the peak, in one run each:

| | the lab's cores |
|---|--:|
| at first | 0.40 |
| with each message decoded once | 0.41 |
| and the nodes in the lab's session | 0.80 |

One session has a price. The run as a whole then competes with other work as a single process would. In one run on a machine with a load of 120, the nodes waited for a core 91% of the time, and the run failed.
So the nodes join the lab's session only if there are more than two to a core and over 40,000 deliveries a second. A heavy run needs its cores to itself in any case.
Raising the session's own priority was the other way. It needs root, and would raise the caller's shell too.

## One decoding for each machine

The lab no longer goes through `client::Subscriber`, which makes strings of everything. It sends the same request over the same `Connection`, and takes a CRC-64 of each delivery's stored bytes, codec, size, topic, key and expiry.
The first delivery of a message on a machine is decoded by the client library, and is compared with what was sent after the run. A later one with the same CRC needs no more, and one with another CRC is decoded and compared at once.

We kept the CRC, and did not keep the first block for `memcmp`: a paused node would make the lab hold every block of the run. No liar of the lab aims at this CRC, and the logs are still compared byte by byte.

On 128 machines with Zstandard, the whole lab took 0.35 core on the median machine, and compared 369 million deliveries in 30 s. That is one run, on other machines than the earlier trials had.

To see that the check still bites, we made each of four relays flip one bit of one message on its way to the subscriber, at 1,500 orders a second. The run failed with four times `other_bytes`, among 122,000 deliveries.

## The watch of readiness

It asked every node for its whole status twice a second, which was about 4% of a daemon with 40 controllers. It now asks only for the state. In one profile with 10 controllers that had 0.5%.
