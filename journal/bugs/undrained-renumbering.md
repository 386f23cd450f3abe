# A renumbering without draining lost acknowledged messages, and used their seqs again

**How it showed.** After a power cut under load and the loss of the controller's disk, the steps that were then documented lost 15 acknowledged messages, and used their seqs again.

**Found by** an independent tester.

**Cause.** An acknowledged message may be only staged, and a new epoch drops what is staged. A log did not record its epoch, so the daemon could not tell a renumbering from a folder that was
copied to seed a node. The controller took `resume_after` on trust.

**Failed attempts.** At first we only removed those steps and added a warning. Then a segment's header got the epoch, and a daemon refused a log of another epoch that was locked on a message or had delivered too much.
Those refusals remain, but at most six nodes make them, and the others go on and use the seqs again. So the controller marked its log at a clean stop, and led in a new epoch only with that mark at `resume_after`.
That left three cases, in each of which its log, its config and its neighbours looked exactly as in a case in which it had to lead:

- It had lost its disk, `resume_after` was 0, and its first messages were only staged. It was taken for a new controller.
- It was restored from a backup of a clean stop at exactly `resume_after`.
- It [went back](way-back-forks.md) without `resume_after`, and it and all around it had missed the new epoch.

All three had one cause: the evidence was on the controller's own disk, which the protocol trusts for nothing else, and nothing had ended the old epoch.

**Fix.** We removed the ambiguous cases, since they cannot be told apart. `toruscast end-epoch` commits a last message in the old epoch, waits for the nodes to deliver it, and prints a receipt. No controller leads in an epoch whose
end it finds, and no daemon starts in the next without a receipt for every source. A source that is really new says so with `first_epoch`, which holds for one epoch. [The argument](#why-it-is-safe) needs nothing new from the
protocol: a restart finds every committed entry, and so it finds the end. The mark of a clean stop, its field in the header, and the way back are gone. A controller may now be killed or wiped at any time after its receipt.
That also mends a retired controller which had lost its disk: it never publishes, so it had needed `force-recovery` at every start.

A restart cannot commit an undecided end in the usual way, with an empty entry on top, because the next epoch may already have its own entry there. So it waits for the neighbours to finish it.
We first let an operator close the chain with a second end, but [a lying controller could do that too](false-receipt.md). A revoked controller's end does not bind its successor, so in the next epoch a successor that finds only that end waits for an operator too.

The scripts that first showed these cases renumber without a receipt, which `init` and the daemons refuse. A new one ran 26 renumberings under load, with controllers or the whole cluster killed during `end-epoch`,
and controllers wiped or restored from backups. No acknowledged message was lost, and no seq was used twice.

We did not put the epoch into every entry, which needs a new cluster, or into the incarnation, whose spare numbers are what bounds a liar's raising of bids.

**Cost.** The link protocol is 14 and the log's format 13, since an older release would refuse the new topic, or lead past the end. Formats 11 and 12 are read. A renumbering takes one seq of each source, and cannot be called off
once a controller has ended the epoch, except by renumbering to the same ids. Every controller, also a retired one, must be `ready` for it, and more than half of the nodes must be up. The configs of a cluster that an earlier release renumbered
need `first_epoch`. A controller that dies in the moment of its end may need that end [cancelled in every config](undecided-end.md).

**Test.** In `tests/cluster/test_renumbering.py`: `test_a_wiped_controller_whose_first_messages_are_only_staged_is_not_taken_for_a_new_one`, `test_a_backup_of_a_clean_stop_does_not_prove_a_draining`, `test_nothing_stands_in_for_a_receipt` and
`test_a_controller_that_publishes_nothing_needs_no_operator_after_it_has_lost_its_disk`. Also `tests/sim/end_of_epoch_test.cc` and `tests/log/renumbering_test.cc`.

## The whole argument for receipts

A controller [trusts its neighbours](../../docs/design/consensus.md), and not its own disk, to know where its stream
ends. That rests on their having staged every entry. Its *new* neighbours staged nothing, and may all
have been behind when the cluster stopped; their disks are sound, so they cannot know. Its former ones cannot be asked.
So the old epoch must be over for good before the new one begins, and the new one must be told where it ended.

- **The end is in the stream.** It is a message of the topic `toruscast.end-of-epoch`, with the epoch as its key and no data, in an entry of its own. It takes a seq, and subscribers to all topics see it.
  The controller seals nothing after it. It is committed like any message, so every later start in that epoch finds it among the neighbours, on whatever disk and with whatever old config, and does not lead.
- **The receipt shows that the end was delivered.** It is the epoch, that message's seq, and a checksum over those, the cluster and the source. Only a running controller whose last entry is the decided end can give
  that seq, so an empty disk or a backup cannot. The checksum guards against mistakes, and is no secret: the inventory is trusted.
- **`init` writes no manifest of the new epoch without every source's receipt.** So a cluster that was not drained cannot enter it, even in part, and it can always start again as it was.
- **The controller stays `recovering` until its log reaches that seq.** All that follows is staged by the new neighbours. No other node is `ready` either until it has delivered that far,
  since the trees around a controller's new neighbours may know nothing of the old epoch's end.

A compromised controller can print any receipt, so the other nodes check it. No node stages or delivers an entry that follows an end in the same epoch. None gets past the receipt's seq unless that is the end, not even by the seqs that a revocation leaves out.
A revoked controller's end does not bind its successor, so it does not count if it was revoked before the renumbering, which the manifest shows. No end is staged before its epoch has begun.
And the new neighbours stage nothing up to that seq, and keep no promise or staged entry of an earlier epoch. So each seq is committed in one epoch alone, and a false receipt can only stop that controller's stream, or the renumbering.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../../docs/guide/renumbering.md), which has the main rules.

### Removed controllers

A controller that was [removed](../../docs/guide/live-changes.md) earlier needs no receipt. Its stream, its fences and its keys of a topic with standbys stay, and nodes go on catching up on them. Its host may leave the torus.
Its `source` is **retired**: no controller can have that number again, so give a later one a `source` of its own.

### Why it is safe

A controller relies on [its acceptors](../../docs/design/consensus.md) to know where its stream ends, but new acceptors cannot know that. So the end is a message in the stream, on the topic `toruscast.end-of-epoch`, and no node takes an entry after it in that epoch.
The receipt carries its seq into the new manifest, and the controller does not lead until its log reaches that seq. The other nodes check that it really is the end, so a false receipt can only stop that stream, or the renumbering.

### If a daemon refuses

| it says | what to do |
|---|---|
| messages "are only staged here" | They lie past the receipt. If that is the last which the controller has printed, they were never acknowledged, and the node was down when they lost. [Replace the node](../../docs/guide/runbook.md#replacing-a-node). |

### If a controller waits

- **Its neighbours "stay behind its `receipt`".** Stop it, and seed them as in step 3. For any other controller beside it, such a node is now [a rolled-back disk](../../docs/design/fault-model.md).
