# A controller's own large value stops it on a small disk

**Found by** an independent test of large values.

**How it showed.** A controller with a disk of 128 MiB sent an order of 50 MiB at 2 MiB a second, while another controller's state grew to 70 MiB. Nothing was faulty.
The publish had no answer after two minutes, though all nine nodes had the bytes. The controller delivered no more of the state, and said that its disk was behind. It showed in 3 of 3 runs, and ending the publisher cleared it.
Release 0.2.0 acknowledges that order in 27 s, so the bug came with a fix.

**Cause,** by reading. On a nearly full disk [the state waits for an offered value](dead-controllers-offer.md), and the log takes no entry meanwhile. The controller needs its log to send the message that would end the offer.
Its own offer is held by the publish, so it neither lapses nor gives way.

**Fix.** When the log is short of room and no history can give way, a value whose message has not gone out gives way on its own controller, as an unfinished one does anywhere. The publish is refused, so nobody counts on that value.
Letting the message pass the cap on the log was rejected on paper: the value would then be young for 20 s more, on a disk that has no room for the state.
The fix that causes it stays: without it, such disks filled until their daemons stopped and could not start.

**Test.** tests/cluster/test_value_own_offer.py, and `LapsedOffer.IsNotAwaitedByItsOwnControllerWhoseLogLacksRoom`.
