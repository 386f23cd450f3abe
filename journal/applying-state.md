# Applying state

`apply` used to replay the log from its cursor, on state topics as on any other. A review ran the
routes example on real daemons and found three failures with that one cause. After a reboot it
installed nothing, because retention had taken the table. After a gap it installed the last table
in the node's own log, which was stale. And one table that `ip` rejected blocked its own correction
for ever. In the first two, `toruscast get` had the right table all along.

The options were weighed on paper, and only the last was built.

| option | why not |
|---|---|
| Send a snapshot of the state at the start of a subscription, and again after a gap | The snapshot must be spliced into the stream without losing or reordering a change. A gap that no message follows is never reported, although the state has changed. A rejected value still needs a queue of its own. |
| Record each key's seq in the cursor, with the kernel's boot id | It saves repeating work after a restart of `apply`. But effects are also lost without a reboot, when a container or an interface is made anew. The program must be safe to repeat in any case. |
| **Compare the node's state with what this process has handed over** | Chosen. It is a reconciliation loop, as in Kubernetes. |

`apply` asks for the keys that have changed since the last seq that it saw, and fetches each value
just before it runs the program. Messages only prompt it to ask, and it asks each second anyway. So
a first start, a reboot, a gap and a restart of the daemon are all the same case.

Smaller choices:

- **A key of two controllers is held back.** If the lowest source won, all nodes would agree, but
  after a failover they would agree on the dead controller's table, in silence. `get` refuses for the
  same reason. Keys cannot be deleted, so an expired message serves to withdraw one.
- **A rejected value is retried, and an older one is never tried.** At boot a table may fail only
  because an interface is not up yet. The older value is stale, and the node no longer keeps it.
- **A new cursor waits until the node has caught up with a source.** The stream says which topics
  are state. A node that has only its beginning would replay a topic that has since become state.

## Many keys

`toruscast-lab up` keeps state, and tests tend to use a new key for each message. At 3,000 messages a
second, a limit of 4,096 keys is reached in seconds. The limit also bounds what a compromised
controller can make every node keep, so it became a setting with the same default, which `up` raises.

Two costs grew with the number of keys. The controller hashed its whole table for each entry, so the
fingerprint is now a Merkle tree. Its depth is fixed, because a lying neighbour chooses the slots in
the rows that it offers, and could make a trie deep. And each node wrote and synced a file for each
key, which it now does only if its log is ever trimmed.

In one run on a 3x3 torus, a controller took 1,048,576 keys and refused the next. Its peak memory was
504 MiB, and another node's was 264 MiB. A wiped node got them all back from its neighbours' logs.
