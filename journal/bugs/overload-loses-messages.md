# With no fault, healthy nodes fell past retention and never got acknowledged messages

**How it showed.** At first under any overload, since a controller waited only for its neighbours. [Back-pressure](../back-pressure.md) mended that, but left two cases. One node with slow cables was never waited for.
And a plane of 9 nodes in 36, behind cables of 1 Mbit/s, was taken for an outage, and was `behind-retention` after about 15 s.

**Found by** a review, and the two remaining cases by an independent tester.

**Cause.** The slowest sixteenth of the nodes was passed over by design. A node whose report missed its round counted as away, and each late report then had its lag forgiven anew.

**Fix.** A backstop beside the control law: a controller never leads any node by more than its share of retention. It gives a node up only after seconds without progress, so late reports forgive nothing.
The share allows for the log's padding, and for `retain_age_s`. With it, both of the tester's cases ended with every message on every node.

A tester then found that each restart of a controller granted a whole new share, and two or three of them lost messages again. What a node lacks from before the start now counts too, by an estimate of its size.

We first counted the padding in the control law's own bytes. That changed how an unrelated slow node shared its links, so it now only scales the share. We also considered following the two slowest nodes only down to some fraction of the
others' rate, which would bound what liars gain. But any such fraction loses the messages of a node that is honestly slower.

**Cost.** One slow node or one liar can hold every controller to its `guaranteed_bytes_per_s`, until the operator stops that node. No rule can tell the two apart. A node that dies
costs one wait of 3 or 10 s, if a controller uses up its share in less time. The controller keeps 8 more bytes for each node.

**Test.** `Overload.ASingleSlowNodeNeverFallsPastRetention`, and in `tests/rollcall/back_pressure_test.cc` the single slow node, the limit by age, the half whose reports are stuck, and the liars that creep.
Three tests that a slow or lying minority holds nothing back now have more retention than that minority comes to lack. The backstop at first also
[waited for nodes that it could not save](backstop-waits-in-vain.md).

Since [the declared rate](../declared-rate.md), a few slow nodes or liars can deny only the surplus.
