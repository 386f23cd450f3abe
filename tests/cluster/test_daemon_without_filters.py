"""`apply --key` beside a daemon that knows no key filters. A relay stands in for release 0.3.0."""

import contextlib
import select
import socket
import unittest

from harness import PATIENCE_S
from raw_client import frame, string
from relay import Relay
from test_orders import OrdersTest, order

KEY = "a key that no other request has"
GOODBYE = 7
REASON = (b"that is not version 1 of the toruscast client protocol; use the toruscast command or the "
          b"client library of this release")


class RefusesFilters(Relay):
    def carry(self, client, node):
        with socket.socket(socket.AF_UNIX) as daemon, contextlib.suppress(OSError):
            daemon.connect(str(node.socket))
            while data := (ready := select.select([daemon, client], [], [])[0][0]).recv(1 << 16):
                if ready is client and KEY.encode() in data:
                    client.sendall(frame(GOODBYE, string(REASON)))
                    return
                (client if ready is daemon else daemon).sendall(data)


class OldDaemon(OrdersTest):
    def test_apply_says_so_and_exits(self):
        relay = RefusesFilters(self, self.node)
        self.send(order("other"), order(KEY))
        with open(self.said, "ab") as said:
            apply = self.spawn("apply", "--socket", relay.socket, *self.arguments("--key", KEY), stderr=said)
        self.assertEqual(apply.wait(PATIENCE_S), 1)
        self.assertIn("the daemon is too old", self.said.read_text())
        self.assertEqual(self.apply("--key", KEY, "--count", 1).returncode, 0)
        self.assertEqual(self.handed(), [KEY])


if __name__ == "__main__":
    unittest.main()
