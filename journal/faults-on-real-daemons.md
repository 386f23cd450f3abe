# What breaking real daemons found

The protocol had passed the simulator, and the links and the log their own tests. These tests went
for what lies between them, and for the operator's procedures. Three found the system wrong.

## A renumbered controller reused a seq

**The problem.** Recovery counts a neighbour's answer unless its disk was lost. After a renumbering a
controller has neighbours that never staged for it, with sound disks. We suspected this from reading,
and then showed it: ten messages delivered, six new neighbours whose disks ended at five, a wiped
controller. It acknowledged a new message as seq 6.

Options, of which only the last was built:

- *Document "drain first".* Among 4,096 nodes some are always down, and nothing would check it.
- *A new neighbour says that it forgot.* Safe, but that mark is cleared only by a running controller,
  and one with three new neighbours would never run. Most renumberings would end in that deadlock.
- *Sign a closing entry for the old epoch.* A wiped controller must then know that there is one to
  wait for, which is the same problem.
- *`resume_after` in the config.* The config is rewritten anyway, and is the one thing that survives
  a lost disk. It costs one comparison in recovery. It is required from epoch 2 on, so that it cannot
  be forgotten. It can still be given wrong.

## A clean stop did not seal the log

Rot in a log's last write looks like a torn write, and is cut off without owning up to any loss. So
the log follows its last write with an empty one, after a quiet second or when asked to at a stop. The
log's tests asked; the daemon never did. A bit flipped in a message delivered just before SIGTERM was
reported as "torn". On a controller's neighbour that would have been forgetting without saying so.

## A port said that nobody had dialled, when somebody had

With an axis flipped, or a neighbour posing as another, the refusal was shown on the port that the
caller's *key* belongs to. The port that was down as a result said "waiting for node 12 to dial". Now
it names the refusal too.

## Our own mistakes

The first renumbering test made six nodes fall behind by killing them, and expected the other 21 to
deliver. Six is past the budget, and node 7 rightly stalled. The test now lets all 27 deliver, and
puts the six disks back. Later it failed once more: it waited for a quorum, which is five, and then
asserted six links. It now waits for both.

The first run of `bench/memory.toml` at peak failed, with 17,093 messages missing on one node: the
forger itself. It signed one id in 32 with its stolen keys, and since the move to RSA that is 3,125
signatures a second at 0.35 ms each, on its only thread. So it fell behind its neighbours' retention,
and sprayed less than it should: its victims counted 2.56 million bad frames. It now signs one such
entry in eleven and scribbles on the rest, which a victim cannot tell apart before a majority. Then
they counted 2.94 million, and nothing was missing. The largest node used 56 MiB in both runs.

## Searching for the worst three pauses

There are 11 billion placements at 16x16x16, too many to run even a model on. But a node can stall
only if the three lie on three of its own paths, so the search starts from the victims, and meets only
the 58 million placements that stall somebody without healing. It takes seconds, and is checked against
brute force on three small shapes. The worst pocket has five nodes: [the tables](../docs/tail-stalls.md).

We expected the healed mean for 29 faults to be a steady 0.027. Two rows of 20,000 trials gave 0.027
and 0.23, because one trial put three faults beside the source. So the tables give the worst case and
the share of placements as well.
