# A saved-up second of the declared rate was more than the logs kept

**Found by** an independent test of back-pressure.

**How it showed.** The site declared 4 MB/s, the logs kept 4 MiB, and a node that took 6 MB/s lost messages in bursts.

**Cause.** The bucket of the declared rate held a second of it, whatever the logs kept.

**Fix.** It holds at most half of the history, and a controller's own part at most its share.

**Cost.** With logs of under a few seconds of the declared rate, a liar can spread a burst out to that rate.

**Test.** `Backstop.ASecondOfTheDeclaredRateIsNotSentAtOnceIfTheLogsKeepLess`.
