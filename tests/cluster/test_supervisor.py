"""A daemon beside a log collector or a supervisor that does not keep up."""

import contextlib
import os
import signal
import socket
import subprocess
import unittest

from harness import BIN, PATIENCE_S, ClusterTest, wait_until


class BusySupervisor(ClusterTest):
    SHAPE = "3"
    CONTROLLERS = (0,)

    def start_with_full_stderr(self, node):
        reader, writer = os.pipe()
        self.addCleanup(os.close, reader)
        self.addCleanup(os.close, writer)
        os.set_blocking(writer, False)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(writer, b".")
        os.set_blocking(writer, True)
        node.by_hand = subprocess.Popen([BIN / "toruscastd", "--config", node.config], stderr=writer)
        return node.by_hand

    def test_a_node_works_and_stops_while_nobody_reads_its_standard_error(self):
        node = self.nodes[0]
        node.stop()
        daemon = self.start_with_full_stderr(node)
        wait_until(lambda: b'"state":"ready"' in node.try_command("status", "--json").stdout, "it is ready")
        daemon.send_signal(signal.SIGHUP)
        self.nodes[1].wait_delivered(0, node.publish(b"order")["seq"])
        daemon.terminate()
        self.assertEqual(daemon.wait(PATIENCE_S), 0)

    def test_a_start_that_fails_ends_although_nobody_reads_why(self):
        self.assertEqual(self.start_with_full_stderr(self.nodes[1]).wait(PATIENCE_S), 1)  # it is running already

    def test_ready_is_repeated_until_the_supervisor_has_room_for_it(self):
        address = str(self.dir / "notify")
        supervisor = self.enterContext(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        supervisor.bind(address)
        supervisor.settimeout(PATIENCE_S)
        queued, before = 0, -1
        while queued > before:  # each sender has a limit of its own, besides that of the queue
            before = queued
            other = self.enterContext(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK))
            with contextlib.suppress(BlockingIOError):
                while other.sendto(b"STATUS=another service", address):
                    queued += 1

        self.nodes[1].stop()
        self.nodes[1].start(env=os.environ | {"NOTIFY_SOCKET": address, "WATCHDOG_USEC": "200000"})
        news = [supervisor.recv(999).partition(b"\n")[0] for _ in range(queued + 3)]
        self.assertEqual(news[queued:], [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"])


if __name__ == "__main__":
    unittest.main()
