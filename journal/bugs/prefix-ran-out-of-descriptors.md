# A prefix of many large values could not be read

**How it showed.** `get --prefix` and Python's `get_prefix` failed for 1,100 values of 70 KB, under the usual limit of 1,024 open files.

**Found by** a model that had not written the code.

**Cause.** A snapshot held one descriptor for each large value, which keeps the value whole even if the node drops it.

**Fix.** Once descriptors run short, further values are read into memory. Python does so from half of the limit. C++ does so only for the last 32, because its callers can see the difference.

**Cost.** Such a snapshot takes memory for the values beyond the limit.

**Test.** `test_a_prefix_has_more_large_values…` in `tests/cluster/test_value_readers.py`.
