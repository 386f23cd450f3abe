# Busy controllers of a high weight push a slow node past retention on a light one

**Found by** an independent test of back-pressure.

**How it showed.** Three controllers of weight 30 sent all that was taken, and one of weight 1 sent 60 KB/s. A node that took twice the declared rate lost messages of the light one.

**Cause.** The node shares its links by weight, so it falls behind on the light source. Each busy controller's backstop looks only at its own stream, and goes on turning the logs over.

**Fix.** The neighbours [say how near each entry is to being trimmed](quiet-source-looks-young.md). Once half of a source's retention has passed, all other sources wait for it, whatever their weight.
The first version spared the controllers beside the slow node, as before. The simulator then lost the light source at such a node, so they wait too. The tester's node got all 2,737 orders.

We did not make the controllers look at each other's streams. A compromised one's flood could then slow the honest ones everywhere.

**Cost.** At a node that is half its retention behind on one source, weights protect no other source from delay. Each keeps a quarter of its guaranteed rate.

**Test.** tests/sim/unequal_weights_test.cc.
