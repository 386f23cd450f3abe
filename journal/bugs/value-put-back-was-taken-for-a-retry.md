# A value that was read and published again restored nothing

**How it showed.** A C++ program read a table with `get`, and later published that `Message` to put it back. It was acknowledged with the old seq, and the newer table stayed.

**Found by** a model that had not written the code, by reading.

**Cause.** The message still had the publish id of its first publish, so the controller took it for a retry.

**Fix.** `get` and the reads of many keys copy the id to `Message::stored_id`, and no publisher sends an id that equals that. To clear `id` would have been simpler, but programs may read it. A subscriber's messages are unchanged, since a program that passes them on needs their ids. Python has no such object.

**Test.** `test_the_cpp_client` in `tests/cluster/test_keys.py`.
