"""`apply --key` beside a daemon that knows no key filters. A relay stands in for release 0.3.0."""

import contextlib
import select
import socket
import unittest

from harness import known_issue, wait_until
from relay import Relay
from test_orders import OrdersTest, order

KEY = "a key that no other request has"


class RefusesFilters(Relay):
    refusals = 0

    def carry(self, client, node):
        with socket.socket(socket.AF_UNIX) as daemon, contextlib.suppress(OSError):
            daemon.connect(str(node.socket))
            while data := (ready := select.select([daemon, client], [], [])[0][0]).recv(1 << 16):
                if ready is client and KEY.encode() in data:
                    self.refusals += 1
                    return
                (client if ready is daemon else daemon).sendall(data)


class KnownIssueOfAnOldDaemon(OrdersTest):
    @known_issue("it only reconnects")
    def test_apply_filters_by_itself(self):
        relay = RefusesFilters(self, self.node)
        self.send(order("other"), order(KEY))
        with open(self.said, "ab") as said:
            self.spawn("apply", "--socket", relay.socket, *self.arguments("--key", KEY), stderr=said)
        wait_until(lambda: self.handed() or relay.refusals >= 40, "it has run the order, or has kept trying")
        self.assertEqual(self.handed(), [KEY], "it only reconnects")


if __name__ == "__main__":
    unittest.main()
