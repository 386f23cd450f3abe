# A controller's stamps made every node rebuild its index, and a slow liar held up a reimaged node's state

**How it showed.** A controller changed its stamp's topics in each empty entry, and the other controllers' latency rose from 1 ms to over 500.
Apart from that, a neighbour that sent each page of rows just within the timeout could keep `get` refused for as long as its answer lasted.

**Found by** an independent tester, and the second by a reviewer.

**Cause.** A change of topics went through the whole table. A node asked one neighbour for rows at a time.

**Fix.** Only the rows that are dropped are visited, and all neighbours are asked at once. See [work budgets](../work-budgets.md).

**Cost.** A node that fetches a table holds a copy of the lacking rows for each neighbour.

**Test.** `Cost.OfAnEntryThatChangesTheTopicsDoesNotGrowWithTheTable` and `Courier.ANeighbourThatTricklesItsPagesDelaysNothing` in `tests/state`.
