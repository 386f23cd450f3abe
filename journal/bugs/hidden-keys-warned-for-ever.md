# An attacker's rollout left `check` at WARNING on every node

**How it showed.** Every withheld key had been published again or deleted, and `check` still said to publish a rollout's hidden key.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The status counted the reserved keys among the withheld ones, although no program holds them and no command names them.

**Fix.** It counts only users' keys. The reserved ones stay withheld until a later rollout of their key replaces them.

**Cost.** Those rows still count towards `max_state_keys`.

**Test.** `tests/cluster/test_withheld_keys.py`.
