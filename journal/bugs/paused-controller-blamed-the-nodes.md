# A controller that was paused blamed the nodes for its own silence

**Found by** a model that had not written the code, on real daemons.

**How it showed.** Three slow nodes held a controller back. It was paused or cut off for 12 s. It then said that it had stopped waiting for all nodes, sent its backlog, and each slow node skipped over 800 orders.

**Cause.** The whole length of a round counted as each silent node's silence, also if the controller had no links or did not run.

Mending that was not enough for one slow node beside a controller that was cut off. Back in touch, the controller logs its own next messages first, and then all that it has missed. So its log trims those messages within seconds. It took its own log for the neighbours', gave the node up as past retention, and sent several windows.

**Fix.** A round in which no more nodes answer than may lie counts against nobody, and no round counts for more than 4 s.
From level 4 on a node says whether it has been at work ever since it last had everything. If so, only its own word on retention counts. And a lagging node whose links are up may be silent for 60 s in place of 10.

**Cost.** Three lagging nodes that keep their links up and never answer hold the publishers for a minute. That takes more faults than the budget.

**Test.** `ControllerThatWasCutOff` and `Waiting.GoesOnWhileTheReportsOfConnectedNodesAreHeldUp` fail without the fix. `Waiting.GoesOnAfterTheControllerWasPaused` passes without it too, so only the finder's script has shown the pause.
