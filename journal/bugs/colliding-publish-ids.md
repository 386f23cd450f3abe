# A publisher could choose ids that froze its controller for seconds after each start

**How it showed.** With 65,536 ids whose digests begin with the same two bytes, the first publish with an id after a start took two billion steps on the daemon's loop.

**Found by** a review, and then shown by the test.

**Cause.** The index of publish ids chose its chain by those two bytes, which anybody can compute.

**Fix.** It multiplies eight bytes of the digest by a random number that is new at each start, and takes the top 16 bits.

**Cost.** None.

**Test.** `IdsWhoseDigestsLookAlikeAreIndexedAsFastAsOthers` in `tests/log/publish_ids_test.cc`.
