# A power cut during `end-epoch` stranded an acknowledged message, and the documented way out dropped it

**How it showed.** A message was acknowledged and not yet delivered, and two neighbours had staged the end on top of it. After a power cut the controller and one neighbour had lost their disks. The neighbours could not finish the end,
the controller would not build on it, and the steps said to revoke it. That dropped the message, and the controller's state.

**Found by** an independent tester.

**Cause.** [The fix for a lying controller](false-receipt.md) let nothing follow an end, and so left no way to commit a tail with an end on top.

**Fix.** `cancelled_end` in the config makes that end an ordinary message, so the next start commits the whole tail and the epoch goes on. A lying controller cannot write the other nodes' configs. A receipt up to that seq is refused.

A second tester showed that this first refused only a receipt for that very seq. If the cancelled end had lost, the next one got a lower seq, where no node enforces it, and one seq was then acknowledged in both epochs.
So a controller now uses such seqs up with further ends, and acknowledges only one past the cancelled seq. That tester also had a compromised controller plant the end of a later epoch, which stopped every node
that caught up in that epoch. An end now counts only past the receipt.
A third tester found that the stricter check refused every cancellation after the first epoch, since such an end lies past the last receipt. So `cancelled_in_epoch` says which epoch it is for.

We did not let a second end follow the first, since a liar could then have that delivered at some nodes with a seq that the next epoch uses again.

**Cost.** After such a crash, every daemon must be restarted with a new config before the stream goes on.

**Test.** `test_cancelling_an_end_after_a_power_cut_loses_nothing_below_it` and `test_an_end_can_be_cancelled_in_a_later_epoch_too` in `tests/cluster/test_renumbering.py`, and the tests of a cancellation and of a planted end in `tests/sim/end_of_epoch_test.cc`.
In the first, the neighbours usually finish the end by themselves, so `test_cancelling_an_end_that_stays_undecided_loses_nothing_below_it` keeps them from that.
