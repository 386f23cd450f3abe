"""A program of the user's own loses nothing when its connection ends."""

import os
import signal
import subprocess
import sys
import unittest
from pathlib import Path

from faults import configure
from harness import PATIENCE_S, wait_until
from scripted_client import toruscast
from test_results import SUCCEEDED, ResultsTest

REPORTER = """
import sys, toruscast
with toruscast.Reporter("mine", ["launch"], sys.argv[1]) as reporter:
    subscriber = toruscast.Subscriber(sys.argv[1], from_start=True)
    deliveries = [subscriber.next() for _ in range(3)]
    print("ready", flush=True)
    input()
    for delivery in deliveries:
        reporter.finished(delivery)
"""


class HangUps(ResultsTest):
    def test_a_reporter_that_exits_beside_a_paused_daemon_is_still_heard(self):
        node = self.nodes[3]
        seqs = [self.nodes[0].publish(b"", "--to", "3")["seq"] for _ in range(3)]
        program = self.enterContext(subprocess.Popen(
            [sys.executable, "-B", "-c", REPORTER, node.socket], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            cwd=Path(toruscast.__file__).parents[1]))
        self.addCleanup(program.kill)
        self.assertEqual(program.stdout.readline(), b"ready\n")
        node.send_signal(signal.SIGSTOP)
        self.addCleanup(node.send_signal, signal.SIGCONT)
        program.communicate(b"\n", PATIENCE_S)
        node.send_signal(signal.SIGCONT)
        for seq in seqs:
            self.wait_for_results(seq, {SUCCEEDED: [3]})
        wait_until(lambda: not node.status()["appliers"], "it has left")

    def test_a_subscriber_that_is_resumed_by_hand_is_told_of_no_gap_that_it_had_passed(self):
        node, gaps = self.nodes[8], []
        node.stop()
        configure(node, log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 20})
        node.start()
        with toruscast.Subscriber(node.socket) as first:
            for _ in range(40):
                seq = self.nodes[0].publish(os.urandom(60000), "--to", "[5]")["seq"]
                wait_until(lambda: first.next(0) or first.after[0] == seq, "its place has moved")
        wait_until(lambda: node.dump()[0]["seq"] > 1, "the log is trimmed")
        self.nodes[0].publish(b"own")
        with toruscast.Subscriber(node.socket, from_start=True, after=first.after, on_gap=gaps.append) as second:
            delivery = second.next(PATIENCE_S)
        self.assertEqual((delivery.data, delivery.gap, gaps), (b"own", 0, []))


if __name__ == "__main__":
    unittest.main()
