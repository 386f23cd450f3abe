# Tests failed for reasons that lay in the machine

**Found by** running the suite beside heavy load, and on a small disk.

| test | cause | what replaced it |
|---|---|---|
| `cluster/routes`, "the liars sent no forgery" | A forgery is counted only if it arrives before the node decides. With two tables, starved liars were late for both. | It goes on with more tables, each checked as before, until a forgery has come in time. It still fails if none does. |
| `cluster/revocation` | It demands that `check` says OK, and `check` warns on a disk with less room than the default retention of 8 GiB. | Its cluster retains 512 MiB, far more than it writes. |

**Cost.** None. [Earlier cases](checks-that-failed-at-random.md).
