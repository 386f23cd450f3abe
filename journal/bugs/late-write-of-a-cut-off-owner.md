# The late write of an owner that was cut off took an approved value out of force

**How it showed.** An owner admitted an approved change just as it was cut off, and never acknowledged it. A standby took the topic over. When the owner came back, every node withheld the key's acknowledged value.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The write is decided when its controller returns, with a newer approval than the new owner's value has. A node cannot tell it from an acknowledged write that a compromised standby has left out of its copy.

**Fix.** An owner admits an approved change only once a quorum has shown, since the change came, that no standby has claimed the topic. So one that is cut off sends nothing. That left a change that was under way at the cut.

At level 4 the owner now [announces the change](../handing-over.md#announcing-a-change), and makes it only once the announcement is final. Every later takeover finishes an announced change, so a late write equals what the new owner has.

**Cost.** Each approved change of a topic with standbys takes three round trips to the sentinels, and four more seqs. Its bytes are sent twice, unless it is a large value. The topic takes one such change at a time, and none without a quorum. On nine nodes that shared three busy cores, two runs each, the median answer rose from 7 or 8 ms to 12 or 13 ms for 100 bytes, and from 9 ms to 17 or 18 ms for 60 KB. A pipelined publisher's rate fell from 70 to 125 changes a second to 21, since each takes two of the sentinels' statements. After a publisher has gone in between, the topic waits for 2 s.

**What is left.** A change is made without an announcement below level 4, and if `max_state_keys` leaves no room for two more rows. Its late write still makes nodes withhold the key until it is approved and published again.

**Tests.** `LateWrite` and `ApprovedChurn.SoDoesEveryOneThatWasAnnouncedFirst` in `tests/standby`, and `Takeovers` in `tests/cluster/test_approvals.py`. `AValueOutlastsALateWriteThatWasNotAnnounced` shows what is left, and is expected to fail.
