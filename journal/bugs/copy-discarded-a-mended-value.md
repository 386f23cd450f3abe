# A takeover could discard a large value that had just been mended

**How it showed.** It has not shown on a real node. A takeover that had read a damaged file discarded that value later, even if it had been fetched again in between.

**Found by** reading for other places where a verdict on a file outlives that file.

**Cause.** `BlobCopy` matched the disk's verdict to the value by its id alone.

**Fix.** It discards the value only if it is still stored in the files that were copied.

**Cost.** None.

**Test.** `BlobCopy.DoesNotDiscardAnOriginalThatWasFetchedAgainSinceItReadTheDamage` in `tests/standby`.
