# Adopting a version while the node runs

Policy was read once, at the start, and old entries were judged by today's config. So a new topic took a restart of every node, a retired one needed its last seq
in every config, and `get` had five rules for guessing that a config was old. Five classes each checked an entry in their own way.
[The design](../docs/guide/live-changes.md) is described elsewhere. Of the options below, only those with figures or a failed test were built.

## How the parts learn of a version

- **Build a new `Assembly` on the open log.** That is a restart in all but name: every acceptor abstains and every controller recovers at the same moment.
- **Have every part read `ManifestHistory`.** Each entry would pay for a lookup, and keys would have to be parsed behind it anyway.
- **Fold each version into `Settings`, in place.** This was chosen. A controller keeps only what has changed: the versions at which each topic's right changed, and a range of
  versions for each key. An entry of the newest version costs one more comparison.

## Which version an entry names

The first draft named the newest, and every controller sealed an empty entry at each change. But a node saves a version before it adopts it, behind whatever chore is running.
So one slow disk would have held up all 40 streams for a change that concerned one. An entry now names the last version that changed its own controller's topics, keys or limits.
This broke the sentinels' first rule for spotting a pushed change, which read the parent's version from the entry: the second change of every test never came into force. The message's key now holds that number.

Version 1 takes no bytes, so older entries keep their digests. Any other takes four.

## Neighbours that adopt at different times

A window, a bid and a `Lead` are sent once on a connection. A neighbour that lacks the source drops them, and would then be lost to that stream for good.

- **Close the link.** That disturbs every other stream on it.
- **A reset frame for each source, with an answer.** A liar could reset without end, and get each connection's allowances anew.
- **Each end names its version, and neither speaks of a stream before both have it.** This was chosen. It needs no answer, and a link only ever opens further.

## What removal means

Letting a removed controller drain would need a last entry, which a dead controller never seals. Dropping its stream would lose acknowledged messages for a node that was away.
So its neighbours treat it as dead, which the consensus already handles, and the stream stays. The cost is its share of memory until a renumbering.

## What went wrong on the way

- A node that lacked a version never decided the entry after it had got that version. The tally offers a majority only once, until another vote comes. Under traffic one always does, so only a test with a single message showed it.
- A reimaged node starts on the first manifest, so it did not know that it had lost promises to controllers that were added later. The mark of a lost disk now exists on every node, and lasts until a quorum confirms the node's version.
  Marking it for ever would have let three old reimages block a new controller.
- For the same reason a new cursor of `apply` would have run a later controller's old orders again, and a subscriber's place in that stream would have been ignored.
- A controller without its table repeats its last stamp. Under a new version that hid a drop in between, so such a stamp now names the version that it is from.
- A start refused a lowered `max_state_keys`, and too many controllers for its memory. With live changes, either would have let a whole cluster run on and then not start.

The first was found by a test, and the others by reading.

## What it costs

Instructions under callgrind, for `toruscast-lab replay bench/calm.toml --duration-s 0.4`, with the cluster's start. It is one run each, since the simulator is deterministic.
The two builds also differ by a few unrelated commits, so small differences mean little.

| millions of instructions | before the manifest | with it |
|---|--:|--:|
| `Node::step` | 27,183 | 27,246 |
| `Router::receive` | 10,429 | 10,438 |
| `Assembly::step`, which includes `Node::step` | 28,876 | 29,367 |

Judging entries is 78 million of that. Of the last row's rise, 362 million are the idle service that certifies changes.
The bytes on the wire are 1.607 times the payload in both, and the simulated p50 and p99 are 5.7 and 6.3 ms in both.

## A controller that slept through a change

An independent test paused a controller, made one of its topics state, and published on it after `config push` had returned. On waking, the controller sealed the message under its old version and acknowledged it. No node kept the value.

| option | verdict |
|---|---|
| Answer *unknown* when the version changes under a publish | Rejected by reasoning: a retry with the same id is then acknowledged, and the value is lost all the same. |
| Admit only while a quorum confirms the version | Rejected by reasoning: orders must go on without a quorum. |
| Admit while a quorum, or a majority of the neighbours, confirmed it within 2.5 s, and have `config push` outwait that for a silent controller | Chosen. The pings and the `Adopted` frames already carry what it needs. |

A controller that is cut off together with four neighbours still admits under the old version, so `config push` names it.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/live-changes.md), which has the main rules.

### Changing a running cluster

A node takes each new version of [the manifest](../docs/guide/manifest.md) while it runs. This page says what a change does to streams, state and clients.
[The runbook](../docs/guide/runbook.md#adding-a-controller-or-a-topic) has the steps.

### What each change does

| change | effect |
|---|---|
| a controller is added | It begins once its host has the signing key. As for a restart, five of its six neighbours must be up, and they are not `ready` until then. Subscribers and `apply` that are running follow it from its first message. |
| a topic is added | The controller takes it at once. If it is state and the controller has never had it, `get` can deny a key with certainty. |
| a topic leaves `state_topics`, or `topics` | **Its keys are dropped,** [if you ask for that](../docs/guide/signing.md). No node with that version gives them, even if the controller is down, and a later version does not bring them back. Their files go when the controller next seals an entry. |
| a topic gets a standby | Its keys then [stay until no controller lists it](../docs/guide/standby.md#changing-the-inventory), even if their owner loses the topic or is removed. |
| `max_state_keys`, `max_state_value_bytes` | Controllers obey the newest limit. A lower one takes nothing away: nodes keep what any version has allowed. |

A removed controller's stream stays in `status`, marked as `removed`, because nodes still catch up on it. It keeps its share of `memory_bytes`, and its state files, also through a [renumbering](../docs/guide/renumbering.md#removed-controllers).
Removal is for a host that you trust. An attacker can go on naming an old version, with its topics and keys, so [revoke](../docs/guide/runbook.md#revoking-a-compromised-controller) a controller that is compromised, even if you have removed it. Do that before the next renumbering.

A change travels as a message on the topic `toruscast.manifest`, and so takes one seq of the controller that pushed it. Subscribers to all topics see it, so that their seqs stay consecutive.

### Each entry names a version

That is the last version that changed its controller's topics, its keys, or the limits on state. Versions never fall along a stream.
`EntryValidator` judges the entry's topics, signature and countersignature by that version, so every node comes to the same answer at any time. Only a [fence](../docs/design/consensus.md) reaches back.
Entries from before the manifest belong to version 1.

When its version changes, a controller seals what it has admitted under the old one, with the old key. Its next entry names the new one, and is empty if no message waits.
It admits a message only if a quorum of the sentinels, or a majority of its neighbours, had no newer version within the last 2.5 s. Otherwise the publish waits, as after a pause.
Orders need no quorum, so a controller that is cut off together with most of its neighbours goes on under the old version. If `config push` names it as late, publish the keys of its new state topics once it has the version.

A node that meets a version which it lacks passes the entry's copies on, and decides it once it has that version. It raises no alarm, and blames nobody.
Streams that the change does not concern name an earlier version, and so never wait.

### Streams that begin anew

A version that adds a controller, fences it, or lets it run again has every node set up that one stream as it does at a start.
Two neighbours speak of such a stream only once both have said, in an `Adopted` frame, that they have that version.

A node with an empty disk starts on the manifest in its config folder. Until a quorum has confirmed that it has the newest version, it takes itself to have
[lost its promises](../docs/design/consensus.md) to each neighbouring controller that it learns of. The file `catching-up` keeps that knowledge across a restart.
