# Old messages, new configs, and a cursor that cries wolf

These were decided by reading the code and by tests, not by measurement.

## Removing a topic broke the past

A node checks each entry against its present config, also when it catches up. Keys had `last_seq`
for that reason, and topics had nothing. Deleting a topic would have looked fine on every running
node, and stalled the next one to get a new disk, perhaps weeks later.

| option | |
|---|---|
| Check topics only on live entries | A node cannot tell live from old without trusting someone's word for it. |
| Put the config in the stream | Right in the long run, but the controller would then grant itself its topics; it needs a second authority. |
| Say "never remove a topic" | Then a permission can never be withdrawn. |
| `retired_topics`, with a `last_seq` | Chosen: it is the rule that keys already follow. |

It takes two steps, because no last seq is safe to write down while the controller still accepts the
topic. `test_retiring_a_topic` shows the stall with a `last_seq` one too low, and `init` refuses to drop
a topic. On the way we found that a controller would start with its own revoked key, and acknowledge
messages that no other node accepts. It now refuses to.

## The first-boot record is a command, not a file

The lab writes it into each node's folder, and `init` could have too. But that folder is what
configuration management copies to a reinstalled node, which would then claim to have forgotten
nothing. Leaving the record out only makes a new cluster wait and say why. So the mistake that is
easy to make is the harmless one.

## `apply` reads every topic

The obvious `apply` subscribes to its own topic. But a gap counts messages of all topics, so once
retention has trimmed past a quiet topic's last message, each restart reports a loss that never
happened, and operators learn to pass `--accept-gaps`. A progress frame would mend that at the cost of
a change to the client protocol. Instead `apply` follows all topics without their data, and fetches
the few messages that it wants over a second connection.

## Notify without libsystemd

The protocol is one datagram. The library would bring its own compression and crypto libraries into
a daemon that faces the network. READY is sent when the socket listens, not when the node has caught
up: that depends on other machines, and a boot must not wait for them.

## Rare limits

These hold in 0.4.0, beside [the main limits](../docs/limits.md).

