# Restarted neighbours never caught up, because their Polls always met a full link

**How it showed.** In a run of the simulator on a torus with three links and very short link queues, two restarted neighbours of a compromised controller still abstained after 5 s. Nodes stayed `catching-up` for that source.

**Found by** the simulator, when another change had shifted the timing of its seeds.

**Cause.** The only way between the two led through a node that was itself polling for another source. All asked exactly every 50 ms, so its own Polls had just filled the link each time that theirs came, and it dropped them.

**Fix.** Each wait for the next Poll is longer by a random time of up to 10 ms.

**Cost.** A Poll that is lost is repeated up to 10 ms later.

**Test.** `CatchUpTest.ItsPollsDoNotKeepInStepWithOtherTraffic`.
