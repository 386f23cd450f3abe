# After a revocation, the stamp no longer named the topics that used to be state

**How it showed.** In a test, the successor's stamp lacked a topic that had been dropped, and one that its config did not keep. `apply` takes the old values of such a topic for orders, so a new cursor would replay withdrawn ones.

**Found by** an independent tester, by reading.

**Cause.** The successor ignored all of its predecessor's stamp, since that may be false.

**Fix.** It still takes no rows from it. But it names as dropped each of its own topics that the stamp kept or named as dropped, unless it keeps that topic itself.

**Cost.** A compromised controller's false stamp can make `apply` pass over its messages from before the fence, with a warning. It could do so until the revocation anyway.

**Test.** `Notary.OfASuccessorStillNamesWhatUsedToBeState`.
