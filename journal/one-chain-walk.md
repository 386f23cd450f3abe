# One walk of the hash chain

**The problem.** Six classes fetched entries downwards from one that they trusted: `Backfill`, `Replicator`, `Recovery`, `Termination`, `LateAccept` and `CatchUp`.
Each had its own container, its own check and its own timer. A design review found them, and estimated that one walker would save 400 lines.
The log also included the protocol's headers, and a restarting controller's phase was implied by flags.

## What the six share

Less than it seemed. Side by side they differ in what they keep, in the frames and ways by which they ask, and in when they give up. [consensus.md](../docs/design/consensus.md) has the table.
Two differences had no reason:

- Three checked only an entry's digest. The other three also checked that the entry above goes on from its seqs, incarnation and publish ids. Now all do. The first three had left that to staging or deciding.
- There were four rules for asking again. The backfill's includes the other three: one open request for each peer, and the next once it is answered and another entry is wanted, or after an interval.

| option | |
|---|---|
| One service that owns the requests, with one pair of frames and callbacks to the six | Not built. It changes the wire and the timing of consensus, so no seed could show it to be the same. Each caller's turns, consent and budget would come back as callbacks. |
| **Two small values, `ChainWalk` and `Fetcher`, which each caller holds** | Chosen. The callers still send, and keep their rules of trust and their limits on bytes. |

## It did not end smaller

| | lines of `src/` |
|---|--:|
| `src/fetch`, with its comments | +162 |
| the six callers | −52 |
| the named phases | +24 |

The aim was fewer lines, and it is missed. The walk itself was only 10 to 20 lines in each caller. The rest of those files says whom to believe, whose turn it is, and when a hole is lost,
and each such rule answers an attack that a test plays. What is gained is one check of a fetched entry, with tests of its own.

## Showing that nothing changed

`toruscast-lab sim` now prints a fingerprint of the time, place and size of every frame. It was the same before the first of these commits and after the last,
on 400 seeds (48,086,451 frames) and on the 90 seeds that once failed (17,481,061 frames). The commits in between were not run one by one.
Two of them do change behaviour, in ways that these seeds do not show: the stricter check above, and a trail of 8,192 entries where it was 16,384.
A link of the walk takes 64 bytes where a bare digest took 32, and the bound on memory had no room for that.

**A wrong first design** had one way to drop the lowest link, which made the walk want that entry again. That is right for a controller that frees memory.
For an acceptor that has just staged the entry, it would have counted as progress at every step, so a stalled transfer would never have timed out. Reading found it, and there are now two ways.

## The phases

`Recovery::Phase` is worked out anew in each step. A stored state with transitions was the alternative, but any link that falls can take the controller back from any phase, so nearly every pair would have needed one.
The phase replaces two flags, and `force-recovery` and the status go by it.

## The ports

`Links`, `Store` and `IdHistory` moved to `src/ports`, and `SourceRate` to `src/base`. `log` and `net` now link nothing of the protocol.
`Store` still has the acceptor's methods beside the entries'. They were not split, since both are ordered by one sequence of writes, and the backfill and the gaps read staged entries too.
