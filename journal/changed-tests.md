# Tests that changed after a9480c5, and whether they are as strict

A fault test may be replaced only by one as strict, and somebody who did not write the change must check that. This page is such a check of the changes up to c5938a5 that had not had one.
Where a test had lost something, its old form was run on the new code.

## Restored

| test | what it had lost | now |
|---|---|---|
| `AttackOnARelay.ClosingAndOpeningWindowsWithoutEnd` | It ran with a read budget of 4 MiB in place of 16 GiB. | The old form failed, which was [a bug](bugs/reopened-windows.md). It is fixed, and both forms run. |
| `ShardsWithout.TwoNodes…`, once `ParityWithout` | Slow nodes were allowed spare copies. | No node is. |
| `Shards.AreNotNeededByAnAcceptor…` | It asked for the shards of 49 messages. | It asks for those of all 50. |
| `ShardsBesideASlowTree` | Its messages had grown from 256 bytes to 1 KiB. | It runs with both. |
| `Regression.AfterASkipAllParentsHearAtOnce` | The parents named a lower head. | They name the old one. |
| The revocation test's `jam` | The acceptors now refuse the entry, so it no longer reaches the trees. | It cannot, unless their configs are wrong. `LeavesNoJamAlthoughAllSixTreesCarryAForeignEntry` plays that case in the simulator, with the alarm at every other node and the revocation. |
| The independent check's revocation | It published the state again before it asked for it, so a value from before the fence could go unseen. | Every node is asked before that step too. It may refuse, but an answer is judged as before. |
| The log's fuzzer | A start scanned only the last segment. | Each input is also opened with a full scan. |
| Two tests of the window allocator | They asked for eight ninths of the widest lane, and one had another load. | They ask for all of it, with the old loads. |
| The quick run of the model | Nothing in it checked progress beside a dead acceptor and a lost disk. | Two of the large checks have moved there. See also below. |

## Looser, and shown by a test that is expected to fail

- **`FullLinks` and the credit's test** did not exist at a9480c5. They are looser than in a version that was withdrawn, and [the stricter limits fail](bugs/slow-links-half-used.md).
- **The model's `progress-with-dead-and-wiped`** is back, in both sizes, and holds. But its wiped acceptor goes on at once, which the code now does only when it is forced. If it must catch up, the check fails, as
  `locked-with-dead-and-a-later-wipe`, and [so does the code](bugs/lock-beside-a-reimaged-neighbour.md).
- **The test of `Release`** no longer restarts an acceptor just as two others fail. That is [a restart beside two faults](bugs/restart-beside-two-faults.md).

## Different, because the behaviour was changed on purpose

- **The window allocator** [has no clock now](lanes-without-a-clock.md), so the tests of laps and of a stalled source that keeps its lanes went. Two others get 90 and 91% of the widest lane, where one had asked for all.
  Beside two storms of 64 KiB a millisecond, a busy source's lane lasts 29 ms, where the old test asked for 100. That load is back in a test which asks only that it outlasts the storms' own lanes.
  These are weaker, but are about speed and have no fault in them.
- **The traffic meter, `ParityInLightTraffic` and `ParityBesideFalseWarnings`** went with the meter and the warning that they tested. `Shards` asks for no delay at all beside two faults, in any traffic, where the parity tests allowed one.
  Every other parity test has a successor there with the same faults and bounds.
- **An idle link is pinged once a second,** so two tests of round trips count those pings, exactly. The parity timeout is gone, and the spares' timeout that is checked instead moves at a shorter round trip.
- **`HostileTest`** no longer demands a refusal for a key that only another controller has published, [while one is unheard](../docs/design/readiness.md).
- **The independent check** waits for the scrub after rot that a start no longer reads, and revokes with `unused_seqs_after_fence = 0`. `PastTheFence` covers the default.
- **A neighbour that asks for the whole log** is served 32 entries in three turns and not in one, because of the read budget's share.

## As strict, or stricter

- `RoundTripOfRestingNodes` gained jitter in its turns, with the same bounds. Without it one node of 64 fails, with a round trip of exactly two rests, as when turns coincide for the whole run. Real turns drift apart, so we accept that the old test was wrong.
- `CompromisedController` leaves the attacker's silent accomplice out of the nodes that must deliver.
- The tests of three liars in the roll call now need four. The two tests of 256 clients have successors in `test_crowds.py`. The damage and model tests of the log run their old seeds and cases, and more.
- In the independent check, `forgers_raise_an_alarm` waits longer for an alarm, but demands the right one for every stalled source. `ready_takes_publishes` excuses only a refusal after an exit. `macs_spare_checks` [had been checked](checks-that-failed-at-random.md): its old limit on lateness is kept in the simulator.

## Planted bugs that got through

All 95 were run. Six were no longer caught by the test or the seeds that they named. Mostly another safeguard covered for the broken one in that test, though it would not everywhere.

| bug | why | now caught by |
|---|---|---|
| `certificates-outlast-a-revocation` | After a whole roll, no statement is of a present run. Halfway through one it is, and the bug then stalls the successor. | a new test of that moment |
| `staged-entries-denied-after-a-start` | The holders abstained, which also keeps nodes from `ready`. | a new test in which all six catch up |
| `silent-trees-claim-nothing` | The test looked only after a second, when dissenting trees are set aside. | the same test, which looks every 100 ms |
| `bare-votes-never-get-their-shards` | The spare trees brought the shards. | the same test, without them |
| `a-lost-disk-passes-on-the-controllers-copies` | An acceptor that has caught up no longer counts as having lost its disk. | the existing test of one that has not |
| `a-thiefs-tip-is-adopted` | None of 2,000 seeds catches it. | `FalseTip`, which it now names |

`vouch_for_inherited` was pinned by `ThreeHoldersAndAPromise`, and is now a planted bug too.

## The simulator's excuses

Its summary now counts the runs that stopped waiting for `ready` beside a compromised controller. Of seeds 0 to 1,999, 116 did, and 2 of those needed the excuse of rival locks.

## After c5938a5

Each of these was read by somebody who had not written it, and was accepted.

- **`make test` on two cores failed two tests, and both were wrong.** One evicted a client before its socket was full, when it still ranks last; it now waits for that. One expected the default retention to fit in the temporary folder; it now sets a smaller one.
- **The independent check's `force`** restarts a neighbour beside two dead ones, which has needed `force-recovery` since neighbours catch up. It now gives that command too.
- **The tests of the way back from a renumbering** went with it. No real daemon is now shown to refuse a log with messages that "are only staged here"; a test of the log does that.
- **Seed 1000000200257** was moved to the expected failures for a time. That was refused, and it is required to pass again. It passes only at its bound.

One more test failed once in CI's full run: after a restart of every node, it asked for an absent key before the node was `ready` on the other controller, and got the documented refusal. It now waits for `ready` first, with the same assertions.

## A second reading, from a9480c5 to 0aa382e

This covered every removed or changed line of the node's fuzzer, `crashed_controller_test.cc`, the model and its runner, the planted bugs and the window allocator's tests.

- **The node's fuzzer** had lost its short proofs: each had all its nonces, unless a mutation of the frame happened to cut it. It now cuts a proof at any length, down to none. Its invariants had not changed.
- **The model** had lost the two checks that are named above. A wiped disk is now a rollback to the start, and the restored checks visit exactly as many states as at a9480c5.
- **The planted bugs** lost five, whose code went with the old requests for parity. Every other changed one plants the same error.
- **`promises-of-different-times-add-up` got through.** Its tests leave one neighbour unheard, and the `Recheck` that a controller has since come to send in that case covered for the bug. With all six answers there is no such cover,
  and `StalePromise.OfAllSixDoNotCountUntilFiveAreConfirmed` now catches it. The two older tests fail if both safeguards are taken out.
- **The window allocator** still misses two of its old bounds: it gives 91% of the widest lane where all was asked, and 29 ms where 100 were. Both are about speed. The second test asked for only 21 ms, and now asks for 25.
  A newer test that asked for eight ninths of the widest lane now asks for all.
