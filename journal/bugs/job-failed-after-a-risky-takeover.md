# A job failed after `take-over --accept-risk`, although its table was installed

**How it showed.** The job's result was 69, "a take-over may have left it out", even if the new owner had copied that very table, or had published a newer one.

**Found by** a model that had not written the code, which read the guide against its promises.

**Cause.** Such a take-over gives up the lineage, and the node had no other way to tell that the owner's value is no older than the named one.

**Fix.** The node compares the owner's value with that of the named message's source, and also accepts a value that was written in the present term. Keeping the lineage lost: `apply` reads it as "a key that the owner lacks was deleted", which is just what a risky take-over cannot say.

**Cost.** The job still fails once the named source's table is gone, unless the owner has published the key since its last term record.

**Test.** `RiskyTakeover` in `tests/cluster/test_waits_across_owners.py`.
