# A successor deleted all the good state if one topic had left its lists

**How it showed.** A controller kept `policy` and `routes`, and `routes` went to a standby or was retired. The controller was then revoked with a good seq. When its successor started, every node dropped the keys of `policy`.

**Found by** independent tests of revocations and of the operator's tools.

**Cause.** `Notary::as_successor` took the table over only if the manifest listed every topic of the last stamp, and otherwise began empty. That was meant for an attacker who stamps an ordered topic as state. But a topic that is left to its standby, dropped during the revocation, or kept since before the manifest is not listed either.

**Fix.** With a good seq the successor always takes the table over, and then chooses its topics one by one, like any controller. An unlisted topic goes if a change has dropped it, or if all its rows lie between the good seq and the fence. Inheriting is safe, since nodes withhold by row.

**Cost.** If an attacker has stamped an ordered topic as state, the successor refuses that topic until it has fetched the table.

**Test.** `test_nor_does_a_topic_that_is_left_to_its_standby` in `tests/cluster/test_good_state.py`, and the two tests `ItsSuccessorDropsOnly...` in `tests/state/revocation_test.cc`.
