# Part of a changing file was acknowledged

**How it showed.** A file that only ever had 10 or 200,000 bytes was published with other sizes.

**Found by** an independent test of the connectors and the C++ client.

**Cause.** Only a large file was checked for changes. The command read the first 64 KiB on its own, and both libraries copied a small file unchecked.

**Fix.** The command and the C++ library have one reader, `read_value`, and Python does the same. It compares the file's size and time before and after, and the size with what it has read, since the time may not move between two quick changes.

**Cost.** A small file that changes while it is read is now refused, as a large one was.

**Test.** `test_no_part_of_a_file_that_changes_is_published` in `tests/cluster/test_publish_inputs.py`.
