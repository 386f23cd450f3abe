# When an order is pending

## The problem

The daemon inferred an order's fate from caches of bounded size: the results that it had kept, the running orders that it had heard of, and a timer. `applied` and `--after` each had a rule of their own. Seven bugs came from that, and most threw a waiting job away although its prerequisite then succeeded.

The simulator's apply storm had missed them. Its audit accepted any excuse from a job with `--after`, and no seed filled the store. A third of its hosts now keep between 2 and 18 results, and an order that a job's failure blames must not be running or begin later. With only that change, 50 seeds of 600 failed.

## The decision

An order is pending until each `apply` that owes it has given a final result, or has said that it is past it. `results/order_status.cc` gives one answer to both questions.

| question | options | choice |
|---|---|---|
| How does `apply` say what it is past? | The existing mark, up to which it is done, or that and a list of the orders that it holds. | The list. With the mark alone, one job that runs for days leaves every later order in doubt, so a dropped success would read as `not-begun`, and a scheduler might send it again. A list that exceeds 32 KiB is cut short, and the orders beyond it stay in doubt. |
| What is said of an order in doubt? | Pending or forgotten. | Each question gets its safe answer. A job goes on waiting, and `applied` says `forgotten`, which is not final. |
| What of a program that gives no marks, such as a Python `Reporter`? | Wait for ever, or take its first sign of life as its last word. | The second. Both libraries send all that they know before it. `apply` announces its marks before its first. |
| Is a failure that will be tried again final? | Never, or by its exit code, or by `apply`'s word. | By its word. "Never" would keep a job waiting after `--stop-on-failure`, against the guide. An exit code cannot tell a program that was cut short from one that failed. |
| Who owes a result once the key is trimmed? | Keep keys in the store, ask the marks, or note it when the result comes. | The last, in a byte of the record that only failures used. Keys would take up to 1 KiB each. Marks alone fail once the other `apply` has had a gap or has dropped results. |

The seeded test of the store found two faults in the first draft. An order whose failure had been dropped read as `not-begun` while a second `apply` still held it. And a success turned into `no-apply` after a restart, because the filters were not saved.

## Telling a shutdown from a stop

| option | why it lost or won |
|---|---|
| Let no stop outlast the daemon. | Every `apply` that was ever retired would make its node CRITICAL at the next upgrade. |
| Save the boot id with the stop. | The same would happen at the next reboot, and most containers keep their host's id. |
| Ask systemd whether it is stopping. | It ties `apply` to one init system, and helps no `Reporter`. |
| Save a stop only once it has lasted an hour. | This was chosen. It errs towards an alarm. |

A test of that rule showed jobs waiting for a retired `apply` after a plain restart of the daemon. So a process that outlasts the restart now counts as proof that there was no reboot, and the stop then stands. So does [an unchanged boot id](bugs/retired-apply-is-expected-back.md).

## What it costs

The store's bound on memory rises from 2.6 to 3.9 MiB. A job that names a lost message waits until every `apply` on the node has said that it does not hold it, so a dead one delays that failure until `forget-apply`.
