# A job that waits for a table

## The problem

A table went through one controller and a job through another. With an installer that took 0.3 s, ten jobs of ten ran on the old table. `apply` already held an order for its own controller's earlier values, but knew nothing of other controllers, or of another `apply`.

## The decision

The order carries only sources and seqs, 12 bytes each. `apply` holds it in an `OrderGate` before its queue, and asks its daemon about each of them. The daemon already has every program's results.
Once the gate lets go, the order is subject to the older rule like any other. None of the options that lost was built.

| question | options | choice |
|---|---|---|
| Who finds the message's key? | The controller, which would put it into the order, or each node. | Each node: from its log, its table, or its results. A transaction has 64 keys, which would take kilobytes in every job. The price is that a node fails the job if the message was replaced and trimmed before the node had run it. |
| Is a saved success enough? | Yes, or only one from the program's present process. | Only the latter. Results outlast a reboot and routes do not, so the first would start jobs on no table at each boot. The results file marks older results by writing them under another run, which needs no new format. |
| What if the result was dropped for room? | Fail the job, or have `apply` say up to which seq it holds every value. | The second. A key that changes 20 times a second pushes a quiet table's result out in four minutes. |
| Does a held order keep its place? | Yes, or only among its controller's orders with its key. | The second. In the queue, where orders of all controllers wait by key, a job could wait for an order that stood behind it. |
| What if held orders fill the queue? | Stop reading, or drop their data and read it again. | The second, since the awaited order may lie further on in the log. |
| How does `apply` learn the answer? | A standing request, or polling. | Polling, after a twentieth of the wait so far, from 2 to 250 ms. The daemon then keeps nothing. |

The controller refuses a seq that it does not have. So every order waits for messages that are older than itself, and there is no cycle.

The first version called a value void whenever its controller was revoked. That was wrong for a value which a new owner had copied before.

## Where the first rule was wrong

Tests on real daemons found three ways for a job to run early, and six in which it waited for ever or failed wrongly.

| fault | cause | now |
|---|---|---|
| It ran without a table that lacked approvals. | The program's mark passes a key for which the node has no answer. | The rule asks the approval gate, as every other reader does. |
| It ran on the old table after a withdrawn rollout. | The trial's success had the key and a higher seq. | A success counts only up to the key's newest value, and not if an older value has been run since. |
| It ran though a key of a trimmed transaction had failed. | A result or a tombstone does not say what it belonged to. | The nearest earlier value in the state says where its transaction ends. |
| It waited for an order before the cursor, or failed on a trimmed one that `apply` still held. | The daemon could not tell "not yet" from "never". | Once a second `apply` says which orders it is done with, and where those in hand end. |
| It waited for an order that every filter left out, or failed by a stopped program's word. | Orders borrowed the rule of `applied`, which answers another question. | Orders and values each rank present programs before stopped ones. |
| It waited for the installer of another prefix. | Only the hash of a trimmed value's key was left. | The value that replaced it gives the key. |
| `apply --count 1` hung on a failed job. | It gave no turn to the table that the job waited for. | Values have turns while an order is held, and do not count. |

One mark for orders would have been simpler than two. But a job that waits for a lost message would then also have waited for every program that had not yet read that far.

## What is not proven fails

Three more cases were found by reading, and then reproduced on real daemons. In each, the node went on where it had no proof.

| fault | what was taken for granted |
|---|---|
| It ran though a key of a trimmed transaction had failed, once all its keys had changed. | A message of which only a result is left was alone. |
| It ran just after approvals had been ended, before the table was installed. | The program's mark had passed the key, because the program had been given nothing for it. |
| It waited for ever beside the installer of another prefix, once the key had been deleted and forgotten. | That installer would report one day. |

The mark was the common cause. It spoke of each key's *newest* seq, so it was of no use without the key. It now speaks of messages: each up to this seq has had its turn, or a newer one of its key has.
With it come three seqs that bound the keys which the program lacks, because they have failed, expired or been withheld. So the node can judge a message whose key it does not know, and a whole range that may have been a transaction.
A job runs on a result, or on a mark that lacks nothing in that range. It waits only while the mark is still on its way there, and otherwise fails.
That also ends a fourth case. One failing key used to stop the mark, and a job whose table's result had been dropped for room then waited until that key was mended.

| option that lost | why |
|---|---|
| Keep a transaction's bounds in each result and tombstone. | It is exact for the first case alone, and needs a new record in the results file. |
| Judge each of the up to 255 earlier seqs by its own result. | An order for other nodes leaves no result, so most jobs that name a replaced table would fail. |
| Drop the marks whenever the manifest changes. | A mark may be on its way, and another controller's approval changes what is withheld too. |
| Stop the mark at the first key that has no answer. | One withheld key would hold every later one for good. |

