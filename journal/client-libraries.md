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

## Notes on the rarer frames

These add to [the client protocol](../docs/reference/client-protocol.md) and to the headers that it names.

| request | type | fields | reply |
|---|---|---|---|
| Publish | 1 | message. Extension 1: the byte 1, and bytes hostlist of [its targets](../docs/guide/clients.md). Extension 5: a [transaction](../docs/guide/transactions.md), as a list of (bool deletes, bytes key, bytes data), a list of conditions (bytes key, u64 seq), and a bool. If that is true, the first list is empty and the conditions are the message's. Otherwise the message has only a topic and an id. Extension 6: the byte 1, and the u32 source whose seqs the conditions name. Extension 7: the byte 1, and a u64 seq that the stream had reached before the first try, as in [an `after:` id](../docs/guide/publish-ids.md). Extension 8: up to 16 of (u32 source, u64 seq), sorted and end to end, [for which an order waits](../docs/guide/waiting-for-a-table.md). Extension 12: the text of its [approvals](../docs/guide/approvals.md)' files, joined. Extension 13: bool, to send nothing and be acknowledged with the seq 0 unless it lacks approvals | Acknowledged, Refused or Unknown |
| SkipGaps | 4 | | Done, or Refused if there is no gap |
| GetSlot | 8 | bytes topic, u32 source, slot. Extension 9: bool, to be given a rollout's record too. Extension 10, to be given the key's deletion: the byte 1, and the u64 seq of a value that the client holds and the u64 `kept_from` of its topic, or zeros. A deletion that the node only infers from those has neither seq nor key. Extension 14: the byte 1, and the u64 index of a fence after which the client has seen the key, or 0. If that is not the source's latest, an inferred deletion that an attacker may have made has the flag 16; without the extension it is not given | as for Get, but Done for a [reserved key](../docs/guide/rollouts.md) |
| ForgetIds | 9 | | Done, or Refused unless the controller waits only for its [publish ids](../docs/guide/publish-ids.md) |
| ForceRecovery | 10 | | Done, or Refused unless a restarting controller has the answers of a bare majority of its neighbours and lacks the rest, or [asks for it over a receipt](../docs/guide/renumbering.md), or a controller's restarted neighbour waits to catch up. It has [a risk](../docs/guide/runbook.md) |
| RegisterCursor | 16 | 32 bytes that name a [cursor](../docs/guide/clients.md); 32 bytes of its secret, or zeros; its [version and generation](../docs/design/cursors.md), u64 each; three bools: a quorum has stored it, they are to store it now, and the client is about to exit. Extension 1: a list of up to five former names, as earlier replies have given them, each with the version u64 to store under it | CursorRegistered |
| ReportResult | 21 | u32 source, u64 seq, bytes topic, bytes key, u8 outcome (0, 1, 2 or 5), i16 exit code, bool will_retry, bool holds_up_others, bytes error. Extension 1, for deletions whose seqs the node has forgotten: u8 1 if it is about all of that key up to seq, or 2 for those of all other keys. A success with the error `nothing to undo` counts as no command. Seq 0, the outcome 2 and the error `FIRST-LAST` say that the program has passed over those seqs. Seq 0 and the outcome 5 carry [three more notes](../src/wire/report_notes.h). In a final report, holds_up_others marks [a copy](../docs/guide/failing-over.md), which counts as no command | Saved, or Refused |
| KeepAlive | 22 | bool waits_until_saved, bool leaves | Saved. Send it once a second |
| ForceQuorum | 36 | | Done, or Refused if the node hears a quorum of the sentinels, or none of them |
| ForceFence | 37 | | Done, or Refused unless a revocation waits for its fence |

When [the cluster is slower](../docs/design/back-pressure.md) than a publisher, the client's send blocks. Connections that wait share the controller equally by bytes, so a small order on a connection of its own passes large ones.

A controller empties busy publishers' sockets every 2.5 ms. Where it is short of cores, a larger `SO_SNDBUF` helps, and the C++ library asks for one.

A subscription with extension 6, a bool, may be sent its replies through shared memory, which costs the daemon less. The C++ library asks for that. Controllers and their neighbours do not offer it.

A subscription is sent the Delivery once the node has the value. If the node cannot give it, or the subscriber wants data without option 64, that message is a gap.

**Connections.** A node keeps 1,024, if it may open 1,136 files. A newcomer is never turned away. Instead the daemon says Goodbye to an idle connection of the user with the most, and to publishers last.

