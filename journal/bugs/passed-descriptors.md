# A local reader could freeze the daemon with a passed descriptor

**How it showed.** A user who could only read passed a TCP socket with unsent data and `SO_LINGER` over the client socket. The daemon's links fell, and
SIGTERM did nothing.

**Found by** an independent tester.

**Cause.** The thread that drops the last reference to a socket does its lingering. The loop's thread dropped passed descriptors in four places: in a read, in the
discarding of an out-of-band byte, in closing a client with unread bytes, and in closing the listener with connections that it had not accepted.

**Fix.** Where the kernel has `SO_PASSRIGHTS` (6.16), descriptors are refused. Debian 12's lacks it, so the daemon also peeks before each read, and hangs up
on a client whose next bytes carry descriptors. Out-of-band bytes are kept in line. Before a socket is closed it is shut down and emptied, and one that
holds descriptors is closed on another thread, where a signal cuts the lingering short. The listener is left to the process's exit, which does not linger.
Receiving the descriptors and closing them elsewhere would not do: the kernel drops those for which the process has no room.

**Cost.** Two system calls and two copies for each read from a client, and up to 64 short-lived threads.

**Test.** `tests/cluster/test_passed_descriptors.py` has a case for each place, with `SO_PASSRIGHTS` taken away by a preloaded library. It has not been run on a real Linux 6.1.

**Closes that no signal ends.** A `splice` to a full socket keeps its pipe locked, and a close waits for that lock. With 64 such descriptors a reader held every closing thread. Its further
connections then waited to be closed, until they had taken all the places for clients. Each such connection costs something that cannot be had back, so the fix has two parts: stop them coming, and make those that have come cheap.

- Once 32 threads are held, the users whose sockets have to wait are barred from the socket by its access list, until every close has ended.
- A thread sends all the waiting sockets into one new socket, and closes that. The other 32 threads are spent only on half of all the places or more, for which idle clients are evicted.

With the default of 1,024 places, that is more than the 4,096 connections that can be queued before the bar. In one run by hand, a new client was answered at once behind 4,000. Our first form evicted a client whenever any socket waited for a moment, which an existing test caught.
`test_closes_that_no_signal_interrupts_keep_no_new_client_out` and `test_their_user_may_not_connect_until_they_have_ended` show the two parts.

**Still open, on kernels before 6.16.** The daemon's exit waits for the held threads, until the reader's process ends. And new clients can still be kept out by a reader that cannot be barred: it has many user ids, or is root or the daemon's own user,
or the socket's filesystem has no access lists, or the socket has a list of its own. A low limit on open files leaves too few places for the queue. `test_nor_do_any_number_of_them_from_a_user_who_cannot_be_barred` is expected to fail.

**It no longer keeps the operator out.** Once the places and the threads are taken, the daemon also listens at `operator.client.sock`, which only root and its own user may open, with eight places of its own.
The operator's commands, such as `config push` and `status`, try that socket first. It does not exist until then, so a healthy node has one socket and one queue of callers. An operator who has only a grant must use `sudo` meanwhile.
`test_closes_that_no_signal_interrupts_keep_no_operator_out` shows that.

More threads only raise the reader's price, and could leave none for the log. Sending the connections back fails once the reader has hung up. What closes the rest is the kernel's refusal from 6.16 on, or `socket_mode` and the socket's group.
