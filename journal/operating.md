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
