# A subscriber got gaps in place of approved values

**How it showed.** On a reimaged node, a subscriber got gaps for 19 to 34 of 150 approved values that were in the node's log. The topic had changed hands once.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The node was still fetching the former owner's approvals. The gate could only pass or fail, and the subscription took that failure for final.

**Fix.** The gate has a third verdict, not yet. The subscription stops at that message, and asks again every 200 ms.

**Cost.** The later messages of that source wait too. A table under a false stamp never comes, so the wait ends with a gap after 15 s in which the node has fetched nothing.

**Tests.** `tests/cluster/test_approved_readers.py`, and `ApprovalChurn` in `tests/standby`.
