# After 512 failed starts in a row a controller never recovers by itself

This is fixed for the case that showed it, and still **open** for starts that die at one particular moment. It loses nothing.

**How it showed.** In the simulator three neighbours answered each of 522 starts, and staged nothing. The other three staged each closing entry, up to their window of 512.
Once all were mended, no further closing entry fitted, and the controller stayed `recovering`.

**Found by** a review, and then shown in the simulator.

**Cause.** Each start must adopt the last one's closing entry, which may be committed for all that it knows, and adds its own. Only a certificate for the newest commits them.

**Fix.** A start whose tail already has 64 empty entries proposes that tail alone, and asks each acceptor for its last entry with a `Fetch`. It sends its closing entry only once four have shown it. So however often it is restarted
while too few neighbours can stage, the chain grows no longer. To the acceptors this is only a frame that comes late, so it cannot affect safety.

**Cost.** Such a start takes at least 200 ms longer.

**Still open.** A start adds an entry all the same if four acceptors stage its tail, and its closing entry is then not committed: it dies in mid-send, or those four cannot vouch. Hundreds of such starts in a row still fill the window.
`status` names the case, and a revocation ends it. No bound can be kept while each start appends an entry, as in Raft, whose log has no bound. A wider window only moves the limit. Dropping an empty entry is as unsafe
as dropping any other, since a node may have decided it.

Nor can a start commit the tail as it stands, by having the acceptors vouch for the last closing entry. The model finds a split, as `old-entries-vouched`. Sealing the tail anew loses an acknowledged entry, as `tail-signed-again`.
And two holders of an entry look the same as the two honest ones among four that have committed it, so no start may leave it out.

A start could wait for the operator's word once the window is half full, which would spare the revocation. But the starts from there to 511 would then need an operator too, and today they end by themselves. It was not built.

**Test.** `ManyRestarts.AddNoMoreEntriesWhileThreeNeighboursCannotStageThem` in `tests/sim/many_restarts_test.cc`. `KnownIssueOfManyRestarts`, beside it, is expected to fail.
