# A stranded stream had no way out, and two seeds stalled

**How it showed.** After rot and power cuts in the simulator, a few of a controller's neighbours had decided entries that no other node had, and retention had taken them. The controller stayed `recovering`,
and the runbook had no remedy. Seeds 8122552 and 8129776 stalled.

**Found by** a review, and an independent tester.

**Cause.** [The two seeds](../two-stalls.md) were a timeout that was measured on slow links, and a controller that waited for a majority after a gap. For the rest, nodes skip only on the word of more trees than may lie.

**Fix.** With three such neighbours the stream now goes on after `skip-gap`, since a controller adopts a chain that reaches down to a gap. With fewer, the operator vouches for them by seeding a third, as the runbook now says.
We did not make that automatic: every other node would have to give up entries on the word of two that may lie.

**Cost.** The messages that retention took are a gap.

**Test.** `tests/sim/stranded_test.cc` follows the runbook. `tests/sim/failed_seeds.txt` has those seeds and 3025, and `tests/sim/recovery_after_gap_test.cc` has the script of 8129776.
