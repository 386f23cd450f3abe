# One liar kept a controller `recovering`, with its five honest neighbours ready

**How it showed.** A controller and one neighbour restarted. A liar refused two bids, then promised, and never confirmed that promise. The neighbour had inherited the third bid from its peers, and so refused it.

**Found by** an independent tester, who attacked [the fix for stale promises](stale-promise.md).

**Cause.** After two rounds a controller stops bidding once five have promised. It counted the liar among them, although that promise could never be used.

**Fix.** A promise does not count there once its author has fallen silent for 5 s, or has withheld its entries for a whole turn. The controller then bids again.

A review found two flaws in that, and tests showed both. A liar that refused every bid could have an honest tail dropped in every round, if it took over 11 s to fetch. So that turn now doubles each time that it is wasted.
And after a skip, a liar's last entry inside the gap kept its answer from counting, but was not taken as withheld. Now every answer that does not count is treated alike. A new bid is always safe.

**Cost.** Such a restart takes about 5 s, or 11 s if entries are withheld. That doubles if it happens again in the same start, up to about six minutes.

**Test.** `FalseTip.APromiseThatIsNeverConfirmedDoesNotEndTheBidding` and `APromiseWhoseEntriesAreWithheldDoesNotEndTheBidding`.
`FalseTip.ALiarsRefusalsDoNotKeepASlowTailFromComing` and `RecoveryAfterAGap.ATipInsideTheGapDoesNotEndTheBidding` show the two flaws.
