"""A publish is answered while the sentinels slowly catch up after an outage."""

import contextlib
import os
import select
import signal
import socket
import socketserver
import threading
import time
import unittest

from faults import FaultTest, read_config, start, stop, stream, wait_status, write_config
from harness import message_line

BYTES_PER_S = 150_000


class SlowCable(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, address):
        super().__init__(("127.0.0.1", 0), None)
        host, port = address.rsplit(":", 1)
        self.target = (host, int(port))

    def finish_request(self, near, _):
        with contextlib.suppress(OSError), socket.create_connection(self.target) as far:
            while True:
                for end in select.select([near, far], [], [])[0]:
                    if not (data := end.recv(4096)):
                        return
                    (far if end is near else near).sendall(data)
                    time.sleep(len(data) / BYTES_PER_S)


class SentinelsFarBehind(FaultTest):
    CONTROLLERS = (0,)

    def slow_the_cables_around(self, plane):
        is_inside = {read_config(node)["listen"]: node in plane for node in self.nodes}
        for node in self.nodes:
            config = read_config(node)
            for neighbour in config["neighbour"]:
                if is_inside[neighbour["address"]] != (node in plane):
                    cable = self.enterContext(SlowCable(neighbour["address"]))
                    threading.Thread(target=cable.serve_forever, args=(0.05,), daemon=True).start()
                    self.addCleanup(cable.shutdown)
                    neighbour["address"] = "%s:%d" % cable.server_address
            write_config(node, config)

    def test_an_order_is_unknown_and_does_not_wait_until_they_have_caught_up(self):
        controller, plane, rest = self.nodes[0], self.nodes[:9], self.nodes[9:]
        stop(self.nodes, signal.SIGTERM)
        self.slow_the_cables_around(plane)
        start(self.nodes)
        controller.wait_ready()
        stop(rest)
        controller.publish_lines((message_line(os.urandom(60_000)) for _ in range(800)), "--wait", "early")
        start(rest)
        wait_status(controller, lambda status: stream(status)["settled"] > 0, "they have begun to catch up")
        self.assert_fails(controller.try_command("publish", "--topic", "launch"), "is sent, but is not settled")


if __name__ == "__main__":
    unittest.main()
