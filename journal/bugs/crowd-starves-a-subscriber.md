# One local reader could starve another user's subscriber until retention took its messages

**How it showed.** A user without any grant opened 900 subscriptions without data. At 20 MB/s, root's subscriber, which read at once, got 1,916 of 49,999 messages, and retention took about 30,000.

**Found by** an independent tester.

**Cause.** Subscribers without data go first, whoever owns them, and 900 of them used up every turn. The victim was then late, and ranked last for good.

**Fix.** A user whose subscribers have had less than an equal share of a turn gets the rest of that share on top. The order among subscribers is as before, so nobody gets less than it did.
With the tester's script, that subscriber now misses nothing.

**Cost.** While several users want more than a turn has, subscribers can take up to twice as much of it.

**Test.** `test_one_users_crowd_of_subscribers_does_not_go_before_anothers_one` in `tests/cluster/test_rights.py`.
