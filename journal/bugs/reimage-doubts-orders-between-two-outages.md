# After a reimage, a controller doubted the orders between two outages

**How it showed.** Two outages each trimmed orders that had not settled. The controller was then reimaged. The retry of every order that had been acknowledged between the two was answered *unknown*, though all 27 nodes had delivered it.

**Found by** an independent test of [the rule that acknowledges](../what-a-sentinel-vouches-for.md).

**Cause.** The controller's file keeps up to 16 ranges of missed orders, but an entry's note had room for one, which spanned them all. After a lost disk only the note is left. The oldest range never ages out, so one old outage stretches it back for good.

**Why it is not a wrong answer.** *Unknown* is the safe side, and the promise allows it for a retry. Nothing is sent twice, and nothing is falsely acknowledged.

**Fix.** At level 3 the note also has the lengths of the ranges and of the stretches between them, newest first, in up to 96 bytes. That holds all 16 unless the lengths pass two million. A stream with at most one such outage writes none.
To drop the ranges that are older than every remembered id would not have been enough, since a quiet controller remembers its ids for ever. An `Entry` had no room for another member, so it now keeps only the sizes of its two signatures.

**What is left.** Level 2 has no such field. Past 16 outages the oldest ranges are joined, in the file too.

**Test.** `AReimagedControllerTellsTheOrdersBetweenOutagesFromThoseInThem` in `tests/sim`.

**A related lead.** A node keeps one high-water mark of the large values that it has missed. So by reading, the retry of a large order that has aged out is *unknown* after its controller's restart, once six sentinels have skipped any later entry.
