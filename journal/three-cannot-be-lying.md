# Three slow nodes cannot all be lying

## The problem

Three of six runs of 0.4.0 on 4,096 nodes gave gaps on a starved machine, while no publisher waited. Back-pressure left out the slowest sixteenth of the nodes, since a liar looks like a slow node. That argument covers two nodes, and not 258.

The controller also inferred each node's danger from one seq of its own stream, and from its own limits. So it was blind after a lull, after a restart, and beside nodes with shorter logs.

## The check

`toruscast-lab sim --slow-nodes` draws up to nine slow nodes, up to four controllers, the limits on bytes and age, shorter logs on most nodes, sizes, large values, a load that moves, and restarts. The load is six times what the slowest take, for 40 s. At most two nodes may lose anything, and none if the declared rate is true.

| version | seeds that fail |
|---|---|
| 0.4.0's rule | 15 of 60 |
| the third slowest binds, and nodes say what they have used | 3 of 60 |
| and they say their pace, and keep their places after a skip | 10 of 120, all by large values |
| and [the rules for large values](bugs/large-values-escaped-back-pressure.md) | 1 of 120 |

## The options

| option | verdict |
|---|---|
| Each node sends one bit, each call grants a weighted credit, and positions go | Not built. By our arithmetic, the credit of one controller in 40 lasts the busiest 0.3 s on logs of 24 s, and a call takes up to 2 s. The neighbours' figure is also a tick old, and a flood passes several short windows in that time. And without a floor the two slowest of an overloaded cluster always lose, which they did not before. |
| The floor's state moves into the nodes | Not built. It would survive restarts, but level 3 would need the old floor beside it. |
| **Keep positions, wait for the third slowest, and add the node's own word** | Chosen. A position is exact and fresh, and the word is absolute. The worse counts. Level 3 gets the rule of three at once, and lacks only the word. |

So little was deleted. The guesses for a restart and for a lull can go when level 3 does.

## What each part is for

- **A sixteenth still decides when the whole cluster counts as slow:** for the bound of 1 GiB, for the mark that makes nodes pull, and for the floor. Otherwise one machine would give a liar a hold. Our first version brought the floor in once three nodes held the controller back. On 4,096 nodes that gave no gap, but the site took 220 to 370 messages a second beside a machine that took 1,000, and the one liar held it after the machine had recovered.
- **The window is no longer capped at 1 GiB** for a minority, so a longer log buys a starved machine more time. The default allows 2.5 GiB.
- **A node that skips keeps its place.** In one seed, two nodes were left behind, counted as returning after each skip, and so let a third fall.
- **Under `retain_age_s` a node states its pace.** The controller's estimate came from jumps of a position, and gave windows of 20 to 33 MB for nodes that took 0.5 to 1 MB a second.
- **A node that returns at the edge gets an eighth of a window.** It used to get none, which cost nothing while a rack was a minority that nobody waited for.
- **Being given up at a skip is no absence.** A slow rack at the edge got new slack each time, and never stopped skipping.
- **A minority that returns past retention is not waited for in its first 45 s.** Without that, four slow simulated nodes stopped skipping within 15 s. But on 4,096 nodes a wiped machine made every controller's messages wait for up to 17 s, although it took twice the load once it had got going.
- **A controller's own figure of retention is ignored.** It is the parent in all six trees, and could have made every node ask for a wait.

## What the waits cost

- The site goes at the pace of its third slowest node, once that is 5/16 of the log behind. The busiest controller makes most of that cut.
- Three nodes that die now count as an outage. On simulated logs of 10 s, four of 64 cost one wait of 1.2 s. Their return after 7 s cost none. It cost 0.3 s while their slack counted from the round of their first report, which was late. On logs of half a minute neither their death nor a controller's restart beside them cost anything.
- A controller that starts beside three dead nodes sends only one window in its first 10 s, since they might be slow ones. That binds only on logs of under half a minute.
- A report has 15 bytes in place of 8. A controller that sends nothing now calls the roll once in half a window of the others' traffic.
- With `retain_age_s`, the first window is only what the guaranteed rates send in a quarter of that time.

## What is left

Later work closed [frequent restarts](bugs/each-start-brought-new-credit.md), [the guaranteed rates](bugs/guarantees-outran-slow-nodes.md), [the limit on age](bugs/age-overtook-a-slow-node.md) and [large values at a restart](bugs/restart-let-waiting-values-pass.md).

A node that returns past retention still skips more than once, and that cannot be ended. It begins at the edge of its neighbours' logs, and is slower than the load while it gets going. So the publishers wait for it, or the neighbours pass `retain_bytes`, or it skips again. The first held 4,096 nodes up for 17 s, and the second gives a liar the disk. [A margin](patches/skip-margin.patch) only joins the skips into a larger one. The count also overstates the harm: 32 empty nodes and 40 sources make 1,280 skips at the least, and the run had 2,408.

Two nodes below the declared rate can still lose messages, as [before](overload-loses-nothing.md#what-is-left). A rack that returns past retention and is slower than the load skips until the controllers wait for it, and a controller does so only once its log has turned over since its own start. A liar on the only path of a slow node's reports can hide it, beside a plane that is off.
