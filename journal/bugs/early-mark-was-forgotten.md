# A job waited for an order that `apply` had passed over

**How it shows.** An order with `--after` neither ran nor failed, and the node said of the named order that "it has not begun". That lasted until the named order's controller next published.

**Found by** seed 30 of `toruscast-lab sim --apply`, after a restore.

`apply` tells its node how far it has come with each source, and says each such mark only once. A cursor that begins at the present begins after the newest entry, which the log may not have synced yet. The daemon dropped a mark that was ahead of what it had delivered, since the stream might be another one.

The connection now keeps that mark, and takes it once the log has come so far. To store it at once would have been shorter, but a job could then fail on the word of a cursor that belongs to another stream.
