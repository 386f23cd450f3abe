# The sentinels' statements starved slow links

**Found by** the simulator's tests of slow nodes, once every order waited to settle. It was never released for orders.

**How it showed.** A slow block delivered 310 kB where its test asks for 18 MB. Links of 2 MB/s carried 41% of their rate. A slow node fell 14 MB behind its controller, with logs of 6 MiB, and did not catch up.

**Cause.** After an entry that somebody waits for, each sentinel speaks up to 50 times a second, and every node got all of that. A node that had not seen the entry settle within 60 ms also asked all six neighbours. So the slowest nodes took the most statements.

**Fix.** Only its controller waits for an order. A statement for orders alone is now *interim*, and goes only to neighbours that ask for those. A controller asks while it waits, and a node that is asked in turn asks the one neighbour that feeds it. Once a second each sentinel still makes a statement for everybody, so freshness is as before.

A statement has no room for a new field, and a relay could falsify a mark outside the signature. So the statement's number tells the two kinds apart. Release 0.2.0 needs only that numbers rise, and its subscriptions count as asking for everything.

**Cost.** Other nodes learn up to a second later that an order has settled, as in 0.2.0. Liars on all of a controller's paths to six sentinels can hold its answers for up to a second.

**What remains.** Statements for state still go to every node, since `get` waits for them. Beside 100 state messages a second, a simulated node with 500 kB/s delivered 12% of that. This is known issue 46, and `KnownIssueOfStateOnSlowLinks` is expected to fail. A node that lags now [asks all its neighbours only for a sentinel that has yet to state the entry](../lateness-causes-no-work.md), which gives 36%.

**A second attempt** is in [a patch](statements-starved-slow-links.patch), which needs no new format. Beside that rule, a node whose log is two statements behind a sentinel takes no more of them for up to half a second, unless a neighbour wants them.
That gave 34% over the test's four seconds, and about 60% in the last two, but the test asks for 50% over all four. In the first 1.4 s the pause never began, since it was timed from a statement's date, and all came late from a queue.
The patch now also times it from the arrival. That last change has not been compiled, and no other test has been run with the patch.

**Test.** `SlowNode`, `SlowBlock`, `Overload` and `FullLinks` in `tests/sim` now run with the default answer. `tests/quorum/settling_orders_test.cc` counts the signature checks.
