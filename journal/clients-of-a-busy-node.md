# Clients of a busy node

This decision still stands.

## The problem

A review of a9480c5 found four ways in which a node failed its own clients with no fault anywhere.

- A turn of the loop fed a subscriber 256 KiB, while a busy turn delivers 3 MiB. A subscriber that read at once fell seconds
  behind, until retention took messages from it. A message counted at its full size even if it was filtered out or sent without its data.
- Every waiting publish was read into a buffer of 68 KiB, and all buffers shared 4 MiB. So with more than about 60 publishers of tables, the daemon
  disconnected them. Publishers took turns by messages, so a 200-byte order waited for a table from each of the others.
- The 257th client was turned away once all others had made a request, even if it was `toruscast check`.
- Clients could take every descriptor, and the daemon then stopped because it could not open its next segment.

## What was chosen

**Bytes stay in the kernel.** The daemon reads 512 bytes ahead, which tells it the size of a request, and reads the rest when its turn comes.
It makes a reply only when `SIOCOUTQ` says that the socket will take it. So a blocked publisher and a stalled subscriber hold no buffer, the shared buffers
shrank from 4 MiB to 1.5, and the saving pays for 1,024 connections, whose fixed parts are now inside [the bound](../docs/design/memory.md).

Waiting until a request is whole in the socket would need no shared buffers at all, but it can deadlock: Linux wakes a blocked writer only when its
socket is down to a quarter, and a client may have a socket that is smaller than a request. So unfinished requests are still read, into a part of the buffers.

**Publishers share by weighted fair queueing.** Three simpler orders were ruled out on paper. With deficit round robin or self-clocked fair queueing, a hundred tables
that arrive together also become due together, and an order that comes just then waits for all of them. Start-time fair queueing lets only the first order pass.

The first version had a bug that a cluster test showed now and then on overloaded cores: about 40 tables passed 50 small messages, where 10 should. When a client was slow to finish a request,
virtual time passed it by, and serving it then moved time on a second time. The lag was never made up. Our first guess, a stale flag that said the socket had nothing to read, was a real
flaw but not the cause. Time now stands still for a request that is already late.

**Subscribers get four times what was delivered,** counted by the work that each costs, and a large commit is sent before the next turn can push it out of the log's cache.
The first ranking put whoever was last up to date first. It failed beside 20 other live subscribers: the oldest one missed one turn, lost its place to four greedy ones, and
stayed behind, with a p99 of 769 ms. Now all that were up to date within a second rank by the age of their connection, and the same run gave 98 ms.

**A socket has to hold a commit.** On overloaded cores the subscriber does not run while the daemon writes. We first only widened the socket to 4 MiB, which worked on
our machine because its `net.core.wmem_max` is 4 MiB. With the request capped at Debian 12's default, by a preloaded `setsockopt`, it did not:

| `bench/clients lag`, two runs each | p99, ms | missed |
|---|--:|--:|
| a wide socket | 70, 47 | 0 |
| a narrow one | 3,001, 2,310 | 26, 0 |
| ... and the daemon may sleep up to 4 ms for each MB delivered | 41, 47 | 0 |
| ... up to 2 ms, which was chosen | 89, 82 | 0 |

The shorter sleep was chosen because it is the time that copying for four subscribers may take anyway. It happens only after a commit of over 512 KiB. The last row
was measured while the machine was busiest, so the choice deserves another look on an idle one. A thread for subscribers would avoid the sleep, but the log is not safe to read from one.

**A newcomer always gets a connection.** Any finite number of descriptors forces a choice between keeping every publisher and letting `check` in, because a caller has to be accepted before it can say
what it wants. We chose `check`. A publisher is closed only while more than 768 are connected and all 1,024 connections are in use. [The rules](../docs/reference/client-protocol.md#limits) say who goes first.

**A limit on entries still limits bytes.** At 2 entries a second a controller sent 125 KB a second although it was allowed 2 MB, and docs/guide/rate-limits.md denied that this could happen.
An entry cannot grow, so the only way to reach the byte rate is to send more entries than the limit says. That would make the limit and the least retention time untrue. The document was corrected instead,
and `toruscast init` and the daemon warn of such a pair of rates.

## Measured

These are single runs on eight cores of a machine that had much other work, with a load average between 4 and 90 on its 32 cores. They show the difference in kind, and are not results to quote.
Rows without a command used the review's own scripts.

| | a9480c5 | now |
|---|---|---|
| `bench/clients lag`: p99 and worst lag; messages missed | 2,805 and 2,898 ms; 366 | 36 and 72 ms; 0 |
| ... with `--stalled 200 --history 20 --idle 2000` | | 88 and 129 ms; 0 |
| 27 nodes offered 150 MB/s, a subscriber on each: worst lag; missed | 5,596 ms; 28,570 | 146 ms, and under 100 for 22 of 28 subscribers; 0 |
| 48 nodes offered twice what their cables carry: the same | 6,091 ms; 9,952 | 201 ms, and about 105 for the median subscriber; 0 |
| `bench/clients order`: p50 and p99 of the order; publishers dropped | 2,064 ms, of 3 orders; 40 | 15 and 41 ms; 0 |
| ... with `--publishers 600 --halfway 200 --idle 2000` | | 32 and 57 ms; 0 |
| 32 publishers of tables at 2 MB/s: the slowest order | 1,050 ms | 40 ms |
| 100 of them: publishes that ended as unknown | 3,083 | 0 |
| 100 that pipeline: connections lost; p99 of an order to the last node | 41; never | 0; 62 ms |
| 300 idle subscribers: `check` and `publish` | both locked out | both succeed |
| 200 subscribers stop reading for 6 s | 137 dropped | none dropped |
| 150 clients under a limit of 128 open files | the daemon stops after 4 s | it goes on |
| 100 clients flood a neighbour of the controller with Status: p50 of a publish, and when calm | 87 ms; 5 | 12 ms; 7 |
| 50 clients read its history from a real disk: the same | 8 ms; 5 | 12 ms; 7 |
| one subscriber reads cold history, MB/s | 135, 194 | 151, 242 |

When other work left the clusters only two of their eight cores, the worst lag of each subscriber was 103 to 378 ms on 27 nodes and up to 1,230 ms on 48, with nothing missed. No daemon can keep to 100 ms while it waits longer than that for a core.

An unprivileged user who opened connections without a pause, from three processes, did not keep root's `check` or `publish` out. The two together took 0.75 s, presumably because each waits in a full backlog of 4,096 callers, of which a turn accepts 16.

Two alternating runs of `bench/peak.toml` on that crowded machine took 0.30 core a node before and after. Their p99 was 107 and 110 ms before, and 128 and 131 after,
at seven times the p99 of an idle machine and with other changes included. That comparison has to be repeated on an idle one.

The bound on time for requests has a price: one client that pipelines 200,000 Status requests is done in 28 s, and was in 12.
