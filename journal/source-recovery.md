# How a controller avoids contradicting itself

**The problem.** A controller that comes back on an old or empty disk may give seq k to a second
message while the first is already in somebody's log. Both are signed and both can get a majority,
so neither lock helps. This was worked out on paper, before any code; the simulator's findings are
in [simulator.md](simulator.md).

Both options make the neighbours stage an entry before they relay it. They differ in what happens to
the undecided tail after a restart. Only the second was built.

**1. Paxos, with the tail signed again** (the plan that we started from). The new incarnation signs
the tail again and sends it. Tallies count copies as equal only within one incarnation, unless the
sender has decided. Two things were wrong with it.

- Every node's tally, and every copy, has to know of incarnations, for an event that concerns seven
  nodes. And the hash chain cannot cover signatures, since they change.
- As first written it can lose an acknowledged message. Incarnation 2 adopts entries 1 to 3 and
  signs them again. One neighbour stages the new entry 1, and the controller dies. Incarnation 3
  picks "highest incarnation, then longest", which is that neighbour's chain of one entry. Entries 2
  and 3 are gone. It can be mended by making a neighbour take the whole tail in one step, which is
  more machinery again.

**2. Raft, with the tail held back** (chosen). Entries keep their incarnation for ever. The new
incarnation puts an empty entry on top of the tail. Neighbours stage old entries but do not relay
them until the controller has seen that empty entry staged by four. So a vote for an entry is only
ever cast in the incarnation that sealed it, or after it is beyond dispute, and the rest of the
torus compares bytes and nothing else. The cost is one more round trip to the neighbours, only after
a restart with an undecided tail.

**What fell out of it.** The controller need not stage on its own disk at all. Its neighbours' disks
are the record; it writes an entry once, when four have staged it.

**A quorum of four, not five?** If the controller's own old disk counted as one of the two faults,
four answers would do, and it could restart beside two dead neighbours. We kept five. A rollback
and two liars is just what an attacker would arrange, and waiting costs only time.

**A trap.** The tail can fill a neighbour's window, and the window does not move until the tail is
decided, which takes one entry more. So proposals up to the closing entry ignore the window
(`Relay::force_through`), under a bound of their own.

## A neighbour that is shut out

A start that dies may leave one neighbour with a high promise. If the next start has an old disk and
a bad clock, it can recover without that neighbour under a lower number, and is then refused by it.

- *Let the promise yield* unless its run has led. This was built, passed 30,000 seeds, and was wrong.
  The simulator never runs two processes as one controller. `tests/sim/zombie_test.cc` does: the old
  one came back between the new one's promises and its Lead, and both acknowledged a message as seq 1.
- *Let the neighbour force a new recovery.* Two liars could then stop the stream. A signed Prepare as
  proof does not help: they would keep one until it suits them.
- *Raise the incarnation while leading.* It looks safe, but is a second recovery protocol, and the
  old machine would use it to take the stream back.
- *Never bid more than one above what four neighbours have promised.* It needs no new state, but
  with two wiped neighbours and a stale one the bid may have to climb a round at a time.
- *Bid first* (chosen), rather like Raft's pre-vote. Four neighbours note the number before any is
  asked to promise it, so every later start gets a number at least as high. The safety argument is
  untouched, since a note only makes a neighbour refuse more. It costs a round trip and a sync for
  each round of a start.

## The finer rules of consensus, and their reasons

[The manual](../docs/design/consensus.md) has the design. These rules were added to it, most of them after a bug.

**Sealing.**

Every entry costs every node some work, so a controller that has lately sealed more than once in 2 ms gathers messages in between (`replica/seal_pacer`). Where turns are long it gathers for longer, by half of what they add to the way across the torus.
When 16 are waiting, publishers wait too. Unsealed entries count against the controller's [rate](../docs/guide/rate-limits.md) and its window.

From here on each entry is on its own. The acceptors may commit the first part of a stretch and never the rest.

**Certificates, copies and claims.**

An acceptor gets each certificate once, with the first four proofs. If it cannot use one, it says so in `Progress`, and for 10 s gets every further proof too.

