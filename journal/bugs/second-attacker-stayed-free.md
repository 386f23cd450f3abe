# While a fence waited, a second compromised controller could not be stopped

**Found by** an independent review of the known issues.

**How it showed.** With three neighbours of a revoked controller off, its fence waits, and no later version can be certified. The push of a second revocation did nothing, so that attacker's orders went on and its state was served.

**Cause.** Only a version of the manifest could stop a controller.

**Fix.** The second change can already be signed, since a fence's place is in no digest. The controller now publishes it at once. Every node checks it against its own version with a blank fence, and keeps it in a file. Neighbours stage nothing more for the controllers that it revokes, and all nodes withhold their state.
Neither needs agreement, since a neighbour may always be slow and a node may always withhold. So no voting rule changes. Every controller pushes the change from that file once the fence has come.

An independent test of the first version found that an ordinary change which was signed in between kept the revocation out, so such changes are queued with it. It also found that sentinels of 0.2.0 never voted for a queued change, when each sentinel took it from its own file.

A signed stop order of its own would have needed a new message and a new command. Letting versions pass a fence that waits would have changed the order on which the fence's argument rests.

**Cost.** Every node now compares each logged message's topic with the manifest's, as the sentinels did. The attacker keeps its links until the version is in force, and counts as a lying node till then. A successor still waits for both fences.

**Test.** `tests/cluster/test_queued_revocation.py` queues two revocations, and restarts every node.
