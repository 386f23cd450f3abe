# The simulator, and what it found

A controller's recovery was reasoned on paper only, and the failures that break such reasoning need
five or six events in the right order. Real processes reach that about never. So the daemon's own
`Node` and `Log` run in a [deterministic simulator](../docs/testing.md), written apart from them.

## Bugs in the system

None showed in the first 300 seeds. All but the tenth have a scripted test, in
`tests/sim/regression_test.cc` or, for the fifth, in `tests/log/store_test.cc`.

1. **A wiped node said `ready` with nothing.** Its controller, wiped too and still recovering, told
   its trees that the stream was empty. A recovering controller now says nothing of its extent, and
   nor does a neighbour that forgot speak for a silent one.
2. **An abort when retention overtook a hole.** Trimming moved the log's `next` past a damaged entry,
   and the protocol then appended that entry. A stream now follows the log before it decides.
3. **Two starts were granted one incarnation**, on a ring. The quorum was sized to meet the
   neighbours that staged an entry, but not to meet another quorum. For six links and a budget of two
   both need five, which hid it; with a budget of 0 it would have been three of six. The controller
   signed two entries for one place, and its stream stalled for good.
4. **A controller could not fill a hole in its own log.** It had decided on four neighbours' word, and
   one of them then lost its disk, so no majority could bring the entry back. It had fetched the entry,
   and did not use it. It now takes what leads, hash by hash, to an entry that it still has.
5. **Skipping a gap made a neighbour `forgot`.** It dropped its staged chain, and enough of those
   leave a controller unable to recover although no disk was lost. The chain now stays.
6. **A neighbour was shut out** (4 seeds of 30,000). It alone had promised a high incarnation to a
   start that died; the controller lost its disk, recovered without it under a lower number, and was
   refused by it from then on. That silently took one fault from the budget. The first answer was an
   alarm, until the seeds showed the stall. Letting the neighbour force a new recovery would hand two
   liars a way to stop the stream. The second answer let a promise to a run that never led yield to the
   run that is on the link. That was unsafe, and [bids](source-recovery.md) have replaced it.
7. **A node that was behind became `ready` by losing a link**, since the lost tree's head went with it
   (1 of 30,000). Heads now outlast links.
8. **A publish was sent twice** (1 of 30,000). The fix for 4 caused it: entries that followed a filled
   hole were decided where the controller did not note their publish ids.
9. **A neighbour with a hole never voted for the entry in it** (seed 38,821), if the controller sent
   that entry to be staged: it lay before the newest entry, so it was dropped as old news.

10. **A parent that had trimmed the start of a child's window went silent** until the child's next
    tick. This was why a delivery could take 210 ms; now the slowest of 30,000 seeds takes 13 ms, and
    the bound is 100 ms and not 250. We first let the parent step over what it had trimmed. That broke
    its account of the child's lane, and four seeds blamed a healthy node. Now the two tell each other
    at once.
11. **A neighbour that skipped a gap never voted for the next entry**, if that had already come to be
    staged: it followed nothing, and was not sent again. With two faults the stream stalled
    everywhere (1 of 30,000). After a skip the neighbour has the controller start over.
12. **Silent trees counted as saying that the stream is empty** (1 of 70,000), so a rolled-back node
    was `ready` with nothing. Now a majority must say that it has everything.
13. **A lie outlived its liar** (1 of 70,000). A node with a hole passed on a forged copy of an entry
    that it held beyond the hole. Once the hole was filled it never sent the true one.

Two limits of retention stay, and are in the documentation.

## Making it sharp

The first version caught most of the planted bugs within 60 seeds. The subtle ones showed
how blunt it was:

| planted bug: first seed that catches it | first version | with rationed links | with two-faced liars |
|---|---|---|---|
| acknowledged when three have staged | 396, on a ring | 10 | |
| recovery quorum of three | 774, on 2x2x2 | 24 | |
| longest chain wins | none of 2,000 | 434 | 509 |
| recovery quorum of four | none | none | 284 |
| old incarnation relayed | none | none | none |

- The first ambush gave a recovery about 40 round trips. A controller waits 300 ms for a missing
  neighbour, so it seldom finished one without all six. Faults now sometimes outlast every timer.
