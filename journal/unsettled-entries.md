# What has not settled is neither skipped nor trimmed

**The problem.** A controller acknowledges what four neighbours have staged. If so many nodes were down that nothing was delivered, and its log trimmed those entries, [nodes with consent skipped them](bugs/staged-entries-skipped.md)
although the neighbours still had them. Two special rules protected the holders themselves: a floor that they did not pass on, and a leap in place of a skip if they had the whole gap. The other nodes still lost the messages, beside two liars.

**The rule** is in [the manual](../docs/design/quorum.md#retention). Its three parts gain different things.

| part | what it gains by itself | the test that fails without it |
|---|---|---|
| Skip only what has settled, and leap over the rest | It closes the bug, at any size of log, and replaces both special rules. | `StagedByAMajority.NoNodeSkipsThem` |
| The controller's window | Sentinels at 8 MB/s no longer lose what they lack, whatever rate the controller is guaranteed. Without it a log of 28 MiB had trimmed 29 entries when one had settled. | `SlowSentinels` |
| Writing unsettled entries again | A stuck stream keeps its entries while another passes through the log four times. | `UnsettledTest` |

A leap alone would not do. Its hole was given up on three refusals, which two liars and the two neighbours that never had the entry can supply. So an unsettled entry takes five, of which one must come by a holder's tree.

## What we did not do

- **Never pass an unsettled entry at all.** When half a torus comes back behind retention, its sentinels are needed to settle anything, and they could never get past the gap. A leap whose hole is then lost lets them.
- **Pin the segments.** They mix all sources, so one stuck stream would fill every disk.
- **Hold each controller to an equal share.** With 40 controllers and a log of 176 MiB that is about 1 MiB, which is less than the neighbours' window. The window counts what the log has written for all sources, so a busy controller may use all of it, and with 8 GiB it is 2.5 GiB.
  The equal shares apply only to what is written again.
- **Have the controller name a floor no higher than what its neighbours have delivered.** By reading, that closes the first case too. But it is one more special floor, and does nothing about a neighbour that has decided an entry and trimmed it.

## What failed

- The window first had a least size of 4 MiB, so that it applied to every log. Over 8 MiB may be on its way when it closes, so it protected nothing in a log of 12 MiB. And in seed 1000000000023, whose logs keep a few entries, it held a message back for over 100 ms.
  It now leaves logs of under 26 MiB alone. It also waits only behind a message that the sentinels will state at once, and not for their next heartbeat.
- A node that leapt at first told its children only where its hole ends, and not its parent's floor. Nodes that were behind together then waited at each hop, and seed 491 missed its 5 s. It now passes that floor on for an unsettled hole. The seed passes, but with no slack.
- The first two tests of the window passed without it: their slow nodes either left a quorum of quick ones, or lay on the neighbours' trees and so slowed the controller anyway. Half a torus as a slab does neither.

## What it costs

- A controller that fills its window within 2.5 s of losing the quorum waits out those 2.5 s, once.
- Nodes that come back from a time without a quorum report their gap as a lost hole, where they used to skip.
- While nothing settles, up to 5/16 of a log is written again in each pass through it. That figure is computed, and the time was not measured.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### Retention

An order that has not settled may be on only five disks. Three rules keep it until it has.

- **No node skips it.** A node that is [behind retention](../docs/design/protocol.md#gaps-gap_policy) skips what has settled, and leaps over the rest, which it then fetches. It gives such an entry up only when five of its six neighbours say that they lack it, or when three do and [three sentinels have trimmed it](bugs/unsettled-hole-beside-a-dead-node.md).
- **A controller stays within half a log of the quorum** (`settle_window`), whatever rate it is guaranteed. Its publishers wait once its log has written half its history since an entry of its own that has not settled.
- **A stream that is stuck loses nothing to the others' traffic.** A log [writes its unsettled entries again](../docs/reference/log-format.md#retention), up to 64 MiB for each source, and less in a small log.

So that half a torus still carries orders, a controller stops waiting once nothing has settled for 2.5 s. It then goes on for as long as four of its neighbours deliver, and what they have delivered is trimmed as usual.
A node that was away for all of that gets a reported gap. What the neighbours have only staged is never trimmed there, even where a log is too small for the other two rules: the second takes 26 MiB, and the third 9.
