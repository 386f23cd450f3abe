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

**Still open, on kernels before 6.16.** A reader can keep *new* clients out, and delay the process's exit. It cannot hold up the links or the clients that are connected.
A `splice` to a full socket keeps its pipe locked, and no signal ends a close that waits for that lock. With 64 such descriptors the reader holds every closing thread. Its further
connections then wait to be closed, until they have taken all the places for clients. It ends when the reader's process does. `test_closes_that_no_signal_interrupts_keep_no_new_client_out` shows it, and is expected to fail.

**It no longer keeps the operator out.** Once the places are taken, the daemon also listens at `operator.client.sock`, which only root and its own user may open, with eight places of its own.
The operator's commands, such as `config push` and `status`, try that socket first. It does not exist until then, so a healthy node has one socket and one queue of callers. An operator who has only a grant must use `sudo` meanwhile.
`test_closes_that_no_signal_interrupts_keep_no_operator_out` shows that.

For all other clients, these ways out were considered, and none was built. A caller's user is known only once it has been accepted, and by then the connection may hold descriptors. So each connection of such a reader costs either a descriptor, for as long as it stays
open, or a thread. More threads only raise the reader's price, and could leave none for the log. Parking the connections in a socket of the daemon's own meets the kernel's limit on descriptors in flight.
Sending them back fails once the reader has hung up. What works is the kernel's refusal from 6.16 on, or `socket_mode` and the socket's group, which decide who may connect at all.
