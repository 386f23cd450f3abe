# Testing spare trees on real daemons

**Most outages test nothing.** Six of the nine planes of 4x4x4 that miss the source stall nobody even
without spares, and neither does any 2x2x2 block of 8x8x8. So every box in the scenarios was found by a
search over all placements, in a model of the majority rule, for those that stall the most nodes and that
spares can rescue. Daemons without spares then stalled exactly the 38, 26 and 16 nodes that the model named
for `tests/scenarios/box-*.toml`. At 2edac19 each of the 21 outages of `bench/rack-512.toml` held a
message for over 3 s. With spares, at 72bc69c, the slowest took 286 ms. Each was one run on a busy machine.

**The small tests' outages never end.** With an outage of a few seconds, the only sign of a stall is a
time, and a slow machine would fail such a test. If it never ends, a stalled node has messages `missing`.

**A message counts towards a fault that overtakes it.** If phases went by due time alone, a message due
just before an outage would put seconds into the calm phase, and flatter every ratio to it.

**Which request for spares costs most.** The first guess was to call the very next entry overdue, because
a node cannot tell that from a true request. In the simulator (4x4x3, 400 messages 2 ms apart, one liar
beside the source) an entry that never comes cost more:

| the liar | spare copies between honest nodes | to the liar |
|---|--:|--:|
| calls the next entry overdue | 1,378 | 5,998 |
| 100 entries ahead | 3,069 | 6,141 |
| 2^50 entries ahead | 3,427 | 6,122 |
| the next entry, and reopens 25 times a second | 1,360 | 44,964 |

So `bench/greedy.toml` asks far ahead. Reopening burdens only the liar's neighbours, and is a switch of
its own. Real daemons on a busy machine could not rank these: spares that opened because the cores
were contended outnumbered those that the liar opened.
