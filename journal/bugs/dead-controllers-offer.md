# A dead controller's offer kept its room for ever

**Found by** an independent test of large values.

**How it showed.** A controller was killed while it sent a value. All 26 other nodes kept the room, also after its removal and their restarts. On small disks another controller's value was refused, and growing state stopped the daemons.

**Cause.** Only a later entry of the same controller ended an offer, and an offered value never gave way.

**Fix.** A controller repeats its offers every 2 s, so one that is not repeated for 30 s lapses, and its pieces are deleted. A node may have vouched for a whole value, and a controller that was only paused may yet send the message. So that value stays, and goes only as a last resort when the log is short of room.
Nothing lapses at a neighbour while a staged message names it. A start gives an unfinished offer no room until it is repeated. On a nearly full disk the state waits for an offer as it does for [a young order](low-disks-deleted-a-new-large-order.md).

A later test found that a start on a full disk failed beside such a value, since the log showed its offer again. A start that needs the room now deletes it if the file is 30 s old and no longer young. By then [its receipt has expired](receipts-outlived-their-offer.md). A new offer makes it young again.

**Cost.** A node that hears a quorum, but nothing of the controller for 30 s, begins an unfinished value again.

**A whole value** kept its room against other values until its controller returned, which was issue 124. Our first cure [led to false acknowledgements](receipts-outlived-their-offer.md), and was undone. Every answer now counts a receipt for only 25 s, so such a value gives way again, but only to one that would otherwise be refused.

**Test.** tests/blobs/lapsed_offer_test.cc.
