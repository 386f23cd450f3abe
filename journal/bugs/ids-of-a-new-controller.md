# A node that became a controller said that ids were lost, although its log held them

**How it showed.** After a renumbering with a copied data folder, the controller stayed `recovering`. The advised `forget-ids` then let a retry be delivered twice.

**Found by** an independent tester.

**Cause.** A start reads only the end of the log, and takes older ids from a file. Only a controller and its neighbours keep that file, and here all of them were new.

**Fix.** A controller whose own ids are incomplete reads its whole log for them.

**Cost.** That start takes as long as reading the log.

**Test.** `PublishIdsTest.AreReadFromTheWholeLogByANodeThatHasBecomeTheController`.
