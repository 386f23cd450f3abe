# One liar kept a restarted neighbour from catching up, and so its controller from restarting

**How it showed.** A controller crashed with an entry that only one neighbour had, and another neighbour restarted. With one liar beside them, the controller stayed `recovering` for as long as the liar liked.

**Found by** an independent tester.

**Cause.** The restarted neighbour asked its peers for their locks in turn, by their places in a list that it sorted anew each time. The liar named a lock that it never sent, and then changed its rank so as to be next again.

**Fix.** It remembers which peers have failed, and asks each of the others before it asks one of those again.

**Cost.** None.

**Test.** `CatchUpTest.ALiarCannotHaveEveryTurnByChangingItsRank`.
