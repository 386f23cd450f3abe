# After a reimage, a controller doubts the orders between two outages

This is **open**.

**How it showed.** Two outages each trimmed orders that had not settled. The controller was then reimaged. The retry of every order that had been acknowledged between the two was answered *unknown*, though all 27 nodes had delivered it.

**Found by** an independent test of [the rule that acknowledges](../what-a-sentinel-vouches-for.md).

**Cause.** The controller's file keeps up to 16 ranges of missed orders, but an entry's note has room for one, which spans them all. After a lost disk only the note is left. The oldest range never ages out, so one old outage stretches it back for good.

**Why it is not a wrong answer.** *Unknown* is the safe side, and the promise allows it for a retry. Nothing is sent twice, and nothing is falsely acknowledged.

**What would fix it.** The note could drop ranges that are older than every remembered publish id, or carry several.

**A related lead.** A node keeps one high-water mark of the large values that it has missed. So by reading, the retry of a large order that has aged out is *unknown* after its controller's restart, once six sentinels have skipped any later entry.
