# Random sequences of procedures, against a model

**The problem.** Independent tests found some 70 bugs in release 0.2.0, which had passed all its own tests. Most lay where two features meet: a revocation after a deletion, a renumbering after a removal.
Each cluster test plays one procedure, and the simulator checks no values of the state and runs no client.

**What we built.** [`tests/procedures`](../docs/development/testing.md#random-procedures) takes 27 real daemons through 19 kinds of step, and compares every kind of reader with a model after each.

| choice | why |
|---|---|
| Real daemons and the operator's own commands | Many of the bugs were in `config sign`, `history` and `apply`, which the simulator does not run. |
| One step at a time | The model then has one right answer for each key. Overlapping faults are left to the simulator and to `tests/independent`. |
| Reads begin before a restarted node is ready | It must then refuse or be right. |
| Each stretch of 12 steps leaves out half of the kinds | The remaining kinds meet more often, and a common bug hides fewer rare ones. |
| Each step has a generator of its own | An answer that may go either way, such as a refused `rollback`, does not change the kinds of the later steps. |
| The operator gives `--again` only when asked to | That is how a second revocation came to revoke nothing. |

## What it finds in 0.2.0

With `TORUSCAST_BIN` set to the programs of bf29a673, each of these runs fails at the given step. Those marked * take `--without-history`, since the second row's bug would stop them earlier.

| seed | step | the steps up to there | what differs | the bug |
|--:|--:|---|---|---|
| 412 | 1 | revoke, after a deletion | `list` is empty | [One deletion voided the good seq](bugs/one-deletion-voided-the-good-seq.md) |
| 537 | 2 | retire a standby, revoke | `history` offers a withheld value | [`rollback` installed a withheld value](bugs/rollback-restored-a-withheld-value.md) |
| 4550* | 2 | retire a standby, revoke with an earlier good seq | the topic has no owner | [A takeover lost the good keys](bugs/renewed-term-hid-the-good-keys.md) |
| 7503* | 2 | revoke, revoke | the second attacker's key is in force | [A second revocation revoked nothing](bugs/second-revoke-only-rotates.md) |
| 76528* | 3 | take over, retire the first owner, revoke it | its other topic is empty | [The successor deleted the good state](bugs/successor-deleted-the-good-state.md) |
| 98163* | 3 | add a standby, revoke, withdraw the good seq | the successor's keys are refused | [A withdrawn good seq lost the successor's keys](bugs/withdrawn-good-seq-lost-the-successors-keys.md) |
| 70964* | 4 | a node leaves, remove a controller, renumber, it returns | its subscriber never gets an order | [A renumbering lost a removed controller's orders](bugs/renumbering-drops-removed-streams.md) |

These seeds are not the first seven. We knew the bugs, and picked seeds whose first steps include the procedures that each one needs, so that a run takes a minute. All seven pass their first four steps on the fixed programs, with `history` compared.
In a draft of the test, seeds 2, 3 and 4 each failed on 0.2.0 within 11 steps, without any such picking.
Two picked seeds each for the reuse of a retired number, and for restarts that void a good seq, did not show those bugs.

## What it has found since

No loss and no wrong answer. Five seeds have passed 36 steps each, and four have passed 20 steps from level 1 on. Two more runs failed, and we changed the model for each:

- A reimaged successor had a gap in place of recent messages of its own, in two runs of three. By reading, it had logged them first and then another controller's filler, so its own retention took them. The model now allows that on a node which has missed over 6 MiB.
- A controller that had once been revoked took a topic over, and `get` then refused an absent key instead of denying it. That is more doubt than is needed, but no wrong answer.

## What the model leaves open

- After filler or five steps, it lets a message be missing from the logs, if the reader is told of the gap.
- Under a lowered limit it accepts the refusal of a takeover or a rollout, since it does not count their reserved keys.
- It names a good seq whenever a revoked controller's topic has changed hands, and plays no good seq that fails.
- A program may go on holding a key that was withheld, or went with its topic.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### Random procedures

    tests/procedures/run.py --seed 7 --steps 100                  # any seed, for as long as you like
    tests/procedures/run.py --seed 7 --only revoke roll_back      # the steps that you name
    tests/procedures/run.py --seed 7 --level 2 --keep             # at level 2, and the hosts' folders stay
    tests/procedures/run.py --seed 7 --approvals                  # two of the topics need approvals

[This test](../tests/procedures) looks for bugs where two features meet. It drives 27 real daemons through a random sequence of steps: deletions, transactions, rollouts and rollbacks; restarts, reimages and restores;
and revocations, takeovers, removals, renumberings and lowered limits. Some values are large, the logs turn over, and one node stays down across steps.
After each step it compares `get`, `list`, `history`, subscribers and `apply` with [a model](../tests/procedures/model.py) of what the guides promise. A wrong answer fails at once, and a refusal if it lasts.

`make test` plays [a few fixed seeds](../tests/procedures/CMakeLists.txt). A seed fixes the steps and the values, but not the daemons' timing. One step ends before the next begins, and no node lies.
To add a kind of step, write a function that changes both the cluster and the model, and list it in `run.py`. That changes what each seed plays. [The journal](random-procedures.md) has what the test has found.
