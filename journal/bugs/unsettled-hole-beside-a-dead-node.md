# A restart never settled beside a dead node

**How it showed.** In seed 1000000402157, half of a 2x3 torus delivered entries and trimmed them while nothing could settle. Two of the others came back and leapt over them, and the third stayed dead.
The two kept their holes for good, so they vouched for nothing later, and the restarted controller never took a publish. The seed passed and failed with each change of timing.

**Cause.** An unsettled entry may be held only by four of the controller's neighbours, so its hole is [given up](../unsettled-entries.md) only on five refusals of six. With three links it takes all three.
Dead neighbours within the fault budget thus left too few to refuse.

**Fix.** The refusals alone cannot tell this case from two liars beside two holders that are paused, so no longer wait would be safe. The evidence had to come by another way.
A sentinel's statement now names the last entry that it dropped before that had settled. Statements need only one honest path. If more sentinels than may lie say so, an honest node's retention has passed the entry,
which is all that the fifth refusal showed. The hole is then given up like a settled one. The controller's own word does not count, since it logs and trims entries that no other node has decided.

| rejected | why |
|---|---|
| Go by sentinels that *hold* the entry, which needs no new field | A pause of the holders could then lose an entry that no honest node but the controller had trimmed. |
| Let the restart go on without settling | The two would stay unready, and nothing would ever settle. |

**Cost.** The number shares a varint with the flag for doubt, so a statement is no longer until its sentinel has trimmed what it did not know to be settled.

**Tests.** `TrimmedBeforeSettling.TheRestartSettlesAlthoughADeadNeighbourMightHaveTheEntries` plays the seed's end, and fails without the fix. The seed itself passed by timing when the fix was made, so it shows nothing.
`Settling.ThatAnUnsettledEntryIsTrimmedTakesThreeSentinelsBesidesItsController` holds the count.
