# A younger keeper of a shared topic refuses a bare `KEY=0` (open)

**How it showed.** Two controllers keep one topic. The one that was given it later refuses `--if KEY=0`, which 0.2.0 took, and names the other.

**Found by** a review of [the fix that keeps two keepers from taking one lock](two-keepers-both-took-the-lock.md).

**Cause.** That fix lets only the oldest keeper find a key absent everywhere.

**Fix.** None, and none has been built. The keepers' streams have no common order, and an admitted entry cannot be taken back. So each keeper would have to announce its intent, wait for that to settle, and look for the others' intents before it admits the transaction.

| where the intent could go | what stands against it |
|---|---|
| a reserved key | It takes a seq and a row for each condition. |
| a flag in the stamp | It changes the entry's format, and a new keeper would have to wait for an entry of each older one. |

In both, a keeper that dies with its intent up blocks all the others, the oldest too, and each condition takes one more round of the sentinels. Today only the oldest keeper's death blocks them. Neither is safe beside 0.2.0.

**Cost.** Send the condition to the keeper that the refusal names, or write `KEY=SOURCE:0`, which tests what 0.2.0 tested.

**Test.** `test_a_younger_keeper_finds_a_key_absent` in `tests/cluster/test_shared_topics.py` is expected to fail.
