# Two controllers of one topic both met `--if lock=0`

**How it showed.** The second acknowledged it two seconds after the first, although its own `get` gave the first one's value.

**Found by** an independent test of revocations and standbys.

**Cause.** A controller judged a condition by its own rows alone.

**Fix.** A condition that names no source fails if another controller has a value in force for the key. It waits for statements that were made after it arrived. The first fix took any since the daemon's start, and a controller that had been paused still met the condition.

That left two ways to take one lock twice.

- Each controller admitted the condition before it had the other's entry. Their streams have no common order, and an admitted entry cannot be taken back. Now only the controller that has kept the topic longest takes a bare `KEY=0`.
  A new keeper is always the younger, so adding one opens no window. A bare seq other than 0 needs no such rule, since only the controller that has that value can meet it.
- A later independent test found that a controller which was behind on a once revoked keeper's stream took the revoked stamp for the newest, and passed that keeper over. It now catches up before it looks at the stamp.

| rejected for the race | why |
|---|---|
| Answer the loser *unknown* once it sees the other's entry | Both transactions would still take effect, and `get` would refuse the key. |
| Refuse every bare condition on a shared topic | It also breaks programs that send all their conditions to one controller. |
| Have each controller publish its intent first | An intent takes a seq and a row, and that of a dead controller would block the key. Daemons of 0.2.0 would pass it over. |

**Cost.** Each such condition waits for a round of the sentinels, which took 0.01 to 1.0 s on nine idle nodes. It is refused without a quorum, or on a controller that cannot catch up with another keeper.
A program that sends a bare `KEY=0` to a younger keeper must now name that keeper's source, which tests exactly what 0.2.0 tested. While the oldest keeper is down, no controller can find a key absent everywhere.
A keeper that still runs 0.2.0 obeys none of this.

**Test.** `test_a_key_that_another_controller_keeps_is_not_absent` in `tests/cluster/test_conditions.py` and the three tests after it, and the last test of `tests/cluster/test_shared_topics.py`.
