# A controller acknowledged state on a topic that it had already lost

**Found by** an independent test of agreement.

**How it showed.** A controller was cut off while a change moved its state topic to another, which then took a lock. A client asked the first for the same lock, and was acknowledged once the cut had healed. No node ever gave that value.

**Cause.** Only a topic with standbys was checked before the answer. For any other, it was enough that the entry had settled.

**Fix.** Every publish of state now carries its topic to the answer, which is *unknown* if a version after its entry's has dropped the keys. Nothing settles at a controller that lacks a version in force, so it always knows by then.
The test rests on the seq at which the stream passed to that version, and so holds for retries and after restarts. It replaces the rule by which a publish waited for every group that had formed since, whatever its topic.

**Cost.** A retry of state that was acknowledged, and has since been dropped, is *unknown* too.

**Test.** `tests/cluster/test_dropped_topic.py`.
