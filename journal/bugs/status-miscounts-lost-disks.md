# A recovering controller said for a moment that it needed more neighbours, when it needed one seeded

**How it showed.** Beside three wiped neighbours, 39 of 14,383 statuses on loaded cores said "6 have answered, of which 2 lost theirs. Bring up the others". A test that reads the first such status can fail on it. Only the advice was wrong.

**Found by** an independent tester.

**Cause.** The status counted answers by the Promise, and lost disks by the Noted, which waits for the disk and can come later.

**Fix.** A provisional promise counts as an answer only once its Noted has come.

**Cost.** None.

**Test.** `OvertakenPrepare.APromiseWhoseNoteIsLateIsNotCountedAsThatOfASoundDisk` in `tests/sim/crashed_controller_test.cc`.