- **Two tests had not been seen to fail without their fixes.** `Retention.TheHistoryIsNoMoreThanTheIndexCanHold` fails without either half of its fix. `FalseTip.APromiseWhoseEntriesAreWithheldDoesNotEndTheBidding` fails
  if the controller bids again only for a neighbour that has fallen silent.
- **All 95 planted bugs were run at 0aa382e, and 93 were caught.** One of the two others is above. **None of 2,000 seeds catches `old-incarnation-vouched-for`** any more. It now names a test of `ManyRestarts` that fails with it. That test is about progress, so only the model shows the split that this bug allows.

## A second reading, after 0aa382e

A reader who had written none of them went through every removed or changed line in `tests/`, from 0aa382e to 2c3e0b3. `lab/check` had none.

- **One test had become looser.** In the rotation of a node key, the tag now changes at every start in mid-replacement, on purpose. So the test no longer showed that `key finish` itself changes it, and passed with that line of the code taken out. It now takes that step once more, and fails without the line.
- **Stricter:** the window allocator's two bounds, and two expected failures that are now required to pass: the plane with an old config, and the rival whose table is being fetched.
- **Different, because the behaviour was changed on purpose.** The tests of renumbering wait for the controller's own source to be `ready`, and take no reason for the node not to be but [another source's end](bugs/ready-in-an-ended-epoch.md). They also give `end-epoch` its epoch.
  The log [keeps the staged entries after a leap](bugs/leap-drops-staged-entries.md), where a test required it to drop them and own up. A new test still requires that of a chain that has lost its first entry.
- **As strict as before.** The killed run of the routes example still dies after one route in the live table. The fuzzer cuts a proof at any length. The model has rollbacks in every check that had them. Three planted bugs plant the same errors in code that has changed.
  The new groups in CMake leave out no test. The rest are imports, helpers that have moved, and new parameters whose defaults are the old values.

Other readers took the later changes, up to ee9b1e7.

- **The tests of `apply`** that were expected to fail now ask for exact lists, and pass. The test of a lost right has one more wait, and the same assertions.
- **`sim_known_issue` has another seed.** The old one, 1000000402157, came to pass by a change of timing, and is now required to. Its cause is not fixed, and no seed in CI shows it any more. The new one misses the same bound, for [another cause](bugs/cornered-and-unheard.md).
- **The simulator's check of order** now follows the hashes over a node's own leap. [The old check had hidden a loss](bugs/staged-entries-skipped.md) by failing first.

## With the quorum, after 0cfc4eb

Two models that had written none of the changes read the changed tests, up to 443551e.

- **Looser, and not restored.**
  - Three tests of staleness on a long torus measure from settlement. From the acknowledgement they allow 2,500 ms in the steady state, where it was 1,000 or 2,000, and they set no bound in the first seconds.
  - Seed 1000000402276 of `sim_known_issue` now ends as "excused by retention". It is not fixed, and we do not know why the excuse applies.
  - Seed 1000000402157 passed by its timing alone, and is an expected failure again.
  - Seeds 2071 and 4663 pass only because `ready` no longer shows a neighbour's abstention. The scripted tests of that issue still do.
  - Four planted bugs of the old rule for readiness were dropped, and three were added for the new one.
- **Looser, and restored.** Two fuzzers took any shorter encoding of a frame. `--accept-gaps --count 0` had lost its only test. For one commit `SlowBlock` counted the sentinels' statements as use of its links.
- **Different by design.** Tests that expected no node to be `ready` beside a dead or stuck controller expect that all others are, and that the stall is named. Tests of one slow node declare a low site rate.
  Tests that retried an id with other bytes use the first bytes. Tests of `apply` that rely on a stop give `--stop-on-failure`. The simulator asks for no readiness while it has no quorum.
- **Stricter.** The expected failures of a restored block, of staged entries that were skipped, of old configs and of liars behind a partition must now pass.

## With the new data path, large values and rollouts

A model that had written none of these changes read the tests that changed between 52be16f and about 150307e.

- **Looser, and not restored.**
  - The simulator waits for a wiped sentinel's doubt to end before the next fault, as an operator who waits for `ready` does. Two tests failed without that wait, and the later faults of a seed now come at other times.
  - The bounds on staleness are back at 2,000 ms, but for two cases at 2,500. Those of 1,000 ms are not.
  - Seeds 1000000402157 and 1000000402276 pass, but are no longer the runs that failed. The second one's cause has a scripted test.
  - The independent check's message that is too long now has a long key, and that check sends no large value.
- **Looser, and restored.** Invented sources had lost their tests with `OldConfigGuard`. Nothing sent over 64 KiB in a plain publish. The liars about staleness no longer claimed first-hand heads. Nodes behind a fault in one tree of MACs were not judged.
- **Gone with their code.** The tests of hearsay, of `CommitPacer`, of the pacer's loops on CPU and queues, and one planted bug.
- **Different by design.** 65,537 bytes are no longer refused. `--good-state-until` takes a receipt. One dead node no longer makes any node check a signature.
- **Stricter.** The expected failures of an entry that is signed again, of cornered neighbours and of very slow links must now pass.

## With the manifest, one fetcher and phased turns

A model that had written none of these changes read the tests that were changed or deleted after 303ebc1, and the changes to the simulator's and the lab's checks.

**Lost, and restored.** Each passes on the new code.

| what had lost its test | now |
|---|---|
| 26 of 27 nodes go back together, while the one that knows better is off | `Lacking.test_nodes_that_lose_the_version_together…` takes version 2 from their disks and leaves their logs. Three of them are asked, and none denies the new controller's key. |
| A revocation that is interrupted while it writes the hosts' files | `Command.test_the_next_run_finishes_an_install…`, for a repeat and for a plain `init`. |
| `--move` with no fence, or below an earlier fence | `Command.test_a_fence_is_moved_only_if…` |
| `--move` must not carry a receipt for good state to another fence | It is back in `test_the_good_seq_needs_the_word…`. |

**Looser, and not restored.**

- No test in ctest has real daemons raise the alarm for an entry under a replaced signing key, since an honest daemon can no longer be made to use one. `Validator` holds the rule, and the independent suite `macs` plays an unlisted key.
- No test restores a whole host to the middle of a key's replacement. That is now one step, and `test_rotation` shows only that the log's tag changes with it.
- A storm leaves out its compromised controller while two drafts are deadlocked, and asks that deadlock to end no further. It allows rival drafts four times the usual bound, and a live revocation three times.
- The lab's check of logs excuses everything before a gap that the node has reported, and not just the gap. It does so only in scenarios that both trim and skip.
- The pacer's tests allow a turn of 1.25 ms where it was 1, and on a machine that is short of cores 20 ms where it was 3. Messages may then be gathered for 24.5 ms or more, where 3 was the most. These are about speed.

**Different by design.**

- Tests of old configs have become tests of old disks and of nodes that cannot save a version. Such a node refuses every `get`, also with `--source`, which is stricter.
- A stalled stream without the topic no longer stops the denial of a key. A lower `max_state_keys` no longer stops a start. A retired topic's keys are dropped, where a test required them to stay.
- A config can misplace only the addresses that its node dials, so the tests of miswiring expect only those ports to be refused. A wrong receipt is refused by `init`, and no longer by the daemon.
- A controller with the wrong signing key starts and seals nothing. A line of JSON may have at most 64 KiB again, and the fuzzer of the parser for longer ones went with it.
- The tests of `key add`, `switch`, `revoke`, `finish` and `fence`, of `init --forget` and of unkept topics went with their code. So did the one of `init` naming a removed setting in a host's config.

**As strict.** The storm's new wait for an empty entry, for seed 171, is itself held to the usual bound, and only makes true what the ledger then assumes. The rest are changes of set-up, of wording, and of figures that follow the new index.

**The rule for [holes that sentinels have trimmed](bugs/unsettled-hole-beside-a-dead-node.md)** was checked by reading only. A leap does not raise a log's floor, so a sentinel that merely lacks an entry does not call it trimmed. Two liars still need one honest sentinel whose floor has passed it, and three refusals are still needed.
That sentinel need never have held the entry, since trimming what follows a hole passes the hole too. We found no way to lose an entry by that within the budget.

