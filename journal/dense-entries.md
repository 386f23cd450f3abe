# Fewer, denser entries

Each entry costs every node six votes, a tally, a record and a row of the index, whatever its size. A starved 16x16x16 sealed about 1,000 of them a second, and collapsed at the peak.
Two things kept entries many. They were filled by their size before compression, so a full one held only 20 KB. And seals came every 54 ms where a message takes 300 to cross the torus.

## What each change gains

This is the peak of real orders on 3x3x3 with eight controllers and `pace_us = 10000`. The variants took turns, three runs of 6 s each, with [these switches](patches/lz4-hc.patch).
Builds were using the same cores, so the table gives the range beside each median. On this small torus the old seals came every 15 ms. Every delivery was checked.

| | a relay, cores | the busiest controller | `log_ratio` | p50 to the last node, ms |
|---|--:|--:|--:|--:|
| before | 0.081 (0.078 to 0.084) | 0.236 | 0.336 | 59 |
| only filling by stored size | 0.078 (0.077 to 0.080) | 0.237 | 0.335 | 48 |
| only seals every 100 ms | 0.067 (0.063 to 0.076) | 0.183 | 0.327 | 74 |
| only [Zstandard](compression.md#zstandard-after-all) | 0.069 (0.063 to 0.077) | 0.262 | 0.226 | 54 |
| filling and seals | 0.056 (0.053 to 0.058) | 0.155 | 0.318 | 74 |
| all three | 0.057 (0.046 to 0.061) | 0.195 | 0.206 | 82 |

Filling gains next to nothing alone, since frequent seals close an entry before it is full. With 40 controllers on 4x4x5, all three left about 440 entries a second.

## Bounds

An entry still has at most 68 KiB and 68 messages, so no bound on memory has changed, and no loop over an entry has grown. It may stand for 512 KiB, which is what a subscriber may have to decode.
Rates count that full size. A controller charges an entry only when it closes it, so it puts at most 20 ms of its rate into one, and a controller with a low rate packs as before.

No mark says that an entry is dense. Decoding notes whether level 2 would have refused it, and the validator judges that by the level of the version that the entry names.

## Seals

From turns of 10 ms on, a busy controller seals every 100 ms, on any torus. That adds 50 ms to the median wait. Seals every 50 ms would save half of that, and by arithmetic bring about 300 more entries a second.
We tried to time the two on 80 nodes, but the machine was so short of cores that the runs say nothing.

A publisher that waits for its answer should not also wait for that spacing. But nearly every publisher awaits answers, so the entry's mark `kAwaited` cannot be the sign: all seals would be hurried.
The sign is that the client has no other publish unanswered. One that pipelines is in that state at most once in each round trip of the torus.
A thousand commands with one publish each would still hurry every seal, so hurried seals have an allowance of their own, and can at most double the number.
In one run beside a pipelined load on the same torus, a lone publisher was answered in 73 ms at the median, and the pipelined ones in 100.

## Relays parse a body once

The plan was a mark in the header for "only plain orders", which acceptors would check, so that relays need not open the body. A relay's profile showed where parsing went:
about 2.5% of its time, because up to seven parts each walked the messages to look at their topics or sizes. So `Entry::decode` now notes the first four distinct topics, the sum of the sizes,
and whether there are deletions or ids, and those parts ask it. One more walk hashes the publish ids, if there are any. None of it allocates.
On 4,096 nodes `read_stored` then had 0.7% of a daemon's time, with the subscriber's share.

We did not build the mark. It could gain little more than that, and it has a price: the header would need the chain of ids and the sizes as well, and a body that no relay had parsed could reach 4,096 logs
once the fault budget is exceeded. Every reader would then need a rule for a malformed one.
