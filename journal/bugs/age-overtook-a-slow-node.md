# The limit on age overtook nodes that were advancing

**Found by** seed 105 of `sim --slow-nodes`. The manual also admitted that no wait saves a node that slows down fourfold, or a value that takes it longer than the age.

**How it showed.** Three slow nodes had gaps under `retain_age_s`, although only two may.

**Cause.** The slowest node ran along the edge of its neighbours' logs. A neighbour that had trimmed its next entry gave no figure at all, so its own report fell from 0.84 to 0.5. The controllers then gave it up as past retention, and it took the next jump of the figure for a return. Its place among the two slowest was free, and the third fell.
Behind that lies a plain conflict. A backlog that has been acknowledged goes on ageing however long the publishers wait.

**Fix.** A neighbour that has trimmed a child's next entry says that the whole retention is used.
And the limit on age now waits (`RetentionHolds`). What a neighbour lacks expires only once that neighbour has stood still or been away for the whole age. The same goes for a value that a neighbour is fetching, or that the node itself is. Nothing is copied, and the limits on bytes and entries hold as before.

We did not let a hold pass `retain_bytes`, as a trial had. That would give a liar its neighbours' disks, and only puts off a loss that waiting prevents.

**Cost.** Entries outlive `retain_age_s` beside a slow neighbour, and beside a liar until `retain_bytes` is full, or half of the disk if there is no such limit. A liar could have kept them itself anyway. Nothing expires in the first 3 s after a start. A value that is served late stays for one more age.

**What is left.** Nodes whose links are [full of control frames](slow-links-fill-with-control-frames.md) stand still, and no hold waits for those.

**Test.** `LimitOnAge`, and the seeds from 1000 on, in which nodes slow down fourfold.
