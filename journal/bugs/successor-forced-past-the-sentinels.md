# A successor could be forced past sentinels that had more

**Found by** a model that read what each remedy asks of the sentinels, and then shown on 27 daemons.

**How it showed.** A controller had once been revoked. Its successor and four neighbours came back from a backup, with only their plane running. The corners of that plane had a later, acknowledged message. `force-recovery` was accepted, and the controller sealed a rival of that message's entry. The runbook says that it is refused. In this run the rival was not delivered.

**Cause.** Three sentinels with a longer history stop a restart. After a revocation they may be naming void entries, so there it took a whole quorum. But `force-recovery` is for when there is no quorum, so nothing was left of the check.

**Fix.** Three sentinels always keep the consent from being given or used. A restart with a quorum still passes over them.

**Cost.** If three sentinels hold void entries and there is no quorum, the operator must empty their data folders before forcing.

**Test.** `Successor` in `tests/cluster/test_remedies.py`. The other four tests there force, seed, restore and fence. Each loses an order or uses its seq twice if it asks for the early answer, and none does by default.

**What remains.** A restored block that hears fewer than three sentinels from outside cannot tell that from a power cut. If it is forced, its own nodes deliver other messages under settled seqs. It acknowledges none of them by default, and the rest of the torus keeps the true ones.
