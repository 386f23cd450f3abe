# A late retry with a plain id was delivered twice

**How it shows.** A publish gets no answer. 65,536 other ids pass its controller, which takes 22 s at 3,000 a second. The retry is then sent as a new message.

**Found by** the design of [publish ids](../publish-ids.md), and listed again by an independent review.

**Cause.** The controller remembers a bounded number of ids, and a plain id does not say how old it is.

**Fixed where the client knows that it is retrying.** A publish may now state a seq that the stream had reached before its first try. If the controller has forgotten ids since then, it answers *unknown* and sends nothing.
Both `ReconnectingPublisher`s state it for every id that their caller gives, so their own retries are never delivered twice. Nor does an id [age during its upload](id-ages-during-an-upload.md) any more.

**Put off for a retry that the caller makes.** 22 s is less than the timeout after which a script tries again. So the controller now keeps a fingerprint of 63 bits for at least 700,000 older ids, and answers *unknown* on a match.
By calculation that reaches back four minutes at the peak, and nearly three hours at 75 a second. A fresh id matches by chance once in 10^13 tries.

**Those fingerprints were lost at each restart.** They lay in the proposer, under a random number of that run, and were made when an id left the index. So a restart took the reach back to 15 minutes at 75 a second.
They now belong to the log's id history. Each is made when its entry is logged, and is saved by the step that already saves the records before a trim. So no publish waits for another sync, and a crash loses none, since the log still has what the files lack.
A start that finds a stretch between the end of the files and the part of the log that it has read now reads the whole log. Nine tables hold at least the latest 800,000 ids. They take up to 9 MiB outside [the sum of the bounds](../../docs/design/memory.md), and 7 MiB on the disk.

| considered for a restart or a lost disk | verdict |
|---|---|
| Save the fingerprints at a clean stop | It does nothing for SIGKILL or a power cut. |
| Make a fingerprint when its record is dropped, as before | A record can be dropped between two pieces of a save, and is then in no file. |
| Keep the hash tables with linear probing | They need a secret against publishers that aim at one slot, and the log has none. Sorted buckets need none. |
| Have the neighbours keep the fingerprints too | It would cover a lost disk, and the argument below does not rule it out. It was not built. Each neighbour would need 9 MiB more than its bound of 64. The id chain cannot vouch for a fingerprint, so a liar could block ids that it can guess, unless three neighbours had to agree. That is a second protocol for fetching ids. |
| Keep 800,000 whole records on the neighbours | The chain vouches for those, but they take 38 MB for each source, by calculation. |

So a controller that has lost its disk is sure only of the latest 65,536 ids, which its neighbours have. It also learns the ids of every entry that it fetches again, and it fetches its retained stream before it publishes, unless it has to leap.
With logs of 160 MiB that had turned over, a reimaged controller recognised an id from 66,000 ids before at its first answer, three times of three.

**The log could keep a first try for longer than its id was known.** That took a controller with more than 800,000 ids in its retained stream. The older fingerprints now [lie on the disk](../ids-as-long-as-the-log.md) until the log has trimmed their messages, also after a reimaging. A look-up there costs the controller up to 12 µs for each fresh plain id, at four million ids.

**Some limit must remain for a retry that the caller makes,** as with a second `toruscast publish --id job-7`. That request has the same bytes as a first try, so only the controller's memory can tell the two apart.
There are more sets of used ids than a bounded memory has states. So two histories lead to one state, and some id is used in one and fresh in the other. The controller must then either send a retry twice, or withhold a fresh message.
This shows that there is a limit. It says nothing of where that lies, and does not excuse one that a restart shortens.

| considered, and not built | why not |
|---|---|
| Keep every id on disk | It is exact, but a record has 48 bytes. By calculation that is 0.3 GB a day at 75 a second and 12 GB at 3,000, for ever, on the controller and each neighbour. A reimaged controller would have to fetch it all before it took an id. |
| Keep more whole records, or keep them for a time | It moves the limit, and does not remove it. An hour at the peak is 0.5 GB. |
| Put forgotten ids into a Bloom filter, and answer *unknown* on a match | The filter fills up, and then no fresh plain id is ever sent. |
| Answer *unknown* to every plain id once one has been forgotten | Every program that uses plain ids would stop. |

An id of the form `after:SEQ:NAME` carries its age, and is never sent twice.

**Cost.** One extension in the client protocol. A `ReconnectingPublisher` now asks for the status, at most ten times a second, also when its caller gives the ids.

**Test.** `test_a_late_retry_of_a_plain_id_is_unknown_and_holds_up_no_other_message` in `tests/cluster/test_resending.py`. `tests/cluster/test_plain_ids.py` restarts a controller, and `OlderPublishIdsTest` in `tests/log/publish_ids_test.cc` cuts its power. `ArchivedPublishIdsTest` does so for the ids on the disk.
