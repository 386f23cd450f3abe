# A node whose state was ahead of its log dropped a current large value

**Found by** an independent test of large values.

**How it showed.** A node lost the end of its log, and was away past retention. It was then `ready` without the value of a current key, and a `get` of many keys failed for good.

**Cause.** The table that the shorter log gave was whole and lacked the key, so the value stopped counting as state. When the row came back, its file of state was already there, and nothing named the value again.

**Fix.** A table can disprove a saved key only once the log has come as far as that key's message.

**Cost.** None that is known.

**Test.** `Restart.KeepsSavedStateThatIsAheadOfADamagedLog` in tests/blobs/making_room_test.cc.
