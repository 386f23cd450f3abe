# `status` named healthy nodes among those that hold a controller back

**How it showed.** In the simulator, with one paused node of 36, `held_back_by` named all 35 others in 51 of 200 looks, and with one slow node in 12 of 250. An operator is told to stop the node that it names.

**Found by** an independent tester.

**Cause.** It named every node whose limit was no higher than the one that the controller obeyed. But a node that is up to date has a limit too, which only its next report raises. And the limits of such nodes are all alike.

**Fix.** A node is named only for what it has reported, or for its silence: it lacks half of its window, or half of what the backstop allows. If none does, the list is empty, and `status` says that the controller waits for the next reports.

**Cost.** None. What is admitted has not changed.

**Test.** `Overload.OnlyTheSlowNodeIsEverNamed` and `Overload.OnlyThePausedNodeIsEverNamed`.
