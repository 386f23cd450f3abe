# `init` wrote configs that nothing could load, if `hosts` had over 256 dots

**How it showed.** With 100 domain names that no range could fold, `init` succeeded. `first-boot` and every later `init` then failed with "too long; split it".

**Found by** an independent tester.

**Cause.** The parser limits the dots in a line, to bound how deep keys nest. The inventory had `hosts` on many lines, but the configs had it on one.

**Fix.** Such a list is written with a line for each item. At first we did so only for `hosts`, and a tester showed the same failure with 130 topics like `rack.7.job.launch`. Now it holds for every list.

**Cost.** None.

**Test.** `test_it_can_read_the_configs_that_it_writes_for_many_domain_names` in `tests/cluster/test_site.py`, and `Config.ReadsBackLongListsOfTopicsWithDots`.
