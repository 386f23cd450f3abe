# Outages fired no alert

**How it showed.** A real Prometheus stayed silent in four ways.

- A host that was off fired nothing, unless its job was called `toruscast`.
- One node without links fired ToruscastNoQuorum, which hid every later outage of the cluster, such as a dead owner.
- At Prometheus's default intervals, ToruscastBudgetSpent never fired for about a quarter of the nodes.
- ToruscastDown stayed pending while the number of dead hosts kept changing.

**Found by** two models that had not written the code. One of them also saw by reading that a target label `node` makes ToruscastLiar name the controller that was scraped.

**Cause.** The rules had only been tested with one job name, with every scrape at the instant of an evaluation, and with one outage at a time. They measured how long a trouble had lasted by windows of samples, and a window of 45 s can lie between two scrapes. A graver alert hid the lesser ones of its whole job, for as long as it fired.

**Fix.** One rule records when each symptom of each node began, and the other rules compare those times.

- A symptom is a trouble once it is old enough, whatever the phase of the scrapes. ToruscastDown therefore needs no `for`.
- A graver alert hides a lesser one only if the latter's newest node got its symptom at most two minutes after the graver one began. Two minutes are one scrape and one evaluation.
- ToruscastNoQuorum takes half of the nodes that answer. Fewer fire the new ToruscastCutOff, whose remedy is never `force-quorum`. What a cut-off node says of owners is ignored, so an owner that is cut off now fires ToruscastOwnerDown.
- A job is ours if it has given `toruscast_up`, or has `toruscast` in its name.

Inhibition in Alertmanager was the alternative. It matches labels, and no label says which troubles have one cause.

**Cost.** At the default intervals, ToruscastDown fires a minute later. Two unrelated outages that begin within two minutes still fire only the graver alert, whose annotation `down` names the dead hosts.

**Test.** `tests/alerts/outages_test.py` plays single and overlapping outages through `promtool`, at several phases and two intervals. Five of its six cases fail with the old rules. `Metrics` in `tests/cluster/test_monitoring.py` runs a real server on the guide's config.
