# Python's `Reporter` dropped reports in silence

**How it showed.** Beyond 4,096 unsent reports, the oldest were lost without a word. A program that called `sys.exit(1)` in its `with` block counted as stopped on purpose.

**Found by** a model that had not written the code, by reading.

**Cause.** The queue had a fixed length, and `SystemExit` is no `Exception`.

**Fix.** It keeps 65,536, which is far more than a node does, and gives a `RuntimeWarning` beyond that. To block would hold up a program's work for its reports. An exit with an error shows as dead.

**Test.** The last two tests of `tests/cluster/test_results_clients.py`.
