# Simulating spare trees

**Problem.** The simulator's shapes are small, and its faults are short or within the budget, so a seed
seldom needed a spare. Its witness also counted ports without regard to the family, and would have
accepted a decision on the votes of two.

**The witness came first**, before the protocol, and was written from the design. It objected at once:
a garbled frame had changed a copy's family, and the node of that day, which did not read the field,
passed it on in its own trees.

**Who must deliver while a box is out?** "Every node with four live neighbours" is false on the small
shapes that most seeds use. So the simulator works out what the rule allows (`lab/sim/box.cc`). A node that
never decides counts as a fault there, because its window does not move and it soon stops passing copies
on. Restricted to the own family, that model named no node that stalled in 1,000 seeds of the code
without spares. A quarter of the seeds now need a spare for some decision.

**Wrong guesses.**

- A liar's request was expected to cost copies only on its own 18 paths. At first that held only for a busy
  source: a node that was asked for an entry opened all its lanes after 200 ms, and so did its
  neighbours. On 6x6x6, where the own trees send 1,296 copies of an entry, one such liar added 62 for a
  source that published every 20 ms, and about 3,000 for one that published every 3 s. A node now opens
  all its lanes only for a copy of its own.
- Readiness was expected to follow delivery. In two seeds of 30,000, a node that had everything never became
  ready. Two of its own trees were dead and a third carried a liar's false head, so it stayed with that
  family although a spare's majority knew better. Any family's majority now suffices.
- Two neighbours that fill every lane were expected to starve a node that has the least memory allowed, since
  the stream that holds the most is evicted first. They do not: an evicted stream backs off before it opens
  again, which leaves room for the others.
- The first tests still passed when a request was never passed up the tree, and when the memory bound was
  removed. Opening all lanes hid the one, and a liar that only asks fills no memory. Each now has a
  test of its own.
