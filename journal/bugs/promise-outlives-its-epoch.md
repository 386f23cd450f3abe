# A promise of the old epoch kept a controller's neighbour from staging anything in the new one

**How it showed.** A controller was restarted after it had ended the epoch, and then lost its disk. One host was its neighbour in both epochs, and started last. That host refused the controller, so two dead neighbours stopped the stream.

**Found by** an independent tester.

**Cause.** A bid makes sure that the next start's number is higher than every promise, but only among one set of neighbours. Promises outlasted the epoch.

**Fix.** A log that enters a new epoch drops its promises, its bids and its staged entries. No run of the old epoch has a link any more, and the receipt shows that the nodes have delivered all that was acknowledged. A log that is locked on a message past the receipt is still refused.
At first one that was locked on any message was. The tester showed that two such neighbours left their controller waiting, while the steps said to replace them only once it was `ready`.

**Cost.** None that we know of.

**Test.** `RenumberingTest.NoPromiseOrStagedEntryOutlastsItsEpoch` and `ALockedMessageThatTheReceiptCoversIsDropped`.
