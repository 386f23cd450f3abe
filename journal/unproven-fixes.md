# Fixes that are written but not proven

[unproven-fixes.patch](unproven-fixes.patch) is a series for `git am -3`. It compiles, but has had neither the linter, the whole suite nor an independent test. Each fix brings its test and its page.

It is meant to mend [the bugs that have no test yet](../docs/known-issues.md#found-by-independent-tests-and-without-a-test-here), known issues 7, 8 and 10, and parts of 6 and 23.
For the twelfth topic and the rival locks it has only tests that are expected to fail. It also holds two rougher patches, for 4 and 46.

The fixes to the acceptors change voting rules. By themselves they passed their tests and 4,190 seeds. The others' tests have mostly not been run.
