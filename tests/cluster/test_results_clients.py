"""Results through the Python and C++ clients."""

import sys
import unittest
from pathlib import Path

from harness import PATIENCE_S
from test_results import ResultsTest

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402


class Libraries(ResultsTest):
    def test_a_python_program_reports_and_asks(self):
        controller, node = self.nodes[0], self.nodes[3]
        with toruscast.Reporter("mine", ["launch"], node.socket) as reporter:
            with self.assertRaisesRegex(toruscast.Refused, "under this name"):
                toruscast.Reporter("mine", ["launch"], node.socket)
            with toruscast.Publisher(controller.socket) as publisher:
                _, seq = publisher.publish("launch", "k", b"", to=[3, 4])
            with toruscast.Subscriber(node.socket, from_start=True) as subscriber:
                delivery = subscriber.next()
            reporter.began(delivery)
            self.wait_for_results(seq, {("running", None, ""): [3], ("no-apply", None, ""): [4]})
            node.stop()
            reporter.finished(delivery, 7, "Gerät \udcff")
            node.start()
            results = toruscast.applied(seq, controller.socket, until="first-failure", timeout=PATIENCE_S)
            self.assertEqual(results.groups[0], ("failed", 7, "Gerät \udcff", "[3]", (3,)))
            self.assertFalse(results.all_succeeded)
            reporter.finished(delivery)
        self.assertEqual(node.status()["appliers"], [])
        self.assertTrue(toruscast.applied(seq, controller.socket, nodes="3", timeout=PATIENCE_S).all_succeeded)

    def test_a_python_program_that_crashes_shows_as_dead(self):
        node = self.nodes[3]
        with self.assertRaises(ZeroDivisionError), toruscast.Reporter("mine", "launch", node.socket):
            1 / 0
        self.wait_for_apply(3, "mine", "dead")
        toruscast.forget_applier("mine", node.socket)
        self.assertEqual(node.status()["appliers"], [])

    def test_so_does_one_that_exits_with_an_error(self):
        with self.assertRaises(SystemExit), toruscast.Reporter("mine", "launch", self.nodes[3].socket):
            sys.exit(1)
        self.wait_for_apply(3, "mine", "dead")

    def test_a_python_program_keeps_its_reports_for_a_daemon_that_is_away_or_says_that_it_cannot(self):
        node = self.nodes[3]
        for _ in range(2):
            node.wait_delivered(0, self.nodes[0].publish(b"", "--to", 3)["seq"])
        with toruscast.Subscriber(node.socket, from_start=True) as subscriber:
            first, second = subscriber.next(), subscriber.next()
        with toruscast.Reporter("mine", "launch", node.socket) as reporter:
            node.stop()
            reporter.finished(first, 7)
            for _ in range(5000):
                reporter.began(second)
            node.start()
            self.wait_for_results(1, {("failed", 7, ""): [3]})
            node.stop()
            with self.assertWarnsRegex(RuntimeWarning, "the oldest are dropped"):
                for _ in range(150_000):
                    reporter.began(second)


if __name__ == "__main__":
    unittest.main()
