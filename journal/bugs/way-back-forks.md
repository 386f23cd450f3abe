# The way back from a renumbering forked the stream of a controller that had been drained

**How it showed.** Six nodes of 27 refused a new epoch. Beside those holes a drained controller never became ready, but 11 nodes delivered its closing entry. Back in the old epoch it sealed a rival
and acknowledged a message, which six nodes delivered. Twenty were stuck for good.

**Found by** an independent tester.

**Cause.** A controller could go back as long as it had logged no closing entry since its clean stop. But other nodes may deliver that entry first, and the neighbours of the old epoch know nothing of it.
`resume_after` did not help, since it counts seqs, and the entry has none.

**A failed attempt.** We had a controller remove the mark of its clean stop before it sealed anything in the new epoch, and refuse to go back without it. But one that was forced or had lost its disk had no mark to remove.
Wiped, and back among former neighbours that had missed the new epoch, it led and was `forked`, with another last entry than the other 26 nodes. And with the old configs unchanged, a controller that had missed the new epoch
together with its neighbours used a seq again, because for those seven nothing had happened but a restart.

**Fix.** There is no way back any more. It existed to rescue a cluster that had entered a new epoch undrained, and [now none can](undrained-renumbering.md). The old epoch's end is committed among the old neighbours before the new epoch
can begin, so a controller that starts among them finds it and does not lead, whatever its disk and its config say. A daemon also refuses a config of an earlier epoch than its log's.

**Cost.** Once a daemon has started in the new epoch, wrong wiring must be mended there. To get the old numbering again takes another renumbering.

**Test.** `test_a_source_that_missed_the_new_epoch_with_its_neighbours_does_not_go_on_in_the_old` and `test_a_wiped_controller_does_not_go_back_to_seal_a_rival_of_its_first_entry_in_the_new_epoch` in `tests/cluster/test_renumbering.py`,
and `RenumberingTest.TheEpochNeverFalls`.
