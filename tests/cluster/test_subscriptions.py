"""A subscriber is told of every message that it misses, and can resume without missing any."""

import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from faults import configure, stream
from harness import BIN, PATIENCE_S, ClusterTest, message_line, wait_until

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast


class QuietController(ClusterTest):
    """Retention takes 0:2 to 0:4. Their controller has restarted, so its newest entry is empty."""

    def setUp(self):
        super().setUp()
        self.node, controller = self.nodes[8], self.nodes[0]
        self.node.stop()
        configure(self.node, log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 20})
        self.node.start()
        controller.publish(b"")
        self.assertEqual(self.apply("--count", 1).returncode, 0)
        controller.publish_lines([message_line(b"")] * 3)
        self.node.wait_delivered(0, 4)
        last_entry = stream(self.node.status())["last_entry"]
        controller.stop()
        controller.start()
        wait_until(lambda: stream(self.node.status())["last_entry"] != last_entry, "it leads again")
        for _ in range(40):
            seq = self.nodes[4].publish(os.urandom(60000), topic="policy")["seq"]
            self.node.wait_delivered(4, seq)
        self.assertEqual({line["source"] for line in self.node.dump()}, {4})
        cursor = self.dir / "cursor"
        after = [{"source": 0, "seq": 1}, {"source": 4, "seq": seq}]  # no gap in the other source
        edited = json.loads(cursor.read_text()) | {"after": after}
        del edited["checksum"]
        cursor.write_text(json.dumps(edited))

    def apply(self, *options):
        return self.node.try_command("apply", "--topic", "launch", "--cursor", self.dir / "cursor",
                                     *options, "--", "true")

    def test_the_commands_report_the_gap(self):
        loss = "lacks 3 messages of source 0 before seq 5"
        self.assert_fails(self.apply(), loss)
        errors = self.dir / "errors"
        with open(errors, "wb") as file:
            self.spawn("subscribe", "--socket", self.node.socket, "--after", "0:1", stderr=file)
        wait_until(lambda: loss in errors.read_text(), "subscribe reports the gap")

        self.nodes[0].publish(b"")
        done = self.apply("--accept-gaps", "--count", 1)
        self.assertEqual((done.returncode, done.stderr.decode().count(loss)), (0, 1), done)

    def test_python_reports_the_gap_and_the_next_delivery_counts_it(self):
        gaps = []
        with toruscast.Subscriber(self.node.socket, after={0: 1}, on_gap=gaps.append) as subscriber:
            wait_until(lambda: self.assertIsNone(subscriber.next(0)) or gaps, "the gap is reported")
            self.nodes[0].publish(b"")
            self.assertEqual(subscriber.next(PATIENCE_S)[:3], (0, 5, 3))
        self.assertEqual(gaps, [(0, 2, 4)])


class Resuming(ClusterTest):
    """The subscriber begins after 4:1, hears only 0:1, and is away for 4:2."""

    def setUp(self):
        super().setUp()
        self.node = self.nodes[8]
        self.nodes[4].publish(b"")
        self.node.wait_delivered(4, 1)

    def restart_the_node_around_a_message(self):
        self.node.stop(signal.SIGTERM)
        self.nodes[4].publish(b"")
        self.node.start()
        self.node.wait_delivered(4, 2)

    def test_python(self):
        old = self.enterContext(toruscast.Subscriber(self.node.socket))
        self.nodes[0].publish(b"")
        self.assertEqual(old.next(PATIENCE_S)[:3], (0, 1, 0))
        self.restart_the_node_around_a_message()
        self.assertRaises(toruscast.Error, old.next)
        with toruscast.Subscriber(self.node.socket, from_start=True, after=old.after) as new:
            self.assertEqual(new.next(PATIENCE_S)[:3], (4, 2, 0))

    def test_cpp(self):
        program = self.enterContext(subprocess.Popen(
            [BIN / "resuming_subscriber", self.node.socket], stdin=subprocess.PIPE,
            stdout=subprocess.PIPE, text=True))
        self.addCleanup(program.kill)
        self.assertEqual(program.stdout.readline(), "subscribed\n")
        self.nodes[0].publish(b"")
        self.assertEqual(program.stdout.readline(), "0:1\n")
        self.restart_the_node_around_a_message()
        self.assertEqual(program.communicate("\n", timeout=PATIENCE_S)[0], "4:2\n")


class FullBacklog(unittest.TestCase):
    def test_python_gives_up_on_a_daemon_that_accepts_nobody(self):
        path = self.enterContext(tempfile.TemporaryDirectory(prefix="toruscast-")) + "/socket"
        paused, earlier = (self.enterContext(socket.socket(socket.AF_UNIX)) for _ in range(2))
        paused.bind(path)
        paused.listen(0)
        earlier.connect(path)
        signal.alarm(PATIENCE_S)  # a hang ends the test
        self.addCleanup(signal.alarm, 0)
        self.assertRaisesRegex(toruscast.Error, "cannot connect", toruscast.status, path, timeout=0.01)
        self.assertRaisesRegex(toruscast.Error, "cannot connect", toruscast.Subscriber, path)


if __name__ == "__main__":
    unittest.main()
