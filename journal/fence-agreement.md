# Who chooses the fence when nothing restarts

**Problem.** [The rolled revocation](revoking-a-controller.md) restarted every node once or twice, and the operator surveyed them all to find the fence.
With a manifest, one signature has to do. But the attacker publishes while it is being signed, so the signed change cannot name the fence.
It must be found afterwards, be the same on all nodes, and lie below no settled entry.

All the options but the last were rejected by reasoning, and were not built.

| option | why not |
|---|---|
| The fence follows from the positions in the certificate's votes. | Any 11 of 16 votes are a certificate, so two nodes would get two fences. |
| The controller that carried the change publishes the fence, and each sentinel votes once. | If it dies, another must step in. Two proposals can split the single vote, and then no later version can ever be certified. |
| The successor chooses it. | There may be none for days, and it may lose its disk and choose again. |
| Each sentinel votes once, when it sees a quorum agree. | An accomplice that releases one held entry at that moment splits the vote. |
| The sentinels agree in rounds, with Tendermint's lock. | Chosen. It takes about 500 lines, and no leader, since the reports of a stopped stream converge. |

The fence is a version of its own, so that storing, fetching and waiting for it need no new code. Its place is left out of the digests, since the signing tool is offline and must still name the parent of its next change.
That had a price which we saw late: a lying node could move a fence in the file that `config show --save` writes, and a renumbering would then install it. The file now carries the votes.

## Keeping nodes from passing it

A node that has delivered past the fence is `forked`, and must be replaced. So agreeing is not enough.

- **Our first design froze the sentinels when they adopted the revocation.** Under load, many nodes would have delivered the entries still in flight, with no liar at all. So the stream drains first.
- **Our second took the end of the sentinels' logs after the drain.** An accomplice can hold back a certificate, or the fourth vote for an entry that has three. It sees the sentinels' ballots pass, and releases it then. The entry floods faster than a version can be synced, so the whole torus would fork.
- Stopping every node's deliveries only moves that moment.

So the neighbours stop voting after 1.5 s, and the fence includes every entry that has three votes in the sentinels' tallies. Nothing beyond it can get four.
Nothing settles in between, which makes the promise about settled entries independent of all timing.

**Our third trusted the neighbours to stop in time.** An independent test paused four of them on 27 daemons, with three publishes under way, and woke them 1.7 to 2.5 s after the revocation.
They voted between the reports and the fence. In four runs of five, 20 to 26 of the other 26 nodes forked, with no attacker.

Stopping deliveries does help, once the fence counts waiting votes and the reports come later than the stop. So each node now stops deciding at 1.7 s, or after 0.3 s without a backlog.
It stops relaying 0.25 s later, or the late neighbours would get their own votes back. It still goes as far as three sentinels have logged, so that the reports converge.
Woken at nine times from 1.0 to 2.5 s, the four then forked nobody. The two stops were not measured apart.

**Our fourth still rested on time.** A whole plane has four trees of its own. With all eight other nodes of the controller's plane paused for 1.9 s or more, those eight forked, and no others.
We wrote that only delivering nothing before it has settled could prevent that, and listed it as a known issue. That was wrong: we had taken for granted that the fence must come on time.

## The neighbours' word in place of the timers

A revocation stops a stream, and declares its end. Only the first is urgent, and only the second can be wrong. So the state is now withheld from the first version on, and the end waits for evidence.
All the options but the last were first rejected by reasoning.

| option | why not |
|---|---|
| A lease, without which neighbours do not vote | The plane delivers between the cut and the expiry. And half a torus would carry no orders. |
| Let the fence move forward when the plane returns | The successor may have used those indexes by then. |
| Four neighbours say what they have *vouched* for | That is on disk, so restarts are easy. But a lying controller can lock three on one entry and two on a rival. With a silent accomplice, no fence then has four statements. |
| Five statements, which would allow for two liars | Two dead neighbours would block every revocation. |
| A stopped neighbour goes on voting as far as three others have | An accomplice can be one of those three, and also one of the four that prove a lower fence. |
| Four neighbours say what they have *voted* for | Chosen. |

It took four things that we had not expected.

- **A vote is not on disk.** Syncing it first would add a sync to every delivery. So a neighbour that has restarted names the chain that it found when catching up, which has every entry that was committed before.
- **The fence may lie past every log.** One vote among four statements may be the fourth of a delivery. So somebody must show that the entry exists, and that the other three votes are on its chain. An index is not enough, since a longer rival would cover it.
  Two holders would do within the fault model, but two liars could then invent a fence and fork every node. So it takes three, and the others fetch what two hold.
- **Somebody must then deliver up to it.** Before, that waited for the successor. Now the fence counts as a certificate.
- **One timer stays,** the drain of 1.5 s, but no promise rests on it. Without it the sentinels would often be an entry short of the fence under load, and could not test the state there.

The stops of every node at 1.7 and 1.95 s, the reports at 2.2 s and the reading of the tallies are gone. In the simulator, revoking a publishing controller on 64 nodes takes 1.9 s, where it took 2.6 s.

**The price.** With three neighbours away, later changes wait too, since the fence is the next version, and the offline signing tool counts on that. Letting changes pass it would make version numbers depend on the cluster.
`force-fence` ends the wait. It is a local command, like `force-quorum`, so a few compromised nodes cannot give it.

