# Beside neighbours that run 0.2.0, neither copy of a controller said `forked`

**Found by** an independent test of [the fix for a controller that runs twice](twin-that-cannot-recover.md), under load.

**How it showed.** Three of the controller's neighbours ran 0.2.0. The first copy went on, and the second said `recovering` in four starts of five. It acknowledged nothing. That breaks R8.

**Cause.** A neighbour that runs 0.2.0 gives its link to the newer copy. So that copy kept two links, and was refused by only one neighbour. One refusal counted only on a controller with no link at all.

**Fix.** One refusal counts once the controller has had less than a majority of its links for 3 s. The reason is the same as before: it cannot commit anything, so a lie stops nothing.

**Cost.** With three of a controller's six links down, one of which is a liar's, the controller may say `forked` in place of another reason for not being ready. That ends when a fourth link is up.

**Test.** `RestartedController.BelievesOneNeighbourThatItRunsTwiceOnlyWithTooFewLinksToCommit` in `tests/sim/crashed_controller_test.cc`.
