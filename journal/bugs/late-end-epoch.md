# A late retry of `end-epoch` ended the new epoch

**How it showed.** The command says that it is safe to try again. A try that ran after the renumbering, as from a script that retries, stopped that controller's stream until the whole cluster was renumbered once more.

**Found by** a review.

**Cause.** The command asked the node which epoch to end.

**Fix.** It ends only the epoch that `--epoch` names, which is 1 by default. So no command line ends two epochs.

**Cost.** Every renumbering after the first needs that option.

**Test.** `test_a_late_retry_of_the_command_does_not_end_the_new_epoch` in `tests/cluster/test_renumbering.py`.
