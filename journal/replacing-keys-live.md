# Replacing a key in one step

**Problem.** A node key took four steps and a signing key three, each with restarts: 8,193 of them for one signing key on 4,096 nodes. The steps existed so that an old and a new key were valid side by side, and several bugs came from that time ([one](bugs/mark-outlasts-a-stolen-key.md), [another](bugs/interrupted-key-switch.md)).

**Choice.** A version of the manifest names one key for each use. The overlap is in the host's own key file, which holds both secrets. That deletes `last_seq`, `former_node_keys`, `node_key_revision` and `replacing_node_key`.
Nodes adopt a version some milliseconds apart, and each part has to get through that time.

| part | the simple way | what we do |
|---|---|---|
| links | Drop them and dial again. That costs the node a redial, and it may lose all six before it has heard of the version. | The old connection lasts until the new one is up, or for 2 s. A revoked controller gets no such time, since it could bid in its successor's generation. |
| a controller's neighbour | Restart its acceptor, which then abstains. Beside two dead peers the stream would stop. | It begins a new run that goes on vouching. It has either forgotten nothing, or is a fault anyway. It must not *disown* an entry before it has caught up: that statement would outlast its repair, and help a second liar to release a lock. |
| MAC keys | Derive them on the loop. | A thread derives those that have changed. |

The old fourth step made the node catch up after every host had dropped its old key. That now follows by itself: a peer that answers a poll under the new key has dropped the old one.

## What we missed at first

A sentinel signed one receipt for each large value. If more than five sentinels got new keys while their receipts were under way, no quorum of them could be checked any more, and the publish failed.
Receipts are now exchanged only between nodes of one version, and made again after a change.

A daemon used to refuse to start with a signing key that its config did not list. It cannot any more: a reimaged host starts on the first manifest, with only its newest key. It starts, seals nothing, and says what it lacks.

## Measured

48 daemons shared four cores of a machine whose load average was near 120. Two controllers each sent about 50 messages a second, and three nodes had subscribers. There were three runs of each, so these show only the order of magnitude.

| change | `config push` | longest gap between two deliveries |
|---|---|---|
| none | | 127 to 234 ms |
| a controller's neighbour's key | 0.60 to 0.74 s | 209 to 520 ms |
| a controller's node key | 0.39 to 0.70 s | 176 to 359 ms |
| a signing key | 0.54 to 0.73 s | 362 to 472 ms |
| all 48 node keys | 0.82 to 1.17 s | 829 to 1,004 ms |

In the simulator, where work takes no time, tests hold that gap to 30 ms for both keys of a controller, and to 150 ms for all 64 node keys.
