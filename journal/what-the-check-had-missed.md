# What the independent check had missed

[The check](../tests/independent/README.md) passed a633326b, which is release 0.4.0, but for three known issues. Models that had not written the code then found 61 bugs in the same programs. This page says why the check could not see the worst of them, what it does now, and what it still cannot see.

## Where it hid a loss

| place | how it hid one | what it does now |
|---|---|---|
| The suite `approvals` | Its one writer waited for each answer, so no owner had a backlog. It also changed each of its three keys all the time, so a withheld value was replaced before anybody was owed an answer. | A fourth key is set once, and every node must give it after each episode. The keys are also read right after a take-over. |
| The suite `changes` | No approved topic was written during a push. After a renumbering the load began again before any key was read. | Every node is read before the load begins again. The suite `handovers` has the pushes. |
| Revocations | None named a good seq, so all the controller's values were rightly withheld, and the episode published them again. No value had to outlast a revocation. | `handovers` names a good seq, takes the topics over, and publishes nothing again. |
| The transactions of `ledger.py` | Each writer waits for its answer. A loss cannot hide there, since each transaction names the one before, but the topic has no approvals and no backlog. | They are as they were. `handovers` pipelines on a topic with approvals and on one without. |
| The steady load | A controller that is cut off admits that load, so its stream stalls, and that sends a publisher on to the next controller. An idle one refused jobs for good. | The load rests during two episodes of `retries`. |
| `refusals` | It bars a message only if every try was refused. | `no_try_of_a_refused_id_arrives` bars an id of which any try was refused. |

## What now fails on 0.4.0

The runs used that release's daemons, Python client and `scripted_client`, on a 3x3 torus with three busy cores. The figures are those of single runs.

| episode | what 0.4.0 did | check |
|---|---|---|
| `planned_take_over` | It withheld an acknowledged, approved value. That is a race, which most take-overs escape. | `acknowledged_values_stand` |
| `standby_leaves` | It acknowledged 62 approved keys, and withheld them for good. | the same |
| `keeper_leaves` | An older approved value came back. | the same |
| `owner_is_cut_off` | The owner's unacknowledged writes took four acknowledged values out of force. | the same |
| `writer_fails_over` | Two values were written a second time, over newer acknowledged ones. | the same |
| `retry_beside_its_first_try` | A large order was refused, and delivered. | `no_try_of_a_refused_id_arrives` |
| `retry_through_a_cut_controller` | A job was refused, and delivered. | the same |
| `jobs_that_name_a_table_fail_over` | No job was acknowledged for 30 s, beside a healthy controller. | `publishers_fail_over` |
| `waiting_jobs` | After 5,200 later orders, a job failed with code 69 and never ran. | `waiting_jobs_run` |
| `restart_under_cpp_publishers` | Of 1,212 answers, 76 were wrong. The examples printed name another order's seq. | `cpp_answers_are_their_own` |
| `hasty_large_orders` | Four nodes of nine stopped handing orders over. | `retried_large_orders_arrive` |

`planted.py` has errors for each of the new checks, and `promises_test.py` requires that all are found.

## What did not work

- The two episodes with a controller that is cut off first held on 0.4.0, because of the steady load. More load is not always the harder case.
- `waiting_jobs` also restarts the daemon under a running job that another waits for. That job was not lost on 0.4.0, although another model's script has lost it. Why was not traced.
- `owner_is_revoked` holds on 0.4.0 too. It closes a gap in the check, and shows no bug.
- `exact_bytes` first flagged a sound run, for a deletion that no client had sent. An owner that took its topic back had deleted a key that only its own unanswered write had set. The suite now allows that deletion for the keys of *unknown* writes. If it removes an acknowledged value, `acknowledged_values_stand` still fails.
- `settling_takes_a_quorum` blamed a controller that was cut off for the other controller's acknowledgement of the same order. It now counts only the acknowledgements of the controllers inside the cut.

## What it still cannot see

- A revocation during a rollout, a thief's rollout, and two take-overs at once.
- A waiting job that is older than the log, a reader of approved values behind retention, and a job before its table after a clean reboot.
- Gaps under back-pressure, with slow disks or large orders.
- The C++ publisher with large orders, and the rest of that library.
- `force-quorum`, seeding, a torus that grows, the units and the alerts.

## The second look at `faults_approvals.py`

The author of the fixes had changed that suite, to read the keys after a take-over with no change since. That added a judgement and removed none, but two parts were less strict than they could be.

- It excused every key with an unanswered change after an unplanned take-over. The writer goes on calling the dead owner, so that could excuse every key. The [known issue](bugs/late-write-of-a-cut-off-owner.md) covers only a change that was under way at the fault, and only those are now excused.
- It held the writer back until the old owner had returned and all had settled. So no change reached a new owner while the old one came back. `owner_returns_amid_changes` plays that again.
