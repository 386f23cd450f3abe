# One name for a cursor

## The problem

The witnesses and the results knew a cursor by its path. A path changes with a move or a restore, and two containers can share one. Five fixes in a row had each added a guess about what had happened: a list of former paths, the inodes of their folders, a look for the original, fork marks, and an instance number made of an inode and a host name.

Six tests that were expected to fail showed what was left. Orders [ran again after some restores](bugs/second-restore-ran-orders-again.md). A container [stood in for a dead one](bugs/restarted-container-took-anothers-name.md). Two containers [put each other in doubt](bugs/containers-doubt-each-other.md) at every start, and the message did not say why.

The cause was one. A copy could be either a second cursor or a backup, and those demand opposite answers from the same files.

## The decision

A cursor's name is written in its file, and a copy is a backup. Every copy then asks about one record wherever it lies, and nothing is guessed. The daemon hears one running program of a name, and a second `apply` exits before it runs an order.

| question | options | choice |
|---|---|---|
| Where is the name kept? | A new field at level 3, or the last item of the list that 0.3.0 has. | The list. One format serves both levels, and 0.3.0 takes a name that is not the path for a move. |
| May a name or a user change? | Refuse both, allow both silently, or allow both with one doubt. | One doubt. Containers that share a path must be able to take names and keep their places. A silent change would miss a cursor that had replaced this one under the former name, since one user cannot ask for another's generation. |
| How are former names retired? | Raise their generations once, or go on raising their versions. | The versions. That needs no state about whether the witnesses have heard, and it works for another user's record. It also guards a backup that comes back with the programs of 0.3.0. |
| Are former names asked about? | Only at the change, or at every start. | At every start, which catches the second of two restores. That had once been built and undone, because it put a copy and its original in doubt for ever. They are no longer meant to run side by side. |
| What about a file of 0.2.0 that was moved? | Open every such file in doubt, or give all converted files one more name in common. | The common name. The first would stop each upgraded node that had an order waiting. A record is named by the name and the secret together, so only true copies meet there. |

## What the plain rule missed

The first design used the name alone. Reasoning about its restores found two new ways to repeat orders, and each now has a test.

- A moved cursor is lost. Its replacement is called by the new path, which the node has never seen, so it would begin at seq 1. The path is therefore registered at each start, and a cursor counts as the first only if both its name and its path are new.
- That replacement runs orders, and the moved cursor then comes back from a backup. Its own name has no later generation. So a moved cursor without `--name` also checks and raises the generation of its path.

## What it costs

- A copy is no longer a second cursor, unless 0.3.0 has already parted it from its original. Containers that share a path need `--name`.
- A converted cursor takes three of its node's 128 records instead of two.
- Two files of 0.2.0 that were copied from each other, and are both in use, put each other in doubt. The message names the remedy.
- A start waits for one more answer from the daemon. That was not timed.

## What no name can do

A cursor knows nothing of the orders that an unrelated cursor has run. If a file is lost, a new one begins under another name, and the first is then restored, it runs those orders again. The witnesses see exactly the same when two programs follow one topic, and each of those must run every order.

**Tests.** `test_cursor_lineage.py`, `test_moved_cursor.py`, and `Containers` in `test_apply_reports.py`, all in `tests/cluster/`. One cursor was also passed back and forth between the real programs of 0.3.0 and of this release, with moves and a new name, on the daemons of each. Every order ran once.
