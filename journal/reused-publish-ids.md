# A used publish id with other content

## The problem

A controller kept only a hash of each id. An operator who mended a table and ran the same command again, with the same `--id`, was told that it was
"on the disks of 27 of 27 nodes". Nothing had been sent, and the bad table stayed in force.

## Options

| | |
|---|---|
| Compare a retry with the first message in the log | No format changes, but ids outlive retention, which at the peak is minutes. It is kept for old ids alone. |
| Have every node hash the content into the chain of ids | Every node checks that chain, so each would decompress and hash every payload again: 46 µs for 64 KiB, on 4,096 nodes. |
| Split the id's 16 bytes between the id and the content | No memory, but one of the two halves is then too short. |
| **The controller stores 8 bytes of a content hash in the message, and nodes chain those unchecked** | Chosen. A false hash can only mislead the clients of the controller that made it, which can do that anyway. The chain still proves it to a controller that has lost its disk. |

CRC-64 would be quicker than SHA-256. But all payloads of one length that end in their own CRC-64 have the same one, so a tool that checksums its tables could get the false success back.

## What it costs

Hashing a message that has an id takes its controller's loop 1.8 µs for 2 KiB and 46 µs for 64 KiB (three runs each, within 5% of one another). One controller that sent 3,000 of the largest a second, all with ids, would
spend 14% of a core on it. Messages without an id cost nothing, and other nodes only hash a record of 48 bytes in place of 40. No effect on a whole cluster was measured.

The longer records would have added 1 MiB to a controller's bound, which stood at 64.0 of 64 MiB: half in the history, and half in the index, which was a copy of it. The index now
reads the history, and holds only the ids that are not yet logged. The bound fell to 63.6 MiB on a controller, and rose from 62.8 to 63.4 on its neighbour.

## Expiry

`--expires-in 60s` gives another time at each try, so comparing the time would refuse every honest retry of such a command. Ignoring expiry altogether would report a withdrawal, which is the same
message with an expiry, as sent. So the hash covers whether a message expires, and not when.

## Ids that have no content hash

Their chain is signed, so a record without a hash keeps its old digest, and both kinds share a chain. A retry is compared with the message in the log or in the state. If it is in neither, nobody can know.
*Unknown* would be safe, but it would be final, and a client that retries until it has an answer would never end, although its retry is almost surely true. So it gets the first seq, with a warning.
These ids are gone once 65,536 new ones have passed.
