# A retried large order blocked a healthy node's stream

**How it showed.** A publish of over 64 KiB timed out, and was retried at once with its id. It was acknowledged, but some node said "fetching large values" for good, and gave its readers neither that order nor any later one of its controller. No fault was needed.

**Found by** a model that had not written the code, in a record of clients under load.

**Cause.** The end of the first offer deleted the value's files. If the next offer came in the same step, the old `Transfer` lived on, because it held no chunk yet. Its write of the table's first page then ended, on the deleted file, and counted as held. No chunk could pass against the new, empty table. A write that failed on the deleted file counted as a lack of room in the same way.

**Fix.** `BlobStore::remove_files` is the one place where files are deleted, and it ends the transfer at once. The outcomes of the disk's work hold only weak pointers to that, so they go with it. The guess in `advance` is gone.

A check of a stored file had the same mistake: its verdict was matched by the value's id alone, and could delete a later, sound file. It is now matched by `Blob::stored_version`, for a reader's check too. The allocator needs nothing, since it has one request under way and looks at the phase. A failed read for a neighbour only makes the node check its file.

**Cost.** None that we know of.

**Tests.** `AbandonedOffer` gives offers up at random moments, beside pauses and a disk that puts its writes off. Without the fix 23 of its 24 seeds failed. `LateCheck` has the late verdict.
