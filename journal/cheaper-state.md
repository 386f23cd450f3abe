# What the tables cost a node

## The problem

With a quarter of the peak as state, 0.4.0 collapsed on 4,096 nodes. The statements were one cause. This page is about the other: each node hashed a path of a Merkle tree for every entry, also for one that held only orders, and wrote a synced file for every value that lasted two seconds. By then the log's cache had dropped that value, so it was read back first.

## The limit

A node must hash each value once, since the fingerprint covers that hash. 750 values a second of 2.4 kB, which is 10 kB compressed, take 0.0014 core at 1.27 GB/s. One copy and one lookup with cold caches bring that to about 0.003. The disk needs one write for each batch, and no read while no value is replaced.

## Checking the stamp

A table that was proven, and has since taken the very next entries, is the true one. Comparing it with each stamp can only show that the controller has lied. So `Table::is_proven()` stays exact and hashes when it is asked, and every answer to a reader still asks. The keeper asks after a gap, after an old entry, when the topics change, and once 48 leaves have changed, which bounds one check. The courier asks four tables a second, and a full status asks all.

The cost is that a node which nobody reads notices a false stamp later: within a second beside four controllers, and within ten beside forty. Sentinels still check every entry that they acknowledge.

The root is remembered, a stamp is decoded only if more than its fingerprint has changed, and a node of the tree that covers four rows or fewer keeps no children. In a table of 256 keys those children took more memory than the rows.

## Saving

| option | verdict |
|---|---|
| Save a value only when the log is about to trim it. | Not built. It suits a few busy keys. But with 256 keys a controller, most cold values outlive a log of 24 s, so the files remain. Each must also be read back, and a start must scan the whole log. |
| Guess from a key's past whether its value will last, and save only those early. | Not built. It would spare perhaps half of 0.9 MB/s, and each wrong guess is a read from the log, which reads ahead along the file. |
| Let the log carry values forward when it trims. | Not built. Each turn of the log would write the whole state again. |
| **Keep the copy that was made for the hash, and write many as one pack.** | Chosen. |

The copies are saved when they are a second or two old, as before, or once they come to 1 MiB. Fewer than eight values still get their own files, and so do those of over 31 KiB and those that name a large value. Below level 4 nothing changes.

**Removing a value from a pack** was the hard part. A start takes the newest value that it finds for each key, so a replaced one may stay. But when a key is deleted, every earlier value of it must be gone before the log trims the deletion. Rewriting the pack would cost a megabyte for a deletion, and a file of removals needs room on a full disk, and a checksum. So the pack's name has a bit for each value, and a removal is a rename. Names are brought up to date only when a key has gone, and at a start.

**Compaction** takes only packs that are over half empty, so it never writes more than it frees, and its failure stops nothing. Our first version began it once the removed values took more room than the others. On 4,096 nodes it then read every pack back whole, 39 MB/s on a machine of 32 nodes, and the machines with stalling disks were the tail. Now removed values may take seven times the room of the others, within 128 MiB, a quarter of the free room, and the 68 KiB that the manual gives each key. A pack is then nearly empty when its turn comes, and only the values that are left are read. So that a start need not read the rest either, a name is also brought up to date once most of its values have gone.

**Seven times was more than it needed.** On machines with 32 nodes, the packs filled the shared disk to 97%. Each node took a quarter of what was free, and together that leaves a ninth. So a fifth of the disk no longer counts as free, as for the log's default limit. We then measured the factor on a simulated disk, with the mix of `bench/site.toml`: 4,000 keys of 2.4 kB, which is 9.6 MB, and 600 changes a second, half of them on 128 keys. These are the second 150 s of one run each, and the CPU time is noisy.

| removed values may take | most on the disk, MB | writes, syncs and renames a second | read, kB/s | written, kB/s | CPU, ms/s |
|---|--:|--:|--:|--:|--:|
| 7 times the others | 74 | 13.5 | 17 | 1,027 | 3.9 |
| 5 | 56 | 12.9 | 30 | 1,038 | 4.1 |
| **3** | 38 | 12.3 | 84 | 1,092 | 3.7 |
| 2 | 28 | 11.4 | 176 | 1,184 | 4.0 |
| 1 | 19 | 13.0 | 465 | 1,473 | 4.6 |

