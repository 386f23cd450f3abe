# A plane that is cut off in the middle of an entry leaves the rest unready (open)

**How it showed.** On 3x3x3, the plane of a topic's owner was cut off under load. `take-over` on a standby outside timed out: too few sentinels confirmed that it was up to date.
Three nodes outside had delivered the owner's last entries, and were `ready`. The other 15 lacked them, and stayed `catching-up` until the plane was back.

**Found by** the suite `upgrade` of the independent check. `run.py --suite upgrade --only take_over --seconds 130` showed it in two runs of four, on busy cores. Mixed releases play no part.

**Cause.** When the plane went, the entry had left it on a majority of the paths to those three nodes, and on too few to the others. No tree can bring it any more.
A node is fresh only if it has all that a quorum of the sentinels name. Of the 16 outside, 13 named nothing new, and a quorum is 15. Three sentinels are too few to matter on a torus that has more to spare beside a plane, but nothing limits such an entry to three.

**Fix.** None, and none has been built.

| option | what stands against it |
|---|---|
| Count the holders although the node lacks their entry | It may have settled, with the plane's sentinels and some that lie or are restored. The node would give a replaced value, and a takeover would lose an acknowledged one. |
| Fetch an entry that three sentinels name, by its hash | This seems safe, since one of them is honest and has delivered it. But the sentinels would then decide a delivery, which only trees do today. And here two holders are enough to cause the wait, and prove nothing. |

**Cost.** No answer is wrong. The nodes refuse `get` for that controller's topics, and those topics cannot be taken over, until the plane is back. Orders of the other controllers go on.

**Test.** `KnownIssueOfAnEntryStrandedByAPlane` in `tests/sim/stranded_entry_test.cc` is expected to fail.
