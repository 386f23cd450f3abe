# The retry of a large order took the room of its first try

**Found by** reading the code, after [a retry had evicted its order for another limit](offers-evicted-large-orders.md).

**How it showed.** On a disk whose half has room for only one copy, a retry with `--wait all` had not ended after 120 s. By reading, its upload had evicted the order on the controller.

**Cause.** A retry was stored and offered like a new value, and only then compared with its first try.

**Fix.** If the controller knows the id, it only hashes the bytes. The answer still waits for a quorum's receipts for the value of the first try.
The bytes are stored as before if the controller no longer has that value, since they may be the only ones that can reach a quorum.

**Cost.** A large publish with an id waits up to 5 s for a recovering controller before its upload begins.

**What is left.** After those 5 s the value is taken for a new one. Like any publish that is then abandoned, it may have evicted orders over 20 s old from a disk that had no other room.

**Test.** tests/cluster/test_value_retries.py.
