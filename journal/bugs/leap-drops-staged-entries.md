# Two liars made a controller's neighbours leap over acknowledged entries that only they had, and those were lost

**How it showed.** Twenty messages were acknowledged on the word of two honest neighbours and two liars. The controller died, and came back on an empty disk. The liars said that they kept nothing before the last entry,
so every node with consent leapt to it. Then they voted for that entry. It was decided everywhere, and the nineteen before it were on no node, although retention had trimmed nothing.

**Found by** an independent tester. The second way below was found by reading.

**Cause.** A leap is to give nothing up, so it takes no more than one tree's word. But that holds only if somebody has decided the entries in the hole. A node stopped offering its staged entries once it had leapt over them,
and dropped them when it decided or staged a later one. And since a leap is not logged, a start dropped a chain that was staged at a leap's end, even if it had been acknowledged.

**Fix.** A staged entry that lies in an open hole is kept until the hole is closed, and each opening repeats it. The backfill offers it to others, and takes it for the node's own hole. A start that finds a chain past the log's end, and no damage, makes the leap again.

Nothing new can be delivered: an entry enters a hole only if the decided entry after it names its hash, as before. A kept entry is neither a lock nor a tip, so consensus does not see it. And the leap that a start repeats only gives the node the state that it had before.
A kept entry goes only when its hole is filled, skipped, given up or trimmed. Two liars can bring none of these about: a skip and a lost hole take the word of three trees or neighbours, or of a controller that knows every node to lack the entry.

We considered forbidding a leap over staged entries. But a neighbour that has crashed under load nearly always has some, and beside one dead node it could then not catch up.

**Cost.** Up to one more chain, of 4.5 MiB, in memory and in each opening while such a hole is open. That is outside [the sum](../../docs/design/memory.md#outside-the-sum). A further leap waits if it would add more.
As with any hole, retention can pass it while all the nodes that hold its entries are away.

**Test.** `LeapOverStagedEntries` in `tests/sim/gap_test.cc`, and `DamageTest.KeepsStagedEntries*`. One of those replaces `OwnsUpToStagedEntriesThatFollowedALeap`, which required that the chain be dropped.
