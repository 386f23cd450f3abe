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

## How clients share the daemon, in full

**Publishers.**

When [the cluster is slower](../docs/design/back-pressure.md) than a publisher, the daemon stops reading, and the client's send blocks.
It is not disconnected. Connections that wait share the controller equally by bytes, in the order of
[weighted fair queueing](../src/daemon/fair_queue.h), so a small order on a connection of its own passes the large
messages that are waiting. It does not pass those that the controller has already admitted, which are at most 4 MiB. While the controller has no majority of its neighbours,
answers wait until it has. The daemon also stops reading from a client that has too many
answers to read, so a client that pipelines must read while it writes.

A client that would rather be refused sends LimitWait first. A publish that has been first in its connection for that long is then
tried once more, out of turn, and Refused if the controller still has no room, for whatever reason. One that has an id gets Unknown instead, since an earlier try may still be waiting in another connection. If there is no memory to read it in, it is Refused unread, or Unknown if it may have an id. Those that are pipelined behind it do not wait again
until one has been admitted. With 0 even a moment's lack of room refuses, so allow some tens of milliseconds. The limit is on admission
only: a message that was admitted waits for its acknowledgement as usual, and answers still come in order.

**Subscribers.**

A subscriber that reads at once is sent each commit in the turn of the daemon's loop that follows it. In each turn,
subscribers together are sent at most 1 MiB, plus four times what the node has just delivered, so that they cannot take
the loop from the links. So four can follow any load with its data, and hundreds can follow a load that leaves the node
time to spare. A message that is filtered out, or sent without its data, counts for about 100 bytes, and one that has to be read from the disk
counts twice. When they want more, those that were up to date within the last second go first: those without data, and then the others by the age of
their connections. The rest, such as readers of old history, get what is left, and also a little in rotation in every turn. A user whose subscribers have had less than an equal share
of a turn gets the rest of that share on top, which at most doubles the turn. So one user's crowd cannot starve another user. The loop asks the disk ahead for
what they need, and goes on relaying until it has come.

The daemon widens the socket of a subscriber that keeps emptying it, to 4 MiB if `net.core.wmem_max` is at least 2097152.
Under a lower limit, such as Debian 12's default, a large commit does not fit. The daemon then pauses for a live subscriber to read it, for at most
2 ms for each megabyte that was delivered, and takes that time out of the subscribers' share. Raise the limit to spare the node these pauses.

**Connections.** A node keeps 1,024. It sets 112 descriptors aside for its own links and files, and raises its limit on open
files to 1,136 if it may. Under a lower limit it keeps fewer clients and says so, and under 128 it does not start.

A newcomer is never turned away, so no crowd keeps `toruscast check` or `publish` out. When all connections are in use, the
daemon says Goodbye to another client. It chooses the kind first:

1. a connection that neither publishes nor subscribes, if those have more than an eighth of the connections;
2. otherwise a subscriber, if those have more than an eighth. It can resume with `after`;
3. otherwise a publisher, which can happen only while more than 768 are connected.

Of that kind it takes the user with the most connections, that user's process with the most, and there the connection that has been idle for
longest. One that waits for the node goes last. A publish of it that had not been admitted is Refused before the Goodbye, or Unknown if it may have an id, since it may then be a retry.

**Memory.** A request stays in its socket until its turn comes, and a reply is made only when the socket has room for it. So
neither a publisher that is blocked nor a subscriber that does not read holds a buffer. Requests of over 512 bytes that are being read share 1.5 MiB,
along with lists of topics and of unanswered publishes that take more than 512 bytes. Clients that have never published can take only half of that
with requests that are unfinished, and publishers five eighths. A request that has arrived whole may take three quarters, and a whole publish all of it. While a request waits for this memory, a client that holds some of it and has been
stalled for a second is disconnected. Stalled means that it does not finish its request, does not read its answers, or is an idle subscriber with such a list. If those lists then take more than a quarter, subscribers that have one are disconnected too, idle or not, beginning with the user who has most. Values that a Get has found, and that wait for the disk, are kept only within three quarters.

**Descriptors.** A client may not pass any (`SCM_RIGHTS`), since closing one can block for as long as its sender likes. From Linux 6.16 on, the
send fails. On older kernels the daemon hangs up, and closes that connection on another thread. There a reader [can still keep new clients out](bugs/passed-descriptors.md).

**Time.** Requests other than Publish are taken from the clients in rotation, for about half a millisecond in each turn.
