# A retried large order was acknowledged, though some nodes had a gap for it

**How it showed.** A controller's plane was cut off, and a large order was answered *unknown*. Later large orders pushed its value out of `retain_value_bytes`. The cables were mended, and the order was retried with its id and bytes.
On 27 nodes, the retry was acknowledged in 8 of 28 runs. In two of the eight, the `apply` of a node outside the plane was told of a gap in place of the order.

**Found by** a model that had not written the code.

**Cause.** After the mend, the nodes outside give the value up, as they do after any absence that is longer than retention. That raced with the retry's offer. The nodes that the offer reached first fetched the bytes and vouched for them, and could make a quorum.

**Fix.** An offer already says whether its controller has a message for the value. If it has none, and a node has one whose value it lacks or got late, then the controller had dropped the value, and the offer revives it. The node still takes the bytes and delivers the order. But it never vouches for that message, so the retry is always *unknown*. This takes no new format, and a liar has no say in it.

**Cost.** A retry is also *unknown* if a quorum got the value late, the controller has since dropped it, and the controller has restarted since it saw the order settle. A node forgets the mark when it restarts.

**What is left.** A controller that keeps a value for longer than all the nodes around it does not revive it, so the race remains there. That takes disks of unequal size, which the limits already rule out.

**Test.** `Confirmation.FailsForARetryThatBringsBackAnEvictedValue`.
