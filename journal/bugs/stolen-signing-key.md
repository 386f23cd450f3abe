# A stolen signing key and one lying neighbour got a forgery delivered everywhere when the controller restarted

**How it showed.** The runbook said that a stolen signing key forges nothing, and its cure restarts the controller. At that restart a lying neighbour named one more
entry, with a routing table of its own. The controller adopted it, and 26 of 26 healthy nodes delivered it with no alarm.

**Found by** an independent tester.

**Cause.** Recovery must take an undecided tail on one neighbour's word, since five answers may include only one honest holder of an acknowledged entry.
It checked that tail only against the signing key.

**Fix.** Each seal now also bears a countersignature by the controller's node key, and recovery adopts only a chain whose last entry has one. Any other answer
counts once the trees or a better chain have overtaken it, so no entry is ever passed over. The runbook now sends a theft of both keys to the fence.

We weighed two other ways. Adopting only what more neighbours report than may lie cannot work: two honest holders of an acknowledged entry look just like two liars with a forgery.
A MAC would be cheaper than a signature, but the neighbours need to check it too, and a replaced node key would need its old secret.

**Cost.** The entry's format changed. Each entry is 68 bytes longer, and each stretch takes one Ed25519 signature more. Only a restart checks it.
While its node key is being replaced, a controller's config lists both. If the old one is dropped at once, and two or more neighbours hold entries of the old key that nobody can decide, the restart
waits, and `status` says what to do.

A thief can still sign one of the controller's own undecided entries a second time, which gives the same messages another digest. By reading, a restart that adopts it
may end `forked` or wait on locks. It delivers nothing that was not sent.

**Test.** `FalseTip` in `tests/sim/false_tip_test.cc`, `tests/wire/stretch_test.cc`, and the controller's own keys in `tests/cluster/test_site.py`.
