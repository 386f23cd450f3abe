# Every commit is one write and one sync

**The problem.** Our main figure waits for the last of many disks. Going on to a new segment ran
inside a commit, and nodes do it at different moments, so some node nearly always was. A
controller's neighbour also wrote each of that controller's entries twice, staged and then decided.

**Rolling.** We weighed these on paper, and built only the last.

- Begin in a spare, and rename it afterwards. Until then delivered entries sit in a file that
  nothing names, and its loss goes unseen.
- Name a blank file ahead. A segment that has lost both headers then looks blank, also unseen.
- Name a file ahead that has a synced header, and send the opening with the first group. Both losses
  still show. Recovery has one new question, whether the last file's opening is whole, and the
  trim waits for a later group, so that a "no" always has the old segments to go back to.

The price: losing a prepared file counts as damage though it held nothing, and a header's sector is
written twice. A node prepares no file and starts no thread until a segment is half full or old. A
growing log still allocates as it commits: writing zeros ahead would double the bytes.

**Counted** on the committing thread, with `strace -c build/bin/log_bench NEW_DIRECTORY 64 64`:
6,000 commits of 60 KB that trim and recycle, less the calls of the start.

| | before (44 rolls) | after |
|---|---|---|
| synchronous writes | 6,044 | 6,000 |
| directory syncs | 44 | 0 |
| renames | 126 | 0 |
| serial syncs in a commit that rolls | 3 | 1 |

**References.** Deciding a staged entry now writes 32 bytes. For a 10 KB message that is committed
alone, the simulated disk counts one block, where the entry takes three. In a shared commit it is
the 32 bytes. A reference stays within its segment: an opening stages everything again anyway.

**Timed** with `build/bin/log_bench NEW_DIRECTORY SPARE_MIB RETAIN_MIB`, in ms, the range of three
alternating runs. One log, ext4, on a virtual disk and a machine that other work overloaded.
"Buffered" is the old code with `O_DIRECT | O_DSYNC` patched out, so that it calls `fdatasync`.

| | | p50 | p99 | max |
|---|---|---|---|---|
| growing (0 0) | before | 0.26 to 0.27 | 0.73 to 2.75 | 12 to 36 |
| | after | 0.20 to 0.66 | 0.46 to 84 | 7 to 2,162 |
| | buffered | 0.26 to 0.55 | 1.20 to 34 | 27 to 601 |
| into spares (448 0) | before | 0.16 to 0.18 | 0.62 to 0.76 | 3.2 to 6.1 |
| | after | 0.12 to 0.15 | 0.18 to 0.68 | 0.6 to 26 |
| | buffered | 0.15 to 0.20 | 0.29 to 0.81 | 0.9 to 21 |
| recycling (64 64) | before | 0.12 to 0.17 | 0.49 to 0.75 | 2.3 to 6.6 |
| | after | 0.12 to 0.17 | 0.34 to 0.77 | 2.5 to 20 |

Overwriting beats appending at the median. The rest is within the noise: these timings show no gain
from the change, nor one of direct over buffered writes. A sync takes 0.15 ms here, so two more in
one commit of 136 do not show. The case for the change is the count, on a disk where one takes 3 to
10 ms.

**Do the tests bite?** Six faults were put in, one at a time, and the log's tests caught each: a trim
before the later group; no sync of a prepared header; none of its name; a start that syncs only the
last file; a torn opening taken as whole; a reference whose offset is not checked.
