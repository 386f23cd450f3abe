"""A ReconnectingSubscriber is told of a gap exactly where it has missed something."""

import os
import shutil
import signal
import unittest

from faults import configure
from harness import PATIENCE_S, ClusterTest, wait_until
from scripted_client import IN_CPP, IN_PYTHON, ScriptedClient, toruscast

PATIENCE_MS = PATIENCE_S * 1000


class EitherClient:
    CONTROLLERS = (0,)

    def setUp(self):
        super().setUp()
        self.node = self.nodes[8]
        self.node.stop()
        configure(self.node, log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 20})
        self.node.start()

    def subscriber(self):
        return ScriptedClient(self, "ReconnectingSubscriber", self.node.socket)

    def turn_the_log_over(self, subscriber=None):
        """With orders for another node. It returns once the node has told its subscribers that they have passed."""
        with toruscast.ReconnectingSubscriber(self.node.socket) as watcher:
            for _ in range(40):
                seq = self.nodes[0].publish(os.urandom(60000), "--to", "[5]")["seq"]
                self.node.wait_delivered(0, seq)
                if subscriber:
                    subscriber.call(0)
            wait_until(lambda: watcher.next(0.1) or watcher.after[0] == seq, "a subscriber's place has moved")
        self.assertGreater(self.node.dump()[0]["seq"], seq - 39)

    def restart_and_publish(self, subscriber):
        """Each subscriber has its own time for its next report, which is at most 200 ms away."""
        self.assertRegex(subscriber.call(500), "^nothing")
        for _ in range(2):
            self.node.status()
        self.node.stop(signal.SIGTERM)
        self.node.start()
        self.nodes[0].publish(b"", key="own")

    def test_other_nodes_orders_that_it_has_passed_are_no_gap_once_they_are_trimmed(self):
        subscriber = self.subscriber()
        self.turn_the_log_over(subscriber)
        self.restart_and_publish(subscriber)
        self.assertEqual(subscriber.call(PATIENCE_MS), "own gap 0 told 0")

    def test_a_true_gap_is_told_once_and_counted_by_the_delivery_after_a_restart(self):
        self.turn_the_log_over()
        subscriber = self.subscriber()
        wait_until(lambda: int(subscriber.call(100).split()[-1]), "it is told of the gap")
        self.turn_the_log_over(subscriber)
        missed = int(subscriber.call(100).split()[-1])
        self.restart_and_publish(subscriber)
        self.assertEqual(subscriber.call(PATIENCE_MS), f"own gap {missed} told {missed}")

    def test_a_large_value_that_a_reimaged_node_has_yet_to_fetch_is_no_gap(self):
        subscriber = self.subscriber()
        self.nodes[0].publish(os.urandom(200_000), key="large")
        self.node.command("subscribe", "--from-start", "--count", 1)
        self.node.stop()
        shutil.rmtree(self.node.data)
        neighbours = [self.nodes[number] for number in (2, 5, 6, 7)]
        for neighbour in neighbours:
            neighbour.send_signal(signal.SIGSTOP)
        self.node.start()
        while_empty = subscriber.call(500)
        for neighbour in neighbours:
            neighbour.send_signal(signal.SIGCONT)
        self.assertEqual(while_empty, "nothing told 0")
        self.assertEqual(subscriber.call(PATIENCE_MS), "large gap 0 told 0")


class Cpp(EitherClient, ClusterTest):
    PROGRAM = IN_CPP


class Python(EitherClient, ClusterTest):
    PROGRAM = IN_PYTHON


if __name__ == "__main__":
    unittest.main()
