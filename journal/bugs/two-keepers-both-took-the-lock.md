# Two controllers of one topic both met `--if lock=0`

**How it showed.** The second acknowledged it two seconds after the first, although its own `get` gave the first one's value.

**Found by** an independent test of revocations and standbys.

**Cause.** A controller judged a condition by its own rows alone.

**Fix.** A condition that names no source fails if another controller has a value in force for the key. It waits for statements that were made after it arrived. The first fix took any since the daemon's start, and a controller that had been paused still met the condition.

**What is left.** Two controllers that each admit the condition before they have the other's entry both acknowledge it. Their streams have no common order, and an admitted entry cannot be taken back.
Refusing every bare condition on a shared topic would close that, but would break programs whose controllers write different keys. A topic with a standby has one owner, and no such race.

**Cost.** Each such condition waits for a round of the sentinels, and is refused without a quorum or on a controller that cannot catch up with another keeper.

**Test.** `test_a_key_that_another_controller_keeps_is_not_absent` in `tests/cluster/test_conditions.py`. The test after it shows what is left, and is expected to fail.
