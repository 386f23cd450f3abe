# Holding the peak on 4,096 nodes

**The problem.** [On 128 machines](peak-on-4096-nodes.md) the cores ran out at the peak. [On 32](starved-machines.md) it held, but the busiest controller waited for 3 to 5 s as the load began,
and a node that lacked cores did not lengthen its turns.

## The questions, written before the hires

They need a quarter of a core for each node, a deep torus, and real links and disks. One machine has that for 128 nodes at most.

32 machines of 8 cores, with 1,024 nodes, are to choose the defaults:

1. Is the pacer's own interval now as good as a fixed 5 or 10 ms, in CPU and in the wait?
2. Is the busiest controller still held back as the load begins, or later?
3. What does each of these gain by itself: gathering for longer or shorter, wider lanes, and the kernel's usual time slice?
4. Do healthy nodes stay `ready` at the peak while a machine is off, paused or slow?

A second hire of 32 asks whether the pacer that the first one led to is as good as a fixed 10 ms, and what a rate over two rounds gains. It also has question 4.

128 machines are to show what only that size can, since a tenth of them are starved at any time:

5. Do 4,096 nodes hold the peak for 60 s, three times? What does 0cfc4eb take on the same machines?
6. Which is the highest rate that holds, for real orders and for random bytes? Is a burst taken at once?
7. What do machines that fail cost the healthy nodes at the peak, and how soon is service back after a power cut of all?

## Back-pressure, in a rig

The rig has the busiest controller's logic alone, at 7.5 MB/s, with logs of 176 MiB and orders that compress to a third. Each round of reports varies by 30%, and one takes twice as long.
The figures are the longest wait of a message in s as the load begins / after that slow round, and then for how many of 30 s there was a backlog. It is one run of each.

| | rounds of 300 ms | 500 ms | 800 ms |
|---|---|---|---|
| before | 0.42 / 0, 0.9 | 1.04 / 0, 2.0 | 2.31 / 1.94, 12.1 |
| A: count room in the logs at the compressed size | 0.03 / 0, 0 | 0.46 / 0.19, 0.6 | 0.98 / 0.74, 5.1 |
| B: keep the trials after a wait that no lagging node caused | 0.40 / 0, 0.7 | 0.84 / 0.60, 2.6 | 2.01 / 1.54, 12.0 |
| C: call at least every 400 ms | 0.42 / 0, 0.9 | 1.04 / 0, 2.0 | 2.31 / 0.94, 16.1 |
| A and C | 0.03 / 0, 0 | 0.46 / 0, 1.2 | 0.96 / 0.94, 14.3 |
| **all three** | 0.03 / 0, 0 | 0.46 / 0, 0.5 | 0.78 / 0, 1.6 |

**A larger first allowance would end the wait, and we did not take it.** A controller may send one share of the logs before any report has come. An eighth of the history would be enough for the busiest.
But where slow cables join quick racks, 40 controllers that burst together do not hear of each other in time, and would send five times what the logs hold. What is left of the wait is the price of that safety: two rounds, less the time that one share lasts.

**An average ratio of compression would not have been safe either.** Room that was earned with zeros could be spent on random bytes. So only the bytes saved since the pace-setter's last report count.

B at first kept the trials after a wait for a slow minority too. A trial then fell into each measurement of the capacity, which came out far too low, and two liars took 72% of one controller's rate. An existing test caught that.
