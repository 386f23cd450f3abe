# A retry was told that its key was dropped, while the value was in force

**How it showed.** A topic had once been dropped and made state again. After a renumbering, the retry of a later, acknowledged value was answered *unknown*.

**Found by** a model that had not written the code, on real daemons.

**Cause.** A node keeps the seq at which each stream passed to each version. That file counted only for one epoch, so the bound rose to where the log began, and the controller took it for the place of the drop. A reimage loses the file too.

**Fix.** The file now outlasts a renumbering, like the results. Its records are facts about the streams, so it also counts when it was seeded from another node. And the controller also asks its table: a key that is still kept shows that the drop came before its seq.

**Cost.** None. A reimaged controller still answers *unknown* if its log lacks the message, and no key of the topic is as old.

**Test.** `tests/cluster/test_retry_after_a_drop.py`.
