# Signing changes of the manifest offline

## The problem

Every config held the whole table of controllers, with keys that recorded past events. A change meant new files and a restart for 4,096 hosts, and many bugs came from hosts whose files differed.
The manifest ends that on the nodes. This page is about the operator's side: what is edited, what is signed, and how a tool that never hears from the cluster avoids signing two drafts of one version.

## What the operator states

| | |
|---|---|
| A command for each kind of change | The inventory would stop describing the cluster. |
| An inventory that lists the past, as before | Each procedure needed its own keys, such as `last_seq` and `drop_state_at_entry`, with numbers copied from a node. |
| **The inventory says what is wanted, and the tool signs the difference** | Chosen. Retiring a topic is deleting its name. The price is that a slip can drop a topic's state, so the tool prints that in capitals. |

Public keys follow the same rule, with one addition: a key in `keys/HOST.toml` counts only if no version has had it. That one rule replaced three checks of the old tool, for inherited keys, keys lost in a move, and forgotten sources.
A source that moves gets a new signing key, which costs nothing now that each entry is judged by its own version.

## Which version comes next

The tool cannot know whether its last change was pushed.

| | |
|---|---|
| Ask a node | The site keys would be on a machine with a path to the cluster. |
| Demand a receipt of each push before the next signature | Safe, but each change would need a file carried back. |
| Put every signed change into each file, and push what the cluster lacks | Nothing can be forgotten. But one who signs a mistake, sees it in the output, corrects it and signs again would push both, and a dropped state topic does not come back. |
| **Take each signed change as final, and build on it** | Chosen. The usual case needs nothing. After a change that was never pushed, the next push is refused and names the way out, `--after N`. |

That prevents a second draft within one folder. Against a copy of the folder, each site key has its own list of what it has signed, by the parent's digest, which also protects a holder who only ever sees single files.
A backup that brings back the key's list too defeats both. The cluster then refuses the late draft, and `--base` teaches the folder what it missed.

A holder must not take a change's description on trust. So a draft carries the earlier versions, and the holder's own tool computes the difference. A made-up history gives a parent digest that no node has.

## What `init` does with an edited inventory

Before the first start the operator wants the edit in the hosts' files. Afterwards that would split the cluster, and `init` cannot tell the two apart.
A warning with exit 0 would let an old script roll 4,096 hosts and change nothing. So `init` refuses, and names both ways: `config sign`, or `init --stopped`.

The hosts' manifest file holds a chain, and not only the first version. So one mechanism serves an edit before the first start, a renumbering, and the forced install after a split vote.
That file is trusted without votes. Therefore `init` puts no merely signed change into it until `--after` or `--base` says that it was in force.
At first the file also overrode a node's certified versions. An independent test then installed a change from a backup of the folder: the revoked controller published again, and `check` found all nodes well.
The tool is offline and cannot know, so the daemon now refuses such a file.

## The migration

The old configs have all that the first manifest needs, but the old tool could make them anew, so a site may have deleted them. The migration therefore reads what that tool read: the inventory and `keys/`.
One old config is only a check that the inventory still describes the running cluster. A key replacement that is half done needs no finishing: the key in use goes into the manifest.

The test's sample was made by the released programs. It has both kinds of key replacement, a retirement, a dropped state topic, a forgotten source, a revocation, a renumbering and three unfinished replacements.
It found a bug that the plain sample had passed: the reader of `keys/` refused the fields that a replaced node key leaves behind.

## Measured

4,096 hosts and 40 controllers with Ed25519 keys, on a shared and busy machine, one run each. The first `init` mostly waits for the disk.

| | configs with tables | manifest |
|---|--:|--:|
| a relay's `config.toml` | 14,218 bytes | 819 |
| a controller's | 392,498 | 819 |
| `manifest` | | 187,641 |
| the site's folder | 127 MiB | 65 |
| first `init` | 12.8 s (1.06 of user CPU) | 11.7 (0.35) |
| `init` again | 1.21 s | 0.27 |
| `config sign`, one topic | | 0.32 s, 562 bytes |
| the same as the 200th change | | 0.39 s |

The hosts' manifests are hard links. As copies they would add 733 MiB, by arithmetic, also to a lab of 4,096 daemons.

With the tables gone, toml++ writes the config, in under half the lines of the writer by hand. It sorts the keys, which mattered while the file had hundreds of lines.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/signing.md), which has the main rules.

### Signing a change

`--dry-run` only prints the change. What you leave out of the inventory is taken away: **removing a controller, or a topic from both its lists, deletes those keys on every node.**
A topic that leaves only `state_topics`, or the last `standby_topics`, is refused unless that controller's `drop_state_topics` names it. `state_topics = []` drops all that were in that list.
The same goes for one of several keepers that becomes a standby, which loses its keys. A change that would move a topic to another source without its keys is refused: use a [standby](../docs/guide/standby.md), or drop the topic first.

For a new controller, `config sign` makes `hosts/HOST/signing.key`, unless the host has [made its own](../docs/guide/install.md#keys-that-hosts-make-themselves). Give the host that file before you push.
Addresses, paths, tuning and grants are not in the manifest: run `toruscast init` for those.

| option | |
|---|---|
| `--key FILE` | A secret site key; may be repeated. By default, every `site-keys/*.key` signs. |
| `--stopped` | Allows a change that cannot be pushed. See [below](../docs/guide/signing.md#changes-while-the-cluster-is-stopped). |

### One draft of each version

Two drafts of one version could split the sentinels' vote. The signing tool never hears from the cluster, so it takes each change that it has signed as final, keeps it as `manifests/N.change`,
and builds the next on it. Beside each site key, `KEY.signed` lists what the key has signed, and a second draft of a version is refused. That folder must be writable.

| if | then |
|---|---|
| you signed twice without pushing | push `manifests/N.change` for each missing version, in order. Other holders cosign those files first |
| the folder is from a backup, or another copy has signed | bring the inventory up to date, and sign with `--base` |

### Several holders

Before the first `init`, that is all. Later it is a change like any other, which enough of the old keys and enough of the new ones must sign.
The first holder signs in the site's folder. The others need only the file, and see what it does:

### Changes while the cluster is stopped

- before the first start, as when a warning makes you move a controller;
- for `fault_budget`, `cancelled_end` and a change of over 64 KiB. A [renumbering](../docs/guide/renumbering.md) goes the same way, and needs no `--stopped`;
- when no change can be pushed, because no controller or no quorum is left, or the vote has split.

If the folder has signed changes since its last such run, it must be told which of them are in force. Give `--after N`. It asks for `--base` instead if one of them revoked a controller, or was cosigned elsewhere.
The fences in that file are taken on trust, so save it on more nodes than the fault budget, and see that the copies are equal. If one was set in a stop that this folder does not know of, copy the file to `manifests/installed`.

For a revocation, give `init` the same `--revoke` options as `config sign`, and `--fence`.

### If a daemon refuses the file

A folder from a backup, one that was made anew, or too low an `--after`, can install another version in place of one that was in force. That could undo a revocation, so no daemon that had the version starts.
Save the true versions on more nodes than the fault budget, see that the copies are equal, and install again:

A node that had missed the true version, and has started on the wrong file, now refuses the right one. Delete `installed-manifest` in its data folder, or replace the node if anything was published meanwhile.
A file that only lacks later versions does no harm: the node keeps those that it had.
