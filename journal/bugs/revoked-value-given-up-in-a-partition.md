# A short partition made a node give up a revoked controller's large order

**Found by** reading the code.

**How it showed.** Only in a unit test: a node that was cut off dropped the value.

**Cause.** Two seconds without progress were taken to show that the value had never existed.

**Fix.** It takes 4 s, throughout which a quorum of the sentinels is heard.

**Cost.** Readers pass a revoked controller's invented values half as fast.

**Test.** `CatchingUp.ANodeThatIsCutOffWaitsForARevokedControllersValue`.
