# A compromised controller split healthy nodes after two of its neighbours came back from backups

**How it showed.** The controller kept two neighbours' statements for entry A. Each was restored from a backup, and vouched for B. With slow cables for a second, one node delivered A and 25 delivered B, all `ready`.

**Found by** an independent tester, on 27 real daemons. The tester also proposed the poll and the nonces.

**Cause.** A statement outlived its author's memory of it, and a restarted neighbour vouched at once. The half weights only raised the number of empty disks that it took, and did nothing for old ones.

**Fix.** [Every start may be amnesia](../../docs/design/consensus.md#an-acceptor-that-restarts-catch_up-peer_poll). A neighbour polls the others before it votes, and every statement lists the nonces of their runs. The half weights, and the nonce in each entry's header, are gone.

What we tried on the way:

| attempt | outcome |
|---|---|
| Cover every lock that four peers do not deny | Safe. But locks on entries that had lost spread at each restart, or kept everybody abstaining, and 22 of 1,000 seeds stalled, some of them for this reason. |
| Skip locks that are older than the disk's promise | Not built. It is unsafe if a disk is put back after the node has run on an older one. The mark is therefore set only once a majority have that promise (`mark-without-a-majority` in the model). |
| Take over a promise that two peers have | Not built. Two liars could refuse every leader for good. It takes three, or the controller's own word. |
| Drop a peer's nonce on hearing another | Not built. A replay could then stop the stream. A nonce changes only on an echo of the present challenge. |
| Take any complete `Release` | Our first version did. The model then split a torus with four links, where a `Release` has two authors and a poll can miss the second. The reader now checks their nonces and has their promise. |
| Compare only a peer's last lock | An independent tester split real daemons through a lock below it, which a backup lacked. The whole chain must now be locked. |
| Add up answers, whenever they were given | The tester lost an acknowledged message with it, and got a disk marked complete by promises that were never held together. The model had seen all peers at one moment. Now the code does too: the runs that count must overlap. |
| Never inherit a lone lock of an earlier incarnation while a peer is silent, and let every restarted neighbour promise provisionally | With either, one liar or one dead neighbour could keep an honest controller `recovering`. The simulator had hidden that by forcing beside a single fault, which it no longer does. |

**Cost.** On six links a proof is 47 bytes longer, and an entry's header is 8 shorter. Each start costs an exchange with five peers, and each restart of a controller one more round and a write. See also [the waits](old-disks-lose-a-publish.md).
A liar that merely stops lying still counts until it has a new key, and [no protocol can do better](../../docs/design/fault-model.md#what-is-not-promised).

**Test.** `HeldEntry` and `CompromisedControllerOnFourLinks` in `tests/sim/compromised_controller_test.cc`. We took out the poll, the nonces, the challenge, the mark, the repeated statement, the rule for old locks
and the reader's check, one at a time, and a test there or in `catch_up_test.cc` failed each time. The tester's attacker, ported to each format, splits real daemons before this change and not after it. It still collects four statements for each rival, but those for A do not add up.