**Descriptors.** A client may not pass any to the daemon. A user whose descriptors cannot be closed is barred from the socket until they can, and idle clients may be dropped meanwhile. If [they take every place all the same](../docs/known-issues.md), the daemon opens a second socket for root and its own user, whose name has `operator.` in front. The operator's commands find it by themselves.

A connection that closes before its large value's message is admitted publishes nothing. LimitWait also counts the time in which the value spreads.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/clients.md), which has the main rules.

### Acting on messages

A message is of one of two kinds, by what its controller does with the topic. An **order** counts whatever follows it. A
[**state**](../docs/guide/current-state.md) message is a key's value, which the next one replaces. Either may be a [large value](../docs/guide/large-values.md) of up to 1 GiB.

### JSON

A line for `publish --jsonl` has `topic`, `key` and up to 64 KiB of `data` in base64, and may have `id`, `to`, `after` and `expires_unix_ms`. Or it is a [transaction](../docs/guide/transactions.md#changing-keys).
An unknown or repeated member is refused, and so is a `to` or an expiry of `null`. But `subscribe`'s lines can be published again. Those of one transaction are published together or not at all, so give `subscribe` `--deletions`.
Every line is answered in its place. A blank one is answered *refused*, but does not make the command fail.

`subscribe --jsonl` marks state with `"kind": "state"`, and another node's order with `"for_this_node": false`. If a key is not UTF-8, `key_base64` has its exact bytes.

### C++

The package, or `cmake --install build`, gives [a header](../include/toruscast/client.h), one more for [results](../docs/guide/results.md#from-a-program), and a
static library that needs nothing else. See [examples/cpp](../examples/cpp).

`send` and `next_answer` pipeline, and `send_all` is quicker still for many small messages. The publishers, the subscribers and `status()` find
[the socket](../docs/guide/monitoring.md) by themselves. Give any other function `default_socket()`.

### Python

`publish` waits for each answer. `send` pipelines, and returns a `Pending`, whose `result()` returns or raises the same. `flush()`, and the end of the `with` block,
wait for all answers, and raise the first failure that you have not seen. They cover every thread's messages, and a thread's `flush()` raises its own failure even if another's has.

[`toruscast.aio`](../python/toruscast/aio.py) has a `Publisher`, a `Subscriber`, a `ResultFollower` and the reads for asyncio. Tasks may share its publisher, and their calls are pipelined. It does not reconnect.

Both libraries also have [results](../docs/guide/results.md#from-a-program), [large values](../docs/guide/large-values.md#from-a-program) and [transactions](../docs/guide/transactions.md#from-a-program).

### Threads and forks

| | shared by threads | in the child of a fork |
|---|---|---|
| a publisher | Each `publish` gets its own answer. In Python, and in the reconnecting ones, calls take turns. C++'s `next_answer` follows the order of all threads' sends. | In Python it connects anew, and answers that were outstanding are the parent's. In C++ it throws. |
| a subscriber | A second `next` at the same time raises an error. | It raises an error. |

A child that closes or destroys its copy leaves the parent's connection alone.

### Reconnection

`ReconnectingPublisher` and `ReconnectingSubscriber` are used like the plain ones, and go on when their daemon restarts. In C++ they are in
[`toruscast/reconnecting.h`](../include/toruscast/reconnecting.h). They need a daemon to begin with, and have no thread, so they reconnect only inside a call. The publisher also takes [several controllers' sockets](../docs/guide/failing-over.md).

| | while the daemon is away | after `give_up_after`, by default 60 s |
|---|---|---|
| the publisher | It blocks, and then sends again what was not answered. Each message is published once, and a restart keeps their order. One whose answer was lost 65,536 ids ago is *unknown*. | All unanswered messages are *unknown*. The next one tries afresh. |
| the subscriber | It waits, and goes on from where it stood. No delivery is missed or comes twice. | `next` raises an error. |

Without a quorum, an order is [delivered and *unknown*](../docs/design/quorum.md), and the publisher goes on to the next. It tries state again as if the daemon were away, and so it does orders with `Wait::kSettled` or `wait="settled"`.

The publisher gives [an id](../docs/guide/publish-ids.md) to each message that has none, which counts towards the 65,536 that a controller remembers. The subscriber does not notice that [every log has been emptied](../docs/reference/client-protocol.md).

### Gaps and lost connections

The plain classes do not reconnect. After a lost connection, publish again with [the same id](../docs/guide/publish-ids.md), and subscribe again like this:

| | |
|---|---|
| `toruscast subscribe` | Always give `--from-start`, and an `--after` for each source. The first time, take those from `delivered` in `status`. |
