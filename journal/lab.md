# How the lab measures, and two checks that were wrong

## Choices

These were reasoned, and no alternative was built.

- **The nodes stamp their deliveries.** At peak 48 nodes deliver 144,000 messages a second. A lab
  that woke for each would take the cores that it is measuring, so one thread collects them every
  20 ms and uses the time at which the node had each on disk.
- **A node has caught up when it runs a short lap.** "It has all that it missed" ends too early
  under load, because a new backlog has grown meanwhile. So it chases the acknowledged heads again
  and again, until one lap takes under 100 ms.
- **A refused message is retried under a new publish id,** and an unanswered one under the same.
  With one id for both, a refused attempt that was delivered after all would pass for the retry.
- **One thread starts every node.** The kernel's parent-death signal follows the starting thread and
  not the process, so a node restarted by a fault's thread would die when that fault was over.

## What went wrong

The first run crashed inside toml++. Scenarios were read with its exceptions on and configs with
them off, and the linker had mixed the two in one program. Both now use one mode.

**The `drop` test failed: no reconnect was counted.** The nodes' own logs showed why. The link fell
at once, as it should. Then a chunk of the next handshake was dropped too, which is noticed only by
the 4 s timeout, and the run ended a second after the fault. So the lab was asking for a reconnect
within a second, which nothing promises, and in all other runs it was not asking whether links came
back at all. The scenario is unchanged. Every run now waits up to 15 s for the links that are under
no fault, and fails if one stays down.

**The `mute` test failed: 18 reconnects where it expected none.** It was written before the rogue
was. A rogue resets its links when it turns honest, because the node inside believes that it has
sent what was withheld. The test now expects exactly that one reset on each of the 18 links.

**The `corrupt` test could fail by chance.** It wanted a reconnect on cables that spoil a fifth of all
chunks to the end, so a handshake had to be lucky. It now wants a link to have fallen, and
`corrupt-ends` ends the same fault and wants the links back.
