# A busy source trimmed what a connected node still lacked of a quiet one

**Found by** an independent test of overlapping faults, once. The simulator repeats it.

**How it showed.** A node under no fault skipped 22 messages of two quiet sources, soon after a liar and two restarts, and kept up with the busy one.

**Cause.** Probably this: faults can stall one source's stream at a node and spare another's. Each controller looks only at its own stream, so the busy one went on turning the logs over.

**Fix.** A log writes again what a connected neighbour lacks, as it does unsettled entries. Each source has the share that back-pressure lets a node lack, up to 64 MiB. No controller is slowed.

**Cost.** A liar can have its six neighbours keep those shares, which together are at most half of their history. So unlike other rewrites, these do not stop deliveries: as many bytes may be appended as are rewritten. Logs that are too small to keep unsettled entries keep none of these either.

**Test.** `ConnectedNode.LosesNothingOfAStalledStreamWhileAnotherTurnsTheLogsOver` and `UnsettledTest.SettledEntriesStayWhileANeighbourLacksThemAndTheyFitTheirShare`.