- With more than two nodes off, `publish --wait` and `torus` [may not hear from some others](roll-call.md#a-majority-for-confirmations), although those deliver. Three liars can mislead `torus`.
- Hosts with different drafts of an installed `manifest` file [still link up](links.md#why-the-handshake-does-not-compare-the-sources-hosts). Those whose draft is not the quorum's stay `catching-up`, and `check --torus` names them. Give every host the final file before you start any.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/runbook.md), which has the main rules.

### Runbook

Look first: `toruscast status` on the node, `toruscast torus` on a controller, and
`journalctl -u toruscastd`. Commands with `inventory.toml` run in [the site's folder](../docs/guide/install.md).

- Killing a daemon loses nothing, but emptying several disks at once can. Beside further faults, the restart of a controller or its neighbour can leave [that stream waiting](../docs/known-issues.md). An `apply` that is killed reports the order that it was running as interrupted, and does not run it again.

### Alerts

[One outage fires one alert](../docs/guide/monitoring.md#alerts). Its annotation `which` names the nodes, cables or topics, and `down` the nodes that do not answer.

### ToruscastDown

"The log has vanished" means that something removed or moved files in `data_dir`. Find out what. The node restarts and catches up by itself. Do not put the old files back, or it would forget what it has promised since.

### ToruscastDiskHung

A write has not come back. The node still relays, but delivers nothing. Look at `dmesg`, and for a frozen file system. If the disk does not return, [replace the node](../docs/guide/runbook.md#replacing-a-node).

### ToruscastAlarm

`status` has the alarm's text until the daemon restarts.

| it says | what to do |
|---|---|
| brought false shards | More trees than the fault budget allows voted for an entry, and altered its bytes. Either that many nodes lie, or the controller is compromised, which can do this alone. Stop the liars that `torus` names, and if it names the controller, [revoke it](../docs/guide/runbook.md#revoking-a-compromised-controller). Delivery resumes once four trees carry the true bytes. |

### ToruscastForked

Otherwise it is a controller that runs twice, and you should stop this one, or it came back from a backup. In that case restart it. If the alert returns, restart it on an empty data folder, or see [restoring many nodes](../docs/guide/runbook.md#restoring-many-nodes).

### ToruscastControllerRecovering

| it says | what to do |
|---|---|
| too few can show that the entries on which nodes "are locked were never committed" | If one neighbour is dead for good and another was reimaged, force the reimaged one. If all six are up and you suspect the controller, revoke it. Otherwise leave it running, and seed the named nodes from one that is not its neighbour. Wait for each to be `ready` before the next. |
| it "has ended" the epoch | Finish the [renumbering](../docs/guide/renumbering.md), or give it its newest config. |

### ToruscastCatchingUp

| it says | what to do |
|---|---|
| it is "fetching old entries" | Wait. If only a node that will not return may have them, run `toruscast skip-gap`. |

### ToruscastCableCorrupts

Bits are flipped past what TCP repairs. No damaged record is used, and each ends a connection. Replace the cable or the card; `ip -s link` at both ends may tell which.

### ToruscastLiar

The forgeries of the last five minutes have been [traced](../docs/design/roll-call.md) to this node, and were outvoted.
Stop it, keep its disk, and replace [the node](../docs/guide/runbook.md#replacing-a-node) and [its key](../docs/guide/runbook.md#replacing-a-node-key).

### ToruscastTooManyLiars

No set of liars within the fault budget explains the forgeries, so none is named, and nodes may stall.
`torus` lists groups of suspects. Stop the nodes that most groups have in common.

### ToruscastBadCopies

A node is forging, and was outvoted, but the evidence fits more than one. `torus` shows the *suspects*. Stop one at a time, and see when the forgeries end.

### ToruscastLogDamaged

The node found damage in its log, and cannot fetch those entries again. New messages go on. Mend its links, or bring up its neighbours. If they no longer keep the entries, `status` names the lost seqs.
Replace a disk on which `toruscast_log_damaged_entries_total` keeps rising.

### ToruscastStateMissing

The node lacks part of the [current state](../docs/guide/current-state.md), so `get` refuses some keys. Mend its links. If `torus` shows every node as lacking state, the values are lost.
Then give the controller `state_topics = []` in one change of the manifest, put them back in the next, and publish every key again.

### ToruscastApplyUnwell

The node has its orders, but the program that carries them out does not keep up. `toruscast status` on it says [what is wrong](../docs/guide/results.md#an-apply-that-is-unwell).

- If it is failing, read the error. `toruscast applied SEQ` on the controller shows whether other nodes reject that message too. If so, publish a good value.
- If it is stuck, find out what its command waits for, or restart `apply`. If an order [waits for a message](../docs/guide/waiting-for-a-table.md), start the `apply` that is to take that one.
- If it is dead, start it again. If it is no longer wanted, run `toruscast forget-apply NAME`.

### ToruscastHeldBack

Publishers offer more than the cluster takes, so [back-pressure](../docs/design/back-pressure.md) makes them wait. Nothing is lost. `toruscast check` on the controller names the nodes whose pace it follows.

- If they are always the same, look at their cores, disks and links. If a few are broken or may be lying, stop them, and the controllers go on within 10 s. Or [declare a higher rate](../docs/design/back-pressure.md).
- If they change, and other controllers are held back too, the whole cluster is full. Send less, or lower `max_bytes_per_s` for the controller that can wait.

### Procedures

All of these work while traffic flows, except an upgrade to another protocol.

### Restarting without a quorum

A controller that is running goes on with ordered topics while half the torus is off, but one that restarts "waits for 11 of the 16 sentinels". Bring up the [sentinels](../docs/design/quorum.md) that are down, and
mend those that are `behind-retention` or `forked`. Otherwise, once its `status` names the command:

**This is safe unless the controller and its neighbours have come back from a backup.** If they have, they lack messages that the rest has, and the controller stops as `forked` when it meets the rest.
A forced controller goes on at a seq that is over a trillion higher. Subscribers are told of that gap, and `apply` warns and goes on. At level 2 it goes on with its next seq, which the rest may have used.
The consent is for this start only, and is refused while the sentinels that it hears have more than it has.

### Restarting beside two dead neighbours

It logs in to that controller and its neighbours by ssh, or by `--rsh`, and forces each that needs it. You need the right to operate there, and no password. Without `--everywhere` it forces only the node on which it runs.

### Replacing a node

Install the package, give it its files, and start it. **No `first-boot`.** If the host had made its own keys, restore them, or [make new ones](../docs/guide/keys.md) and push that change on a controller that runs. It catches up by majority,
and skips what the neighbours have trimmed. Wait until it is `ready`, and names no stalled stream, before you take the next. A controller is replaced the same
way, and goes on with its next seq; first make sure that the old one cannot start again. If the old
disk leaves your hands, replace its keys.

### Replacing a node key

Make the key on its host, and sign and push one change: see [replacing keys](../docs/guide/keys.md#a-node-key), also [if it was stolen](../docs/guide/keys.md#if-it-was-stolen).

### Replacing a signing key

[The same three commands](../docs/guide/keys.md#a-signing-key). **They are not enough if a thief may have the controller's node key as well,** which lies in the same folder.
Revoke the controller then, and do not restart it first.

### Revoking a compromised controller

One signed change stops its stream, and withholds its state. Follow [these steps](../docs/guide/revocation.md#the-steps).

### Adding a controller or a topic

1. Add the `[[controller]]`, or the topic, to the inventory, and run `toruscast config sign`.
2. If that has made a signing key, give it to the new controller's host. If the grants have changed, give the hosts that it names their `config.toml`, and reload them.
3. Run `toruscast config push` on any controller. Nothing restarts.

Rates, weights and limits are changed in the same way.

### Moving a state topic to another controller

Put the topic into that controller's `standby_topics`, and sign and push the change. Do that before you need it, since it takes the site keys.
Then run [`toruscast take-over TOPIC`](../docs/guide/standby.md) there, and start the publishers. If you suspect the old controller, revoke it first.

### Retiring a topic or a controller

Stop its publishers, take it out of the inventory, and sign and push the change. **That drops its keys on every node.**
Its old messages stay valid, and [all that it has acknowledged still arrives](../docs/guide/live-changes.md).
