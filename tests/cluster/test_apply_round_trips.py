"""A busy daemon answers once in a turn, so `apply` must not ask about one controller after the other."""

import contextlib
import select
import socket
import struct
import unittest

from harness import message_line, wait_until
from relay import LIST_KEYS, Relay
from test_orders import HANDLER, OrdersTest


class RelayThatCountsListings(Relay):
    def __init__(self, test, node):
        self.listings = []  # for each connection, how many it had asked for before its first answer
        super().__init__(test, node)

    def carry(self, client, node):
        asked, is_answered = b"", False
        with socket.socket(socket.AF_UNIX) as daemon, contextlib.suppress(OSError):
            daemon.connect(str(node.socket))
            while data := (ready := select.select([daemon, client], [], [])[0][0]).recv(1 << 16):
                if ready is client:
                    asked += data
                elif not is_answered:
                    is_answered = True
                    self.count(asked.removeprefix(b"TCC1"))
                (client if ready is daemon else daemon).sendall(data)

    def count(self, frames):
        count = 0
        while frames[4:5] == bytes([LIST_KEYS]):
            count += 1
            frames = frames[4 + struct.unpack_from("<I", frames)[0]:]
        if count:
            self.listings.append(count)


class RoundTrips(OrdersTest):
    CONTROLLERS = tuple(range(8))

    def test_it_asks_about_all_controllers_and_all_rivals_of_a_value_at_once(self):
        for source in self.CONTROLLERS:
            seq = self.nodes[source].publish_lines([message_line(b":", "routes", f"of {source}")])[0]["seq"]
            self.node.wait_delivered(source, seq)
        self.node.wait_ready()
        relay = RelayThatCountsListings(self, self.node)
        self.spawn("apply", "--socket", relay.socket, "--topic", "routes", "--cursor", self.cursor,
                   "--", "sh", "-c", HANDLER, "sh", self.notes)
        wait_until(lambda: len(self.handed()) == len(self.CONTROLLERS), "it has every value")
        wait_until(lambda: len(self.CONTROLLERS) in relay.listings, "it has asked about all at once")

        def has_asked_about_all_rivals():
            self.nodes[0].publish(b":", topic="routes", key="of 0")
            return len(self.CONTROLLERS) - 1 in relay.listings

        wait_until(has_asked_about_all_rivals, "it has asked about all rivals at once")


if __name__ == "__main__":
    unittest.main()
