# The independent check: the last run

`tests/independent/all.py --write` replaces this page with its table. Until then, [the check of 0.4.0](checking-release-0.4.md#the-runs) has the results.
