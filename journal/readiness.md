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
