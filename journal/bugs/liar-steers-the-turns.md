# One liar kept a controller `recovering` for minutes, by steering the length of the turns in a transfer

**How it showed.** A controller crashed with unacknowledged entries at an honest neighbour and at a liar, and a third neighbour restarted. Nothing was lost, but there were two ways to stall it.
The liar named the true entries one at a time, and an honest transfer that needed 3.5 s never finished. Or it withheld its entries while the honest holder was paused, and then trickled them for 117 s after that one was back.

**Found by** an independent tester, who attacked [the limit on a turn](liar-trickles-its-turn.md). That limit had caused the first of the two.

**Cause.** What a turn had fetched was thrown away at its end, so turns had to grow. All peers shared their length. The liar reset it with each transfer that it finished, and doubled it with each that it let fail.

**Fix.** A turn lasts 2 s while another lock waits, and never longer. The acceptor keeps the digests of the chain that it has checked, for each peer, and goes on from there in that peer's next turn if the peer still names the same lock.
Once the chain meets its log, it fetches the entries again that it has let go, and stages each as it comes. A turn now also counts if it succeeds, or the liar could have one after another.
So no peer's turn changes the progress of another, or the length of any turn.

What may be inherited, the checks on each entry, and the ranking of the peers are unchanged. A chain is still staged from the bottom, and only once all of it has been checked.
Staging may now stop part of the way, as it already could for a full disk queue or a crash. That leaves a lock that the peer could have named itself, and the acceptor still abstains until it covers whole chains.

We did not keep the entries themselves, or fetch from all peers side by side. Five rival chains would take 22.5 MiB, for which [the sum](../../docs/design/memory.md) has no room.

**Cost.** The entries of a turn that was cut short are fetched twice. The first attack now ends after 9.8 s, against 6.7 s before turns were limited, and the second after 0.35 s. The digests take 0.1 MiB for each neighbouring controller.

**Test.** `LiarThatSteersTheTurns` in `tests/sim/catch_up_test.cc`.
