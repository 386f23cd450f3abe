# After a short outage, an order was acknowledged that only its controller had

**Found by** an independent test of the fixes for [trimmed orders](trimmed-order-acknowledged-after-a-reimage.md).

**How it showed.** The quorum was away for about a second, in which the neighbours' logs, of 1 or 8 MiB, turned over. The controller's log was longer, so it was not held back. The sentinels returned and skipped the order, and its first try and its retry were acknowledged. That breaks Q1 and U3.

**Cause.** The controller looked for trims only in an outage that it had noticed, which takes 2.5 s, or over 10 s if it hears the sentinels.

**Fix.** Whenever more has settled, it first looks whether three sentinels have trimmed any of that before it had settled.

That is left out if its own log is too short for the [settle window](../../docs/design/quorum.md#retention), below 26 MiB. Such logs turn over during any burst, while every sentinel gets it all, and a statement does not tell that from a skip.
With controllers' logs of 1 and 8 MiB beside neighbours with 1 MiB, the controller was held back for longer than 2.5 s, and so noticed the outage.

A later independent test showed the bug with controllers' logs of 16 and 24 MiB.

**Closed** by [counting only what a sentinel has whole](../what-a-sentinel-vouches-for.md). At level 3 a statement tells a skip from a trim. At level 2 the controller now looks for trims whatever the size of its log, and may answer *unknown* in a burst.

**Cost.** If three sentinels keep so much less than the controller that they trim an order before it settles, its answer is *unknown*, even where a quorum did get it.

**Test.** `ShortOutage` in `tests/cluster/test_trimmed_unsettled.py`. It runs at both levels, with controllers' logs of 24 MiB and 1 GiB.