The price is a job that fails though its table was installed. Its seq must have been replaced and trimmed, and some key that has changed since must be lacking.
The first draft counted the keys that rollouts and approvals reserve as lacking, since the node gave the same answer for those as for a withheld key. It now says which it is.

An independent test then found six more on real daemons, all where a key leaves its controller. Each again took a proof for granted.

| fault | what was taken for granted |
|---|---|
| It ran before a deletion that a take-over had passed on. | A mark of 0 had reached a deletion whose seq the new owner does not know. The mark must now reach the owner's term. |
| It ran on a trial that a take-over had ended. | A later success was a kept value, unless the node knew better. It now counts only if the node knows so. |
| It ran after a deletion that `apply` had declined. | A key that had left the queue was installed. It is now set aside, like a withheld one. |
| It ran on an older table, in two ways. | The present owner's keys descend from the named message. The node now asks the lineage, as `apply` does. |
| It ran on a table that had been dropped and trimmed. | A result on a topic that is no longer state is an order's. The node now asks when the topic was dropped. |

## What it costs

`bench/scheduler after` publishes 100 jobs of each kind from Python, alternately, with the table installed. This is one run on a crowded machine, with the time until the job starts.

| job | p50 without, ms | p50 with `after`, ms |
|---|--:|--:|
| 100 bytes | 24.0 | 26.7 |
| 60,000 bytes | 24.4 | 24.5 |
| 1 MiB | 75.9 | 78.9 |

## Chosen keys

With a key for each node, every node ran its program for all of them. `--key` and `--prefix` are applied in the daemon, to the listing, to the subscription and to what a program owes results for. A filter in `apply` alone would have fetched every value to learn its key.
A prefix has no index, which would cost memory on every node, so the daemon goes through the table once at each start.

Without a filter, a new key waited behind all old ones. A class of "live" keys does not help, because the old ones may have been published a moment before. So while over 64 are due, turns alternate between the oldest and the newest.

`bench/scheduler keys --keys 100000`, in one run on the same machine:

| `apply` | the last key after the start, ms | a change after its publish, p50 ms |
|---|--:|--:|
| `--key` | 91 | 51 |
| `--prefix` | 596 | 53 |
| all keys | 5,596 | 74 |

Without a filter, the slowest of the 20 changes took seconds. The likely cause is that a new cursor's subscription first goes through the 100,000 old messages, but that was not measured.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/waiting-for-a-table.md), which has the main rules.

### A job that waits for a table

The controller refuses the order if it has not got that message within 2 s, so a mistyped seq holds nothing. Only an order can wait.

### What counts as applied

| the message | the job runs once |
|---|---|
| a value or a deletion | the program has succeeded on it or on a later message with its key, **since that `apply` last started.** So after a reboot a job waits until the table is installed again. A restart of the daemon changes nothing |
| a value from before a [take-over](../docs/guide/standby.md) | the same is true, or the program has succeeded on the new owner's value. Name only seqs that were acknowledged |
| the last seq of a [transaction](../docs/guide/transactions.md), or the seq that a [rollout](../docs/guide/rollouts.md) has kept | that is true of each of its keys |

If [several programs](../docs/guide/results.md#several-programs-on-one-topic) take the key, the job waits for each that has not been stopped on purpose, and for at least one. They must be [allowed to report](../docs/guide/results.md#who-may-report).
If they all have a `--key` or `--prefix` that leaves the key out, there is nothing to wait for. A reimaged node knows only the programs that have started, so start the installers before the `apply` of the jobs. A value that is only on [trial](../docs/guide/rollouts.md) does not count.

### When the job fails

| the message | |
|---|---|
| has failed or expired | unless its key has a newer value, for which the job then waits. A later try that succeeds helps only later jobs |
| is void | It was [withheld by a revocation](../docs/guide/revocation.md), dropped with its topic, or left out by a take-over. After `take-over --accept-risk`, that may be so for every earlier seq. |
| lacks [approvals](../docs/guide/approvals.md) | The node withholds its key's value, and the program has not had it. |
| lies in a gap | The node's log lacks it, it is no longer its key's newest, and the node has no result for it. |
| can no longer be proven | The log has trimmed it and its key has changed since, so the node cannot name all its keys. And the program lacks a key that may be one of them, or the topic has changed hands. Name a newer seq. |
| is an order for other nodes, or one whose result the node has forgotten | So it is too if `apply` began after that order, as on a reimaged node. |

### While it waits

Other orders go on, even those for every node. Only the same controller's later orders with the job's key stay behind it, or with `--serial` or `--stop-on-failure` all of that controller's.
A job that [expires](../docs/guide/clients.md#orders) waits no longer. Its result is `not-begun` meanwhile.

Up to 65,536 orders can be held. `apply` keeps 4 MiB of them, and reads the others from the log again, so those are lost in a gap if they wait for longer than the log keeps them.

A subscriber of your own gets such an order at once, with its `after`. `prerequisites()`, in both libraries, gives the node's answer that `apply` goes by.
