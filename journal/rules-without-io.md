# The rules for clients leave the daemon

## The problem

The simulator ran the protocol and the rule that answers a publish, but its client sent no large values and read no keys. Those rules lay in `src/daemon`, between calls to sockets, so only real daemons in real time could test them.
The daemon also reached through the replica to its inner parts at 234 places. That is the number of calls in `src/daemon` to `log()`, `node()`, `keeper()` and the fifteen other accessors of parts.

## What moved

| rule | its home | who runs it |
|---|---|---|
| Whether a publish is admitted | `publish::PublishGate` | the daemon, and the simulator's clients of large values |
| When a large value is read, sent, and followed by its message | `publish::ValuePublish` | both |
| `get` | `read::GetRequests` | both |
| Snapshots, waiting orders, and what `apply` is told of the streams | `src/read` | the daemon |
| Whether a subscriber's message is withheld | `read::MessageJudge` | the daemon |
| How the log, the state and the large values share the disk | `DiskBudget` | both |
| Replacing a file | `log/replace_file` in the data folder, and `config/files` elsewhere | both |

That left 127 such calls, and `src/daemon` went from 9,663 lines to 8,053. Most of the rest are the status, the loop, and the requests about results.
We could have hidden them behind forwarding methods, which would lower the count and move no rule.

## Large values and reads in the seeds

We first thought of mixing large values into every storm. That would have shifted every event of every seed, and so have spoilt the seeds that are kept for a known wait or a planted bug.
They are a last episode instead, and their disks draw random numbers of their own. On 100 seeds that added 6% to the frames and 12% to the CPU time. A profile of the simulator is flat, so we found nothing to win that back from.

The faults that the seeds already had seldom part a value from its message, since they stop a node's log and its files together. So the episode also hangs only the files of large values, for longer than the second that an order waits for the sentinels.

| planted bug | the first seed that caught it |
|---|--:|
| A message goes out ahead of its value. | 0 |
| A value is acknowledged once its message has settled. | 78 |
| A key is denied on statements from before the question. | 59 |

The last of these got through 100 seeds while we only asked nodes that had just come back, most of which refuse to answer. It takes a node that is ready and 50 ms late, so the episode now makes one.

The seeds found no false acknowledgement and no wrong value. They did find that a node sent a large value's receipts to a link whose queue was full, which it no longer does. Requests for chunks do so by design, and the check allows as many as can be under way.

In 5,600 runs of this episode alone, one failed. A block of nodes had lost 13 of the 18 disks, which left too few sound sentinels to end the others' doubts, and the nodes rightly waited for `force-quorum`. The episode now keeps within that limit. The earlier storms of a seed can still pass it.
A later run failed because the ledger took an offer for being on every node while it was still on its way. An offer has no seq, and the calm had waited only for seqs.

## `apply` is not in the simulator

`apply` blocks on the client library, reads the clock at some 35 places, and forks. Its requests also need `Subscription` and `ApplierConnection`, which still write to sockets or take the daemon's `Core`.
The next steps are to give those two a `read::ReplySink` and `read::Parts`, and then to give `apply` a clock, a connection and a runner of programs that the simulator can replace.

## One statement for each nonce

An Ed25519 seal derives its nonce from a seed, because the statement depends on the nonce. Two statements under one seed would reveal the key, and any caller could once pass both.
A random nonce would have ruled that out too, but a controller must make the same entry each time that it signs one header. So `sign_committed` is private, and `Signer::seal` derives the seed and the statement from the same arguments. The signatures are the same bytes as before.
What remains is that the node key must sign deterministically, which is checked when the two keys are joined.
