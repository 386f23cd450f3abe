# An honest controller's proposals could count as bad frames

**How it showed.** Once in the simulator, with windows of 32 entries. After a delay in one direction, more proposals came in one turn than a neighbour keeps, although the trees had decided them all. `torus` names a link with bad frames as lying.

**Found by** an independent tester.

**Cause.** The neighbour dropped the decided proposals only at the end of its turn, but checked the bound as each one came.

**Fix.** It drops them before it checks the bound.

**Cost.** None.

**Test.** `Attack.ProposalsThatComeLateAndAllAtOnceAreNoBadFrames`.
