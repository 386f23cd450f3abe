# Nodes stalled for a tick or two on their way onto the bulk path

**Who found it.** `StormBesideSlowLiars`, whose rate varied widely for no known reason. We ran it with twelve seeds, and printed every node's votes during a stall.

**How it showed.** Beside two dead nodes, a torus that fell behind in a storm stood still for up to 400 ms. Only the next tick moved it.

**The causes.** Both come from a window that is reported late, which is meant to be harmless.

1. Votes from before the bulk path keep room for their shards, and ten of them may fill a lane. On that path the child counted every vote as small, so it saw no reason to report its window, while its parent saw a full lane.
2. A node takes the votes that its children need only if they are near its own position. But it judged that by a window up to 64 entries old. It took a child for far behind, left out a vote that this child waited for, and itself waited for that child.

**The fix.** In `TreeFamily`, a child goes by bytes until a whole lane has been decided since it took the path. It measures them against the narrower lane that it now offers, which our first fix overlooked. A child counts as near if it may be.

| messages in 500 ms, by pulls, twelve simulated seeds | before | after |
|---|--:|--:|
| beside two dead nodes | 238 to 682 | 701 to 759 |
| beside two slow liars | 396 to 869 | 652 to 993 |

The first part is the gain. Without the second, sixteen seeds had the same rates within their spread, so it rests on one trace. The nodes still take the path over about 250 ms, and one of sixteen other seeds misses the storm test's nine tenths by 1%.

**Tests.** `FallingBehindInAStorm.NoNodeWaitsForATick`, `OneNodesTrees.AParentHearsOfRoomInTheNarrowLaneOfTheBulkPath`, and `VoteStride.AlsoSuitsAChildThatMayBeLevelAndHasNotSaidSo`.

**Cost.** A few more windows after the change of path, and more votes from one parent while a child is up to 64 entries behind. A simulated starved host took up to 2% more CPU for that.
