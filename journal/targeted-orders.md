# Orders for some of the nodes

A launch order is for the job's nodes, but a message had no room to say so. Each node's program had to parse the payload, at the price of a
process for every order of the whole cluster.

## Room in a stored message

| option | a message without targets | verdict |
|---|---|---|
| a list of tagged values after each message | at least one byte more, so old entries need a version to be read by | no: entries have none, and state values are hashed as they are stored |
| a prefix in the key or the data | unchanged | no: a user's bytes could pass for targets, and `subscribe` would have to strip them |
| tags in the unused high bits of the data's size | unchanged, byte for byte | chosen |

A size needs 17 bits of its 32. A reader that does not know a tag sees an impossible size and refuses the entry, and log format 15 keeps it from getting that far.
Unknown tags are refused on purpose. A delete or a piece of a large value that was taken for a plain message would be a wrong answer.

## What names a node

Host names would survive a renumbering. But a cluster need not have any, a scattered list of 2,000 takes some 10 KB as text, and every node would have to expand every list.
An entry has 619 bytes to spare beside the largest message, so only a bitmap of ids always fits: 524 bytes for 4,096 nodes, and a node tests one bit. It starts at the lowest id, which
makes it 20 bytes for 64 neighbours. Ranges would be shorter for two distant nodes, but a second form is not worth it while a message counts as 1 KiB in any case.

Ids change hands in a renumbering, so the epoch is signed with them, and an order of another epoch runs nowhere. The first idea was to look the node's old id up in its segment headers.
That is unsound, because the runbook seeds a host with a copy of another's data folder. A subscriber sees such an order as a gap, and `apply` names it.

The controller's daemon resolves the list, so that the three clients share one parser. With 4,096 hosts that takes 0.5 µs for one name, 12 µs for 64, and 970 µs for all of them.
The last list is remembered, since a publish that has to wait comes again in each turn. A stream of different lists that each name most of the machine would be limited to about 1,000 a second.
On a ring of three, `publish --jsonl` took 5,497 to 6,903 messages of 2 KiB a second without targets, and 5,562 to 5,850 with a list that changed each time. The machine was overloaded, and that is within its noise.

## State, and old programs

A state topic refuses targets. Otherwise the newest value for one node could be hidden by a newer one for another, and the table would need a row for each set of nodes.

The daemon does the filtering, and a subscription gets other nodes' orders only if it asks. So a program that knows nothing of targets cannot act on the wrong order.
An empty list is refused everywhere, also as `null` in JSON: it is what a script's unset variable gives, and must not mean every node.

At first `subscribe --jsonl` and `get --json` printed `"kind"` on every line. Some twenty of our own tests compare whole lines and failed, so users' programs would too. Only state in `subscribe` is marked now.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/clients.md), which has the main rules.

### Orders for some of the nodes

`--to` takes host names or node ids, as does `to` in JSON, C++ and Python. A list with both is refused, since the numbers in `cn11 4 cn12 4` or `cn02,3,4` are no ids. Every node logs the order, but hands it to programs only on those nodes, unless a subscriber asks for `--all-targets`.
If a host has a name such as `2-5`, write a range of ids in brackets. An empty list, an unknown host or a state topic is refused. The list's text and the message may have about 68 KiB together. After a [renumbering](../docs/guide/renumbering.md) such an order runs nowhere.
