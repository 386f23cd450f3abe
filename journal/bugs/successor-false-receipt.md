# A controller that lied from its first start got two contents for one seq across a renumbering

**How it showed.** It printed a receipt without ending the epoch, and had one node deliver a message while the others were being stopped. In the new epoch they delivered another message with that seq.
It took one of three receipts, each of which passed [the nodes' checks](false-receipt.md) as long as most nodes had no entry of that controller:

- The successor of a revoked controller printed its predecessor's receipt.
- Such a successor printed one for a seq among those that its first entry leaves out.
- A controller that had never sealed an entry printed one for seq 0.

**Found by** a review, which suspected the first. All three were then shown on real daemons, with copies of the disks in place of an accomplice.

**Cause.** A receipt is safe because it names an end that every node enforced in the old epoch. A predecessor's end does not bind the successor, and only the successor itself checked for that. In the other two cases no entry ever had the receipt's seq, so nothing was checked.

**Fix.** No node stages or delivers an entry that leaves out the receipt's seq, and a receipt for seq 0 is refused. When the epoch rises, `init` notes on each fence that it is of an earlier epoch, and no node then takes an end from before that fence for the receipt.
Without that note a node could not tell such a fence from one that was set after the renumbering, whose successor never had a link in the old epoch.

For the same reason no neighbour stages the end of a later epoch any more. By reading, it could have served for a receipt in an epoch in which nobody enforced it.

**Cost.** A controller that is revoked between its end and the renumbering must be replaced, and its successor must run `end-epoch`. Configs that are written by hand need `fenced_in_epoch` added by hand. An earlier release refuses a config that has it.

**Test.** `AfterAnEnd` in `tests/cluster/test_revocation.py`; `LiesOfASuccessor`, `Receipt.OneForSeq0IsRefused` and `LiesAboutTheEnd.TheEndOfALaterEpochIsNotStaged` in `tests/sim/end_of_epoch_test.cc`.
