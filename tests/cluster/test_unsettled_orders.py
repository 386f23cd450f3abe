"""Without a quorum every kind of publisher goes on sending, so that no delivery waits for an answer."""

import signal
import unittest

from faults import send_signal
from harness import ClusterTest, json_lines, message_line
from scripted_client import IN_CPP, IN_PYTHON, ScriptedClient, toruscast

MORE_THAN_IS_KEPT = 8300  # by a reconnecting publisher


class Publishers(ClusterTest):
    SHAPE = "3x3x3"
    CONTROLLERS = (0,)

    def lose_the_quorum(self):
        far = self.nodes[9:]  # the controller's plane is enough to deliver
        send_signal(far, signal.SIGSTOP)
        self.addCleanup(send_signal, far, signal.SIGCONT)
        return far

    def in_both_languages(self, kind, path):
        clients = []
        for self.PROGRAM in (IN_CPP, IN_PYTHON):
            clients.append(ScriptedClient(self, kind, path))
        return clients

    def test_lines_are_all_delivered_and_unknown(self):
        self.lose_the_quorum()
        count = 40_000  # more than any window
        done = self.nodes[0].try_command("publish", "--jsonl", input=message_line(b"") * count)
        self.assertEqual([answer.get("outcome") for answer in json_lines(done.stdout)], ["unknown"] * count)
        self.nodes[1].wait_delivered(0, count)

    def test_a_reconnecting_publisher_sends_orders_behind_state_that_it_tries_again(self):
        publishers = self.in_both_languages("ReconnectingPublisher", self.nodes[0].socket)
        far = self.lose_the_quorum()
        for publisher in publishers:
            self.assertEqual(publisher.call("publish launch k -"), "unknown")
            for topic in ("routes", "launch", "launch"):
                self.assertEqual(publisher.call(f"send {topic} k -"), "sent")
            publisher.begin("answer")
        self.nodes[1].wait_delivered(0, 8)
        send_signal(far, signal.SIGCONT)
        for publisher in publishers:
            self.assertRegex(publisher.reply(), r"^\d$")
            self.assertEqual([publisher.call("answer") for _ in range(2)], ["unknown"] * 2)
        self.assertEqual([publisher.call("publish launch k -") for publisher in publishers], ["9", "10"])

    def test_state_that_does_not_settle_keeps_no_window_full(self):
        publishers = self.in_both_languages("ReconnectingPublisher", self.nodes[0].socket)
        self.lose_the_quorum()
        for publisher in publishers:
            publisher.call("send routes k -")
            for _ in range(MORE_THAN_IS_KEPT):
                publisher.call("send launch k -")
            self.assertEqual({publisher.call("answer") for _ in range(MORE_THAN_IS_KEPT + 1)}, {"unknown"})
        self.nodes[1].wait_delivered(0, 2 * (MORE_THAN_IS_KEPT + 1))
        self.assertEqual(self.nodes[0].delivered(0), 2 * (MORE_THAN_IS_KEPT + 1))

    def test_flush_raises_the_failure_of_the_first_message_and_not_the_soonest(self):
        self.lose_the_quorum()
        with toruscast.Publisher(self.nodes[0].socket) as publisher:
            for data in (b"", bytes(70_000)):
                publisher.send("launch", "k", data)
            self.assertRaises(toruscast.Unknown, publisher.flush, timeout=0.1)


if __name__ == "__main__":
    unittest.main()
