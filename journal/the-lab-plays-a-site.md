# The lab plays a site

**The problem.** The manual tells a site to make routes and policy state topics, and every scenario sent them as plain orders. So no published figure covered the set-up that users have, and that set-up collapsed at full size.

**The decision.** `[traffic.state]` makes them state, `[readers]` runs `get` and `apply`, and every node's final tables are checked. [The lab's reference](../lab/README.md#a-site) has the rules. A scenario without these keys draws the same random numbers as before, so old figures still compare.

| question | choice | why |
|---|---|---|
| What is the comparison? | `--as-orders` changes only the manifest. | Twin files would drift apart. |
| How hot are the hot keys? | Half of the changes go to 4 keys of 128, for each topic and controller. | With 80%, most values would be replaced before they are saved, and state would look cheaper than with 32 even keys. The files for many machines have 64 keys, since 32 nodes share a disk of 8 GiB. |
| Whose is a key? | One controller's. | At first all controllers used the same names. `get` and `apply` refuse such a key. |
| Who judges a `get`? | The merge. | Only the controller's machine knows when a message was acknowledged. |
| Who judges a table? | The node's machine checks each value, and the merge checks the set. | A machine that has rejoined does not know which messages it missed. Its summary has one sum for each node, topic and controller, where a list would take 45 KB a node. |
| How is a table read? | Through the client socket, with its values. | A reader of the files would have to follow each new format, and would not show what a program gets. The price is a challenge for each node and topic. |
| How are files counted? | With inotify, on one node in eight. | Release 0.4.0 has no counter, and must run under the same lab. |
| What does `apply` run? | A shell that prints the time, for about ten messages a second. | A process for each of 3,000 messages would swamp the machine. |

## The check of the logs

It made each real order again for each of a machine's 32 logs, and decompressed each copy. Now the first copy is compared byte for byte, and the others pass by the CRC-64 of their stored bytes. That is weaker against a node that aims at the CRC, which no liar of the lab does.

For 64 logs of 11,364 orders on three cores, it took 18.4 and 18.1 s before, and 1.2 s in both runs since.

## What it catches

`StateCheckTest` gives it old values, denials, lost keys and other bytes, and `fleet_test.py` alters the summaries of a real run.
Two faults were also put into the daemon by hand, and run on `tests/scenarios/site.toml`. The logs were right in both.

| the daemon | the lab |
|---|---|
| leaves some keys of one controller out when it lists a topic | charges all 27 nodes with `other_table` |
| leaves every fiftieth message out of its table | fails the run, since no table can be read. The daemon's own check of the stamp refuses them |

## What it found

**`apply` fell behind on state topics when the cluster was loaded.** 64 nodes shared three cores, with turns of 20 ms and 800 messages a second. Each `apply` took ten messages a second, half of them values. These are single runs on a busy host.

| | to the last node, p50, ms | until an order starts | until a value is installed |
|---|--:|--:|--:|
| as orders | 186 | 193 | 187 |
| as state | 383 | 4,833 | 5,064 |
| as state, release 0.4.0 on a busier host | 1,669 | 8,017 | 8,977 |
