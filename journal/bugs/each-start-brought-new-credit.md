# Each start of a controller brought new credit

**Found by** `sim --slow-nodes`, and pinned by a test that was expected to fail.

**How it showed.** A controller restarted every second, on logs of 6 MiB. A node that took twice the declared rate had a gap within a minute.

**Cause.** A start had a full second of the declared and the guaranteed rate in its buckets. It also had an eighth of a window before it heard of the slow nodes, whose reports wait behind their data. After one second it took an unheard node for one that is off, and sent it a whole window.
That guess was also wrong the other way. Three nodes that really were off counted as slow for 10 s, and stalled a flood on short logs after each start, which 0.4.0 had not done.

**Fix.** The controller no longer guesses, from level 4 on.

- A parent whose link has been down for 3 s says so in the places of all nodes below it. A node that no tree has heard, and that three trees call cut off, is off. Any other is awaited.
- The trees keep their last reports for as long as one of them says that its node lags. The first round of a new run thus brings the slow nodes' last words from the quick nodes above them. Such a node gets no credit until it has answered.
- A controller that has sent before starts with empty buckets, and sends only at the guaranteed rate until its first round has ended.

At level 3 an unheard node is taken to be off after a second, as in 0.4.0.

We rejected giving no credit for any unheard node. A starved machine answers after seconds, and would then hold up every restart, even on logs of hours.

**Cost.** After a restart, the second message waits for one round. One message still passes with each start. A node near the controller keeps up to 15 bytes for each node below it while one of those lags, which the bound on memory had counted already.

**Test.** `FrequentRestarts`, `ThreeNodesOff`, and the seeds of `sim --slow-nodes` from 1000 on.
