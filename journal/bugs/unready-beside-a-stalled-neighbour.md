# Nodes that had every message were not `ready` while a running controller's neighbours were stalled

**How it showed.** With a quarter of 512 simulated nodes dead, some nodes delivered everything and still said `catching-up`.

**Found by** the test `stalls_scattered`, in a full run of CI, after [the fix for a hidden acknowledged message](ready-without-an-acknowledged-message.md).

**Cause.** A neighbour that was stuck on a committed entry always had its tree count as silent. That is needed only if too few others can learn of the entry.

**Fix.** At first the controller said whether it reached a majority of its neighbours, and none was silent while it did. That [gave wrong answers](stand-ins-outvote-two-trees.md), and is gone.
Now a tree counts as silent only at the nodes that lack the entry which it names.

**Cost.** See that page.

**Test.** `stalls_scattered`, unchanged. `Acknowledged.SoDoTwoWhoseControllerIsUpAndReachesNoOthers` shows that the silence is kept where it is needed.
