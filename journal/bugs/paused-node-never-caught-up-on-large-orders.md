# One pause stopped a node's large orders for as long as the load lasted

**Found by** an independent test of storage and catching up.

**How it showed.** In the 60 s after a pause of 10 s, its subscriber came to seq 6 of 73.

**Cause.** Missed and live values shared the controller's rate. Unfinished offers became repairs, and those past eight were discarded in the order of their hashes.

**Fix.** Repairs have the rate over again. The oldest four are always being fetched, and up to 32 keep their pieces. The same load was level 10 s after the pause.

**Cost.** A compromised controller can have nodes fetch its values at twice its rate.

**Test.** `CatchingUp.ANodeThatWasPausedDrawsLevelWithASourceAtItsFullRate`.
