# `publish --wait` did not confirm a node that had the message, and a gap after it

**How it showed.** A node had message 1, was away, and skipped what its neighbours had trimmed. A repeated `--wait` for message 1 ran out of time and named that node.

**Found by** a review.

**Cause.** A report held one range of seqs, always the one after the log's last gap or hole.

**Fix.** The call names a seq, and a node reports the unbroken range that has it, or else its last. The log's index gives the ranges, so a call no longer reads the disk.
Waiters share rounds, and each round names the seq of one of them, by an order that changes from round to round. A report is a true statement about its node's disk whichever seq was named. So a
liar that alters the seq can at most keep its own tree from confirming, which it could do before.

**Cost.** A call that names a seq has 8 more bytes, in link protocol 13. At first back-pressure's calls had them too. That took a block of slow nodes in `SlowBlock.HarmsNobodyAndUsesMostOfItsLinks` to 72% of its links' rate, where the test asks for 75%, so a seq of 0 is now left out. With several waiters, a node that has a gap may take some more rounds to be confirmed.

**Test.** `test_a_later_gap_does_not_hide_what_a_node_has` in `tests/cluster/test_arrival.py`.
