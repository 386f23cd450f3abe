# `--wait applied` failed although the order had run on all its targets

**Found by** a review against the documented interface, which says that it exits 0 once the command has succeeded on all of them.

**How it showed.** Without a quorum it printed its results and exited 1. With a timeout under 10 s it printed none.

**Cause.** The wait for results followed the acknowledgement, and [that now means settled](acknowledged-before-it-settled.md). The command learnt the seq only with the daemon's *unknown*.

**Fix.** The daemon's Sent names the seq. The command waits for the acknowledgement for at most half of its time, and then asks for the results. If all are successes it exits 0, and says that the order has not settled. The default answer and the other waits stay settled.

We considered asking for the early answer. That is less code, but nothing would hurry the sentinels, so on a healthy cluster the command would usually end before its order had settled.

**Cost.** One more round trip to the daemon. An exit status of 0 from this one wait does not show that the order has settled.

**Test.** `tests/cluster/test_applied_unsettled.py`.
