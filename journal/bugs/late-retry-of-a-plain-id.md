# A late retry with a plain id is delivered twice

**How it shows.** A publish gets no answer. 65,536 other ids pass its controller, which takes 22 s at 3,000 a second. The retry is then sent as a new message.

**Found by** the design of [publish ids](../publish-ids.md), and listed again by an independent review.

**Cause.** The controller remembers a bounded number of ids, and a plain id does not say how old it is.

**Fixed where the client knows that it is retrying.** A publish may now state a seq that the stream had reached before its first try. If the controller has forgotten ids since then, it answers *unknown* and sends nothing.
Both `ReconnectingPublisher`s state it for every id that their caller gives, so their own retries are never delivered twice. Nor does an id [age during its upload](id-ages-during-an-upload.md) any more.

**Put off for a retry that the caller makes.** 22 s is less than the timeout after which a script tries again. So the controller now keeps a fingerprint of 63 bits for at least 700,000 older ids, and answers *unknown* on a match.
By calculation that reaches back four minutes at the peak, and nearly three hours at 75 a second. A fresh id matches by chance once in 10^13 tries.
It costs up to 8 MiB outside [the sum of the bounds](../../docs/design/memory.md), which has 0.4 MiB to spare. The fingerprints are not saved, so a restart loses them.

**Still open past that, for a retry that the caller makes,** as with a second `toruscast publish --id job-7`. No fix with bounded storage is possible. That request has the same bytes as a first try, so only the controller's memory can tell the two apart.
There are more sets of used ids than a bounded memory has states. So two histories lead to one state, and some id is used in one and fresh in the other. The controller must then either send a retry twice, or withhold a fresh message.

| considered, and not built | why not |
|---|---|
| Keep every id on disk | It is exact, but a record has 48 bytes. By calculation that is 0.3 GB a day at 75 a second and 12 GB at 3,000, for ever, on the controller and each neighbour. A reimaged controller would have to fetch it all before it took an id. |
| Keep more whole records, or keep them for a time | It moves the limit, and does not remove it. An hour at the peak is 0.5 GB. |
| Put forgotten ids into a Bloom filter, and answer *unknown* on a match | The filter fills up, and then no fresh plain id is ever sent. |
| Answer *unknown* to every plain id once one has been forgotten | Every program that uses plain ids would stop. |

An id of the form `after:SEQ:NAME` carries its age, and is never sent twice.

**Cost.** One extension in the client protocol. A `ReconnectingPublisher` now asks for the status, at most ten times a second, also when its caller gives the ids.

**Test.** `test_a_late_retry_of_a_plain_id_is_unknown_and_holds_up_no_other_message` in `tests/cluster/test_resending.py`. `test_a_plain_id_is_not_sent_again_once_its_seq_is_forgotten` tests the fingerprints. `test_a_plain_id_is_never_forgotten` shows the rest with a restart, and is expected to fail.
