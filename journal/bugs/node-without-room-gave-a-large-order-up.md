# A node that had no room for a large order gave it up, though its neighbours had it

**Found by** an independent test of storage and catching up.

**How it showed.** After two restarts on a nearly full disk the order stayed a gap, although there was room again, and `check` said OK.

**Cause.** Evicting a file raised the saved floor to a guess of its seq, and the next start ignored every lacking value below the floor.

**Fix.** The floor rises only to the seq that is known, and is never saved at or above a value that the node lacks. The guess remains for files of earlier releases: without it no node would say that such a value is gone.
A floor that an earlier release saved too high stays as it is.

**Cost.** After a restart such a node may ask again for values that it had evicted.

**Test.** `Eviction.DoesNotMakeANodeForgetAnOlderValueThatItHadNoRoomFor`.
