# A plane that is past retention behind a dead plane cannot skip its gap

This is **open**.

**Found by** an independent test of back-pressure.

**How it showed.** On 4x4x4, two planes were off until retention had passed them, and the one further from the controller came back. Its 16 nodes stayed `catching-up`. `skip_gaps` did nothing, and `skip-gap` found nothing to skip.

**Cause.** It has not been traced. By reading, a node hears of its neighbours' floors only on its own trees, and not on the spare ones.

**Fix.** None has been tried.

**Test.** `KnownIssueOfAHiddenPlane.ItCannotPassAGap`, which is expected to fail.