## A second reading of those five, and of the fixes after them

A model that had written none of them took up the checks that were "looser, and not restored" above.

| check | now |
|---|---|
| the alarm under a replaced signing key | Restored on real daemons, for both algorithms: at the acceptors, and at a node whose trees all carry such an entry. |
| a host that is restored to the middle of a key's replacement | Restored. Its backup has both keys and the old manifest, and its log must leave the old tag. |
| the lab's check of logs | It excuses exactly the gaps that were reported. A run in which two nodes skipped 3,163 messages passes it. |
| the storm | Left as it is. In 401 seeds that change the manifest, no deadlock would have kept out any of 166 compromised controllers. The longer bounds are only for rival drafts and live revocations, which the old storm did not have. A revocation in a stop keeps the usual bound. |
| the pacer | Left as it is: the turns were changed on purpose, and the tests ask for exact values. The input that a new test had given up, of turns of 1.5 ms, is now required to pass. |

The first two forms of the test of the forged entry were wrong. One met an entry of which the liars only spoil the shards. The other waited for a controller to restart beside two liars on four links.

- **A sentinel that speaks at once after a leap** still states only what is on its disk, within its allowance, and still does not count an unsettled hole as held.
- **`end-epoch` without a confirmed version** admits nothing else, since the proposer refuses any other message on that topic. It has no test of its own but the renumbering's.
- **A link under a replaced key** closes after 2 s at either end, and at once after a revocation.
- **The groups of the consensus tests** have all 17 cases, and no other file that is split has lost one.
- **One fix was incomplete.** A change that revoked and removed a controller left its `standby_topics`, and so could not be signed for a standby. That is mended.

## With cursors' witnesses, levels and the neighbours' fence

The same model read the tests that changed after d8bffdc.

- **Looser, because the product now waits where it went on.**
  - Two tests of `apply` on a node that starts alone now give `--from-start`. Without a witness of its cursor such a node runs no orders.
  - The storm runs `force-fence` if rival entries may each have had a certificate and fewer than four neighbours have caught up. That is [a known issue](bugs/fence-waits-for-a-third-holder.md). Its check of deliveries past the fence stays on.
- **Looser, and restored.** `no_mac_means_a_check` had come to believe the daemon's own count of seals. It now also counts the checks of lone messages.
- **Different by design.** A cursor whose path another has used is in doubt, where it ran an order again. A revocation beside a plane that is away waits. Its stages follow the quicker agreement, so three of the 16 now come well after the fence.
- **As strict.** The ledger's "two signatures" spares only a revoked generation. The independent check's new excuses are for exactly the seqs that a revocation leaves out, and for the keys of rollouts and standbys.
  The tests of the cursors' versions have successors for liars, for eviction and for floods. No test pins the memory of their new service.

## With level 2 and the fixes after 0.2.0

Three models that had written none of these changes read them.

- **They asserted a bug, and now assert its fix.** A deletion moved the checkpoint, and a successor began empty. A renumbering dropped a removed controller and its values. A rise that was cut short blocked other changes. A job shared `apply`'s process group.
  A rollback that nobody confirmed exited 0. A routing table was valid by the one before it.
- **Other set-ups, the same assertions.** Two cases of `test_revoked_state.py` get their late checkpoint by renaming its file, since a deletion no longer moves it. The tests of levels count one higher. The test of passed descriptors avoids the operator's socket.
  The helper that edits a manifest adds `drop_state_topics`, so only that guard's own test meets it.
- **Looser.** No cluster test plays a controller that a renumbering has dropped, since none is dropped any more. `dropped_source_test.cc` covers the old histories.
  The test of a rolling upgrade now begins at level 2, so none in the repository rolls from level 1, where real sites are.
- **Looser, and restored.** `ARoomyDiskNeverWaitsForState` had been given a larger log.
- **Rejected by its second reader.** The expected failure of slow links reached its 75% on seed 1, and was moved to the worst of six seeds. Both were chosen draws, and they later swapped places.

## With settled acknowledgements

Four models read these changes, and none read its own. They read the diffs, and ran nothing for it.

- **As strict.** Tests that publish without a quorum ask for the early answer, with the same limits and seeds. The simulator's seeds and pairs run with both answers. The tests of conditions have swapped their two controllers.
  The independent check's allowance for changes of the manifest that recur (d281f7bc) is right, since those have no publish id.
- **Stricter.** The independent check fails a run in which a `ready` node lacks an acknowledged order. Many expected failures are now plain assertions. `make upgrade-test` rolls from level 1 and from 0.2.0's own programs.
- **Looser, because a fix costs that much.**
  - Slow links must carry 75% of their rate in one of 12 runs, where seed 1 had to, and 50% in all. No run with the default answer reaches 75%.
  - Large values may peak at their limit and one unfinished value, which is 4 MiB where it was 3. A test waits for an eviction that used to come at once.
  - Other users' cursors are shown to displace none of root's only at level 2.
- **Looser otherwise.**
  - The simulator asks for no progress while faulty sentinels, and those in doubt on a damaged disk, leave no quorum. Seed 1318 with early answers needs that.
  - The test of two liars waits for a forgery to be outvoted, where that had to come before they were named. It had failed once on a loaded machine.
  - A former owner gets 100 ms to adopt the change before it must refuse.
- **Other cases than before.** The expected failure of links that turn slow had a node that was also silent for 10 s. It is replaced by a test of whole nodes, in which the node is only slow.
  The rig of `tests/quorum` publishes state, and so does not reach interim statements. The sentinel that was rolled back has its `sure-choice` too.

## `apply` and rollouts, after bc8f0ef7

| test | why it was wrong | now |
|---|---|---|
| `WayBack.test_even_if_that_has_expired_since` | It asked that [an expired value be handed over](bugs/went-back-to-an-expired-value.md). | With the same steps, the program must still end on that value, and must not be run at all. Two more cases have the expiry during the trial. |
| `Paths.test_a_copy_does_not_make_its_original_old`, and the expected failure before it | The original has the same file and records in both, yet one asked it to run the copy's order, and the other to pass it over. | In both it [stops in doubt](bugs/cursor-copied-out-of-sight.md), and neither skips nor repeats. The first then runs every order, with both files. |

## When no lack of room deletes a young value

