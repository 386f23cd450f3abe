# A rewritten record of a rollout rolled an approved table back

**How it showed.** An approved table was on trial. A publisher without approvals wrote the rollout's record again, with a `base` in the far future. The table was then published and acknowledged. Once the record said *withdrawn*, every program was handed the older table and stayed on it, while `get` gave the new one.

**Found by** a model that had not written the code, on 27 daemons of release 0.4.0.

**Cause.** The record needs no approvals, and yet `apply` took its word on what the program should hold. There were four such places:

| `apply` believed | so a thief could |
|---|---|
| that the key had not changed, if its seq was not above `base` | have a new value passed over, and then undone |
| that a value with the trial's publish id was the one on trial | have another value reported as applied, without a run |
| the phase *kept* | leave an unpublished value in force for good |
| the seq under which the record said that the value was kept | name an older value as the way back of the next trial |

**Fix.** `Trials` notes for itself the key's seq and the digest of the value when a trial begins. Any later value is handed over, unless it has both the trial's id and that digest. *Kept* counts only if the key has changed since, in which case that change gets its turn, and otherwise it means *withdrawn*. The kept seq is held between those of the copy and the record.
`base` can still end a trial, or keep a late node out of one. That is how a publish during a rollout wins on a node that never saw the older value.

We first meant to let *kept* wait for the key's turn. But a long order can hold that turn up past the lease, and the node would then go back from a value that was really kept.

**Cost.** A canary hashes a small value twice, and asks its daemon once or twice more when the value is kept. A large value is not read again.

**Test.** `toruscast-lab sim --trials` runs the real `apply` beside a thief that writes records, copies and old approvals at random. It requires that no program is given an older value or an unapproved deletion, and that each ends on the published value. Without the fix, seeds 1, 5, 12 and 20 are among those that fail. With it, 600 seeds with 1,413 trials and 393 revocations pass.
