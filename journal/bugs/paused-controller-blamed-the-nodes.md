# A controller that was paused blamed the nodes for its own silence

**Found by** a model that had not written the code, on real daemons.

**How it showed.** Three slow nodes held a controller back. It was paused or cut off for 12 s. It then said that it had stopped waiting for all nodes, sent its backlog, and each slow node skipped over 800 orders.

**Cause.** The whole length of a round counted as each silent node's silence, also if the controller had no links or did not run.

**Fix.** A round in which no more nodes answer than may lie counts against nobody, and no round counts for more than 4 s.

**Cost.** None is known. A controller that hears so few nodes cannot commit anyway.

**Test.** `Waiting.GoesOnAfterTheControllerWasPaused`.
