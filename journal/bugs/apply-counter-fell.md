# A counter of commands fell when a program left

**How it showed.** `apply_succeeded_total` fell from 40 to 20 when one of two `apply`s was stopped. Prometheus takes a fall for a reset, and so counted 20 commands that never ran.

**Found by** trying what public bug reports of other programs describe.

**Cause.** The exporter added up the programs that were present.

**Fix.** The daemon counts by topic. The exporter keeps no state, so it could not.

**Cost.** Two more members in `status`.

**Test.** `Metrics` in `tests/cluster/test_monitoring.py`.
