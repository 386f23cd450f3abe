# An order runs at most once

## The problem

`apply` saved its cursor only after a run. So each crash [repeated the orders that were running](bugs/orders-repeated-after-a-restore.md), and said nothing. A job may run for days, so a power cut launched nearly every job a second time.

Exactly once is impossible: a crash just before the program's effect and one just after it leave the same cursor. But `apply` can record that a run has begun, and tell the truth afterwards.

## The decision

Before a run, the cursor is saved as if the order had ended with the result *interrupted*. The true result replaces that when the run ends. The next start then needs no new logic, since it already reports the results that its predecessor could not.

| question | options | choice |
|---|---|---|
| How is a begun order recorded? | A new list in the file, or a provisional result. | The result. It needs no new format, and 0.3.0 does not repeat such an order either. The price is that `--repeat-interrupted` must be given to the run that crashes, and not to the next one. |
| How does the publisher hear of it? | A new outcome at level 3, or a failure with a reserved exit code. | The code, -32768. It passes through nodes of 0.3.0, and a program that only looks for failures cannot miss it. |
| How many saves does an order take? | Two, or one that also records how the order before has ended. | One in a backlog, and one for all the jobs that start together. A lone order takes two, and waits for the first. |
| When does the version rise? | After the run, as before, or before it. | Before it. Otherwise a host that died in a long job, and was restored from before that job, would run it again. |
| How long does `check` warn? | Until an operator confirms, until the next success, or for a time. | For ten minutes. The first needs an operator on every node after a power cut, and nobody would see the second on a busy node. |

Two other ways to a second run are closed by the same rule. An order that failed during a stop came again, and so did one whose guard was killed. `--stop-on-failure` still repeats, because to go on past an interrupted order would be to go on past a failure.

A result can reach the daemon a moment before it reaches the cursor. So the daemon keeps a success when the same order is later called interrupted.

## What it costs

A crash between the save and the start of the program reports an order as interrupted although it never ran. A publisher of 0.3.0 shows an interruption as a failure with signal 32768, with the words "apply was interrupted".

`bench/apply backlog` ran 49, 95 and 106 orders a second with 0.3.0, and 59, 93 and 77 with this rule. Those are three alternating runs on a busy, shared disk, whose noise hides any difference of less than about a third. The wait of a lone order was not measured.

**Test.** `tests/cluster/test_interrupted_orders.py`.
