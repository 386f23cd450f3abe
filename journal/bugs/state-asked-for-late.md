# A controller that had skipped said `ready`, and refused messages on its state topics for half a second

**How it showed.** Seeds 1000000200414 and 1000000200909, which have a short retention, missed the bound of 100 ms on a new message.

**Found by** the simulator.

**Cause.** After a gap a node must fetch the rows of its table that it has missed. It looked for such tables only every 500 ms, and had just looked when its links came up.

**Fix.** It also looks as soon as a table has gone on past a gap. The pause after an answer that proved nothing still holds, so a liar gains no more questions.

**Cost.** One comparison in each step.

**Test.** `Courier.AsksAtOnceAfterAGap`, and those two seeds.
