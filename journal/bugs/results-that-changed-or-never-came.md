# A failure became *interrupted*, a retry was hidden, and an order was pending for ever

**Found by** a model that had not written the code, by reading. Each was then shown by a test of the results' store.

| how it showed | cause | fix |
|---|---|---|
| A job failed, and `apply` could not save its cursor. The next `apply` replaced the exit code by *interrupted*. | Only a success was proof against that report. | So is now every result that is not to be tried again. |
| `applied` showed an order's old failure while it was running again. | Any result went before a run. | An order's run goes before a failure that is to be tried again. A value's failure still shows, since rollouts go by it. |
| After a restart of the daemon, a job waited for ever for an order whose result had been dropped. | An `apply` that had left could not say again which orders it was past. Nor was any program that gives no marks past an order once it had left. | The marks of a program that leaves are saved with the results. One that has left without marks is past every order. |

**Cost.** The file of results has a new record, which comes last in its batch, so that release 0.4.0 loses nothing else. It names up to 32 held orders, and says nothing of the later ones, which so stay pending until the program is back or forgotten.

**Test.** `tests/results/order_status_test.cc`.