- `test_value_room.py` and `LowDisk.AStartDeletesANewOrderOnlyFromAFullDisk` required a start to delete an order that was seconds old, which was [the bug](bugs/low-disks-deleted-a-new-large-order.md). They now require that of an old order, and that a young one stays.
- The expected failure of an order that is named again logged messages without offers, as only a compromised controller does. Its replacement publishes them, with and without room at the controller. It requires the bytes on all nodes for 20 s after each, and a gap in the end.
  A gap is no longer required for a message without an offer whose bytes all nodes have evicted. That is now the case of [bytes that were given to nobody](../docs/guide/large-values.md#a-value-that-no-neighbour-has).
- The torus of `tests/blobs` keeps a value young across a restart, and obeys the cap on its log. A daemon does both, and `RetentionTest.ACapHoldsEntriesBackUntilItIsLifted` shows the cap.
## Withheld state is a gap unless a subscriber asks for it

The subscribers of `tests/independent` and `tests/procedures`, and that of `test_subscribers_are_told_which_changes_are_withheld_and_cannot_replay_them`, now [ask for withheld state](bugs/withheld-state-came-by-default.md). They get what they got before, and no assertion has changed.

## The fence records its findings

Two tests of `test_deletions_after_a_fence.py` are about a fence that lists no deletions, and now run unchanged at level 1, and at level 2 after `--state-of`. The expected failure of `test_false_stamp.py` runs at level 1. At level 2, new tests ask for the deletions and the publish themselves.

## When a controller's neighbours wait less

- `LiarThatAsksForAnOldEntry` now drops the frames that [a third acceptor passes on](bugs/lock-across-the-controller.md), so that it still tests the way through the controller.
- `Solo` gave its peers' Polls the wrong nonce under a new node key, so that acceptor never caught up. They now have the right one, and `PlantedPromise` has the peers answer twice.
## Acknowledgements, `check` and publish ids, after bc8f0ef7
| test | why it was wrong | now |
|---|---|---|
| Two cases in `publish_ids_test.cc` that turn the ring | They asked that an id older than the latest 65,536 [pass for a new one](bugs/late-retry-of-a-plain-id.md). | Such an id must be *unknown*. The latest must still get their seqs, and as many unused ids must be new. |
| `test_a_plain_id_is_never_forgotten` | Its steps no longer show the known issue. | It restarts the controller before the retry. Its old steps are a test that passes. |
| The table's row for M4 in `promises_test.py` | It named known issue 45, which is fixed. | The cases of `check_as_worded` count towards M4. |

## Trimmed orders at level 1

- `test_so_it_is_at_level_1` in `test_trimmed_unsettled.py` was expected to fail, and must now pass, as the first test of `AtTheFirstLevel`. The test of a paused controller has its steps in a helper, which a restart at level 1 shares. Each class of the file runs as one test.

## The clients' tests, read again

- `test_a_flood_is_pushed_back_and_does_not_starve_another_publisher` again counts the flood's lead before its rival publishes. It first waits until the flood's socket stays full while the daemon answers, so a flood that lacks a core no longer looks stuck.
- The two tests of `apply` on a node that is alone keep `--from-start`. For a cursor that exists, that option only spares the wait for its witnesses, and their assertions are unchanged.
  Without it they would ask for what `test_nor_does_one_that_starts_while_it_is_cut_off` forbids, since such a node cannot tell a restart from a restore.
- The tests of a canary in a revocation have moved to `test_void_way_back.py`, with the same steps.
## An order that has run without settling

`tests/independent/queries.py` took every answer with a seq for a settled one. But `--wait applied` [succeeds without a quorum](bugs/applied-failed-without-a-quorum.md), and says `"settled": false`. Such an answer is now recorded as an early one, and is judged as those are.
One run of repeated plane cuts had flagged three acknowledgements by a controller that was cut off. Its record was not kept, so this explanation is by reading.

## Passed descriptors

- `test_closes_that_no_signal_interrupts_keep_no_new_client_out` was expected to fail, and must now pass with the same 100 connections. The new expected failure, and the test of the operator's socket, make 1,100, since it now takes that many to use up the threads.
- Those connections are now closed at once by their client. A daemon counts as paused although a thread hangs in a close.

## Four older weakenings, read again

The tests were read, and none was changed for this.

| what | verdict |
|---|---|
| The bounds on staleness | **Partly restored.** Every test of `staleness_test.cc` now bounds, from its first moment, how long a `ready` node lacks an acknowledged message, by 2,000 ms. The old tests counted from the controller's own delivery, which was then the acknowledgement. It no longer is, and `ready` cannot cover what only one plane has, [as shown here](bugs/stranded-on-three-sentinels.md#can-ready-cover-every-acknowledged-order). The bound of 1,000 ms is kept, but from settlement. From the controller's delivery the tests of a lull are still looser than at 0cfc4eb: 2,000 or 2,500 ms, and not in the first seconds. |
| The seed of `sim_known_issue` | **A seed was the wrong test.** Each change of timing makes it another run. The two earlier seeds must pass, and what they had shown has scripted tests: `Gap.RestartedNeighboursThatAreCorneredLeap`, and `TrimmedBeforeSettling.TheRestartSettlesAlthoughADeadNeighbourMightHaveTheEntries`. The seed list says that the second had another cause too, for which we know of no test. The present seed shows known issue 13. |
| The storm asks for no readiness without a quorum | **The old form was wrong** once `ready` rested on the quorum: it asked a node to say `ready` where it must not. |
| The storm waits out a wiped sentinel's doubt | **The old form was wrong.** A sentinel in doubt is not `ready`, and is still a fault, so the next faults came on top of the budget. The wait is itself a check that the doubt ends within the bound. |
| The storm waits for an empty entry | **As strict.** Such an entry did not exist before, and it is held to the usual bound. |
| Longer bounds for rival drafts and live revocations | **No old check is looser,** since the old storm had neither. |
| Four planted bugs of readiness | **They cannot be planted any more.** They broke the heads that trees passed on, their hearsay, their sum of delays, and a neighbour's doubt about staged entries. The quorum replaced that code. Its rules have `old-statements-keep-a-node-ready`, `late-statements-go-unnoticed`, `a-stopped-stream-keeps-nodes-unready` and `a-cut-off-plane-keeps-nodes-unready`, which makes four again. |
## `--state-of` discards the fence's list

`RevokedOwnerWithALaterGoodSeq` needs a fence without a list of deletions. It set the same seq again to get one, and now sets a lower one first. Its assertions are unchanged, and a new test sets the same seq and asks for the deletions themselves.

## A second reading, from 04f7338f to a6d817a1

A model that had written none of these changes read every removed or changed line of the tests, the new tests, `test_moved_cursor.py` and `last_release_test.py`. It ran nothing, and accepted them all.

- **Stricter.** Six expected failures must now pass: four of the acceptors, the trimmed order at level 1, and the 100 passed descriptors. The flood's lead is counted before its rival publishes.
- **As strict.** `LiarThatAsksForAnOldEntry`, `Solo`'s nonce, `RevokedOwnerWithALaterGoodSeq` and the model's old checks. The two tests of the ring of publish ids ask for *unknown* where they had asserted the bug.
- **Different by design.** In `test_moved_cursor.py` an original whose copy has gone on stops in doubt. It still may neither repeat an order nor skip one. The expected failure of a plain id now needs a restart, and its old steps must pass.
- **Looser.**
  - `queries.py` judges an answer with `"settled": false` as an early one. Only `--wait applied` gives that, so the old form was wrong.
  - The upgrade test's last assertion is its first one again, but its logs have eight times the room. They turn over only before the roll, so nothing trims during it.
  - `EachPublishOfTheSameBytesGivesItsReadersTheirTime` gives the eviction one more simulated minute. It checks every node in place of one, and asks for the gap.
  - The clients that pass descriptors which cannot be closed no longer stay connected. The alarm about a planted promise is required, but its words are not.
- **Races in new tests, now closed.** A canary started before its node had the last value. Logs were dumped while they might have a gap. A change took its base from a node that might lag. An expected failure did not wait for `apply` to open a value.
  One helper also believed the words "old copy" without seeing what ran next.
A change that kept the list [was undone](bugs/deletion-missed-after-a-fence.md), and its test went with it. `RevokedOwnerWithALaterGoodSeq` is as it was before.

## A second reading, from 7f65d954 to 15fd8c2f

A model that had written none of these changes read the removed and changed lines of the tests, the simulator, the lab's verdict and CI, but not the scripts that make samples. It ran nothing, so the edits below are untried.

- **Stricter.** Expected failures of lapsed offers, cursors, plain ids, a forced start and trimmed orders must now pass. The simulator checks acknowledgements against the sentinels' disks. Two expected failures name their symptoms more exactly.
- **As strict.** The spoilt responses of `Spread`, the planted bugs, the renumbered levels, and the tests that set `skip_gaps = false`. No fault test that still applies has left `make test`.
- **Different by design.** The tests of level 1 and of daemons of 0.2.0 have gone or moved. A cursor's copy is a backup, an interrupted order repeats only on request, and a forced start leaves out seqs.
  Five known issues were not fixed, but became stated limits. Their tests assert the limit, or in the case of a plain id that it is recognised after a restart. The others are the unwitnessed restore, the canary without its daemon, the deletion after a fence, and three faulty neighbours.
- **Looser.**
  - The simulator's client gives up a settled message whose answer is *unknown* or *not settled*, and nothing counts that. It then looks answered. So a controller that wrongly says "trimmed", or never learns that a quorum has an order, passes the storm, since it gives up after 1.25 s and the bound is 5 s. Undelivered messages and unsettled streams are still seen. Giving up should be a violation unless a sentinel has skipped, leapt or lost data, or the controller has forked or lost its disk.
  - The simulator excuses any gap of 2^40 seqs or more that holds no message, although nobody may have forced a start. `Machine::force_recovery` should tell the ledger, and `is_forced_jump` should ask for that, as the independent check does.
  - The simulator's sites are founded at level 3, where they were at level 1. Level 2 is supported, and its acknowledgements follow the older rule, which no random seed now runs. A sweep at level 2 would restore that.
  - `SpareForgery.AControllerAndALiarCannotSplitTheNodes` failed, and its order then lost its publish id. The old form was wrong, since a successor is documented to forget ids, and the check for a split is unchanged. But it had also shown that the order was answered before the controller was replaced, and why that no longer holds was not traced. A second case should keep the id, and require the answer within `kCatchUpBound` while the plane is paused.
  - In the lab a node past retention used to stay stopped. Now the verdict reads its count of skips at the end, which a restart resets. A skip before a restart can go unseen if the log has since been trimmed. The lab should set `skip_gaps = false` unless the scenario allows skips.
  - CI runs 374 unit cases, many of them fault tests, without the sanitizers. They reach no new branch, but a memory error may depend on the order of events. Its fuzzers have one fixed seed, and its package is not compiled from source. Only `make soak` does these, so it must run before a release.
  - `ThreeFaultyNeighbours.StopANodeAndNotThePublishers` asserts only that the node falls behind. It should also assert that the publisher ends idle.

**What was done about it.** The simulator's client now waits for a message that a quorum has, unless its controller has forked or has trimmed anything of that stream. So a false doubt fails a run whose logs are whole.
Its first form also waited for a value whose topic had been dropped, for which *unknown* is the documented answer, and so failed the tests of live changes. That case is now excused. A jump is excused only after a forced recovery.
`sim_seeds_level_2` sweeps 300 seeds at level 2. A lab node that a fault restarts may not skip, and the test of three faulty neighbours checks the publisher. The second case of `SpareForgery` is not written.

These changes came after that reading:

- The cursor now passes an order as soon as it has begun. Tests that read "it is through" from that file raced with the program, and one failed under load. They now also wait until the file names no running order.
- The Slurm hook now asks `sinfo` whether its nodes are up, so the test without a quorum gives it a stand-in. Its assertions are unchanged.
- `LosingTheNewestEntriesOfAQuietSource` sends one more message before the quiet, so that the controller adds no empty entry for its note. Its assertions are unchanged.

Another model that had written none of them read the changes from 15fd8c2f to 90957b7f, and ran nothing. It judged the first two of those as strict, and the simulator's changes stricter.

- `LosingTheNewestEntriesOfAQuietSource` was wrong: it fixed the newest index before the controller could add its empty entry. It had failed with a hole from 72 to 82, where it expected one to 81. The extra message avoids that entry, so its loss goes untested there. A second case with the old workload is still to be written.
- **Looser.** The planted bug `a-run-spans-a-skip` is now caught by a unit test in place of a simulated cluster.
- A forced recovery excuses a jump of every source, even if the call failed.

## Retries of an order that the logs have trimmed

Two cases of `test_trimmed_unsettled.py` failed in CI because a retry was acknowledged. Both acknowledgements were true, and the tests had not forced what they assumed.

- In `AbsentController` the controller came back once the stream had settled, while a third of the nodes still had their hole open. They filled it from the controller: in 7 runs of 30 on crowded cores, and the dumps that we read showed the order in their logs. The test now waits until all have given the order up.
- In `ShortOutage`, nodes 9 and 18 have only staged the order, which no dump shows and nothing trims. The far nodes can fetch it there before they give up. They now keep all that they get, and an acknowledgement passes only if enough of their logs show the order to make a quorum. That happened in 6 runs of 48, each time with all 16 far nodes. Every other run must still be told that the order was trimmed.

## Long turns

They test the pacer's rules, which [have changed](long-turns.md), and no fault. A second reader found that each still pins an exact figure, and that every rule which remains has a case.

- `Pacer.RestsLongerOnAMachineThatIsShortOfCores` expects 10 ms in place of 2.5 for waits of 0.6 ms on a deep torus. `StarvedPacer.TakesItSoonAfterAMachineFills` keeps the old figure for a shallow one.
- `Pacer.KeepsToAFixedInterval` is now `KeepsToTheSitesPaceWhileCoresSuffice` and `DoublesTheSitesPaceWhenTheyDoNot`, since `pace_us` no longer pins the interval. `GathersMessagesLonger...` gets its 2.5 ms from slow links.
- `Pacer.LeavesOutEveryOtherCommit...` is now `LeavesOutCommits...`, with three more cases. Turns of 5 ms on a deep torus commit half as often as they did.

## Slow nodes hold nobody up

- `ABurstThatTheNeighboursDecideSlowlyMakesThemUnready` demanded the behaviour that was the bug: a crawling stream made every node unready. With the same fault it now demands that all stay ready, that all show the lag, and that the controller says that it crawls.
- **Looser on purpose**, since the window of 120 ms and the equal shares are gone: `UnderOverloadTheNodesStayBusy...` bounds the lag by the backstop and not by 0.4 s, and now also bounds the calls. `OneSlowNodeMoreDoes...` demands no wait before the backstop, and the pace of the slow nodes after it. `WhatNoReportCovers...` allows half of the logs, and `ASlowBlockThatAnswersLate...` three quarters in place of 55%.
- `AWaitForReportsDoesNotCostTheNextBurstItsTrial` and `OneEmptyRoundDoesNotCloseTheWindow` tested the trials and the measured window. `ABurstAfterALull...` replaces them. `ShortLogsDoNotHoldTheBusiest...` and `RoundsOfASecond...` now allow no wait at the start either.
- The roll is called less often. So the two cases whose reports are stuck answer for 500 ms in place of 200, and `ARackThatDies...` has its short outage last 5 s in place of 1, and waits 5 s in place of 2 for the status. Their bounds are the same.
- `SoItIsByAControllerThatSendsLittleOfTheLoad` gave one of 40 controllers its equal share. It now gives the same logs as one window, and waits 40 s in place of 15 for the slow nodes to pass it.

## Acks in place of interim statements

- `interim_test.cc` is now `settling_orders_test.cc`, and three of its limits are tighter. Every node, and not only the median, checks one statement of each sentinel a second. Beside two paused neighbours an answer takes under 20 ms, where 400 were allowed. The serial publisher must get its 75 answers a second, which was expected to fail.
- `KnownIssueOfSlowBlocks` compared the busiest controller's wait with that of one quiet controller. With acks that one happens to be held back too, by 20 s against 29, while four others do not wait at all. It now compares with the shortest wait, so it still shows the issue, and asks more of a fix.
- `KnownIssueOfStateOnSlowLinks` is now `SlowLinks.CarryMostlyPayloadWhileStateSettles`. It has the same load and the same limit, and is no longer expected to fail.

## One alert for one outage

- `alerts_test.yml` keeps every input and time. Ten alerts now count their nodes, so their expected labels have no `instance`, and the annotation `which` must name the same node. The test of ToruscastLinkDown has both ends of each cable.
- `test_prometheus_scrapes_them_and_fires_an_alert` waited for a pending ToruscastDown while ToruscastStuck was firing, which now silences it. It waits for `toruscast_up` to be 0 instead, and `alerts_test.yml` covers the rule.

## Dense entries

- `Entry.MustFitEvenIfItsMessagesWereNotCompressed` demanded that decoding refuse an entry that expands past 68 KiB. Level 3 allows that, so it now demands the refusal at 512 KiB, to the byte, and that an entry past 68 KiB needs level 3. `DenseEntries.AreValidOnlyAtLevelThree` shows that level 2 still refuses it. The fuzzer's bound follows.
- `Pacer.GathersMessagesLonger...` expects 102 ms in place of 54.5 at turns of 10 ms.
- `test_only_a_subscriber_that_asks_gets_the_data_compressed` now also asks for Zstandard, and demands plain data for a client that asks as 0.3.0 does.
- At level 3 the simulator's bursts of large messages would all fit in one entry. Those of an odd number are now random bytes, so that they still make stretches. Level 2 has the old bursts.
- `test_the_repair_of_a_message...` looked in the log for 6,000 hex digits, which LZ4 left alone and Zstandard halves. Its message is now too short to be compressed.
- `test_a_flood_is_pushed_back...` assumed that the flood stops at its 4,096 unanswered publishes. A flood that lacks cores fills the window of entries first, and the fair queue then lets it share the room. With a slowed flood, a build from before dense entries broke the old bound in two runs of three. The flood now comes a hundred messages to a write, and the bound is a fixed 4,136, where the old one came to 4,141.

## Waiting orders and followed results

- The two tests that pin the memory in the guide to results have new figures: 2.5 MiB for the store, where it was 2.2, and 1.4 and 8.4 for the service, where they were 1.2 and 8.2. The store now keeps each program's key filter, and a relay the answers that it owes. Their tolerance is the same.
- `tests/procedures` sends a waiting job through two controllers after each step, and one host's `apply` has a filter that takes all of the model's keys. The seeds' steps are the same.
- The store's pin is now 2.6 MiB, with the same tolerance, since it keeps how far each program has got with each source's orders.
- `AwaitedTable.OnlyThatValueOrANewerOneOfItsKeyCounts` let a success count that was later than the key's newest value. Only a trial is, so the test now expects a wait until the table has that value.

## Subscribers

- The two tests of `DeliveryCheck` now give it compressed frames in place of decoded messages, and expect the same charges. Three new ones cover deliveries that are stored differently from the first.
- `MemoryBounds` pins 52.3 MiB for a relay, where it was 50.3, because of the shared buffer. The limit of 64 MiB is the same.
- The lab's checker is stricter about gaps. A jump that a log records as a skip counts as `missing` and no longer as `wrong`, and fails the run as before.

## The bulk path

- `DataPathWorld` counts the bulk path's pieces as it counts pulled ones, since a node that is far behind now gets its bytes that way. Two tests of `Shards` had seen no bytes arrive. Their limits are the same.
- `Shards.FollowBareVotesOnceANodeAsksForThemAgain` withholds those pieces as well as the pulled ones, so the entry can still come only as shards.
- The liars of `Rehearsal` now forge every vote, as the model assumes. They used to vote truly for every fourth entry and spoil its shard. That completed a majority for a later entry, which rightly decides the earlier ones on the bulk path, so three nodes did not stall.
- Three of every seven seeds of the simulator put a quarter, a half or all of the nodes on the bulk path. The `Witness` accepts a majority of one family for a later entry, if it can follow the hashes back from that entry itself.
- `MemoryBounds` pins 0.2 MiB more on every node, for the remembered votes. The limit of 64 MiB is the same.

## A second reading of the changes for the new data path and the features

A model that had written none of them read the changes from 0f746d45 to a816f216, except those to `Rehearsal`, `Witness` and the simulator's bursts. It found these **looser**: the back-pressure tests' bounds and waits, the two tests of the window that were removed with it,
`ShortOutage`, whose check of the quorum it judged sound, and `ToruscastDown`, which no real Prometheus checks any more. It judged the others as strict or stricter. It also found these changes, which this page had omitted:

- **Easier:** in `OneSlowNodeMore…`, node 13 runs at 1/3.1 of the capacity, and no longer at a quarter.
- `AWaitForTheFirstReports…` was renamed and lost an assertion, `LiarsCannotTakeMoreThanHalf…` no longer sets a history window, and `ABurst…Slowly` runs 20 entries in place of 8.
- `GathersMessagesLonger…` checks a spacing at 16 in place of 15. The pin of a controller's memory went from 63.6 to 63.0 MiB.
- `node_fuzz` picks its level at random, and the procedures excuse a refusal for `max_state_keys` on a topic with approvals.
- The alert for catching up lost its label `state`, and those for links their `port`.
- Two tests in `test_approvals.py` expected a takeover to leave out the values from before approvals were required. They now expect the newest of those values back once approvals end, and still no older one. In `test_unmet_waits.py` a job that waits for such a value still fails, with another cause, and a revocation now provides the key that is left out.
- Where a test compares whole lines of `subscribe --jsonl` or `log dump --jsonl`, it now expects `uid` and `published_unix_ms` too, and in the samples of earlier releases that both are null.

## Races in the tests

[The kinds](races-in-tests.md) are described with their causes. No limit, timing or seed of a fault has changed.

- **A flood waits for its nodes.** Five tests that turn logs over now wait until the nodes have each batch: in `test_conditions`, `test_rollout`, `test_site`, `test_values_before_orders` and `test_waiting_orders`. The one in `test_site` sends its 200 messages in four batches.
- **A read waits for the node to have the value:** `HalfWay.test_the_controller_dies_and_the_retry…`.
- **`apply` may say that it waits.** Three tests that compare all of its output now leave those lines out: in `test_routes`, `test_cursor_lineage` and `test_rights`.
- The proxy of `test_a_late_retry_of_a_plain_id…` hangs up only once the client's `send` has returned.
- The tables of `test_back_pressure` are random bytes. They were zeros, which no longer fill a log since entries are dense.
- **A SIGSTOP is awaited.** The harness returns once every thread of the daemon has stopped.
- **A wait is for the final state.** `test_they_stop_at_once_and_stay_stopped` waited for version 7, which lasts only until the third fence makes it 8. It now waits for 8.
- `test_no_seq_that_was_left_out…` waits for a roll call that hears all 27 nodes, where it demanded that of the first.
- Six cases of `cluster/renumbering/Renumbering` are now the group `AfterTheEnd`, unchanged.
- **A push may take more than one seq,** since it publishes its change again every 2 s. `test_state` reads the controller's seq after each push, and still demands the very next one of every message. Two tests of `test_manifest` compare their logs without those repeats, and now check the topics too.
  One test of `test_standby` publishes up to seq 5, where it published four times. In `test_apply`, three wait for the carrier's real last seq, and one has a carrier that may send no orders.
- **Sites reserve their loopback addresses.** They used to draw them at random.
- `test_a_node_does_not_confirm_an_order_whose_value_it_has_given_up` starts its node only once every other has evicted that value.
- `PowerCutBeforeTheFence` waits for version 2 or a later one on each holder, since the fence may come meanwhile.
- **A change that is in force may not be on every controller yet.** `test_dropped_topic` and `test_each_refusal_gives_its_reason…` wait until the other controller has it.
- `test_nor_do_the_other_neighbours_take_that_entry_over` looks for its phrase in the stream's `stall`, where it stays. The node's `reason` has it for only 3 s.
- The canary of `test_so_it_does_if_its_daemon_and_apply_are_restarted…` must have the table before it is killed, and `test_origins` stops a node before it wipes it.

## Slack in an overload

The slowest nodes of an overloaded cluster are now [held at half of their windows](overload-loses-nothing.md).

- `OneSlowNodeMore…` first allows 45 s at half of the slow nodes' rate, in which that half is freed. It then asks for the same rate as before, and for a lag of 60 MiB in place of 105.
- `AMeasurementFromWorseTimesDoesNotLast` made sure that the slow node held the controller back by its lag, and now does so by the status.

## Failing machines

- **`EmptiedMachine` tested the margin of a skip, which is gone again.** `ChangeOfSupplier` tests its other half, the kept run. The simulator's check of a gap's width is as strict as before the margin.
- **The lab lets an emptied node skip without `allow_skips`,** if logs are trimmed at all. In return it fails a run in which such a node gives up a message younger than two thirds of what the logs keep. It also charges any message that was shown and lies in a hole or a skip of the log.

## The seeds' last episode

[The episode of large values](rules-without-io.md) is new.

- It no longer destroys the disks of more sentinels than [can recover by themselves](../docs/design/quorum.md#a-sentinel-that-has-lost-its-disk), which one run of 5,600 did. The earlier storms are unchanged.
- The check on sending to a full link allows six requests for chunks beside its two other frames. No seed sent such a request before.

## A repaired neighbour among rival locks

**Looser:** `mended_beside_a_villain lie` in the independent check now revokes the controller if it names locked neighbours with all its links up, and the repaired neighbour abstains. That is [known issue 130](bugs/restart-among-rival-locks.md), which has a test of its own. The form with a reimaged neighbour did so already.

## Seals on long turns

- The spacing of seals on long turns is now 200 ms, [less what the waiting orders take off](where-an-order-waits.md). Three new cases of `SealPacer` bound the resulting waits.

## An entry that was not yet everywhere

Seed 240 at level 2 called a node falsely ready for lacking an entry "which every node once had". That entry had first been decided 0.8 ms before, as the calm was ending, and the node had never had it.
The ledger now takes an entry for being everywhere only if each running node has it on disk. No seed plays differently.

A second reader agrees that the old ledger was wrong. The mark falls only to what a running node has on disk, just after the calm has made every node deliver every seq. So it excuses no entry that all once had.

## A plane that was ready beside unsettled orders

`test_a_plane_that_is_cut_off_says_so_and_catches_up` failed once, when a node was `ready` while three of the four trees had brought it the first of 100 orders. Those had only the early answer, and could not settle during the cut.
[`ready` says nothing of such orders](../docs/design/readiness.md#what-ready-does-not-say), so the test had passed only by missing that moment. It now pauses the plane until they have been settled for 2 s, and then asserts what it did before.

A second reader agrees that the test was wrong, and not the system. The limits of 0.3.0 also said that `ready` says nothing of an unsettled order.
Its stricter rule, that a node awaits what three trees name, held only while the stream had moved there within 0.5 s. This stream had not moved at all, so by our reading 0.3.0 would have said `ready` too.
The old and the new form each ran three times with two planted bugs. Both always caught old statements that keep a node ready. Neither caught a node that is ready as soon as it hears a quorum, since the plane catches up within one poll. The simulator has a planted bug for that.

## A second reading of the checks that went between 7f65d954 and de73b5bb

A model that had written none of these changes read them, and ran the old forms of the back-pressure tests.

- **Back-pressure.** With node 13 at a quarter of the capacity, `OneSlowNodeMore…` still keeps its lag within 105 MiB. That node is now waited for, as documented, so the old rate and list of names were rightly given up. The first 45 s are under the same bound.
  The rack's outage of 1 s still passes, and had gone without cause. Answers for only 200 ms fail, because they fall between two calls and such nodes are simply silent. So 500 ms is the same fault as before: one answer in each spell.
  The bounds of `deep_torus_test` are looser by design, and stay below the point at which a node loses a message.
- **Cursors.** The tests that went demanded that a copy is a second cursor, which the changelog withdraws. Each that forbade a repeated order has a successor in `test_cursor_lineage` or `test_moved_cursor`, and the expected failures there must now pass. `test_apply_reports` demands a refusal where it expected a failure.
- **`test_resending`** lost a case for daemons of 0.2.0, which the clients no longer support. Its plain ids are in `test_plain_ids`.
- **`test_trimmed_unsettled`** runs its cases of level 1 at levels 2 and 3, and two expected failures must now pass. `ShortOutage` accepts an acknowledgement only with the holders to prove it.
- **`test_forgery`** demands the same phrase, in the field that keeps it. `alerts_test.yml` keeps every input and time.
- **The samples** of 0.1.0 and their tests remain, and only the scripts that made them went. **Looser:** no sample of 0.2.0 or 0.3.0 had its power cut in mid-traffic, as one of 0.1.0 had.
- **`tests/planted/run`** checks the catching seed without the bug, where it swept all seeds without any. That proves the same. `.ci/run` still fails if any stage does, and what it leaves to `make soak` is listed above.

## The last races

Each old form was made to fail by the delay that is named, and the new form passes with it. A second model read the five changes, and found each as strict about the product as before.

- **`test_in_a_race_with_the_trees…`** (7 s before the neighbours start). A publish that is refused after its whole hold of 5 s is now followed by another. The answer must still be seq 5.
- **`test_dropped_topic`** (12 s more of the cut). If the publish ends unsettled, which it may after 5 s, its retry waits in its place. Neither may be acknowledged, and the last must name the dropped keys.
- **The liar of `test_back_pressure`** (4 s before each batch) now also creeps by one seq a second, so it is never given up for standing still.
- **`scenario/frame-flood`** (one core) counted no overdraft, and none was due, since no neighbour could spend a tenth of its time on the flood. The scenario keeps its load and its other checks. `cluster/frame_flood` waits for the overdraft, and fails without the flood.
- **The known issue of `test_passed_descriptors`** (one stop of a splicing process) is skipped if it does not show and a splice has been interrupted. If none has, that still fails the test.
- **`test_the_command_json_and_python_wait…`** (a node whose links lag) took the second line of a log for the order, though two sources may come in either order. It now takes the first line of the order's source. It was not among the five that the second model read.

## The independent check at 0.4.0

[Its page](checking-release-0.4.md#where-the-check-itself-was-wrong) has the evidence. A model that had written none of these changes read them, and agrees. The check of exact bytes still covers what the forgers' victim delivers, and the two promises that known issue 102 breaks are reported as broken.

- `backstop` keeps 192 MiB of log in place of the shipped 40 GiB, and runs in `--dir`. Its load and limits are the same. It no longer tries the backstop's cap of 1 GiB.
- `old_rot` reads the log once more before it rots again, so that the new holes are not blamed on the earlier rot.
- The proxy of `cables.py` passes a reset on when its far end refuses a write.
- In the flood `rows-wanted`, the rogue's own stream stays mute, as it had been by chance whenever that episode passed.
- **Looser:** `forgers_raise_an_alarm` allows new messages if the stream stops at an entry for which the liars have voted truly.
- **Looser, and shown by checks that are expected to fail:** `take_overs_lose_nothing` and `the_rest_goes_on` leave out a cut in which the nodes outside end on different entries of its controller. That is known issue 102.

## When an order is pending

- `AFailureOfAStoppedProgramCountsOnlyUntilAnotherTakesItsPlace` demanded that a job run although a stopped program had failed on its message. Its replacement demands that it does not.
- `TakesTheMemoryThatTheDocumentSays` follows the new bound of 3.9 MiB.
- The apply storm's audit is stricter on the code 69, and a third of its hosts keep few results. The seeds' random draws are the same.

## What `apply` runs

- `test_a_value_that_the_attacker_has_passed_off_as_an_order_is_not_run` demanded that the attacker's next order run after the revocation. It now demands that this order is withheld, and that the disguised value is not even taken for an order.
- Each seed of the apply storm has one more episode at its end, and its earlier draws are the same. Its audit is stricter on copies, on exits at a gap, and on a revoked controller's orders.
## Saving state without waiting for the disk

- **`Cost.OfSavingTheValuesOfOneEntryIsOneRead`** counted reads by making the disk cold, and the keeper no longer reads from a cold disk. It now counts bytes: exactly one read of that entry for saving, and one for the search for deletions, which the cold disk had held back.
- `Revoked.NoneOfItsStateIsHandedOver` demanded that a listing of only withheld keys be refused, which held the successor's orders for ever. It now demands that the listing is empty.
- The random procedures demanded that every order up to a fence run. They now excuse one that lies after the good seq, if `apply` has named it as withheld.

## Restarts of the daemon and of its host

- `test_after_a_clean_reboot_the_installer_is_missed_and_awaited` and `test_an_apply_that_has_done_its_count_is_not_missed` played a reboot by restarting the processes. They now also give the daemon a new boot id, as a reboot does. What they demand is the same.

## Packs of values

- `test_it_outlives_retention_and_a_restart_of_every_node` counted one file for each key. It now demands that each newest value is in the files exactly once, that no replaced one is, and that every file holds a newest one.
- `test_all_files_of_state_once_one_has_been_found_out` needs a file for each of its 20 values, so they now have 32 KiB, which is too large for a pack. A new test beside it damages every value of a pack.
## Ids for as long as the log

- `IdFingerprints.DropOnlyTheirOldestTableWhenTheyAreFull` demanded that the tables drop the oldest by themselves. Its replacement demands that they call only that one surplus, and drop it when they are told to. `ArchivedPublishIdsTest` holds them to the same bound in a real log.
## Full links on long turns

- `NodesWithFullLinksKeepTheirSuppliers` has the same load and limits. Its nodes now leave the bulk path, so it also plays that load on nodes that seem to share machines, which stay there.
## Waiting for all slow nodes but two

- `TwoSpeeds.TheSlowestKeepNoHoldIfTheOverloadHasEndedAtTheRestart` demanded that three slow nodes be left behind, which is the bug. One of them now recovers with the others, and the limits are the same.
- `SixSlowNodes.LoseNothingWhileTheControllersRestartInTurn` allowed 12.5 MB of fetches, of which 5.5 came before the load. 0.4.0 gave 10.2 to 13.4 MB in six seeds, and passed in three. The same limit now counts from the start of the load, and a new one allows a fifth of that rate between the restarts. Without the rule that it guards, the run fetches about 60 MB.
- `GivesWayToAnotherValueThatNeedsItsRoom` and `ARestartOnAFullDiskCostsNoOrder` were expected to fail. The first no longer demands that the lapsed value stay on the full disk.
- `test_only_an_old_order_gives_way_to_the_log` waited until a record was not zero, and that record now also holds a young value's age. It waits for the mark of an old value itself.

## When level 2 was dropped

| test | change | why |
|---|---|---|
| `trimmed_unsettled/*AtLevel2`, `sim_seeds_level_2` | They run at level 3, and those that ran at level 3 run at level 4. | No cluster runs at level 2. |
| `StateAtLevel2`, `BulkAtLevelTwo`, `Runs.AreNotStatedAtLevelTwo`, `SkippedCopy` at level 2, the subscriber beside a daemon of 0.3.0 | They are gone. | So is their code. |
| The cases at level 2 of `test_origins`, `test_waiting_orders`, `test_consensus` and `test_followed_results` | `test_samples` checks that `--after` is refused under an older manifest, and that old values have no origin. Nothing checks any longer that a forced start there leaves out no seqs. | No cluster can begin at level 2. |
## A false stamp and readiness

- In the flood `rows-wanted`, the rogue's own stream is no longer muted.
- `test_false_stamp.py` waited until every node was unready. It now demands that every node is ready, blames the source, and answers for another controller's key. Its case after a restart was expected to fail.
- `FalseStamp.TheSuccessorSendsOrders…` needs a fence that records nothing, so its nodes now lose their findings at the restart. It asserts that the fence records nothing.
- `test_renumbering.py` let a controller be unready once another had ended the epoch. It now waits until that controller is ready.

## Alerts and cables

- The tests with a real Prometheus use the guide's config, with another job name.
- `liars_hide_no_cable` was expected to fail. It is now part of `corrupting_cables_are_named`, with its planted error.
## Full disks

- `test_a_full_disk_stops_it_with_advice` demanded the exit that was the bug. `cluster/full_disk` demands that the daemon relays, says so, starts again and catches up.
- `AFullDiskIsAnErrorAndLosesNothingDelivered` and `ALogWithNoLimitOnBytesIsNeverTrimmedForRoom` demanded that a start fails. They now demand that its first commit finds no room, and still that nothing is lost.
- `test_only_an_old_order_gives_way_to_the_log` demanded that a start fails beside a young order. It now demands that the daemon runs, says that its disk is full, and keeps the order.
- The rig of `SmallDisk` fails on a chore that finds no room, as it did when that was an error.
## A value stays with its controller

- `test_a_table_follows_each_take_over` demanded an acknowledgement for a value that was under way at a take-over, which meant sending it twice. That value may now be *unknown*, but only if the former owner has really sent it.

## Announced changes, rank marks and vouched keys

- `AValueOutlastsTheLateWriteOfAnOwnerThatWasCutOff` is now `AValueOutlastsALateWriteThatWasNotAnnounced`, and is still expected to fail. `LateWrite` is its counterpart with announcements. It cuts the owner off at four moments, and demands that whatever the new owner has served stays in force, also through a take-back. That may be the announced value.
- `ApprovedChurn` runs as before without announcements, and once more with them. It excuses a refusal by a controller that has yet to learn that it has the topic again.
- `HandingOver::admit` asks again until the announcement is final. A cut-off owner's never is, so `LaterTermsKnowWhichWritesCameTooLate` makes its late write without one.
- The suite `approvals` no longer excuses a key whose change was under way when its owner failed.
- `ARevokedOwnersRanksCount…` needs a lost tree, so its nodes now forget the false stamp. The refusal that it expects now asks for new approvals.
- The thieves in `tests/standby` write the rank marks, or none of their entries would be valid.
- `test_a_controller_that_has_handed_topics_on…` has names of 20 bytes in place of 40, since the rank marks take room. It still demands one topic that fits and one that is refused.
- Two tests in `test_deletions_after_a_fence.py` demanded a doubt in place of a clean controller's deletion. They now demand that deletion, and the doubt for a key that only the attacker or the takeover has removed.
- `passes_a_stream` counts the orders that a controller lacks. It leaves out those that have lent their room, which were evicted before and so were not counted either.
- Packs may now take four times the room of their values, and their test demands that in place of eight. `GiveAStartAndACompactionLittleToReadBesideTheirValues` set out from packs of over four times, which can no longer arise, and now from over three. Its limits on reading are the same.
- The suite `handovers` approved up to 32 keys in one command and sent them apart, which is now refused. It approves those one at a time, and sends the same writes.
## Waiting orders, old successes and departures

- `test_a_large_value_is_not_copied_while_the_node_has_it` demanded the cause of [a loss](bugs/waiting-large-job-was-lost.md). A test of that loss has its place.
- `test_they_outlast_a_crash_of_apply` waits for the whole copy of the value, which is now made in the background.
- `AHeldOrderIsPendingAfterAnyNumberOfLaterOnes` demanded that a job fails after a dropped success. It now expects it to run, and to fail after an order that never had a result.
- Three tests that were expected to fail are plain ones. The evicted file is awaited, since `apply` closes it within a second. The old daemon says goodbye as 0.3.0 does, and `apply` must exit. The Slurm hooks get a stand-in for `squeue`.
- `RoundTrips` gives its key a rival, since only then are the other controllers listed.
- The four tests of the results that had lost the stop by SIGTERM run with both kinds of departure.
- The bound on the results' memory stays at 3.9 MiB. What had raised it from 2.6 were fixes: 4,096 running orders in place of 1,024, the held orders, and the saved key filters.
- Five tests of waits ask for a verdict only once the node's first second is over, in which it now answers "waiting".
- `EvictedOrder` had come to wait for a quorum before its retry. It now retries at once again, which must fail, and then also after that wait, for the exact reason.
- `GivesWayToAnotherValueThatNeedsItsRoom` again demands that the lapsed value stays on the small disk, until its room is needed. It also demands that every other node keeps it, and that all get it if its message comes after all.

## Back-pressure: the two slowest, and restarts

- `KnownIssueOfThoseThatTakeLittleOverHalf` was expected to fail, but the promise leaves those two nodes out. With the same load it is now a plain test that only they lose anything, and say so. `TwoAtTheDeclaredRate` demands no loss of the same nodes once the site declares a rate that they take. That rate is a third of the six slow nodes' links, and theirs carry 51%.
- `KnownIssueOfFrequentRestarts` is now the plain test `FrequentRestarts`, and also demands half of the declared rate.
- `HighGuarantee.NorToThreeThatStandStill` demanded a guarantee of 1 MB a second beside nodes that have just stopped. Those look just like nodes that advance in bursts, which would then lose messages. `UsualGuarantee` demands 200 KB a second there, and `GivesWayToThreeThatAdvanceInBursts` demands no loss.
- `TwoSpeeds.ButThreeOfThemStillSetThePace` plays the case that its neighbour had before it was changed, and demands what is promised now.

## A second reading, from b9138fe2

- `RandomOrders` demanded that a wait end only while the result says *succeeded*. It may now also end while that says *forgotten*, if the order has truly succeeded.
- `settling_takes_a_quorum` counts only acknowledgements by controllers inside the cut. The second reader found that sound.
- The roll from the last release compared each node's whole log, and the logs now trim. It compares their ends, demands that no node reports a loss, and compares one node's runs with all orders. A roll back from a dropped level now succeeds, so that case no longer demands "too old".
- `test_samples` accepts *unknown* for the retry of a trimmed large order at level 3, which 0.4.0 answers too.
- `SkippedCopy`, `test_origins` and the forced start of `test_consensus` run only at level 4.
