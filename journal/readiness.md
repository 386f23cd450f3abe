# Readiness rests on the quorum

## The problem

A node was `ready` once four of a source's trees claimed no more than it had. That asks only the controller's neighbours, and it was both unsafe and unavailable.

- With five links, two liars behind a partition kept nodes ready with values that were 6 s old and ageing. No rule that asks only five neighbours can help that, since they are fewer than 3f + 1.
- A block that came back from a backup agreed with itself, and gave replaced values.
- A node with an old config denied the keys of a controller that it did not know.
- With a controller and two of its neighbours off, no node was ready, so every node failed `check`.

Each earlier fix had added a rule: hearsay, firmness, stand-ins, delays along the trees, dissent, heads on the spares, a wait of 0.7 s, and a second kind of answer for a controller that was unheard. The verdict was made in six places.

## The rule

A node is ready when a quorum of sentinels has lately confirmed its log. `Readiness` gives one `Verdict` for each stream. [docs/design/readiness.md](../docs/design/readiness.md) has the rule.

## Options and wrong guesses

**The age alone is not enough.** Sentinels speak once a second, so the limit cannot be much below 2 s. Three further conditions keep what the old tests demanded:

| condition | the case that needs it |
|---|---|
| a majority of links answer a ping within 1 s | one node behind slow cables must be unready within 1.3 s |
| no entry is lacked for 1 s that three sentinels have | nine nodes of twelve come back from one backup, and are a quorum by themselves |
| nor one that three trees name, while the stream moves | all six neighbours decide a burst slowly, so all sentinels are equally far behind |

The trees' word must end when the stream stops. Otherwise an entry that a dead controller's neighbours cannot finish makes every node unready again.
We first thought that the sentinels' word need not end, since what three have will spread. A test on real daemons cut off a controller's plane under load, and all 48 other nodes stayed unready:
three sentinels in the plane had stated entries that never left it. Now their word lasts 2 s after it last rose, which can still make nodes unready for a second or two after such a cut.

**We guessed that statements which are ahead would reveal every slow region.** They do not, because they wait in the same queues as the entries. On 16x3x3, a region behind a cut of 10 KB/s holds a quorum, and was ready while 6.4 s behind the acknowledgements.
With 200 ms on each link of the long axis it was 3.8 s. What shows the lag is the statement's date, so a node now compares that with when it logged the entry. That works only once the first late statement has come.
To know sooner takes the delays along the trees, and then a paused rack makes nodes unready unless others stand in for it, which is the old design. We gave that up: until a message is settled, only its controller is sure to tell that it is held up.

**We guessed that a statement which still stands after a node's start covers all that the torus had by then.** It can be a second old. One simulated run in 2,000 restarted a node on an old disk 50 ms after an entry had reached every node, and it was ready without that entry.
Waiting for the next heartbeat would add a second to every start. So a sentinel that is challenged first states what its disk has gained, which costs nothing while it is idle.

**A challenge for every `get`** would make each answer exact. But a node sends at most 20 challenges a second, and `apply` fetches thousands of keys. So a value may be 1.25 s old, which is a heartbeat and the looseness of its date, and a healthy node never challenges for it.
A denial is what a client acts on worst, so it always takes a challenge.

**The table's hash alone does not close old configs.** If all sentinels' configs go back together, they agree on the old table. So a sentinel also states the streams in its log that its config has lost.
And a value does not need the hash if the node is fresh on every stream, so `get` keeps giving values during a roll.

**A restarted neighbour of a dead controller** cannot catch up while other neighbours are off. If it stayed unready, a power cut beside a dead rack would drain it. If it were ready at once, a rolling restart would take the next neighbour too early.
So it is unready while the controller is up, and for 3 s otherwise.

**`check` and a neighbour that is down.** It warned, so one dead node failed six others. A new flag for health checks would have left the default wrong. Now the default judges the node alone, and `--links` gives the old warning.

## What it deleted

Extents used to carry a count of patches, a second count for a lost controller, the delay along the path, and a head for each spare family. A service of its own spread word of old configs. All that is gone, with about 700 lines of `src/`.
One bit stays: a head that a controller's neighbour takes from other trees is second-hand, and confirms nothing. Without it a false head could outlast its origin.

Leaps stay as they are. The quorum says what may be skipped, but a node with one dead parent and two that have trimmed still has no majority, and must leap to go on.

