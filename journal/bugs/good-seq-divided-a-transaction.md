# A good seq inside a transaction put half of it into force

**How it showed.** A revocation named the seq of a transaction's first message as its good seq. That key stayed in force, and a takeover copied it, while the transaction's other keys were withheld.

**Found by** a model that had not written the code, by reading. The simulator shows it.

**Cause.** Each row and deletion was held against the good seq by its own seq.

**Fix.** A change counts by the last seq of its transaction, which its message gives. So all of that transaction is withheld.

**Cost.** None in memory, since the count fits into a row's padding. A deletion that a node remembers takes 8 more bytes.

**Test.** `ApprovedTransaction.AGoodSeqInsideOneLeavesAllOfItOut` in `tests/standby`.
