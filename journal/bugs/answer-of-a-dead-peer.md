# A controller stayed `recovering` beside one dead neighbour, with every disk intact

**How it showed.** A restarted neighbour heard one peer, which died before the others had answered. It then abstained for good. One liar could do the same after a power cut.

**Found by** an independent tester, who attacked the rule that a poll's answers count together only if their runs overlapped, and wrote the fix.

**Cause.** With four answers that its disk covered, it only waited for them to be confirmed, and never fetched the fifth peer's lock. A dead peer confirms nothing.

**Fix.** It waits for that for a second at most.

**Cost.** That second.

**Test.** `CatchUpTest.TheAnswerOfAPeerThatHasSinceDiedDoesNotHoldUpARestart`.
