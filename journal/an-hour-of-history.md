# An hour of history, and the default retention

**The problem.** A log trimmed at 2,097,152 entries whatever `retain_bytes` said, to bound its index. That is under 12 minutes at 3,000 entries a second, and the guide promised an hour.
The default of 8 GiB was four minutes, so a slow reboot at the peak ended in a gap.

## The index

Slots were already paged out. What stayed in memory was 64 bytes for each run, and each source begins a run in each segment. An hour has some 80,000 runs, and a controller's bound on memory had 0.1 MiB to spare.

`log_history_bench FOLDER 60` writes 10.8 million tiny entries from 40 uneven sources into 1,637 small segments. So the counts are those of a real hour, and the bytes are not. One run each, on a crowded virtual machine:

| | minutes held | the open log's heap, MiB | planning a roll, ms | warm start, ms | cold starts, ms | warm read at random, µs |
|---|--:|--:|--:|--:|--:|--:|
| before | 11.6 | 1.27 | 0.48 | 109 | 366 to 575 | 78 |
| only raise the limit | 60 | 6.06 | 5.24 | 125 | 2,565 to 2,601 | 53 |
| **keep each run as a difference** | 60 | 1.23 | 0.15 | 100 | 363 to 385 | 49 |

The last two read the same bytes at a start, so their cold times differ by the host's load alone. A real start also scans its last two to four segments, which are 40 times larger than here.
Raising the limit would also have stopped the loop for 5 ms every two seconds, since a roll went through every run. It now passes over whole blocks of them.

Two options were not built. Reading old runs back from the segments' summaries needs no memory, but adds a second kind of page that may be missing or damaged.
Segments four times as large make fewer runs, but a start scans four times as much, and the smallest disk is four times as large.

A run takes 8 bytes, and one in 257 is kept whole. Whether a run fits is tested by decoding it again, so a number that is too large simply begins a new block. Nothing changed on disk.
Each source also keeps 384 slots that are in no page, where it kept 1,024, which takes 0.2 MiB off the bound. The table was measured with 512. A limit of 12 million entries was 19 KB over 64 MiB with a log of 120 GiB, so it is 11.2 million, or 62 minutes.

## The default

With headers and a block of padding each millisecond, the peak writes at most about 35 MB a second (computed). A node that returns reads the oldest entries first, so 15 minutes away need 30 GiB. The default is 40.

| option | |
|---|---|
| Just raise it | A log fills a smaller disk to within one segment. That may be the host's root disk, and `check` would warn on every such host. |
| Take at most half of the room | After an upgrade, a log on a well filled disk would drop history that it has today. Many logs on one disk leave less free than they can write in one round. |
| Always leave a fifth free | The same loss, down to four segments on a disk that is 80% full. |
| **8 GiB as before, and the rest as far as a fifth stays free** | No disk keeps less than before or gets a new warning, and the added part fills none past 80%. |

Two things had to follow. A controller sizes its back-pressure by its own log, so only the 8 GiB count there, or a large disk would outrun the small ones.
And only two surplus segments can wait for their unsettled entries to be rewritten. So when others take the room, the log shrinks by one segment a roll. The price is that a quiet log gives room back slowly.

Daemons that share a disk with less than 8 GiB for each can still fill it, as before. `toruscast-lab up` knows how many there are, and now divides the disk.

**Not measured:** a real outage of 15 minutes at the peak, which needs 30 GiB for each node. The tests run the policy on segments of the real sizes, without their bytes.