- Delaying a link does not split an old tail from the entry that closes it, since both leave in one
  step. A link can now hang after a chosen number of `Stage` frames.
- Healing hides recovery bugs: once one node has decided, all soon have, and the controller is told
  by majority. The liars have to help an entry along and keep it from the controller.
- The last bug fell only to liars that offer exactly the proposal that has lost its place.
- Shards blunted it unnoticed. A flood of pieces weighed a quarter of what it had, and a lane with no
  bound passed 2,000 seeds. Floods now carry as many bytes as before, and seed 129 catches it.

## Where the simulator itself was wrong

- It started the clock on a calm while delayed frames, slow commits and news of broken links were
  still under way, and took a controller for recovered when only its stream said `ready`.
- It blamed the log for entries lost to rot that struck while the node ran.
- Its witness forgot a neighbour's own vote once the staged entry was dropped, and did not count
  an entry that came to be staged but fell in a hole.
- It waited for a subscriber to see an entry that has no messages.
- It demanded progress in the two cases of short retention that are now stated as limits, and held
  a cluster that fell behind retention again and again to the bound for doing so once.

The changes for that last point excused too much. A stranded stream excused all others, any node's
skip restarted the clock for all, and short retention was never tried with nodes that were behind
when the lasting faults began, which hid bug 11. Now the clock never restarts, and a stream is excused
only if it has stalled and one of the limits is seen to hold for it.

A second reading found two excuses still too wide. Any neighbour that had trimmed excused a stream,
even a faulty one, and whether or not the budget was spent. And any rogue, even a mute one, could
blame its neighbours unchecked. Both were narrowed, and 30,000 seeds still passed. What is left of
the second is needed: without it seed 483 fails, and without false windows and garbling as well,
10,000 seeds pass.

## A controller as the fault

An outside review found seven holes that 100,000 seeds had passed. Every one lay outside what the seeds
could do: their controllers were honest and always came back, their liars changed only the fields that
somebody had thought of, and their signatures were a checksum. So these became faults like any other.

- **Schemes, and not only noise.** To take back a committed entry, an attacker needs about ten frames
  in the right order, with the right proofs. So it runs scripts whose subsets, numbers and pauses are
  drawn at random, and mixes them with noise. The daemon's own code runs on beneath it, for the other
  sources.
- **Check the vote, and not only the delivery.** Two committed rivals become two deliveries only if a
  liar then tips the trees just so. The witness now compares the acceptors' votes themselves.
- **Mutation goes through `fields()`**, the list that the codec uses, so a new frame or field is
  covered without a change here. What a byte string holds is told by trying to decode it.
- **The RSA keys have 2,050 bits.** With 2,048, one signature in two hundred begins with a zero, and
  that entry must then be the tip in a recovery beside the right liar. Two more bits make it one in
  three. Grinding an honest controller's entries was the other way, and would have needed a hook in it.
- **Even so, the second signature was caught by luck**, in one seed of 2,000 and then in none. It does
  harm only if three acceptors are locked on the true entry. The witness now objects as soon as a
  controller proposes one header under two signatures.
- **The first revocations read the fence once.** In 10 seeds of 12,000 the acceptors were still finishing
  the attacker's last entry, and nodes delivered past it. Waiting five seconds hid that, but no wait helps
  against an accomplice. The seeds now move the fence as the runbook does, in about one revocation of 25.
- **The check for readiness compared seqs**, and so took a node that lacked only an empty entry for one
  that had everything (2 seeds of 12,000). It now compares indexes.

The new seeds found two bugs in the system. **With three links, termination could not finish** (1 seed
of 100,000). Two acceptors that face each other are a majority there, but they have no detour between
them, and the third passed on only statements to which it could add its own. It now passes on all.

The second showed in 1 seed of 20,000. **A controller trimmed entries that it had
acknowledged and that no node had decided.** After a power cut only three honest acceptors held them,
which is too few to certify them again, and the restarted controller could not propose what it no longer
had. The messages were never delivered, and the stream stopped. Holding retention back until the entries
are settled would let a long recovery fill the disk with the other sources' entries. So the controller
fetches them back from its acceptors, by the hash chain.

The planted bug of one disk backlog for all sources had stopped failing its test, since an acceptor now
stages before it decides. A second test looks at nodes that only deliver.
