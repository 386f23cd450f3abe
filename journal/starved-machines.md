# 1,024 nodes on 32 machines

**The problem.** [On 128 machines](peak-on-4096-nodes.md) the cores ran out at the peak, and at half of it we were far slower than 0cfc4eb without retention.
Back-pressure and [the pacer](phased-turns.md) were then changed, on the evidence of rigs and of one machine.

## The questions, written before the hires

They need a quarter of a core for each node, a deep torus, and real links and disks. One machine has that for 128 nodes at most. The smallest cluster that we expect to show the same faults is 32x8x4, which is 22 hops across, on 32 machines of 8 cores.

1. Does back-pressure still hold the busiest controller at 1,500 orders a second? Are we then as quick as 0cfc4eb without retention, on the same machines?
2. Does the peak hold, and what does a node spend its CPU on there?
3. Is the pacer's own interval now as good as a fixed 10 or 20 ms?
4. What does each of these gain by itself: gathering for longer or not at all, fewer commits, wider windows, another allocator, and the kernel's usual time slice?
5. Does the busiest controller recover beside dead nodes, and does a machine rejoin after a power cut now that there is a manifest?
