"""A reader passes the daemon a socket that takes a day to close, at every point where it could be dropped."""

import array
import contextlib
import errno
import fcntl
import os
import resource
import signal
import socket
import struct
import subprocess
import sys
import termios
import unittest
from pathlib import Path

import raw_client as raw
from faults import configure
from harness import BIN, PATIENCE_S, ClusterTest, known_issue, wait_until
from raw_client import RawClient

MAX_CLIENTS = 16  # under a limit of 128 open files
MORE_THAN_THE_THREADS_TAKE = 1100  # connections, since each of 64 takes no more than MAX_CLIENTS
USER = 61201  # it needs no account


def has_stopped(thread: Path) -> bool:
    """One that hangs in a close never takes the signal, and does nothing either."""
    try:
        status = (thread / "status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return True
    return "State:\tT" in status or ("State:\tD" in status and f"Tgid:\t{thread.name}\n" not in status)


def times_asleep(process: subprocess.Popen[bytes]) -> int:
    return int(Path(f"/proc/{process.pid}/status").read_text().partition("\nvoluntary_ctxt_switches:")[2].split()[0])


class PassedDescriptors(ClusterTest):
    SHAPE = "3"
    CONTROLLERS = (0,)

    def setUp(self):
        super().setUp()
        # The limit on open files also bounds the descriptors that a user has in flight.
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        self.node = self.nodes[0]
        self.splicers: dict[subprocess.Popen[bytes], int] = {}  # Each had slept so often when it took its pipe.
        self.node.stop()
        self.start_on_an_old_kernel()
        self.never_reads = self.enterContext(socket.create_server(("127.0.0.1", 0), backlog=256))
        self.never_reads.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)

    def start_on_an_old_kernel(self) -> None:
        self.node.start(env=os.environ | {"LD_PRELOAD": BIN / "libold_kernel.so"},
                        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128)))
        self.node.wait_ready()

    def threads(self):
        return list(Path(f"/proc/{self.node.pid()}/task").iterdir())

    @contextlib.contextmanager
    def paused(self):
        """So that the daemon, and not the test, is left with the last reference."""
        self.node.send_signal(signal.SIGSTOP)
        wait_until(lambda: all(map(has_stopped, self.threads())), "the daemon has stopped")
        try:
            yield
        finally:
            self.node.send_signal(signal.SIGCONT)

    def pass_lingering_socket(self, client, flags=0):
        with socket.create_connection(self.never_reads.getsockname()) as lingering:
            lingering.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
            with contextlib.suppress(BlockingIOError):
                while True:
                    lingering.send(bytes(65536), socket.MSG_DONTWAIT)
            rights = socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", [lingering.fileno()])
            client.socket.sendmsg([b"\0"], [rights], flags)
            lingering.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 86400))

    def client_that_is_no_longer_read(self):
        client = self.enterContext(RawClient(self.node))
        client.send(raw.frame(raw.STATUS) * 4000)
        client.expect(raw.REPORT)
        return client

    def assert_goes_on_and_stops(self):
        self.assertEqual(self.node.publish(b"")["seq"], 1)
        self.node.send_signal(signal.SIGTERM)
        self.assertEqual(self.node.by_hand.wait(PATIENCE_S), 0)

    def test_with_bytes_that_are_read_by_more_clients_than_there_are_places_and_threads(self):
        with self.paused():
            for _ in range(100):
                self.pass_lingering_socket(self.enterContext(RawClient(self.node)))
        self.node.status()
        wait_until(lambda: len(self.threads()) < 10, "the threads that close sockets have ended")
        self.assert_goes_on_and_stops()

    def test_with_a_byte_that_is_out_of_band(self):
        client = self.enterContext(RawClient(self.node))
        with self.paused(), contextlib.suppress(OSError):  # not every kernel has them
            self.pass_lingering_socket(client, socket.MSG_OOB)
            client.send(raw.frame(raw.STATUS))
        self.assert_goes_on_and_stops()

    def test_unread_when_the_client_hangs_up(self):
        with self.client_that_is_no_longer_read() as client, self.paused():
            self.pass_lingering_socket(client)
        self.assert_goes_on_and_stops()

    def test_unread_when_the_client_is_evicted(self):
        client = self.client_that_is_no_longer_read()

        def is_full():
            """Until then it waits for the node, and so is not the first to be evicted."""
            before = fcntl.ioctl(client.socket, termios.FIONREAD, bytes(4))
            for _ in range(2):
                self.node.status()
            return fcntl.ioctl(client.socket, termios.FIONREAD, bytes(4)) == before

        wait_until(is_full, "it is no longer answered")
        with self.paused():
            self.pass_lingering_socket(client)
        for _ in range(2 * MAX_CLIENTS):
            self.client_that_is_no_longer_read()
        self.assertRaises(BrokenPipeError, client.send, b"\0")
        self.assert_goes_on_and_stops()

    def test_unread_when_the_daemon_stops(self):
        client = self.client_that_is_no_longer_read()
        with self.paused():
            self.pass_lingering_socket(client)
        self.assert_goes_on_and_stops()

    def test_on_connections_that_are_never_accepted(self):
        with self.paused():
            for _ in range(100):
                self.pass_lingering_socket(self.enterContext(RawClient(self.node)))
            self.node.send_signal(signal.SIGTERM)
        self.assertEqual(self.node.by_hand.wait(PATIENCE_S), 0)

    def pipe_ends_that_cannot_be_closed(self, count):
        """A splice to a full socket keeps its pipe locked, and no signal ends a close that waits for that."""
        read_end, write_end = os.pipe()
        ends = [os.open(f"/proc/self/fd/{write_end}", os.O_WRONLY) for _ in range(count)]
        os.write(write_end, b"x")
        os.close(write_end)
        full, unread = socket.socketpair()
        with contextlib.suppress(BlockingIOError):
            while True:
                full.send(bytes(65536), socket.MSG_DONTWAIT)
        with full:
            splicer = subprocess.Popen([sys.executable, "-c", "import os; print(flush=True); os.splice(0, 2, 1)"],
                                       stdin=read_end, stdout=subprocess.PIPE, stderr=full)
        os.close(read_end)
        self.enterContext(unread)
        self.enterContext(splicer)
        self.addCleanup(splicer.kill)
        splicer.stdout.readline()
        wait_until(lambda: "State:\tS" in Path(f"/proc/{splicer.pid}/status").read_text(), "it holds the pipe")
        self.splicers[splicer] = times_asleep(splicer)
        return ends

    def connect_as(self, user: int) -> socket.socket:
        client = socket.socket(socket.AF_UNIX)
        os.seteuid(user)
        try:
            client.connect(str(self.node.socket))
        except OSError:
            client.close()
            raise
        finally:
            os.seteuid(os.getuid())
        return client

    def may_connect(self, user: int) -> bool:
        with contextlib.suppress(PermissionError), self.connect_as(user):
            return True
        return False

    def pass_what_cannot_be_closed(self, count: int = 100, user: int = os.getuid()) -> None:
        for _ in range(count // 100):
            with self.paused():
                if not self.may_connect(user):
                    return
                for end in self.pipe_ends_that_cannot_be_closed(100):
                    with self.connect_as(user) as client:
                        client.sendmsg([b"\0"], [(socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", [end]))])
                    os.close(end)

    def ask_as_a_plain_client(self) -> None:
        # No operator's socket is beside this link, so the command comes in as any other client does.
        (self.dir / "link.sock").symlink_to(self.node.socket)
        self.node.socket = self.dir / "link.sock"
        self.node.status()

    def test_closes_that_no_signal_interrupts_keep_no_operator_out(self):
        self.pass_what_cannot_be_closed(MORE_THAN_THE_THREADS_TAKE)
        operators = self.node.folder / "operator.client.sock"
        wait_until(lambda: self.node.try_command("status").returncode == 0, "the operator is answered")
        self.assertEqual(operators.stat().st_mode & 0o777, 0o600)
        for _ in range(MAX_CLIENTS):
            self.node.command("last-entry", "--source", 0)

    def test_closes_that_no_signal_interrupts_keep_no_new_client_out(self):
        self.pass_what_cannot_be_closed()
        self.ask_as_a_plain_client()

    @unittest.skipUnless(os.getuid() == 0, "it acts as other users")
    def test_their_user_may_not_connect_until_they_have_ended(self) -> None:
        self.node.stop()
        configure(self.node, socket_mode=0o666)
        self.start_on_an_old_kernel()
        for folder in (self.dir, self.dir / "nodes", self.node.folder):
            folder.chmod(0o755)
        try:
            os.removexattr(self.node.socket, "system.posix_acl_access")
        except OSError as error:
            if error.errno == errno.EOPNOTSUPP:
                self.skipTest("the filesystem has no access lists")
        self.pass_what_cannot_be_closed(MORE_THAN_THE_THREADS_TAKE, USER)
        wait_until(lambda: not self.may_connect(USER), "it is barred")
        self.assertTrue(self.may_connect(USER + 1))
        for splicer in self.splicers:
            splicer.kill()
        wait_until(lambda: self.may_connect(USER), "it may connect again")
        self.assertEqual(self.node.socket.stat().st_mode & 0o777, 0o666)

    @known_issue("no answer from")
    def test_nor_do_any_number_of_them_from_a_user_who_cannot_be_barred(self) -> None:
        self.pass_what_cannot_be_closed(MORE_THAN_THE_THREADS_TAKE)
        self.ask_as_a_plain_client()
        if any(times_asleep(splicer) > before for splicer, before in self.splicers.items()):
            self.skipTest("a tracer or a freezer has interrupted a splice, which lets the closes end")


if __name__ == "__main__":
    unittest.main()
