# The payload: six copies, shards, or one path

**The problem.** The baseline (d90e902) sends every entry whole down all six trees. At three tenths
of the peak it already took 0.35 core a node and 5.6 bytes on the wire for each byte delivered, and
at the peak it fell seconds behind.

The trees can vote on a 32-byte digest instead, and the payload can travel some other way. Either
way four trees still decide every delivery. We built two.

- **Shards** (fbc222b). Reed-Solomon, four of six, one shard a tree. The four trees that agree also
  rebuild the entry. No timers, and nothing to ask for.
- **One path** (c88ebdc). One tree, in rotation, carries the whole entry. A node that has a majority
  and no payload after 6 ms pulls it from a neighbour, and at once if that path failed last time.

**Measured**, 59c9fe7 against c88ebdc, alternately, three runs each, on a 32-vCPU AMD EPYC VM. The
rates are what its one disk can take for 48 logs, so that the disk does not hide the difference.

    toruscast-lab run bench/peak.toml --dir D --duration-s 4.5 --from-s 2 --mean-kb 10 --rate-scale 0.5

p99 to the last node in ms, median (worst). "Two faults" is `peak.toml`, and "calm" is `calm.toml`.

| mean size, msg/s | shards, calm | one path, calm | shards, two faults | one path, two faults |
|---|---|---|---|---|
| 2 KB, 1,500 | 22.1 (22.4) | 22.5 (23.7) | **22.4** (22.5) | 39.4 (39.5) |
| 10 KB, 1,500 | 36.4 (41.4) | 30.6 (32.0) | **31.5** (36.5) | 44.4 (48.3) |
| 33 KB, 450 | 27.5 (34.7) | 30.0 (41.5) | **27.9** (32.3) | 43.6 (47.3) |
| 64 KB, 225 | 30.6 (37.4) | 35.2 (41.0) | **31.8** (35.2) | 43.8 (46.9) |

With two faults, medians:

| mean size | cores, shards | cores, one path | wire, shards | wire, one path |
|---|---|---|---|---|
| 2 KB | 0.275 | 0.271 | 1.99 | 1.57 |
| 10 KB | 0.344 | 0.318 | 1.59 | 1.23 |
| 33 KB | 0.236 | 0.228 | 1.53 | 1.18 |
| 64 KB | 0.186 | 0.186 | 1.49 | 1.17 |

**We kept shards.** Two faults do not move their tail, and they move one path's by a quarter to three
quarters. We had expected one path's fewer bytes to save about a sixth of the CPU. It saved 0 to 8%:
turns and entries cost more than bytes do ([pacing.md](pacing.md)). One path would be the better
choice where the network is the limit. We tried only the one timer for it.

**No hash for each shard.** A liar can vote for the true digest and alter its shard. Six shard hashes
in every copy would catch that at once, but add about a tenth to the wire and a third to the
hashing (reckoned, not built). Instead a node tries sets of four until one hashes right, and tries
last a tree that was false the time before. With no liar that is one try.

**Not built: parity on demand.** Four trees carry shards, and the other two only vote until a child
asks them for more. It would save the same bytes as one path, which bought little, and bring its
timer back.

**A slip that the profile found.** `std::ranges::copy` of const bytes is a byte-by-byte loop in
GCC 12, and took 4% of a node in the log alone. It was mended before the baseline was tagged.
