# Controllers that flood

**The problem.** All sources shared one disk backlog, and in each step a node decides before it
stages. A node that was behind on a flood filled the backlog with it, and staged nothing for the
honest controller beside it. In the simulator, with commits of 100 to 200 ms, one honest message
waited 1.0 s, which was as long as the flood lasted. Nothing bounded a source's rate either, so one
controller could push every source's history out of the logs.

## Sharing the backlog

- **Equal fixed shares** give each of 40 sources one entry for each commit, which throttles a source
  that is alone.
- **A common pool and a reserve for each source** need room for 40 of the largest entries more.
- **Dynamic thresholds** (Choudhury and Hahne, 1998) are one comparison: a source may have twice
  what is free. We took this, and raised the backlog from 3 to 4.5 MiB so that a source alone keeps
  the 3 MiB that it had. The cache did not grow.

## The rate

Only the neighbours enforce it. Further out an entry is already decided, and holding it back would
only make a healthy node lag.

- If a neighbour pays only for what it stages, a controller that leaves out two neighbours in turn
  got 462 entries through where 320 were allowed. So it also pays for what it decides.
- It then pays for history too. Without a cap on debt, a neighbour that had been away for 6 s staged
  nothing for 4.8 s. The cap includes one whole entry, or at a low rate part of every large entry
  would be forgiven.

## What the others feel

`bench/flood.toml` against `bench/flood-calm.toml` at 7f3fe1d, with `--from-s 2`: 27 nodes on a
32-vCPU AMD EPYC VM, five alternating runs. The table has the others' p99 in ms, as the median and
the range. The flooders reached their limit in bytes, and about 700 of their 1,500 entries a second,
because signing slowed them and they then packed two messages into an entry.

| logs on | calm | flood | ratio |
|---|---|---|---|
| tmpfs | 16.5 (16.0 to 17.0) | 20.8 (19.9 to 21.3) | 1.26 |
| one shared disk | 42 (26 to 70) | 62 (52 to 101) | 1.46 |

The target is 2. It holds on tmpfs. **On the disk it is not settled**: two earlier sets of three
shorter runs gave 2.4 (58 against 24) and 2.7 (75 against 28). There the p99 is made by stalls of a
few tenths of a second, which calm runs have too, and whose cause we did not find. We guessed that
they were the flooders' first burst. But they come at any time, and with a burst of 50 ms the ratio
was still 1.9. The floor, which writes as many bytes, does not show them.

**With a tenth of the honest load the target is missed**: 16.1 against 6.0 ms on tmpfs, and 27.5
against 12.3 on the disk (three short runs each). The flood makes every node as busy as at the peak,
so it [rests 2 ms between turns](pacing.md), and the others get the peak's latency. With
`pace_us = 500` it was 7.5 against 5.9 ms on tmpfs, for 0.46 of a core in place of 0.29. We left the
default alone, since it is the same trade for any traffic.

## Measured again, with the neighbours' round of agreement

The same files at df76198, four runs of 8 s each. The last row is from another VM, shortly before 3820d3f, with 6 s runs,
three each.

| logs on | honest load | calm | flood | ratio |
|---|---|---|---|---|
| tmpfs | peak | 21.5 (21.4 to 23.0) | 26.6 (25.9 to 31.9) | 1.24 |
| one shared disk | peak | 45 (26 to 60) | 948 (296 to 5,143) | **21** |
| one shared disk | a third | 20.4 (20.0 to 22.4) | 49 (39 to 54) | **2.4** |

So the target holds on tmpfs, and is missed when 27 logs share one disk. The second row writes 1.6 GB/s to it.
On the other VM the same flood gave 61 ms (60 to 75), and 55 (43 to 79) before the round of agreement, so we
take those seconds for that VM's disk. Shares divide a disk's backlog, and cannot make the disk faster.

## The reasons behind the rate limits' numbers

- The debt is capped at 200 ms of the rate and one entry. So a neighbour that has just caught up on
  an hour of history is not shut out for an hour.

**The limit on entries does not limit bytes,** except that a stream which is pulled may stay at 65 MB a second. An entry holds only about 64 KiB of messages, so some cannot be packed any better. An entry is *full* if it comes to more than 64 KiB together with the one before it.
Full entries may come at one for each 32 KiB of `max_bytes_per_s`, if that is more than `max_entries_per_s`, and each then takes that much less from the same bucket. The controller and its neighbours count alike.
So a controller never sends more entries than the larger of those two numbers, and a compromised one gains at most two entries for each 64 KiB that it sends.

The least retention time is the least of these:

| limit | seconds | why |
|---|---|---|
| `retain_bytes` | (`retain_bytes` − 4 segments − 4.5 MiB) / (B + 12288 E) − 0.2 | Two segments are the open one and a spare, and trimming takes a whole one, which may have overrun by a commit. The fourth is room to [rewrite young entries](../docs/reference/log-format.md#retention). At worst an entry takes three commits, each padded to 4 KiB. |
| the index | 10,937,856 / E − 0.2 | It holds 11,200,000 entries, and trimming takes at most 262,144. |
| `retain_age_s` | `retain_age_s` | |

The formula leaves out that each new segment repeats the entries that are staged and undecided. A
hostile controller can make that 4.5 MiB for each segment, on its own neighbours only.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/rate-limits.md), which has the main rules.

### Rate limits

A compromised controller may send as much as it can sign, so its acceptors hold it to a rate. Set that in the inventory, and [push the change](../docs/guide/signing.md):

Bytes are those of whole entries, before compression, and a message counts as at least 1 KiB. [Large values](../docs/guide/large-values.md) get what the entries leave of the rate, and those that a node has missed get the rate over again.
The defaults, 220,000,000 bytes and 4,000 entries a second, let one controller send 3,000 messages of 64 KB a second. **They protect little, so set each controller's rate to what it needs.**
If the rates add up to more than a node can take, a controller that floods can outrun that node and use up its retention.

### At the neighbours (`broadcast/source_limiter`)

Each acceptor has a token bucket for bytes and one for entries, which hold 200 ms of the rate. It stages nothing while either is in debt.
It is charged for every entry that it stages or decides, so a controller gains nothing by leaving out each acceptor in turn.

### At the controller

An honest controller holds itself to 95% of its rate. At its limit on entries it packs more messages into each. At its limit on bytes [its publishers block](../docs/reference/client-protocol.md).
The limit on entries does not limit bytes: full entries may always come at one for each 32 KiB of `max_bytes_per_s`.

### The disk backlog (`log/backlog`)

At most 4.5 MiB wait for a node's disk. A source may have twice as much waiting as is still free, so two that flood still leave about 0.5 MiB to the others.

### The least retention time

`toruscast init` and `status` show how much history a log keeps if every controller sends at its full rate, and nothing compresses. With B the sum of all `max_bytes_per_s`, and E the sum of the limits on entries, full ones included, it is the least of these:

Forty controllers with the rates above and 100 GiB keep at least 600 s. With all the defaults that is only 0.5 s, although the same log holds minutes of real traffic. `toruscast check` says so while it is under a minute.
