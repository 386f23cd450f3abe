# A plane behind a dead plane cannot pass its gap

This is **not fixed**, and no fix has been tried.

**How it showed.** On 4x4x4, a plane came back from past retention while the plane between it and the controller was still off. Its 16 nodes said `catching-up`, `skip_gaps` did nothing, and `skip-gap` said that there was nothing to skip. That was so in two runs of two.

**Found by** an independent test of overload.

**Cause,** by reading. A node hears how far the logs are trimmed only on its own trees, and not on the spares.

**Test.** None yet.
