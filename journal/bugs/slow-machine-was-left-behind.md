# A slow machine was left behind, and nobody waited

**Found by** three of six runs on 4,096 nodes. A model that had not written the code added a burst that passed six slow nodes under `retain_age_s`.

**How it showed.** The 32 nodes of a starved machine skipped acknowledged orders, while publishers were held back for 0 ms.

**Cause.** Below the declared rate, back-pressure waited for none of the slowest 258 nodes. It also missed what a node lacked from before a lull or a restart, went by the controller's own limits, and assumed the declared rate under `retain_age_s`.

**Fix and cost.** See [the decision](../three-cannot-be-lying.md).

**Test.** `sim_slow_nodes`, and `Rack` in tests/sim/back_pressure_test.cc.