## What it costs

- No node is ready without a quorum, where half a torus around a controller used to be. Ordered topics go on.
- If more than eight sentinels lose their disks at once, no node is ready until the operator forces it. A reimaged block of 26 nodes of 48 used to come back by itself.
- While a change of controllers or topics is rolled out, the smaller side denies no key without `--source`.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### The rule

A node is ready on a stream while all of these hold. `status` names the first that does not.

| | why |
|---|---|
| It is [fresh](../docs/design/quorum.md#settled-and-fresh-stream_tracker) as of 2 s ago | It then has all that was settled by that time. Any two quorums share an honest sentinel, so no liar and no partition can feign this, on any number of links. |
| It has not for 1 s lacked on disk an entry that three sentinels outside any one plane through the controller name | That entry has spread, though it may not be settled yet. It may never come, so it counts only for 2 s. What the trees name does not count, since three of them may be seconds ahead of the fourth. |
| Entries do not reach it more than 1 s after three sentinels had them | Behind slow links the news of an entry comes no sooner than the entry, so only its date shows the lag. |
| A majority of its links are up, and have answered a ping within 1 s | With fewer it cannot deliver, and this shows sooner than the first rule. |
| It is not behind retention, past a fence, at the end of a gap or short of an earlier epoch's end | The sentinels know nothing of these. |

The node as a whole is `ready` when it is ready on every stream, and has no hole in its log, no missing [state](../docs/guide/current-state.md), no [doubt as a sentinel](../docs/design/quorum.md#a-sentinel-that-has-lost-its-disk), no [old manifest](../docs/guide/manifest.md) and no write that has waited a second.
A controller must also have ended its recovery, and be followed by a majority of its neighbours.

A node that has just started may have come back from a backup together with a whole quorum. So it waits for all that any three running sentinels have, unless eight that have caught up since their own starts confirm its log.

So a node that is cut off stops being ready within 2 s, and one whose own links or disk turn slow within about 1 s. Sentinels speak once a second, and a healthy node's age is below 1.25 s.

### What `ready` does not say

It says nothing of an order that has not settled, and that has either stopped spreading or not reached three sentinels beyond its controller's plane. Such a message can be held up near its controller for any time, by dead or slow nodes
or by a partition. It is not acknowledged meanwhile, unless its publisher has asked for [the early answer](../docs/design/quorum.md#the-early-answer).

A stream that still moves, but seconds late, **crawls**. That happens beside a slow neighbour of the controller when two others are bad. `status` and `check` on the controller say so within 3 s, and name its slow neighbours.

A stream that has stopped is **stalled**. Its controller raises the alarm once an entry has not settled for 5 s, or says that it hears no quorum. Its neighbours name it in `status` once they have held a committed entry for 2 s,
and `check --torus` collects both. Every other node stays ready, and answers for all of that controller's settled keys. It passes `check`, unless so many trees name the entry that [it is stuck there](../docs/guide/monitoring.md#nagios-check).

A controller's neighbour that has restarted is not ready before it has [caught up with the other neighbours](../docs/design/consensus.md#an-acceptor-that-restarts-catch_up-peer_poll), because an operator takes that for leave to restart the next.
If the controller is down, and the others have not answered within 3 s, it is ready without them. It then names the stream as stalled.

### `get`

| answer | takes |
|---|---|
| a value | The node is ready on each stream that may hold the topic, and fresh on it as of 1.25 s ago. The value is settled and on this node's disk. |
| | No later version of the manifest was in force at that time. |
| "not published" | Both of those, on statements that were made after the question. So no denial follows an acknowledgement, and each costs a round trip to the sentinels. |

The node challenges the sentinels whose statements are too old, and waits for up to 3 s. With `--source`, only that stream counts.
`get --json` gives the value's `age_ms`, and `Delivery::age` does in C++: no newer value had been acknowledged that long before the answer.

### Without a quorum

No node is ready, and the state topics stop. Publishing, subscribing and `apply` go on for ordered topics, though the publisher's answer is [*unknown*](../docs/design/quorum.md#publishing). A controller that restarts needs [`force-recovery`](../docs/guide/runbook.md#restarting-without-a-quorum). An `apply` that starts needs [six sentinels](../docs/design/cursors.md#the-check) within reach. A new cursor begins once the node lacks nothing that the sentinels within its reach have, of which there must be three.
