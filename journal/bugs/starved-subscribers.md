# Retention took messages from a subscriber that read at once

**How it showed.** On overloaded cores, subscribers fell up to 9 s behind their own nodes, and were then given gaps.

**Found by** an independent tester.

**Cause.** A turn fed them 256 KiB, and delivered 3 MiB.

**Fix.** [They now get four times what was delivered](../clients-of-a-busy-node.md). With the tester's script, 27 nodes on four cores, 150 MB/s offered and 160 MiB of retention, none of
2,141,776 deliveries had a gap.

**Cost.** On a kernel with a low `net.core.wmem_max`, the loop may pause for 2 ms for each megabyte.

**Test.** `test_a_subscriber_is_sent_a_burst_in_the_turn_that_delivers_it` in `tests/cluster/test_crowds.py`.
