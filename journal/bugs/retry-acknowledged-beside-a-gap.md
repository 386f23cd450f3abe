# A retried large order is acknowledged, though some nodes have a gap for it

**How it shows.** A controller's plane is cut off, and a large order is answered *unknown*. Later large orders push its value out of `retain_value_bytes`. The cables are mended, and the order is retried with its id and bytes.
On 27 nodes, the retry was acknowledged in 8 of 28 runs, and was answered *unknown* in the others. In two of the eight, the `apply` of a node outside the plane was told of a gap in place of the order.
In four more it ran the order, but most nodes had dropped the value again 10 s later.

**Cause, by reading.** After the mend, the nodes outside give the value up, as they do after any absence that is longer than retention. That races with the retry's offer.
A node that has given it up refuses the offer, so the answer takes a quorum that really has the bytes. In one such run, live readers on 10 of the 18 nodes outside got the order. But the others keep their gap, and the value is the oldest, so it is the next to be evicted.

**Open.** The retry could be answered *unknown* once any sentinel says that retention has passed the value, but one liar could then say so of every retry. We have not looked for a better rule, and the bug has no test in this repository.
