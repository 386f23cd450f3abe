# Publishes were answered *unknown* at once just after an outage

**How it showed.** `EvictedOrder` in `tests/cluster/test_value_retries.py` failed once in many runs. A retry was told that it "does not reach a quorum of the sentinels" within 1.4 s of their return.

**Found by** that test, in a full run of CI.

**Cause.** A controller gives a publish up if its stream has not settled for 10 to 15 s, or settles 13 s late. Both measures included the time in which no quorum was heard.
So between hearing the sentinels again and their catching up, every publish was given up without any wait. Statements need only one cable, and entries need a majority of the trees, so that gap can last seconds.

**Fix.** `SettleWatch` gives sentinels that have come back the same 10 s that it gives silent ones. A return counts only after progress, or after an outage of 10 s, so a quorum that keeps coming and going cannot put an answer off for ever.

**Cost.** If the sentinels come back and cannot catch up, a publish of that moment waits up to 10 s longer for its *unknown*.

**Test.** `AfterAnOutage` in `tests/quorum/after_an_outage_test.cc` brings the sentinels back on two cables. Without the fix it gets the very answer that CI saw. A longer outage alone did not make `EvictedOrder` fail, in three runs.
`EvictedOrder` now also waits until the controller hears a quorum, since the returning nodes can be `ready` among themselves before that, and "hears no quorum" is then a true answer. What it demands of the answer is unchanged.
