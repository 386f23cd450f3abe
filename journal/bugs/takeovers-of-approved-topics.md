# Takeovers of topics that need approvals

A takeover makes the new owner's table equal to the donor's, by deleting and publishing. Where a topic needs approvals, it may do neither without them, and the first version passed over every change that was refused. A tester who had not written it found what follows from that.
The rule is now that **a change of hands alters no row's standing**: what was in force stays so, and what was withheld is carried along and stays withheld.

**Old values came back, and newer ones were dropped.** A former owner could not delete its rows from before approvals were required, and served them once approvals had ended. The donor's own values from before were left out, so a routing table that every node had installed was gone from the state.

| option | verdict |
|---|---|
| Refuse such a takeover | It would block the way back from a thief, and a fail-over. |
| Drop a topic's keys when approvals are first required | It would delete the table that every node has installed. |
| Park those values under reserved keys | Somebody would have to bring them back when approvals end. |
| **A key that has never had an approval in a tree may change under an unsigned record** | The gate counts no such record, and its rank of 0 replaces no signed leaf. A thief can write or clear only values that are withheld anyway. |

A signed record with the time 0 would have looked like none, so it is now invalid. The price of the rule is a key for each record, and a takeover that has no room for those is refused before it claims.

**A takeover near `max_state_value_bytes` did not end.** It makes room by deleting its older large values, and those deletions have no approvals. To replace the keys that shrink first fails when two keys share one value.
But every node already takes twice the limit, for the sake of deletions that it has missed. The old values and the copies are each within the limit, so the old ones that it may not delete now do not count. Once the copy is whole they are gone.

**A former owner's successor took the inherited values out of force.** A record that only former approvers have signed counts while another tree has it from their time in office, and a successor without a good seq began with an empty tree.

| option | verdict |
|---|---|
| Count the inherited records that were written before the revocation | A forgery with former approvers' keys would come into force when another controller is revoked. |
| Have the acceptors check each inherited record against their own tables | An entry's validity would depend on another stream, and one that too few can judge would stop its stream for good. |
| **The successor keeps its tree** | Every node has checked each change of it, so it needs no good seq. The values in it stay withheld. It also goes on refusing replays, which an empty successor forgot. |

A thief can name a table that nobody has. So the successor begins empty, as it used to, after 15 s in which no more of that table has come. Until then it holds publishes of its state topics.

**After such a false stamp the inherited values were still withheld.** But the stamp takes no row from a node that has followed the stream. It only keeps others from fetching them. So at level 4 the fence records the fingerprint that more than half of the sentinels have computed themselves, and every node takes that in place of the last stamp's. The successor then fetches that table, and keeps its trees. The good seq still does not hold.

The tree is lost only if most sentinels have had a gap since the false stamp, or if the fence is set in a stop. The values must then be approved again. `InheritedValuesOutlastAFormerOwnersFalseStamp` in `tests/standby` is the test.
