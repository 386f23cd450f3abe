# A reimaged controller acknowledged an order that most nodes had skipped

**Found by** the design of [settled acknowledgements](acknowledged-before-it-settled.md).

**How it showed.** A stream went on without a quorum until the logs had trimmed an order. The sentinels came back, skipped it, and settled what followed. The controller then lost its disk, and acknowledged the order's retry. That breaks Q1 and U3.

**Cause.** Only a file on the controller's disk said which seqs had been trimmed before they settled. A reimage, a restore or a renumbering lost it.

**Fix.** From level 2 on, an entry's header has a note: the first earlier seq that the controller has not seen settle, and the extent of the seqs that were trimmed before that. Every recovery has the stream's last entry, and goes on from its note.
So a controller that dies during the outage, even before it has noticed one, also doubts whatever has been trimmed since.

The same change closes a race. The controller could acknowledge while it still read from disk the entry that the sentinels had trimmed last.

| considered | why not |
|---|---|
| Each sentinel states what it has skipped | A reimaged sentinel has skipped all old history. After six of those, every late retry would be *unknown*. |
| A list in the stamp, which 0.2.0 would pass over | The largest stamp has no byte to spare, and a stamp makes nodes keep a table for that source. |

**Cost.**

- An entry has 24 more bytes if it is sealed while an earlier one is unsettled, or after such a trim. A rise to level 2 adds an empty entry to each stream.
- A few retries are *unknown* although their orders had settled. Those orders have left the logs, and were sent just before the controller stopped, or between two such outages before a reimage.

**At level 1** an entry must keep the format of 0.2.0, so the file is all there is. That stayed open at first, and an independent test then showed the same wrong answer after a plain restart: the controller died before it had noticed the outage, so its file was silent.
The mistake was that a silent file meant that all was well. The file now says how far the controller has seen the stream settle, and a start doubts every later message that has been trimmed. An old file says less, which only adds doubt. A controller that starts on an empty log begins the file at seq 0, and a renumbering keeps it.

Our first form doubted everything if there was no file. The test of the upgrade then got *unknown* for ids that 0.2.0 had acknowledged, which no site should pay for. That release promised no quorum, so a log without the file is taken as it is.

That costs a controller at level 1 one small write a second while its stream moves, off the loop's thread. After a reimage, the retry of an order that has already left the logs is *unknown*, and is not sent again.

**What is left.** A review showed that a log without the file need not be one of 0.2.0. So a file that is damaged or is another node's now vouches for nothing, and a log without one only for what it had at the start, which covers a backup from before the upgrade.
But a controller that is seeded from a node without such a file, or has lost just that file, still trusts its log. To doubt every such log was tried, as told above.
The log's recovery knows when it was written by another node, but does not pass that on. That was known issue 40.

**Closed** when [level 1 stopped running](../dropping-level-1.md): every controller now writes notes, so a seeded one reads them in its log. At level 3 it also [asks the sentinels](../what-a-sentinel-vouches-for.md), which is the first option that was rejected above.

**Test.** `tests/cluster/test_trimmed_unsettled.py`, at both levels, and `Validator.TakesANoteOnlyFromTheVersionThatRaisesTheLevel`.
