# Running the whole machine

**The problem.** Only the simulator had been to 4,096 nodes. The figures are in
`git show bca68e1:bench/SCALE.md`; this is how they were got.

## The lab on several machines

**One run, in two venues.** `run` and `host` play the same code. A host hears of other hosts'
controllers, enters that in its own ledger and health records, and the drain and the catch-up clock
then work unchanged.

**A start time on the command line** was the first idea. But a host must also know what its nodes are
owed, and when it may stop them, and the clocks needed an exchange anyway. So one datagram does all
four.

**Where a publisher's record lives.** A synced file would survive a power cut, but not a replaced
machine, and would compete for the disk under test. Seqs have no gaps, so the latest acknowledgement
stands for all before it, and that goes to every host. The last 50 ms are not covered.

**Keys in one file.** 4,096 configs that each list 40 keys are too much to copy for every run, and
they depend on the scenario. Each host writes its own.

## What went wrong

**The first test of an empty machine failed, and the test was wrong.** It wiped a plane of 3x3x3 with
a controller and four of its neighbours in it. The controller refused to resume, and nine nodes could
not get its history by majority: what the protocol says of five lost disks. It is now two tests: an
empty machine without a controller must end complete, and the first case must stall with nothing wrong.

**One machine at the default pace** held 7 msg/s of 20: a node that is idle enough never to be paced
wakes for every copy. With `pace_us` at 100 ms it holds 10 to 20.

**Stalls of 200 to 450 ms every second or two** showed on four VMs at peak. The first guess was the
roll of a segment, but the period was wrong, and a run after a pause had none (p99 17 ms against 328).
They came after the previous run's logs were removed. Checking those logs had filled the page cache,
and these VMs hand freed memory back to their host every two seconds. With the cache dropped during
each check, two runs of three were clean. A meter for a frozen machine saw nothing, because the cores
go on; it was replaced by `disk_stall_ms`.

**512 nodes missed their p99** with idle cores and quiet disks. A UDP probe beside the run showed the
network between VMs stalling for up to half a second. Compact blocks make this worse than it would be
on a real torus: one slow host is eight faults.

**27 nodes with large messages** held on one hire of VMs and built a backlog on another. Signing was
the first guess, but Ed25519, which signs faster, was worse (p99 256 and 203 ms against 60 and 45).
Added delay brought the backlog back. The lanes were the second guess, but twice the memory changed
nothing. [Later runs](windows.md) showed that it was the lanes after all.

**The lab undercounted what a paused node caught up on.** It first looked at the node after the
pause, when a quick one already had everything, and `scenario/pause` failed once for it. It now counts
during the fault.

## Pace, when nodes share cores

At 300 msg/s on 256 nodes, 64 to a machine: 2 ms took 6.6 of 8 cores for a p50 of 33 ms, 10 ms took
3.8 for 86, and 20 ms took 2.7 for 171. At 4,096 nodes 5 ms had nearly the p50 of 2 ms (107 against
102) and a better p99 (180 against 254), because at 2 ms the nodes queued for cores instead.
