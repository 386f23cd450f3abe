"""Subscribers that read through the daemon's shared memory get every byte, however they read."""

import base64
import json
import os
import signal
import subprocess
import unittest
from pathlib import Path

from harness import ClusterTest, message_line


class SharedBuffer(ClusterTest):
    def publish(self, count):
        """Returns the data, of which half compresses."""
        sent = [os.urandom(40000) if i % 2 else os.urandom(100).hex().encode() * 200 for i in range(count)]
        answers = self.nodes[0].publish_lines([message_line(data) for data in sent])
        self.nodes[8].wait_delivered(0, answers[-1]["seq"])
        return sent

    def subscribe(self, node):
        return self.spawn("subscribe", "--socket", node.socket, "--from-start", "--jsonl", stdout=subprocess.PIPE)

    def expect(self, subscriber, sent):
        for data in sent:
            self.assertEqual(base64.b64decode(json.loads(subscriber.stdout.readline())["data"]), data)

    def shared_kib(self, subscriber):
        """How much of the buffer it has touched."""
        _, found, rest = Path(f"/proc/{subscriber.pid}/smaps").read_text().partition("memfd:toruscast-replies")
        return int(rest.partition("Rss:")[2].split()[0]) if found else 0

    def test_a_paused_subscriber_loses_nothing_and_holds_up_no_other(self):
        paused = self.subscribe(self.nodes[8])
        self.expect(paused, first := self.publish(2))
        self.assertGreater(self.shared_kib(paused), 30)
        paused.send_signal(signal.SIGSTOP)
        self.addCleanup(paused.send_signal, signal.SIGCONT)
        other = self.subscribe(self.nodes[8])
        self.expect(other, first)
        self.expect(other, later := self.publish(300))
        paused.send_signal(signal.SIGCONT)
        self.expect(paused, later)

    def test_a_controllers_neighbour_spends_no_memory_on_it(self):
        subscriber = self.subscribe(self.nodes[1])
        self.expect(subscriber, self.publish(2))
        self.assertEqual(self.shared_kib(subscriber), 0)


if __name__ == "__main__":
    unittest.main()
