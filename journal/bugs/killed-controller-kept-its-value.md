# A controller that was killed as it began to send a value kept the file

**Found by** CI, where `HalfWay.test_the_controller_dies_and_the_retry_is_sent_once` once waited in vain for the pieces to go.

**How it showed.** That run kept no files. With the kill moved to within 50 ms of the file's getting its final name, 10 of 32 runs left the value on the controller, and on no other node. It would have stayed until retention, where it could displace an order.
At the test's own moment none of 17 runs did, on a tmpfs.

**Cause.** A start reads only the end of the log, so it keeps any file that an earlier message may name. It made an exception only if the log had the offer, and the file had a record that nothing names it.
But the offer reaches the controller's own disk after it reaches the neighbours, and the record was written after the file's commit, which on a busy disk is long. Eight of those runs lacked the offer, and two the record.

**Fix.** The record is written before the commit, which syncs it. It holds the seq that the log had reached. If a start has read every message after that seq, staged ones too, it knows that none names the file.
The file then counts as a [lapsed offer](dead-controllers-offer.md), which ends with the controller's next offers or its restart. None of 66 runs left a file.

**Cost.** One more write of 24 bytes for each value.

**Test.** `HalfWay.test_the_controller_dies_before_its_offer_is_in_its_log`, and `LostOffer` in tests/blobs/lapsed_offer_test.cc.
