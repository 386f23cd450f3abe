# A restart keeps the pieces of a large value

## The problem

A stress test sent an order of 40 MiB at a controller's rate of 1 MB/s, while another controller turned over logs of 32 MiB. One node was restarted for 0.4 s when 95% had gone out.
Its subscriber never got the order, in 5 of 5 runs, and once lost two small orders too. The start had deleted the pieces, and the node needed another 40 s to fetch them at that rate. By then every log had trimmed the message.

## The options

| option | verdict |
|---|---|
| Fetch missed values faster than their controller's rate. | A compromised controller could name values without offering them, and so escape its limit. Each condition that we tried on paper, such as that most neighbours have the value, left out a plane that returns. |
| Keep the message, and all that follows it, in the log until the value is whole. | The neighbours would have to keep the value too, on the word of a node that may lie. The node would still be minutes late. |
| Record the finished pieces in a file. | That takes a new format and a sync. A start would still have to check each piece, because a power cut can undo any write. |
| **Check the unfinished files at the start.** | Chosen. The table already lets each piece be checked alone, so nothing is recorded, and 0.3.0 can still open the folder. |

Our first guess was that the pieces alone would not do, and that missed values needed a higher rate too. They do not. A node that keeps its pieces lacks only what was sent while it was away, and it takes that at the same rate.
So it has the value no later after the message than its absence lasted, plus the time for the check. If the logs outlast that, nothing is lost, and a longer absence loses small orders too.

The same argument showed a second way to lose the pieces. A node that was cut off for 30 s took the controller for dead, and deleted them. Those 30 s now count only while it hears a quorum.

## The result

The stress test passed, in one run with the fix. The check reads the file once, on a thread of its own. We have not timed it.

- A start reads only the end of the log, which may lack the last offer. The pieces then wait for the next one, for as long as an offer would.
- A disk that lacks room for the log to start loses its unfinished files first, as before.
- A damaged page of the table costs all the pieces, since nothing else can show them to be right.
- Pieces are not synced until the value is whole. A power cut costs those that the file system had yet to record, and the tests stand in for one by damaging the file.

## A restart on a full disk still costs 20 s

On disks of 64 MiB under a steady load of large orders, two restarted nodes stayed `catching-up` for 20 and 25 s. The first was `ready` 20 s after its start, which is the time for which a start keeps every young value anew. So the cause is very likely that its room was full of those, and not that it had lost pieces.
That run had no gap, but an earlier one on such disks had 11. We left the rule as it is. No file records how much of its time a value has had, and to guess from the files' times could delete an order before a restarted `apply` has read it.

`KnownIssue.ARestartOnAFullDiskCostsNoOrder` forces the gap: a node restarts when its only order is 18 s old, and the logs trim the next one 5 s after its message. Without the restart the node gets that order.

## Tests

`Resuming` in tests/blobs and in tests/cluster/test_value_resuming.py. In the second, the first piece rots on every other node, so only a node that has kept it can deliver the value.
