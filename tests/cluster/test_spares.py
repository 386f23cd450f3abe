"""A plane is off, and the nodes behind it live on spare trees."""

import signal
import unittest

from faults import FaultTest, send_signal, start, stop, stream, wipe
from harness import wait_until


class PlaneIsOff(FaultTest):
    """Without the plane z = 1, the own trees of source 0 give nobody in z = 2 a majority."""

    SHAPE = "4x4x4"
    CONTROLLERS = (0, 47)

    def setUp(self):
        super().setUp()
        self.plane = self.nodes[16:32]
        self.publish(3)
        self.assert_delivered()
        send_signal(self.plane, signal.SIGSTOP)
        self.addCleanup(send_signal, self.plane, signal.SIGCONT)

    def publish_until(self, condition, what):
        def step():
            self.publish(1)
            return condition()

        wait_until(step, what)

    def test_clients_go_on_and_the_spares_close_when_it_is_back(self):
        node = self.nodes[37]

        def is_ready_on_spares():
            status = node.status()
            return status["state"] == "ready" and stream(status)["on_spares"]

        self.publish_until(is_ready_on_spares, "it is ready on spares")
        self.publish_until(lambda: b"on spare" in node.command("status"), "status says so in words")
        self.assert_delivered(self.others(self.plane))

        answer = self.nodes[0].publish(b"a new table", topic="routes", key="default")
        self.sent[0].append(b"a new table")
        node.wait_delivered(0, answer["seq"])
        wait_until(lambda: node.try_command("get", "routes", "default").stdout == b"a new table",
                   "get has the new value")

        def nobody_is_on_spares():
            return not any(each["on_spares"] for node in self.nodes
                           for each in node.status()["sources"])

        send_signal(self.plane, signal.SIGCONT)
        self.assert_delivered()
        self.publish_until(nobody_is_on_spares, "the spares have closed")

    def test_a_controller_behind_it_publishes_and_restarts(self):
        controller = self.nodes[47]
        self.publish(5)
        self.publish(5, source=47)
        stop([controller])
        self.publish(5)
        start([controller])
        controller.wait_ready()
        self.publish(5, source=47)
        self.assert_delivered(self.others(self.plane))

    def test_a_wiped_node_behind_it_catches_up_while_nothing_is_published(self):
        node = self.nodes[37]
        self.publish(20)
        stop([node])
        wipe(node)
        self.publish(20)
        self.assert_delivered(self.others([node, *self.plane]))
        start([node])
        self.assert_catching_up_until_caught_up([node])
        self.assert_delivered([node])
        for other in self.others(self.plane):
            other.wait_ready()


if __name__ == "__main__":
    unittest.main()