**Votes alone were not enough.** In 8 of 2,000 seeds, the neighbours had restarted beside a compromised controller, could not catch up, and no fence came.
So the option that we had rejected, their locks, came back as a second proof. It waits 3 s, so that catching up can first correct a disk from a backup. That ended six of the eight.
In the other two, three neighbours were locked on each of two rivals. Either may have been certified with a liar's help, and delivered at one node, so the storms now run `force-fence` there. [Some waits that could be avoided](bugs/fence-waits-for-a-third-holder.md) remain.

**What cannot be closed** is in [the fault model](../docs/design/fault-model.md#a-revocation).

## State

The receipt of `good-state` names the fence, so it cannot be made before the signature. The sentinels run the same test instead, and the fence says whether more than half of them passed it.

**At first only a sentinel that had logged the end could pass it,** and we judged that harmless, since `--state-of` can name the seq later. It was not. Restarted neighbours vote no more, so after a power cut the fence often lies past every log.
An independent test lost the good seq in 3 of 24 trials, and a takeover that was waiting then began with no keys. Letting those neighbours vote again could pass a fence that rests on their earlier statements.
So each holder now applies its staged entries to a copy of its table, and says how far the state stays good. Three of them must vouch for what a sentinel lacks.

## Tests

`tests/keys` runs the agreement alone under an adversary's schedule, and whole simulated clusters with a power cut, a late fourth vote and a late certificate at each stage. It and `tests/cluster/test_fence.py` revoke a controller whose plane is cut off, paused or off. The storms revoke a Byzantine controller while it attacks.

The adversary first caught only four of the six bugs that we planted in the agreement. It had to learn to keep locks hidden and show them late, and to back the sentinel that is furthest behind.

With the timers, on 48 daemons that shared four busy cores, one revocation of a publishing controller was in force after 3.2 s, and all 47 other nodes ended at the same entry.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/revocation.md), which has the main rules.

### How it works

A revocation takes two versions of the manifest.

    version n+1, signed         the controller has no keys, and its neighbours drop its links
      + 1.5 s                   each neighbour has finished the entries under way, votes for no
                                more, and signs where it has stopped
      once four have            each sentinel reports where the stream ends; they agree
    version n+2, the fence step certified by 11 sentinels, like any change; the successor may start

No controller takes part after the first step, so the one that carried the change may die. No other change is certified in between.
The fence's place is in no digest, so the next change can be signed offline. `config show --save` includes the sentinels' votes for it, and `--base` checks them.

### Where the stream ends (`reconfig/stop_exchange`, `stop_evidence`)

Each neighbour floods a signed **stop statement**. It names its **last vote**: the highest entry that it has put into its tree, decided, or told the controller to be committed.
Votes do not wait for the disk, so a neighbour that has restarted first catches up, and then names at least the last entry that it found in doing so. It never votes again before the fence.
The statement also lists the entries on which its author is locked.

A sentinel reports the lowest **end** for which both of these hold:

- **Four neighbours have voted for nothing but that entry and the chain below it.** The other two and an accomplice are three trees, so no node has decided anything else, or ever will.
- **It can be had:** the sentinel has logged it, or three neighbours hold it. If two do, the others fetch it from them.

An attacker can keep restarted neighbours from catching up. So after 3 s their locks will do instead: the end must then cover every entry that fewer than four of them lack, since any other had no certificate.

A sentinel also reports its last logged entry, and whether it finds the state good at the end, by the test of `good-state`. If it has not logged that far, three holders of the remaining entries must have found the same. A sentinel that has lost its disk takes no part until it has caught up.
To the neighbours the fence is a certificate, so every node then delivers up to it, with or without a successor.

### What the fence records

The fence of a revocation with a good seq has one of two **findings**, if more than half of the sentinels report the same:

| finding | so that | a sentinel cannot tell if |
|---|---|---|
| the last stamp is false | the successor begins empty, and does not wait for that table | it has restarted since that stamp |
| these keys were deleted after the good seq | `apply` is told of every other deletion, however long it was away | it has forgotten deletions since the good seq, as by a restart on a trimmed log. Or there are over 504, or fewer in a change with several revocations |

It reports neither if it has had a gap since the good seq, or has not logged the end. A fence that is set in a stop has no findings, and `--state-of` discards them.

### Agreement (`reconfig/fence_voter`)

Each sentinel floods one signed **ballot**, which is on its disk before anybody hears it. They go in rounds, without a leader.

1. It **proposes** the fence of its lock, if it has one. Otherwise it proposes the highest end that three sentinels report, provided that 11 have logged no more than that.
   The good seq holds if more than half of all sentinels vouch for it.
2. Eleven equal proposals of one round are a **lock**. Ballots carry the latest lock with its signatures. A sentinel **votes** for it, unless it has proposed in a later round.
3. Eleven votes of one round are the certificate. Otherwise the next round begins, 0.8 to 5 s after 11 have reached this one.

| promise | why |
|---|---|
| All nodes have the same fence | Nine honest sentinels had the lock before they left its round, and every later lock needs one of them. |
| It is never below a settled entry | Nothing of the stream settles under version n+1. What settled before is in 11 logs, of which an honest one is among any 11 reports. |
| No healthy node delivers past it, and an honest controller has acknowledged nothing past it | One of the three sentinels that report it is honest, and has the four statements. |
| It comes, if 11 sentinels work, and four neighbours that have not restarted | The neighbours' votes have stopped, so the reports converge. |

The first three do not depend on time. The third [counts the revoked controller as one of the two faults](../docs/design/fault-model.md).
If the attacker also holds a majority of the controller's neighbours, replace their node keys in the same change.
