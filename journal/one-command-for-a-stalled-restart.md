# How an operator's consent reaches five nodes

**The problem.** After a power cut beside two dead neighbours of a controller, the other four neighbours and the controller each wait, and [no safe rule avoids that](bugs/restart-beside-two-faults.md).
Each took its own `force-recovery`, on its own host, in the right order. The consent gives up a promise, so no compromised node or controller may be able to give it.

**Options.**

1. *The controller passes the consent on.* A compromised controller could then force a neighbour that is on an old disk, and split the stream with one accomplice. That is the very run which the wait prevents.
2. *A neighbour follows three others that were forced.* That is safe, and saves two commands of five.
3. *The sentinels' word in place of consent.* They know only what has settled. The entry at risk is one that two slow neighbours alone have delivered.
4. *A signed consent,* bound to the nonces of the present runs, under a key of the operator's. It needs a new key in every config, and that key would have to come to a host of the torus, where a thief could use it at every later restart.
5. *The command logs in to each host.* An operator can do that already, and no node can.

**We built the last.** `--everywhere` runs `force-recovery --if-stalled` on the controller and its neighbours at once, by ssh or any other remote shell. No frame and no rule of the protocol has changed, so there is nothing new to forge.
Each host forces its daemon only after its status has named the command for a second. That puts them in order, leaves healthy nodes alone, and keeps the consent from covering the sentinels or a receipt, which are other risks.

**Cost.** It needs a login with the right to operate on those hosts, and the same socket path on each. Run it from a host that you trust, as for any ssh.

**Test.** `PowerCutBesideTwoDeadNeighbours` in `tests/cluster/test_consensus.py`, where a script stands in for ssh. We have not run it through a real sshd.
