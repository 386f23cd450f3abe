# A plane that is off hides slow nodes from back-pressure

**Found by** an independent test of back-pressure.

**How it showed.** On 4x4x4, with the plane beside the controller off, a node of the next plane that took 3.5 times the declared rate was past retention in 6 s. So was that whole plane when it was overloaded below the declared rate.

**Cause.** A position is believed only from three trees, and fewer reach that plane.

**Fix.** The lowest recent position that any tree gives for such a node is a backstop above the declared rate, which is all that a liar could deny anyway. The node then got all 467 orders.
Below that rate the word of two trees must not hold a controller, since two liars could give it.

So while any node is hidden, the call asks each node for a MAC of its position, under the key that it shares with the controller. One tree is then enough, and the node has its backstops like any other.
The slow plane's node got all 456 orders. Spare trees for the roll call would have needed a new level, and four times the frames.

A liar on the only path can still drop or delay those reports. So a hidden node has no window, and counts towards an overloaded cluster only while it has itself said that it lags.

**Cost.** While a node is hidden, each report takes a hash and a MAC. Nodes of 0.2.0 pass the question on and send no MAC, so they are waited for only above the declared rate.

**Test.** tests/sim/hidden_plane_test.cc. The case of the liar, which is past the fault budget, is expected to fail there.
