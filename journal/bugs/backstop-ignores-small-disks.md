# With disks smaller than `retain_bytes`, a slow node lost acknowledged messages

**How it showed.** Every disk had 48 MiB, and `retain_bytes` was the default. One node was slow, but connected and advancing. With one publisher that obeyed
back-pressure, it was `behind-retention` within 8 s, and the messages were gone from its neighbours.

**Found by** an independent tester.

**Cause.** A log [lowers its limit](full-disk.md) to what its disk holds. The [backstop](overload-loses-messages.md) still took its share from the configured limit, so it
let a node lag by more than any log kept.

**Fix.** The controller asks its log how much history it is sure to have, at the start and after each chore. That is five eighths of the limit as before, or less if the disk holds fewer than
eight segments. The settings no longer have a copy of `retain_bytes`.

**Cost.** A controller with a small disk is held back sooner. It still goes by its own log, so the controllers must not keep more than the other nodes.

**Test.** `SmallDisks.TheBackstopGoesByWhatTheyHold`.
