# Chasing the tail into the disk

**The problem.** With shards, pacing and RSA, p99 at peak was still 55 to 140 ms beside a floor of 14
to 30, and the pace made no difference to it. All figures here are single runs of 4 to 10 s on
32-vCPU VMs whose 48 nodes share one disk. They steered the work; [the results](past-results.md)
are what to quote.

**Wrong guess: rolling a segment.** A roll cost several syncs, and some node was always rolling. But
with segments too large to roll, p99 was 128 ms. ([log-speed.md](log-speed.md) took rolling off the
path anyway, since among 4,096 nodes somebody always is.)

**It was the bytes.** With the logs on tmpfs, p99 was 22 ms. The device counters showed the disk flat
out at 1.9 GB/s, and the floor itself rose to 56 ms at 1.18 times the rate. We wrote about that much
more than the floor, mostly because a controller's six neighbours wrote each entry twice. Now the
second write is a reference (a9c6386). Headers and signatures still add about 5%.

**And the pages.** A direct write from ordinary memory reaches the device as one piece for each
4 KiB. With 48 writers of 128 KiB, alternately:

| buffer | MB/s, four runs |
|---|---|
| scattered pages | 2,142, 2,149, 2,119, 2,131 |
| one huge page | 2,613, 2,675, 2,544, 2,621 |

So a busy log writes from a huge page, and so does the floor (d84530c).

**Catching up starved the rest.** While one node caught up at peak, the others' p99 was 760 to 890 ms.

| try | live p99, ms | catch-up, msg/s |
|---|---|---|
| as it was | 760 | 10,800 |
| never block the loop on a read (46d58b6); we were sure that this was it | 790 to 890 | 9,900 to 11,100 |
| the same on tmpfs: so it is the disk | 17 | 11,700 |
| ask for less while commits are slow | 1,270 | 8,800 |
| and turn off the kernel's read-ahead, which was 8 MiB and ignored all that | 420 | 7,100 |
| and probe only what has been asked for: each probe had started a read of one page | 55 | 7,300 |
| and give way a little less (1071273) | 50 | 11,500 |

The first row and one run of the second are a 10 s outage, measured over the whole run. The rest
are a 6 s outage, measured from the node's return.

**What is left.** An entry waits for two syncs in a row, the neighbours' and then the last node's,
where the floor waits for one. We looked for a way round on paper. Sending shards before they are
staged gains nothing, since the votes must still follow. Logging before the votes would make the log
hold what is not delivered. So on a disk that sets the figure, twice the floor is the least that this
design can do at the median.
