# A slewed clock stopped settling

Since [a sentinel's word is a lease](word-outlasts-the-disk.md), only dated statements settle an entry. A time daemon that slews a clock also changes the rate of the monotonic one.
To a controller whose clock is slow, every statement soon seems to come from the future, and gets no date. It challenged the sentinels again only 2.5 s later.

It now does so at once. These are single runs of 20 s on 27 daemons, with a state publish 0.1 s after each answer:

| the controller's clock | before the lease | with the lease | now |
|---|---|---|---|
| 0.2% slow: publishes, and the longest wait | 147, 0.13 s | 84, 3.02 s | 131, 0.19 s |
| 2% slow | 145, 0.09 s | 20, 3.04 s | 142, 0.17 s |

A lying sentinel can now have each node challenge it 20 times a second, which is the limit on challenges. It could already cause 60 signature checks a second.

`CLOCK_MONOTONIC_RAW` is not slewed, and would keep the assumption about rates true. It was not tried, since the whole daemon shares one clock with its timers.
