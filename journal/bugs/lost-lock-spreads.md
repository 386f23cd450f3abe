# A controller's restart waited for the operator, after its neighbours had taken over a lock that had lost

This is made rarer, and **not fixed**.

**How it showed.** In seed 222, two liars hid one start's closing entry from the next, and the rack then lost power again and again. Two more honest neighbours ended up locked on that entry. The controller stayed `recovering`.

**Found by** the simulator, when other changes had shifted its timing.

**Cause.** A neighbour that restarts without a leader takes over its peers' locks, since it may have held them itself. Three locks on an entry that a later start has passed over leave too few to release it.

**Fix.** If peers hold rivals, a later start has promises, and fewer than four agree, the neighbour now first waits a second for a leader or for more answers, as it did for a lock that only one peer has.
To refuse such a lock for good was tried first. By reading, one liar could then invent a rival after a power cut, and keep a neighbour and its controller waiting for each other for ever.

An independent tester then showed that crashes and slow disks were enough. A start passed over an entry whose one holder it could not reach, and the power failed before the others had synced the mark that their disks are complete.
So a controller that goes on without a neighbour now sends one more `Recheck` after its wait, and an acceptor answers a `Recheck` only once its mark is synced. Both only delay a frame, so neither can affect safety.

**Cost.** Such a neighbour catches up a second later. A restart may wait for one more sync, and beside a dead neighbour for one more round trip.

**Still open.** If no leader comes in that second, the lock spreads. That takes two starts that died with rival closing entries, and then two liars, or two reimaged neighbours beside a dead one.
By reading, one such start and a power cut are enough if the neighbours could not reach each other in time to make their marks. Nothing is lost.
`status` names the locked neighbours. Once no neighbour lies, seed them one at a time from a node that is not beside that controller, and run `force-recovery` on those that ask for it.

To leave such a lock out when catching up is not safe: the model finds a split, as `old-locks-left-out`.

**A partial fix that is not in.** With [this patch](lost-lock-spreads.patch), a start that has six promises of one moment adopts the second best chain if three locks block the best. Two honest acceptors hold whatever is committed, so that chain has it too.
The patch's checks of the model hold with six answers, and lose an acknowledged entry with five. Its C++ and its tests have not been run.

**Test.** `RivalLocksAndSlowDisks` in `tests/sim/crashed_controller_test.cc`, and seed 222, in `tests/sim/failed_seeds.txt`. `KnownIssueOfALostLock` is expected to fail, and also shows that way out.
