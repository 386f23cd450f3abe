# The way back from a renumbering forked the stream of a controller that had been drained

**How it showed.** Six nodes of 27 refused a new epoch. Beside those holes a drained controller never became ready, but 11 nodes delivered its closing entry. Back in the old epoch it sealed a rival
and acknowledged a message, which six nodes delivered. Twenty were stuck for good.

**Found by** an independent tester.

**Cause.** A controller could go back as long as it had logged no closing entry since its clean stop. But other nodes may deliver that entry first, and the neighbours of the old epoch know nothing of it.
`resume_after` did not help, since it counts seqs, and the entry has none.

**Fix.** A controller that came drained into an epoch removes the mark of its clean stop, and waits for its disk, before it seals a closing entry. Only the next clean stop of a ready controller sets the mark again, and without it the daemon
refuses to go back. [The way back](../docs/renumbering.md#if-the-cluster-was-not-drained) then seeds it from the node that has most of its stream. The change adds only a wait and a refusal.

A controller that was forced in the new epoch, or lost its disk there, has no mark to remove. It is protected only by the step that compares the nodes' last entries.

The script that first showed this now ends with that controller's refusal. With the seeding added, all 27 nodes deliver the new message.

**Cost.** One more sync when such a controller starts after a clean stop. If it has led but was never ready, it must be seeded to go back, even if no node has delivered its entry.

**Test.** `test_a_controller_that_has_proposed_an_entry_which_it_lacks_goes_back_only_once_it_is_seeded` in `tests/cluster/test_renumbering.py`.
