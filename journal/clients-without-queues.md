# Clients without queues

A subscriber that stops reading, or a publisher faster than the cluster, must cost neither unbounded
memory nor a message. The options below were weighed on paper; only the chosen one was built.

**Subscribers.** A queue for each must in the end drop messages or drop the subscriber. The log
already is that queue, so a subscription is a cursor for each source, and a subscriber that keeps up
is served from the log's cache. In `tests/cluster/test_clients.py` one sleeps through 125 MiB and
then gets all of it, while no node passes 64 MiB.

**Publishers.** A request that cannot be taken stays in the connection's input, and nothing behind
it is read. The same rule keeps answers in order: a refusal waits until the publishes before it are
acknowledged. That costs a pipeline one commit for each bad message, and saves a queue of reasons.

Plain turn-taking is not fair here. The controller's room is counted in bytes, so small messages
could take each byte as it came free, and a large one would never fit. The first publish that finds
the controller busy therefore goes first next time, and none may pass it.

**"Refused" is a promise.** A recovering controller does not yet know which ids it has sent. So it
answers "unknown" to a publish with an id, and "refused" only to one without.

## The config parser could be crashed

toml++ 3.3 asserts on malformed input, so its assertions are off. A test with 20,000 mangled files
then passed, which was misleading: libFuzzer with UBSan reached `__builtin_unreachable()` 55 times in
25 s, all in the library's test for white space, which a letter such as `å` outside quotes is enough
to reach. Refusing all but ASCII would have cured it, at the cost of comments and paths in other
languages. `src/config/toml.h` corrects that one function instead. After that, 1.97 million inputs in
41 s found nothing.

**A publisher that waits is not stalled.** When the clients' memory ran out, the node dropped the one that had been silent for longest. That could be a publisher that was only waiting for its
acknowledgement. With the budget halved to 4 MiB, a test met this by chance. A client that has sent half a request, or does not read, now goes first.
