# One liar kept a controller `recovering`, with its five honest neighbours ready

**How it showed.** A controller and one neighbour restarted. A liar refused two bids, then promised, and never confirmed that promise. The neighbour had inherited the third bid from its peers, and so refused it.

**Found by** an independent tester, who attacked [the fix for stale promises](bug-stale-promise.md).

**Cause.** After two rounds a controller stops bidding once five have promised. It counted the liar among them, although that promise could never be used.

**Fix.** A promise does not count there once its author has fallen silent for 5 s, or has withheld its entries for a whole turn. The controller then bids again.

**Cost.** Such a restart takes about 5 s.

**Test.** `FalseTip.APromiseThatIsNeverConfirmedDoesNotEndTheBidding` and `APromiseWhoseEntriesAreWithheldDoesNotEndTheBidding`.
