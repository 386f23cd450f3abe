# Fuzzers that found nothing, and how far to believe them

Random bytes stop at the first hash, so the fuzzers of the node and the log build valid frames and
records and then choose what to spoil. All eight ran for two minutes each, and those two for five
more, on a busy machine: about 130,000 inputs to the node and 190,000 to the log. None crashed.

That could mean weak fuzzers, so we took out one check at a time and fuzzed for 20 s from an empty
corpus, as CI does.

| check taken out | first try | now |
|---|---|---|
| a staged entry's place is within the chain | caught in 2 s | |
| a record's size is within the file | caught at once | |
| a record's checksum | caught in 2 s | |
| a fetched entry has a chain to join | missed | caught, only just within the 20 s |
| a fetched entry decodes | missed | missed, rightly: the next check refuses it too |

The fourth showed a real gap. A recovering controller fetches only after a promise with a tip beyond
its log, a wait and a step, and chance seldom put those in a row. The fuzzer now has that sequence as
one move. CI's 20 s guard against shallow mistakes; after a change to recovery, fuzz for minutes.
