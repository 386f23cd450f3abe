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

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/keys.md), which has the main rules.

### A node key

A key file holds any number of secrets, one a line. `key make` adds one, and the daemon uses whichever the manifest names.
So the secret never leaves its host, and nothing has to be timed. Once `config show` on that host has the new version, you may delete the old line.
If the site's folder has the old secret, `config sign` moves it from `hosts/HOST/` to `replaced-keys/HOST/`, so that giving the host its files does not overwrite the new one. Delete it there too.

One change holds about 1,800 node keys. A host that is down gets the change when it is back, even if all its neighbours have new keys too.
A host that lacks the secret loses its links, says so in `status`, and reads its file again once a second.

### If it was stolen

- If the thief could write to the host, reinstall it, with an empty data folder, and make the key afterwards. Do the same if the node then has an alarm about what it has promised.
- If the node is the only controller and cannot run, install the change [in a stop](../docs/guide/signing.md#changes-while-the-cluster-is-stopped). What it had acknowledged is recovered without the old secret.

### What a node does with a new key

| part | |
|---|---|
| links | Each link of that node is dialled again. The old connection carries on until the new one is up, for two seconds at most. |
| [consensus](../docs/design/consensus.md) | A controller's neighbour takes back its undecided votes, forgets the notes and marks that it made under the old key, and catches up with four of its five peers. It goes on vouching meanwhile. Beside two dead peers it stays `catching-up`, and the stream flows. |
| entries | A controller seals what it has admitted with its old keys, and the rest with the new ones. Each entry is judged by the keys of [the version that it names](../docs/guide/live-changes.md). |
| [MACs](../docs/design/seal-macs.md) | A controller derives only the keys that have changed, on another thread. A node checks signatures for as long as its MACs are wrong. |
| [the quorum](../docs/design/quorum.md), [large values](../docs/guide/large-values.md) | A sentinel signs its statement and its open receipts again. |
