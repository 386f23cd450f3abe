# A short lack of room gave a live subscriber a final gap

**How it showed.** A large order came while the node's disk had no room for it. A subscriber got a gap at once, and `apply` stopped, although the node fetched the value a few seconds later.

**Found by** a model that had not written the code, by reading.

**Cause.** Readers took the allocator's first refusal for final.

**Fix.** They wait for 30 s from the first refusal. That is longer than the 20 s for which the node keeps other young values, and so covers a lack of room of its own making.

**What is left.** After that they get the gap. To wait for as long as the node tries would let one value that can never fit hold up its controller's later orders until the log dropped those too.

**Cost.** Such a value holds up its controller's later messages for 30 s, on that node.

**Test.** `OtherFilesBesideAnOrder` in `tests/cluster/test_value_low_disk.py`.
