# The client libraries: a package, pipelining and reconnection

The Python client had grown to one file of 885 lines, which pip could not install and which waited for every answer. Neither library survived a restart of its daemon.

## What exists twice

A binding of the C++ library would have left one implementation, but `pip install` would then need a compiler and the library's headers. So Python speaks the
protocol itself, and only the thin parts exist twice: frames, the reporter and reconnection. One test class runs both languages' reconnection. Rollouts have real logic, so Python runs the command for them.

## Large values need a call of their own

For a while `publish` made a large value of anything over 64 KiB. The first release documents a refusal there, and a program may rely on it as its check of size. The refusal is back.
That also deleted the 128 lines that streamed a line of `--jsonl` into a file.

## Reconnection

It is a class of its own, since programs rely on the error that the plain classes give. A retry is safe only with an id, and a plain id only for 65,536 later ones. So the publisher makes ids of the form `after:SEQ:NAME`,
with a seq that it has read in the last 0.1 s. A recovering controller may turn one message away and take the next, so each new connection carries one message until that is answered.

The first version noticed a lost connection only when it read an answer. A program that only called `send` went on writing to a dead socket, and its messages waited until 8,192 had gathered. The test of restarts hung on that.

## Each feature through each interface

`bench/interfaces`, with nine daemons and the client on two cores of a busy machine, and logs in memory. The figures are milliseconds for one use: the median of three rounds, and the worst. Trust only the ratios.

| feature | bytes | command | C++ | Python |
|---|--:|--:|--:|--:|
| publish | 100 | 28 (31) | 7.3 (7.8) | 7.0 (7.4) |
| publish | 8 Mi | 434 (491) | 379 (387) | 458 (521) |
| pipeline | 100 | 0.039 (0.041) | 0.042 (0.048) | 0.050 (0.055) |
| pipeline | 64 Ki | 5.1 (6.8) | 1.7 (2.5) | 2.3 (3.5) |
| pipeline, reconnecting | 100 | | 0.052 (0.058) | 0.074 (0.078) |
| subscribe | 100 | 0.0031 (0.0040) | 0.0011 (0.0012) | 0.0059 (0.0074) |
| subscribe | 64 Ki | 0.45 (0.74) | 0.068 (0.079) | 0.12 (0.14) |
| get | 100 | 8.4 (8.8) | 0.15 (0.17) | 0.21 (0.22) |
| get | 8 Mi | 21 (22) | 16 (18) | 14 (15) |
| transaction of 64 keys | 100 | 23 (24) | 14 (16) | 20 (20) |
| get of 4,096 keys | 100 | 41 (43) | 25 (32) | 54 (64) |
| applied | 100 | 12 (12) | 2.5 (2.6) | 3.4 (3.7) |
| rollout | 100 | 179 (181) | 178 (178) | 180 (180) |
| rollout | 4 Mi | 349 (375) | 374 (381) | 376 (417) |
| history | 100 | 11 (13) | 0.80 (0.91) | 11 (12) |
| rollback | 100 | 107 (115) | 109 (114) | 118 (123) |

Each change by itself, in three alternating runs:

| change | before | after |
|---|--:|--:|
| Python reads a delivery without a call for each field, and sets no timeout on the socket for each. µs a delivery | 9.4, 11.6, 11.9 | 4.5, 4.6, 4.7 |
| After the table above: `--jsonl` decodes with OpenSSL and checks by encoding again, where libsodium took constant time. ms for a line of 64 KiB | 3.4, 3.7, 3.9 | 2.2, 2.6, 3.0 |

The two decoders gave the same verdict on 20,000 random strings, of which 5,568 were valid.

The largest ratio is still there. The command takes 7 ms to start, against 1.1 for `true`, and Python's `history` pays that too. A profile puts 84% of it in the kernel and the dynamic loader.
Static linking was not tried, since the package should get OpenSSL's fixes from Debian.