The controller also sends ordinary copies of what it has logged, to an acceptor that is far behind. The
acceptor counts such a copy in its own tally, but passes it on only when **two other trees** agree with
it. If the controller lies, at most one of those two trees does, and an honest tree carries only committed
entries. There is no exception, not even for an acceptor that has lost its disk: a reimaged rack gets its history from the
nodes around it, on the [spare trees](../docs/design/spare-trees.md). The two trees must agree now, and not merely have done so once, which is why a
copy is [retracted](../docs/design/protocol.md#retraction-tree_family) when a link on its path falls.

The controller's claim about where its stream ends is confirmed in the same way. Here there is one exception. An acceptor that has lost its
disk, and has not caught up since, passes the claim on, marked as second-hand, or a rack of such nodes would tell each other that the stream is empty.
A second-hand claim confirms nothing, and a claim never decides a delivery.

**Tails, closing entries and locks.**

2. Once five answers [have stood at one moment](../docs/design/consensus.md), it adopts the best chain: highest incarnation, then longest. The decided part
   comes back by majority, as for any node. The undecided tail comes from whoever has it. All tails share 6 MiB, which
   is enough for any one. If they differ by more, the acceptors take turns, and a liar that withholds its tail wastes a turn of 11 s.
   If retention has made the controller skip, it may hold no decided entry for a tail to follow. It then takes the best tail that reaches down
   to the gap, and counts only those answers whose last entry is no better, wherever that entry lies.
3. Once [the sentinels](../docs/design/consensus.md#the-sentinels-word-restart_check) name nothing outside that chain, it seals an empty **closing entry** on top, and proposes to each acceptor all that it lacks. The acceptors
   stage entries of older incarnations without vouching for them. Those are committed along
   with the closing entry. This is Raft's rule for entries of earlier terms.
   If the tail already has 64 empty entries, it sends the closing entry only once four acceptors have shown that they hold the tail. So starts that cannot succeed do not fill the acceptors' window.
   If retention has taken an entry that an acceptor lacks, the controller first fetches it from the others.

While the controller is honest and no recovery was forced, at most one honest acceptor is locked on an
entry that has lost, so five honest acceptors that have kept their disks finish a restart. An acceptor that hid its entry from an
earlier start, by lying or by being restored from a backup, is locked on it too. It stays a fault for this purpose until it has caught up or been
seeded from another node, and the controller's `status` names it. It cannot simply yield: to it, that looks exactly like a
lying controller that wants to take back a committed entry.

**Countersignatures.**

A thief could also sign a true entry again, which would give it another digest. The countersignature cannot cover the signature, since that covers it. So it covers the signature's **commitment**:
the key that is about to sign, and with Ed25519 the first half of the signature. That leaves [only one signature](bugs/entry-signed-again.md).

Other nodes do not check the countersignature: they have a majority. Whoever has both keys can take the controller's place on its links, and so is a compromised controller.

Acceptors that are new after a [renumbering](../docs/guide/renumbering.md) cannot speak for the past, so the controller first ends the epoch with a last message, and the new config carries the receipt for it. A start that finds that message at the end of the best chain does not lead in the old epoch.

**Catching up.**

1. It draws a **nonce** for this run, and sends each other acceptor a `Poll`: through the controller, by a `Detour`, and by way of a third acceptor. A peer takes the nonce
   only from a `Poll` that echoes its challenge, and then changes the challenge. So no replay brings an earlier run back.
2. A peer that has taken the nonce answers with its promise and its last lock, or else its last decided entry. It does so from its disk, even while it abstains itself, so a power cut ends without help.
3. The acceptor **covers** an answer once it has promised as much, and has decided that index or is locked on the whole chain up to that entry. It **inherits** what it lacks:
   a promise that three peers have, the leader's proposals, or, without a leader, a peer's chain whose last entry the controller has countersigned.
   The peers' chains take turns, of 2 s while another waits. It keeps the digests that a turn has checked, so a liar can delay an honest peer's transfer by its own turns, but not set it back.
   After a second without a link to the controller, it also inherits a promise that two peers have, which are too many to leave out, if it or three peers have noted as high a bid.
   It refuses a `Prepare` for a promise that it has inherited, which may have been made to another run. So if it could answer before it has caught up, and has a link to a controller that does not lead yet, it first waits up to a second for the `Prepare`.
   An inherited entry is a lock, but the acceptor does not say `Accepted` of it until it vouches for it in the usual way.
4. It has caught up once its disk covers **four of its five peers**, at one moment: each must give an answer that it covers both before and after one `Poll` was made. A peer that deceived it in both was a fault at that moment. A peer that forgot counts only if all five are covered, and then either at most two forgot, or a
   controller is leading. So a rack that is reimaged around a running controller needs no operator.

Once the acceptor has caught up, both of those authors may begin to lie, and list its old nonce. But the four peers now take no statement of the old run, and the fifth alone makes no majority with two liars.
So any number of acceptors may lose their disks, one after another. With other numbers of links it covers links − majority + budget of its peers, or all if it has fewer.

Three rules keep locks from spreading, or from coming back.

- Once an acceptor that has caught up knows that a majority had its promise at one moment, it marks its disk as **complete below** that incarnation. Every later run inherits that promise, on whatever disk. So this disk can never
  lack a lock of an earlier incarnation, and need not cover one. A thief of its key is no such run, so a new node key voids the mark.
  A controller that goes on without a neighbour first waits 300 ms, and then sends one more `Recheck`, which an acceptor answers only once a mark that it has made is synced.
  If the acceptors cannot reach each other in that time, they have no mark yet, and a power cut can still [spread a lock](bugs/lost-lock-spreads.md).
- A lock that only one peer has, and that is older than the acceptor's promise, may be on an entry that has lost. It is inherited only after a second's wait for another answer. To keep that rare, an
  acceptor notes no bid until it has caught up, unless it forgot or needs a higher promise.
- After a start, an acceptor no longer says `Accepted` of an undecided entry that is older than its promise. It may have disowned that entry while it ran on another copy of its disk.

An acceptor grants a restarting controller nothing until it has caught up. Only one that forgot, or whose own lock conflicts with its peers', answers sooner, as one of the controller's two faults, and again afterwards.

**Termination.**

- An acceptor that restarts votes again for the entries that its log notes as certified, whatever it has promised since. A revocation makes that note void. So do a new node key and an upgrade from log format 12, and a copy of another node's log has none.
- If its last entry has no certificate, it sends its own `Accepted` round. Each that can add its own does
  so and sends it on, until there are four. Certificates are kept in memory only. This replaces those that
  a power cut took.
- An acceptor without a leader that sees three statements about an entry, and has not vouched for it, joins them (`late_accept`). If it has inherited a lock on the entry, it needs no statement, and joins as soon as it has caught up. It fetches the chain, and does just what it would have done
  had the controller's `Lead` and `Accept`s come late. So it keeps its promises and its locks, and the argument for safety is the same. On a disk from a backup that entry may have lost, so it first waits until a quorum of the sentinels, since its start, have named nothing outside its log and that chain. The last entry must bear the controller's
  [countersignature](../docs/design/consensus.md#a-stolen-signing-key), or three liars with its signing key could have a forgery delivered.
- With three links, two acceptors on one axis are a majority, so the third passes on what they send.
- An acceptor that has a certificate and lacks the entries fetches them from the others, checks them
  against the certificate by their hash chain, and votes.

Whatever was acknowledged or delivered was vouched for by four acceptors. So when one of those has crashed or lies, three are left, and the other two join them. That holds
after a power cut too, and when the liar's MACs are good for some readers and bad for others.

Two cases are left, in which the last entries may stay undecided, at all nodes or at some, until the controller returns or is revoked:

- The controller began a restart, got promises, and died again before it had committed anything. For all that the acceptors know that run is alive, so they may not vouch for older entries.
  Those that had vouched before they promised still finish the entry, if four of them have not restarted since. Otherwise it takes the votes of four that have noted it as certified.
  Every acknowledged entry has four such, so it waits only [while one of them is down or lies, or if one has lost its disk](bugs/promise-strands-acknowledged-messages.md).
- The controller is compromised, and has left the others locked on a rival or bound by a promise, or has left out its countersignature. Signed statements in place of MACs would help against
  its accomplice, but [cost too much](lying-controllers.md).

**Who fetches what.**

| part | trusts the top because | asks | again after | keeps |
|---|---|---|--:|---|
| `Backfill` | it is decided | all neighbours | 250 ms | nothing: entries go to the log |
| `Replicator` | it is in the controller's own chain | all acceptors | a new connection | entries, within the room for proposals |
| `Recovery` | the controller has signed and countersigned it | the acceptor that named it | 5 s | entries, 6 MiB for all tails |
| `Termination` | it has a certificate | four peers | 100 ms | 8,192 digests |
| `LateAccept` | it is countersigned, and more peers than may lie have accepted it, or this node has inherited it | four peers | 100 ms | entries, within the room for proposals |
| `CatchUp` | it is countersigned, and a peer is locked on it | five peers | 200 ms | one peer's entries, and the others' digests |

**After a revocation.**

- The old controller may have made nodes [skip or leap](../docs/design/protocol.md#gaps-gap_policy) over void entries. So a node that learns of the fence takes back a gap that reaches past the fence, unless an entry of the present generation follows it.
  And a node that has the fence takes an extent that reaches past it for silence, if the sender lacks the fence or is `forked`.

- Honest trees may still hold votes for void entries. So those raise no alarm, and in the first window
  after the fence an outvoted copy is not counted against its tree.
- The new controller's first entry leaves out seqs, as no other may, so that those which a node has delivered past the fence are not used again. Three honest acceptors
  had staged any such entry, at most 512 entries past their logs, so 100,000 are enough.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### Publishing (`replicator`, `acceptor`)

    controller             acceptors                      trees
        |---- Accept -------->|  whole entry; write, sync
        |<--- Accepted -------|  authenticated
        |---- Certificate --->|  four Accepted
        |                     |------- Copy ------------->  majority, log, deliver
        |<--- Progress -------|  "committed"; note it, sync
        |  four: log, sync    |
        |<--- Progress -------|  "synced"
        |  four: early answer |

1. The controller packs messages into entries, and seals up to 16 of them with [one signature](../docs/reference/wire-format.md#stretches).
2. An acceptor **stages** an entry, that is, stores it undecided, if it continues its chain and has a good signature. If the leading incarnation sealed it, the acceptor also **vouches** for it with `Accepted`. From then on it is **locked** on that entry.
3. An entry with a certificate is **committed**, and so are all before it. An acceptor puts only committed entries into its tree, so its vote is final.
4. The controller can give [the early answer](../docs/design/quorum.md#the-early-answer) once its own log is synced, and four acceptors have noted on disk that the entry is committed. An acknowledgement also waits for the entry to settle. No delivery waits for either.

An acceptor that is far behind gets plain copies from the controller, and passes one on only when two other trees agree with it. If the controller lies, at most one of those two trees does.

### Restarting (`recovery`)

A controller cannot tell that its disk is old, so at every start it asks the acceptors. Its `status` says which step it waits in.

1. It **bids** for a higher incarnation, and four acceptors note the number on disk. A bid stops no leader. It only ensures that a start which dies leaves no acceptor bound to a number above the next start's.
2. The acceptors **promise**, on disk, to stage nothing for an earlier incarnation. Each names the last entry that it holds.
3. With five promises, it adopts the best chain: that of the highest incarnation, and then the longest. The decided part comes back by majority, and the undecided **tail** from whoever has it.
4. It seals an empty **closing entry** on top, and proposes the chain. Entries of older incarnations are committed only along with that one, as in Raft.
5. It takes publishes once four acceptors have delivered the closing entry, and that has settled.

An acceptor may be locked on an entry that the new chain lacks. Each acceptor that has neither vouched for that entry nor decided it then **disowns** it, and four such statements are a **release**.
An acceptor drops a lock only for a release, for another entry that it decides, or for a revocation. It cannot simply yield, since the controller may be a liar that wants to take back a committed entry.

### Promises of one moment

The budget limits the faults at each moment, so answers from different times must not be added up. An acceptor could promise, lose its disk, and catch up with peers that have not promised yet.
So the controller counts five promises only if each author has answered a `Recheck` that was sent after all five had come. Every later run of an acceptor then inherits the promise from its peers.

### A stolen signing key

A restart takes a tail from a single acceptor, which may lie, so the signing key alone must not be enough to make one. Each seal therefore also has a **countersignature** by the controller's node key.
The controller adopts only a chain whose last entry has one, or is the fence. Whoever has both keys is a compromised controller.

The countersignature also fixes [which signature the entry has](../docs/reference/wire-format.md#the-entry), so a thief cannot give a true entry another digest by signing it again.

### An acceptor that restarts (`catch_up`, `peer_poll`)

An acceptor cannot tell that its disk is old either. So after every start it **abstains**: it relays and delivers, but vouches for nothing until it has caught up with the other acceptors, its **peers**.
If it knows that its disk is empty or damaged, it also says that it **forgot**.

1. It draws a nonce for this run, and sends it to each peer in a `Poll`. A challenge keeps an earlier run's `Poll` from being replayed.
2. Each peer answers with its promise and its last lock. It does so even while it abstains itself, so a power cut ends without help.
3. The acceptor **inherits** what it lacks: a promise that three peers have, or fewer if its bid is known and the controller is gone, and the entries on which its peers are locked. It **covers** an answer once it has promised as much, and has decided that entry or is locked on it.
4. It has caught up once it covers four of its five peers at one moment. A peer that forgot counts only if all five are covered, and either at most two forgot or a controller is leading.

Every statement lists the nonces that its author knows, and statements make a certificate only if their nonces agree.
Now suppose that an acceptor has forgotten a statement which later goes into a certificate. It has covered two of the other three authors, and one of those is honest.
If that one made its statement before it answered the `Poll`, the acceptor has inherited the lock. If afterwards, it listed the new nonce, and the statements do not add up.
So any number of acceptors may lose their disks, one after another.

An acceptor whose promise refuses the leader drops it if all five peers have caught up, and none knows of that promise or of its bid. So [one that a thief of its key has planted](bugs/promise-outlasts-a-stolen-key.md) does not last.

The price is that an acceptor which restarts beside two dead ones abstains until one is back. The fault model lists [all such waits](../docs/design/fault-model.md#when-a-restart-waits).

### Fetching by the hash chain (`src/fetch`)

Recovery and repair fetch entries downwards from one that they trust. `ChainWalk` takes an entry only if the one above names its digest, so any peer may supply it.

### What is promised

[Promises and limits](../docs/limits.md#what-it-promises) lists what holds with two faults, and [the promises' check](../docs/development/promises.md) how each is tested. Some hold further:

| promise | holds with |
|---|---|
| A node delivers only the bytes that the controller sent. | any number of faults; three if they have its signing key, or [this node's own key](../docs/design/seal-macs.md) |
| Each source's messages come in order, and none that was acknowledged is lost. | any crashes and any damage to disks, within [a controller's memory](../docs/design/fault-model.md#a-controllers-memory) |
| Delivery resumes by itself once the faults are back within the budget. | any faults, within retention, unless [a restart waits](../docs/design/fault-model.md#when-a-restart-waits) |
| `publish --wait` confirms no healthy node that lacks the message. | three liars |
| A stranger gets no link, and nor does a [miswired](../docs/reference/links.md#refusals) neighbour. | any faults |

### A controller's memory

A controller's six acceptors [remember its stream for it](../docs/design/consensus.md). Its own disk may be old or empty, and all seven may lose power together.
But at most two acceptors may be on a wiped, rolled-back or damaged disk at one time, and a liar anywhere that replays the controller's entries counts among those two.
An acceptor stops counting once it is `ready` and names no stalled stream, so any number may be replaced one after another.

Past that limit, as when a whole block comes back from one backup, [the sentinels](../docs/design/consensus.md#the-sentinels-word-restart_check) remember all that has settled.
The seq of a message that had not settled, usually one of the last second, may be used again. A node that had delivered it raises an alarm, and must be emptied.

**The one assumption about backups** is that at most five sentinels lie or are rolled back at a time. On a torus of fewer than 16 nodes, they must be fewer than two quorums share. An empty disk does not count, since its node knows of the loss.
No protocol can do better, because a whole quorum that is restored holds exactly what it would after a power cut.

If two processes run as one controller, the one that recovered first is fenced off, and says `forked`. If the second is at an address that the neighbours do not dial, it is the one that says so, and the first goes on.

### When a restart waits

A restarted controller is `recovering` until five acceptors have answered, and a quorum of the sentinels have its closing entry. At most two acceptors may be silent or have lost their disks.
In these cases the stream waits, `status` says why, and [the runbook](../docs/guide/runbook.md#toruscastcontrollerrecovering) has the remedy:

| it waits | because |
|---|---|
| without a quorum of the sentinels | The controller and its acceptors may have come back from a backup. |
| beside two dead acceptors, if the controller or a third acceptor restarts | Those two and two liars could be all that held a committed message. With an odd number of links, one dead acceptor is enough. On a ring, an acceptor needs the controller. |
| if acceptors are locked on an entry of a start that died, and fewer than four can release them | The controller may be a liar that wants to take back a committed entry. |

[The known issues](../docs/known-issues.md#one-controllers-stream-waits) list the rarer cases.

### When more than two have lost their disks

Then nobody can prove where the stream ended, and the controller waits for an operator to **seed** its neighbours.

1. Find a node whose `delivered` for that source is the highest in the cluster. Bring up the nodes
   that are down first: one of them may have more.
2. Stop it, and a neighbour that lost its disk. Replace the neighbour's data folder with a copy of
   that node's. The folder holds no keys. Start both.
3. Repeat until two neighbours are left that lost theirs, **and no further**. All six must then
   answer, so whatever is staged on a surviving disk is found. With one more seeded, five answers
   would do, and could leave out the only neighbour that has a committed message.

If the controller alone still has its stream, leave it running, and its neighbours catch up from it. If it has restarted before that, seed four of them from it.

A seeded node says that it forgot nothing. So to every other controller beside it, it is a rolled-back disk until it has caught up. Do step 1 for those too, and never seed a node just to save time.
Setting [`resume_after`](../docs/reference/configuration.md) to the highest known seq guards against a copy that is not up to date. An order that had only [the early answer](../docs/design/quorum.md#the-early-answer), and was delivered nowhere, and staged only on the lost disks is gone.
