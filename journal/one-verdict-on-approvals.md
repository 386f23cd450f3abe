# One verdict on approved values

## The problem

Five bugs in release 0.4.0 had one cause. The gate could only pass or fail, it knew nothing of terms, and it took a tree that it lacked for an empty one. Each reader then decided for itself what a failure meant.

The old tests waited for each answer and read only once all was calm. `ApprovalChurn` in `tests/standby` reads through the daemon's own code every 10 ms on one node, and on every node after each step, and publishes nothing again. It failed in 9 of its 12 cases on that release.

The rule is now that **a value is given only if it belongs to the present term, and no rank that might replace it is missing.**

## A tree that is missing

Its ranks are unknown, so any value of another controller may be older. To withhold those for ever would let a revoked thief stop a topic. The operator must be able to publish again, and so every node must be able to tell which values are from after the loss, even one that has just been reimaged.

| option | verdict |
|---|---|
| The version in the value's entry | A row does not keep it. The node's own marks are only upper bounds, so a reimaged node would withhold what the others give. |
| Approvals that are newer than the change of the manifest | This alone would stop a thief too. But the manifest has no time, and withheld keys could no longer be published with the approvals that they had. |
| Begin the other controllers' trees anew | It changes which entries are valid, and forgets even more ranks. |
| Freeze a keeper that loses the topic, as with standbys | It is exact, but changes which entries are valid, and does nothing about a false stamp. |
| **A barrier row (chosen)** | The controller writes an empty row under `\0rollout\0$` and the version, ahead of its next change. Its seq is fetched with the table. Release 0.4.0 keeps, hides and copies it like any reserved key, so it needs no level. |

A takeover copies the barriers in the order of their seqs, so each copy stays on its side of them. The other choice was to have the new owner write a barrier ahead of its copy. The copy would then have had to judge every row against trees that may never come, and a standby of release 0.4.0 would not have.

Four cases need no barrier:

- A removed controller seals nothing more, so its tree stays and counts exactly.
- A controller that drops its tree states its highest rank. See below.
- A keeper that got the topic after the loss has no older value.
- A term that has inherited all of a revoked member's keys has none either. This rests on the owner's record, so it takes a second compromised controller to abuse. It never voids a rank that the node has.

A successor that gives up a tree says in its stamps that unknown ranks have gone. The first version inferred that from the entry at which it began to keep the topic, and so changed what was in force when a cluster was upgraded.

## What the random test found in the fix

- The gate hid an owner's late rows, and the next takeover copied them into force.
- A term counted as incomplete whenever any key had been left out, so one late write and one false stamp together withheld the whole topic. The record's lineage is exact enough.

Reading its failures showed one more case: a successor that has lost its own tree can take over an older table. So on a topic with standbys a lost tree counts against its own controller too.

## A tree that is dropped

The first version took every drop of a topic for a lost tree. A model that had not written it showed two faults. Taking the topic from an idle keeper withheld every value, and so did the upgrade of a cluster that had ever made such a change. And anybody who may publish could pass the barrier with the old approvals from the log.

A controller that drops a tree now keeps that tree's highest rank in its stamp, in the place of the root of a tree of version 0. One rank for all its topics took less room, but then the drop of one topic withheld the values of another. No lower rank counts on the other keepers. Release 0.4.0 ignores that item and writes none, so an upgrade changes nothing that is in force. The barrier is left for a controller that lacked its own tree at the drop. It also lets a lower rank pass once that controller is revoked, since a thief may have named a rank that no approval can reach. An honest controller still refuses the lower rank, unless the named one lies in the future by its clock.

No rule of validity checks that rank, so before level 4 [a thief on the former keeper could deny it](bugs/lost-ranks-let-an-older-value-back.md). To disbelieve every revoked controller closed part of that, but then the revocation of a former keeper withheld the whole topic, and so did the upgrade after one.

## Terms that an earlier release began

The same model showed that the upgrade withheld a late write which release 0.4.0 had served since a take-back, and which programs held. A term's record now says whether its leftover rows are void, in an extension that older nodes pass over.

## What it costs

- A barrier takes one key and one seq, on each controller that publishes after a revocation or after a keeper has left. A full table goes without one while no tree is missing.
- The entries of a controller that has dropped a tree stay up to 56 bytes longer for each such topic, while that needs approvals. This takes room from its other topics.
- A controller holds publishes of the topic while it fetches any tree of it, and for 15 s if a revoked controller's never comes.
- If a thief's false stamp under release 0.4.0 has left a tree that a node cannot fetch, and no successor has started, that node withholds the earlier values once it is upgraded. The nodes that have the tree withhold only those that it outranks.
