# A sentinel's word outlasted its disk

## The problem

A node added up statements of any age. A sentinel could state an entry, lose its disk, and end its doubt on the word of a quorum that did not have the entry yet. Its old statement still counted.
With ten sentinels reimaged in turn, an entry settled while one sentinel had it, and another node was fresh without it. So `get` could deny a key whose publish had been acknowledged, and one more lost disk could lose it.
A reader of the code suspected this, and the four tests of `tests/quorum/lost_disk_test.cc` all failed.

## Options

| | verdict |
|---|---|
| Forget a sentinel's position when it reports a lost disk | Needed, but not enough. A liar or a partition can keep that report from the node that counts, or replay the old statement after that node's restart. |
| Each statement names the run of every other sentinel, and only statements that agree are added up (the crash vectors of diskless recovery) | It needs no clock. But each sentinel must keep the vector on disk, a liar that keeps restarting makes the honest statements disagree, and a disk that is rolled back is not covered. Not built. |
| A second round, in which the sentinels confirm the first | It doubles the latency of every state publish. Not built. |
| **A lease.** A statement counts for 2.5 s after it last stood, and a doubt ends only on statements made at least 2.5 s after the loss | Chosen. Statements are dated already, so it adds no frame and no byte. |

## Why the lease is enough

Say an entry settles at time T. Each of its 11 sentinels held it after T - 2.5 s. One that has lost it since is in doubt until eight sound sentinels have confirmed its log after T.
Take the first to end its doubt. At most five of its eight are outside the 11, and at most two lie. So one holds the entry and has said so, and the doubt cannot end without it.
This assumes what freshness does, that monotonic clocks differ in rate by less than 0.05%.

## What went wrong on the way

- **Doubts piled up.** A sentinel in doubt was `ready`, which had not mattered while a doubt took milliseconds. A test that reimages the next node once the last is ready now left too few sound sentinels, for good. A sentinel in doubt is no longer `ready`.
- **A node that had just started leapt where it used to skip,** because it had heard the sentinels and not yet dated them. It now waits up to a second for that.

## What it costs

A reimaged sentinel is `ready` no sooner than 2.5 s after its start. A node whose round trips to the sentinels take over 2.5 s learns of nothing settled until they are quicker. It was not `ready` before, either,
but as a controller it could end its restart, and now it waits or must be forced. We saw that on 32x4x4 with `pace_us = 100000`, where most dates were 2 to 6 s old.
