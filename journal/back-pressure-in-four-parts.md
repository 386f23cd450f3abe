# Back-pressure in four parts

**The problem.** `BackPressure` had 45 members and words of its own, such as fill, backstop, few and savable. A reader could not find its rule.

**The decision.** It is now sliding-window flow control in four classes, named after etcd's Raft. `SendHistory` counts the *offset* of what has been logged. `NodeProgress` turns one node's reports into a *window* and a *limit*. `ProgressTracker` picks the limits that bind. `BackPressure` admits messages and calls the roll. The constants are in `pressure_tuning.h`, each with its reason. The arithmetic did not change in the move.

**What the nodes' reports have replaced.** From level 4 on, the controller no longer guesses [whether an unheard node is off](bugs/each-start-brought-new-credit.md), or [whether retention has passed one that is at work](bugs/paused-controller-blamed-the-nodes.md).

**What could not go.** The split made the code longer, and not shorter.

| guess | why it stays |
|---|---|
| The sizes of messages from before a start (`guess_earlier_sizes`), a lull (`backdate_after_lull`), and the watermark | At level 3 nodes report only a position. Without these, a mixed cluster would lose messages that 0.4.0 does not. They can go with that level. |
| Positions themselves | A node's figure of retention is a tick and a round old, and a flood passes several short windows in that time. |
| The overload's floor | Without it, the two slowest of an overloaded cluster always lose. |
| The window under `retain_age_s` | [Holds](bugs/age-overtook-a-slow-node.md) now prevent the loss. But without that window one burst could put three slow nodes many ages behind, and the site would stand until they had caught up. |
