# Revoking a controller

The protocol has a fence: the last entry that stands, after which the old key signs nothing. This note
is about the procedure around it, and about three things that the fence does not cover. Each showed
when a rogue controller was revoked on 27 real daemons (`tests/cluster/test_revocation.py`).

## The order

The fence should be the last entry that any node will ever deliver. But the neighbours finish entries
without their controller, and an accomplice can hold a certificate back.

- **Stop all six neighbours, and read the fence from their logs.** That is six faults around one point,
  far past the budget for every other stream. It is not even exact, since votes that were cast stay in the
  tallies of distant nodes, where an accomplice can add the fourth.
- **Stop the cluster.** This is exact, and takes every controller down because of one.
- **Roll a provisional fence, and look again before the clean controller starts.** We chose this. Until
  that start there is one chain only, so a fence that is too low has harmed nobody, and can be moved.
  Once every node has some fence, nothing more is delivered, so the moving ends.

One command writes the fence and the new node key into the same config. A neighbour that had the fence
and still linked to the attacker would take its bids in the new generation.

"Take the highest entry that any node names" was the first rule, and is wrong. An accomplice would name
the entry that the attacker has staged, and the clean controller would commit it. So more nodes than the
budget must name it.

A second run of the command could mean "move" or "revoke again", and the site's folder cannot know whether
the clean controller has started. Either wrong guess forks nodes, so the operator has to say which.

## What the successor inherited

1. **Publish ids.** The rogue used the id `next-job`. The clean controller then acknowledged a real message
   with that id, under the attacker's seq, and never sent it. It now begins a new chain of ids. The price is
   that a retry of an earlier plain id is sent again, but the publishers ran on the machine that was reinstalled.
2. **State.** With a false fingerprint in the last entry, the clean controller waited for ever for a table
   that nobody has. Keeping the table whenever the fingerprint holds would not do: the attacker can vouch
   for invented rows and serve them, fill the table with junk, or keep a topic only from index 2^64. Rebuilding
   it from the log fails after retention. So a new generation begins with no keys. The operator has to
   publish them again anyway, since any of them may be the attacker's. Nodes also refuse rows that name a
   message after their newest, which would have outlasted this reset.
3. **Votes.** Acceptors do not check signatures, so the rogue had an invalid entry carried by all six trees.
   In a roll, each restarted node gets those votes again from parents that have not restarted. It raised an
   alarm that lasted until its next restart, and later counted honest trees as forgers. Void entries now raise
   no alarm, and outvoted copies are not counted in the first window after a fence. A liar goes unnoticed on
   that one stream for those 256 entries.

**Later.** The roll has given way to [one signed change](fence-agreement.md).
