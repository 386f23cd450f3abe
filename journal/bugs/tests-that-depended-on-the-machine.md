# Tests failed for reasons that lay in the machine

**Found by** running the suite beside heavy load, and on a small disk.

| test | cause | what replaced it |
|---|---|---|
| `cluster/routes`, "the liars sent no forgery" | A forgery is counted only if it arrives before the node decides. With two tables, starved liars were late for both. | It goes on with more tables, each checked as before, until a forgery has come in time. It still fails if none does. |
| `scenario/equivocate`, no `bad_copies` | The rogue's true copy nearly always replaced its false one before a neighbour decided. Runs counted 3 to 11, and one counted none. | The test is unchanged. The rogue now keeps the true copy from one neighbour that it has shown the rival. |
| `cluster/revocation` | It demands that `check` says OK, and `check` warns on a disk with less room than the default retention of 8 GiB. | Its cluster retains 512 MiB, far more than it writes. |

**Cost.** None. [Earlier cases](../checks-that-failed-at-random.md).
