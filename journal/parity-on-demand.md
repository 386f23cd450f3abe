# Parity only where it is needed

**The problem.** Six shards carry an entry one and a half times, and 1,024 nodes [fell behind](scale.md) at a rate where
their machines' links seemed to be the limit. Four shards are enough while nothing is wrong.

**Options.**

1. *Close the parity lanes altogether.* That also saves two frames in six. But the spares' timers, the blame for a liar and the
   confirmations of a controller's neighbours all rest on six votes. We kept the votes.
2. *The sender leaves parity out when its link is backed up.* The link is then no longer backed up, so it would swing to and fro, and the sender
   does not know who needs what. Not built.
3. *The receiver asks.* It alone knows that an entry has its majority and cannot be rebuilt. This is what we built, as one flag in the window.

**A request goes all the way up the tree.** Otherwise a parent could supply parity only once it had decided, and beside a dead root
each node would wait for another. It costs two more shards along two paths for each node that asks.

**Parity is given up on evidence, not on trial.** The data trees' copies keep coming, so a node sees them recover while it still has parity. The hold
doubles with each relapse, for a liar that behaves until parity is gone.

**Which trees carry parity** matters. A tree of a long axis may go the long way round it, which on 12x3x3 is eleven hops for one. So the longest axis has the parity.

**A controller's neighbours need no shards at all,** since they have the entry whole. That was worth more than we had guessed.

| `peak.toml` on a 32-vCPU AMD VM, tmpfs | `wire_ratio`, calm | with its two faults |
|---|--:|--:|
| full parity | 1.67 | 1.64 |
| on demand, after 4 ms | 1.38 | 1.36 |
| after 8 ms | 1.23 to 1.29 | 1.34 |
| and the controller's neighbours decline all shards | 1.09 | 1.26 |

The rows but the last are from one to three runs. The calm figure was high at first because a node that waits for a core looks like a fault.

**The price.** A node waits for four particular trees, and not for the first four of six. In one calm run of each, before the last row's change, p99 was 21 ms with full
parity and 26 without, and with the faults the difference was within the noise. CPU fell by only about 2%. So this is for the links' sake, and under 20 MB a second, where they have room,
every node keeps full parity.

**Two bugs that a review found.** The timer began anew at each decision. A data tree that trickled true copies a little faster than
the timeout thus held the whole cluster to its pace, and in the simulator all 78 healthy nodes fell behind. An entry is now timed from when it has its votes. And the
timeout had no ceiling, so after a pause of 20 s it was 10 s. A ceiling of 200 ms was not enough: in seed 4057 one long wait during an
outage still made a node slow to answer the next fault. One wait now counts for no more than the timeout, and their mean halves every 50 ms.

**What is left.**

- A liar in a data tree can still delay each entry by just under the timeout, without anybody asking for parity.
- Overload looks like a trickling tree, so an overloaded cluster asks for parity and adds to its load: `deep.toml` has a ratio of 1.3 to 1.4. A node
  should give up parity that has not helped it.
- We have not yet run this where the links really are the limit.
