# A stale `segment-N.open` hid the whole segment, and seqs were used again

**How it showed.** The logs of 27 nodes were copied while the daemons ran, and again on top after a clean stop. Each folder then had
a stale `segment-N.open` beside the whole `segment-N`. 95 of 105 acknowledged messages were gone, with no finding, and seq 11 was
delivered again with other bytes.

**Found by** an independent tester.

**Cause.** The listing took either name for the segment, and the reader opened `.open` first.

**Fix.** A folder that has both is refused, by the daemon and by `log dump`, before anything is written. The error names the two files.
The daemon does not choose between them, because the rest of the folder is just as mixed, and the older copy may have been the last one written.

**Cost.** Such a node stays down until an operator removes the older copy's files.

**Test.** `DamageTest.TwoCopiesOfALogInOneFolderAreRefusedAndLeftAlone`.
