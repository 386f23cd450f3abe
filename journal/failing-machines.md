# Machines that fail at the peak

The run [0.4-outages](../bench/fleet/reports/0.4-outages.json) left three questions: whether a node had shown messages that it had not logged, why emptied nodes skipped so often, and why the median machine's p99 was 860 ms.

## Shown but not logged

Node 3506 had come back with an empty disk, and the lab did not find the last message of source 0 that its subscriber had been shown. That log was not kept.

A node that leaps leaves a hole, and gives it up if the neighbours have trimmed it meanwhile. Its subscribers then go past the hole. The log records that only if the hole lengthens a skip, so that a start tries again.
The lab's reader opened the log afresh, met the hole as an open one, and waited there, as any reader does. `toruscast log dump` gives holes up first, and the lab's reader did not.

`LogWithAGivenUpHole` builds such a log. With the old reader it gives the same charge, `shown_but_not_logged` for the last seq. After a power cut and a restart the log has every message that was shown.
So this explains the charge without a loss, though we cannot prove that it is what happened on that node.

Reading past holes would have weakened the check, which only compared where a stream ends. It now charges any message that was shown and lies in a hole or a skip of the log, and retention no longer excuses a hole at a log's start.