Three halves the room for no more syncs, and for 6% more bytes of packs. It has not been run at full size.

**Lookups** were then the largest part, to our surprise: 26 µs a value, nearly all of it cache misses in trees. The saved values are now in a hash table, and an unsaved value carries its own hash and index. A table remembers where its busy rows lie. A subscriber no longer decodes each entry's stamp.

## Results

Sixteen nodes ran on three cores of a busy machine, with 12 controllers, turns of 10 ms, logs of 176 MiB on a real disk, and 3,000 messages a second. A quarter were state, on 9,600 keys, and half of those went to 96 busy keys. The figures are a relay's.

| three alternating runs of 13 s | files made a second | MB/s read back | MB/s written | cores |
|---|--:|--:|--:|--:|
| 0.4.0 | 178, 144, 211 | 1.5, 1.9, 3.2 | 7.4, 7.6, 7.6 | 0.141, 0.143, 0.142 |
| now | 1.2, 1.2, 1.1 | 0 | 7.3, 7.2, 7.2 | 0.068, 0.070, 0.074 |
| now, as orders | 0 | 0 | 6.3, 6.3, 6.3 | 0.062, 0.063, 0.057 |

The gain in cores includes the cheaper statements and turns. The lazy checks and the packs alone, without those, took one run from 0.138 to 0.100. The lookups then took it from 0.096 to 0.088. What the later, smaller steps gained was within the noise.

Those runs end before the first compaction. With half as many keys, one longer run of each version reached it. The first version read 1.0 MB/s and wrote 7.7, from second 25 to 45. The present one read 0.3 and wrote 8.3, and made or renamed 7 files a second, from second 115 to 145. Its p99 over the whole run was 729 ms against 134. Other work shared that disk, and we have not found out whether that explains the writes and the p99.

On nine nodes, one of which had a real disk, with values of 500 bytes, in one run each:

| | 10 keys, 0.4.0 | now | 100,000 keys, 0.4.0 | now |
|---|--:|--:|--:|--:|
| publishing them, s | 0.02 | 0.02 | 15.8 | 12.5 |
| until all are saved, s | under 3 | under 3 | 92 | under 16 |
| that node's CPU until then, s | 0.02 | 0.01 | 35.5 | 3.2 |
| files; MiB | 10; 0 | 1; 0 | 100,000; 391 | 222; 57 |
| one `publish`, ms | 17.1 | 16.2 | 15.7 | 17.6 |
| `get` by the command; by Python, ms | 10.9; 0.18 | 10.5; 0.18 | 10.2; 0.34 | 12.0; 0.34 |
| a snapshot by Python, ms | 8 | 8 | 7,195 | 4,564 |
| a start with a cold cache, s | 0.08 | 0.08 | 14.1 | 1.6 |
| peak memory of that start, MiB | 15 | 15 | 114 | 122 |

With [values of 32 KB on a slow disk](bugs/saving-state-stopped-a-node.md), on 27 nodes, the slow node was at worst 0.4 s late, and skipped nothing.

## What it costs

- While values are being replaced, packs may take twice the room of their values, and up to four times as long as the excess is within 128 MiB.
- A value may be written although it is replaced within the second. That is at most 8 MiB a second, and only while the copies of distinct keys pass 1 MiB.
- Values on their way to the disk may take 6 MiB of memory in place of 2.
- Damage to a pack's index loses up to 512 values at the next start, which the node then fetches from its neighbours.

## What stands in the way

State still adds 0.005 to 0.017 core in the runs above, and added up to 0.019 in single profiles while the machine was busier. That is two to six times the limit, and 0.9 MB/s is still written twice. Hashing is 0.002 of it. The rest is spread over cache misses, of which no one place has more than 0.002: finding a leaf's rows, the trees of rows, seqs and unsaved values, and the allocator. Each turn brings about eight values, for tables that have left the cache since the last one.
