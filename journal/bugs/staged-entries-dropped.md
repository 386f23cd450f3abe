# A start could drop staged entries without saying that the node forgot

**How it showed.** Only by reading. It happened to a chain that was staged at the end of a leap, which is not logged, and to the entries of a controller that one start's config lacked.

**Found by** an independent reviewer.

**Cause.** Both paths emptied the chain, and left the node looking as if it remembered everything. Several neighbours can take either path in one restart.

**Fix.** Both now mark the node as one that *forgot*, on disk. It then gets its locks back [from the other neighbours](old-disks-lose-a-publish.md).

**Cost.** If three neighbours of one controller do so together while it is not running, one must be seeded.

**Test.** `DamageTest.OwnsUpTo*` in `tests/log/damage_test.cc`.

A chain at the end of a leap [is now kept](leap-drops-staged-entries.md), since dropping it could lose acknowledged messages.
