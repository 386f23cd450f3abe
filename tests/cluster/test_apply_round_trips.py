"""A busy daemon answers once in a turn, so `apply` must not ask one question after the other."""

import contextlib
import select
import socket
import struct
import threading
import time
import unittest

from harness import message_line, wait_until
from relay import GET_SLOT, LIST_KEYS, UP_TO_THE_TYPE, Relay
from test_orders import HANDLER, OrdersTest, order
from test_values_before_orders import value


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


class LateRelay(Relay):
    """It holds up each connection for `delay_s`, and those that ask for a value until `gives_values` is set."""

    def __init__(self, test, node):
        self.delay_s, self.types, self.answered_types = 0, [], []
        self.gives_values = threading.Event()
        self.gives_values.set()
        super().__init__(test, node)
        test.addCleanup(self.gives_values.set)

    def carry(self, client, node):
        with socket.socket(socket.AF_UNIX) as daemon, contextlib.suppress(OSError, IndexError):
            start = client.recv(UP_TO_THE_TYPE, socket.MSG_WAITALL)
            self.types.append(kind := start[-1])
            time.sleep(self.delay_s)
            daemon.connect(str(node.socket))
            daemon.sendall(start)
            while data := (ready := select.select([daemon, client], [], [])[0][0]).recv(1 << 16):
                if ready is daemon and kind == GET_SLOT:
                    self.answered_types.append(kind)
                    self.gives_values.wait()
                (client if ready is daemon else daemon).sendall(data)


class RoundTrips(OrdersTest):
    CONTROLLERS = tuple(range(8))

    def start_behind(self, relay):
        self.spawn("apply", "--socket", relay.socket, "--topic", "routes", *self.arguments())
        self.send(order("first"))
        self.wait_for("first")

    def test_it_does_not_list_the_other_controllers_for_a_key_that_none_of_them_has(self):
        for source in self.CONTROLLERS:
            self.nodes[source].publish(b":", topic="routes", key=f"of {source}")
        relay = RelayThatCountsListings(self, self.node)
        self.start_behind(relay)

        def is_handed_over_without_that():
            runs, listings = self.handed().count("new"), relay.listings.count(len(self.CONTROLLERS) - 1)
            self.send(value("new"))
            wait_until(lambda: self.handed().count("new") > runs, "it has the value")
            return relay.listings.count(len(self.CONTROLLERS) - 1) == listings

        self.assertTrue(any(is_handed_over_without_that() for _ in range(30)))

    def test_the_waits_for_values_overlap_and_one_that_is_replaced_meanwhile_is_not_handed_over(self):
        self.send(*(value(key, b'echo old >>"$1"' if key == "c" else b":") for key in "abc"))
        relay = LateRelay(self, self.node)
        relay.gives_values.clear()
        self.spawn("apply", "--socket", relay.socket, "--topic", "routes", *self.arguments())
        wait_until(lambda: len(relay.answered_types) >= 3, "the node has answered for all three keys")
        self.send(value("c", b'echo new >>"$1"'))
        # Once this has run, `apply` has read the subscription past that value.
        self.nodes[1].publish(b":", "--to", "8", key="job")
        self.wait_for("job")
        relay.gives_values.set()
        self.wait_for("new")
        self.assertEqual(self.handed(), ["job", "a", "b", "c", "new"])

    def test_a_backlog_is_not_run_at_one_order_for_each_round_of_questions(self):
        relay = LateRelay(self, self.node)
        self.start_behind(relay)
        self.send(value("table"))
        self.wait_for("table")
        relay.delay_s, relay.types = 0.4, []
        self.send(*(order(str(number)) for number in range(40)))
        wait_until(lambda: "39" in self.handed() or relay.types.count(LIST_KEYS) > 12, "the backlog is over")
        self.assertEqual(self.handed()[2:], [str(number) for number in range(40)])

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

        self.nodes[1].publish(b":", topic="routes", key="of 0")
        self.nodes[1].command("delete", "routes", "of 0")

        def has_asked_about_all_rivals():
            self.nodes[0].publish(b":", topic="routes", key="of 0")
            return len(self.CONTROLLERS) - 1 in relay.listings

        wait_until(has_asked_about_all_rivals, "it has asked about all rivals at once")


if __name__ == "__main__":
    unittest.main()
