# Takeovers of topics that need approvals

A takeover makes the new owner's table equal to the donor's, by deleting and publishing. Where a topic needs approvals, it may do neither without them, and the first version passed over every change that was refused. A tester who had not written it found what follows from that.

**Fixed: old values came back.** A former owner had rows from before approvals were required. It could not delete them when it took the topic back, and served them once approvals were no longer required, although they had since been deleted or replaced.

| option | verdict |
|---|---|
| Refuse such a takeover | It would block the way back from a thief, and a fail-over. |
| Drop a topic's keys when approvals are first required | It would delete the table that every node has installed. |
| **Let a takeover clear a row that has no leaf in its own tree** | The record is marked as inherited and has no signatures, so the gate never takes it for an approved deletion, and its rank of 0 replaces no leaf. A thief can clear only values that are withheld anyway. |

The takeover still leaves out the donor's own values from before approvals, so those are absent if approvals end without their having been published again. Its term now lists them as left out, as after a revocation, for `apply` had taken them for deleted. And one such value with an expiry had stopped the takeover for good.

**Open: a takeover near `max_state_value_bytes`.** It makes room by deleting its older large values before it copies the new ones, and those deletions have no approvals. It could copy the keys that it already has first, smallest first, but then a transaction's order needs thought.

**Open: a former owner's successor.** A record that only former approvers have signed counts while another tree has it from their time in office. A successor that begins empty takes that tree away, and the values are withheld.
