# One controller uses only half of a slow link, and that link's queue is twice its least window

This is **open**. It costs time on links of about 2 MB/s, and never a right answer.

**How it showed.** In the simulator, one source that offers 2.5 MB/s to nodes that may each receive 2 MB/s gets 52% of that rate. And when a link slows to 2 MB/s, a frame waits up to 31 ms in its queue, where the least window takes 16 ms.

**Found by** the tests of [the first version of flow control](flow-control.md). They were loosened for the second: from three quarters of the rate to half, and to a queue of two least windows. Neither test existed at a9480c5.

**Cause.** For the rate it is not established. The link takes its own queue for a longer path, because even the least window fills it.

**Fix.** None. [That page](flow-control.md#the-second-version) lists what was tried. A smaller least window would shorten the queue, but it cost goodput.

**Cost.** The publisher is held back sooner than the links require.

**Test.** `KnownIssueOfSlowLinks` in `tests/sim/pull_test.cc` and `KnownIssueOfASlowLink` in `tests/broadcast/link_credit_test.cc` have the stricter limits, and are expected to fail. The looser ones stay, so that it gets no worse.
