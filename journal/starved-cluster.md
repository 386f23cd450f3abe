# 4,096 daemons on 32 cores

**The problem.** At 8e5cbf4, `bench/full.toml` took about 200 s to start, and the lab had seen 21% of its deliveries when the run was cut off. A starved cluster may be slow, but must not stall.

We tried 256 and 512 daemons on two to five cores. That host withheld up to 70% of its time, so those runs showed causes, and their times prove nothing.

| suspect | finding | what we did |
|---|---|---|
| the challenges | A timeout sends a challenge to six neighbours, and each may time out in turn. Every response halved the timeout again, so among slow hops this never ended. A node checked about 95 signatures a second, and such checks took 44% of the cores. | The timeout halves only after a response with time to spare. With hops of 120 ms the quorum's rig went from 97 checks a second to under 16. |
| the spare trees | Their timeout was at most 400 ms, and was forgotten in a lull. About two copies in three were in spares. | Where the last pings show that the torus takes longer than that to cross and come back, a node waits that long. Not measured by itself. |
| the lab | It started the daemons one by one, from a thread that competed with those already running. After half a minute about 450 of 512 ran. Each late one challenged by itself, and each late controller made every sentinel speak again. | Each daemon is held until the last has been started. Not measured by itself. |
| the scenario's lost `pace_us` | 0cfc4eb was seconds behind without its rests of 100 ms, and on this host did not start within a minute with them. | Nothing. The pacer now lengthens its turns by itself. |
| settling needs round trips under 2.5 s | Nine statements in ten were younger than that, except while the daemons were starting. | Nothing. |

## The result

`bench/full.toml` of each commit, three times in turn, on a quiet 32-vCPU AMD EPYC VM with logs on tmpfs:

| | 0cfc4eb | 50d3013 |
|---|---|---|
| until all are ready | not within the limit of 170 s, in any run | 36, 36 and 39 s |
| wrong or missing | | none |
| to the last node: p50 | | 21, 20 and 18 s |
| ... p99 | | 27, 27 and 26 s |

So the release did not start there either, and we have no figure for its deliveries. The cluster now completes, but ten messages a second use all 32 cores, and about half of the copies are still in spares.
The lab's subscribers starve too: a few seconds before the end its progress line still showed a third of the deliveries. So the first 21% was probably too low.
