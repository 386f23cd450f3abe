# A neighbour caught up without a lock, on the denials of an old disk and of a liar that began afterwards

**How it showed.** In a scripted world, four neighbours held an acknowledged message, and two of them were restored from backups. The first heard the second deny the entry. The second then caught up, which ended its fault,
and a third holder began to lie. With the two that never had the entry, the first had four denials. It called itself sound without the lock, so one more liar could have had the message lost. There were never more than two faults at a time.

**Found by** a review of the argument for catching up.

**Cause.** The four peers' runs had to overlap, which shows that their old disks were faults at one moment. But a peer can begin to lie in the middle of a run, after that moment.

**Fix.** A peer counts for a moment only if the acceptor covers an answer of that run from before the moment, and one from after it. If the first was a lie, the peer was a liar at that moment. If the second came from a disk that had
yet to catch up, so was that disk. Otherwise one of the two answers was true, and the acceptor has the lock.

**Cost.** An acceptor whose first answers it could not cover may need one more round of `Poll`s, which go out every 50 ms.

**Test.** `CatchUpTest.ADenialFromAnOldDiskAndALaterLieDoNotAddUp` in `tests/sim/catch_up_test.cc`, and the planted bug `a-later-lie-counts-from-the-start-of-its-run`.
