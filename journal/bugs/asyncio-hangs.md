# An asyncio program hung in three ways

**How it showed.** A program that published while it shut down never got its answer. Forty calls of `aio.applied` stopped every `get`, a subscriber's next large value and the program's own name look-ups.
A cancelled `publish_large` went on, kept the program from exiting, and later replaced a newer table.

**Found by** a model that had not written the code, from public reports on other asyncio clients.

**Cause.** The client relied on two things that belong to the program. Its answers were read by a task, which `asyncio.run` cancels with all others. Its blocking calls ran in the loop's default pool, which is small, shared, and cannot be cancelled.

**Fix.** The publisher reads its answers in an `asyncio.Protocol`, which no cancel reaches. Each blocking call has a thread of its own, and a cancel shuts down the connections that the call has opened.
Reads, uploads and waits for results have separate limits. The end of `async with` waits for uploads, or ends them after an exception.

**Cost.** Each such call starts a thread, so 1,000 calls of `aio.status` took 0.63 to 0.67 s in place of 0.41 to 0.45 s. 20,000 concurrent publishes took 0.40 to 0.53 s in place of 0.47 to 0.63 s. Beyond 128 calls of `applied`, which is half of what a controller takes, further ones wait for their turn or their timeout, and then take up to a second to ask the nodes. A first version gave that question no time, and a tester got `no-answer` for an order that had long succeeded. A call that got its turn just before its timeout did the same, and now has that second too.

**Test.** `tests/cluster/test_asyncio_hangs.py`. All three cases fail on 0.4.0.
