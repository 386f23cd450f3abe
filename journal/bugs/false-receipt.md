# A compromised controller got two contents for one seq across a renumbering

**How it showed.** It printed a receipt and went on publishing while the nodes were being stopped. One node delivered that message. In the new epoch four nodes refused to start, and 18 delivered another message with the same seq.
It could also put any data into the topic of the end, and with the key `0` keep its successor from leading.

**Found by** an independent tester, who attacked [the receipts](undrained-renumbering.md).

**Cause.** Only the controller itself enforced the end of an epoch.

**Fix.** Every node does. None stages or delivers an entry that follows an end in its epoch. A daemon refuses a log whose message at the receipt's seq is no end, and a node that was behind refuses that message when it comes.
A receipt for a seq that is still to come would have let the new neighbours commit rivals below it, so they stage nothing up to that seq. The topic is valid only for one message without data, alone in its entry.
A successor waits for an operator only at the very end that its receipt names.

**Cost.** An operator can no longer have an undecided end followed by a second, since a liar could do the same. If the neighbours cannot finish such an end, it must be [cancelled in every config](undecided-end.md).
A new neighbour that is behind takes the earlier epoch's entries from the trees alone.

**Test.** `LiesAboutTheEnd` in `tests/sim/end_of_epoch_test.cc`, and `RenumberingTest.AReceiptForAMessageThatEndedNoEpochIsRefused`.
