"""Keeps all of the daemons' threads at work at once. `make races` runs this under ThreadSanitizer."""

import base64
import concurrent.futures
import os
import signal
import tempfile
import threading
import unittest

from faults import FaultTest, configure, read_config, stop, wait_status
from harness import BIN, PATIENCE_S, json_lines, message_line

ROUNDS = 12
# A batch takes long enough to sign for the sealer's thread, and a lone message does not.
BATCH = [100] * 150 + [60_000] * 20
# Quick disks are written from the event loop, stalls make the standby take it over, and steady
# ones are written by a thread that has given the loop up, or by the kernel. See faulty_disk.cc.
DISK_MODES = b"qsm"


class Threads(FaultTest):
    SHAPE = "3x3"
    CONTROLLERS = (0, 4)

    def setUp(self):
        super().setUp()
        stop(self.nodes)
        # Node 8 is no controller's neighbour, so the others do not need what it trims.
        self.trimming, self.restarted, self.read = self.at(8, 7, 5)
        for number, node in enumerate(self.nodes):
            # Small segments, so that chores roll them during the test. Spares allow asynchronous writes.
            log = read_config(node)["log"] | {"segment_bytes": 1 << 20, "spare_bytes": (number % 2) * (8 << 20)}
            if node is self.trimming:
                log["retain_age_s"] = 1
            configure(node, log=log)
            (node.folder / "faulty-disk").write_bytes(b"q-")
        # Only a log in memory is sure to be quick enough for the event loop.
        configure(self.trimming, data_dir=self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm")))
        self.addCleanup(self.trimming.reap)
        for node in self.nodes:
            self.start(node)
        for node in self.nodes:
            node.wait_ready()

    @staticmethod
    def start(node):
        node.start(env=os.environ | {"LD_PRELOAD": BIN / "libfaulty_disk.so",
                                     "FAULTY_DISK": node.folder / "faulty-disk"})

    def set_disks(self, turn):
        for number, node in enumerate(self.nodes):
            with open(node.folder / "faulty-disk", "r+b") as control:
                control.write(bytes([DISK_MODES[(turn + number) % len(DISK_MODES)]]))

    def publish_round(self, source, turn):
        payloads = [os.urandom(size) for size in BATCH]
        lines = [message_line(payload, id=f"{turn}-{place}") for place, payload in enumerate(payloads)]
        payloads.append(os.urandom(2_000))
        lines.append(message_line(payloads[-1], topic="routes", key="table"))
        first = len(self.sent[source]) + 1
        self.sent[source] += payloads
        answers = self.nodes[source].publish_lines(lines)
        self.assertEqual([answer["seq"] for answer in answers], list(range(first, first + len(lines))))
        self.publish(1, source)

    def ask_until(self, finished):
        while not finished.is_set():
            for node in self.others([self.restarted]):
                node.send_signal(signal.SIGHUP)
                node.command("metrics")

    def test_every_message_arrives_while_disks_change_pace_and_nodes_reload_and_restart(self):
        total = len(self.CONTROLLERS) * ROUNDS * (len(BATCH) + 2)
        shown = self.enterContext(tempfile.TemporaryFile())
        subscriber = self.spawn("subscribe", "--socket", self.read.socket, "--from-start", "--jsonl",
                                "--count", str(total), stdout=shown)
        finished = threading.Event()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            asking = pool.submit(self.ask_until, finished)
            try:
                for turn in range(ROUNDS):
                    self.set_disks(turn // 2)
                    rounds = [pool.submit(self.publish_round, source, turn) for source in self.CONTROLLERS]
                    if turn % 4 == 1:
                        self.restarted.stop()
                        self.start(self.restarted)
                    for each in rounds:
                        each.result()
            finally:
                finished.set()
            asking.result()

        self.assert_delivered(self.others([self.trimming]))
        wait_status(self.trimming, self.has_everything, "the node that trims has had everything")
        self.assertEqual(subscriber.wait(PATIENCE_S), 0)
        shown.seek(0)
        lines = json_lines(shown.read())
        for source, payloads in self.sent.items():
            received = [base64.b64decode(line["data"]) for line in lines if line["source"] == source]
            self.assertTrue(received == payloads, f"the subscriber was shown other messages of source {source}")
        for node in self.nodes:
            node.send_signal(signal.SIGTERM)
        self.assertEqual([node.by_hand.wait(PATIENCE_S) for node in self.nodes], [0] * len(self.nodes))


if __name__ == "__main__":
    unittest.main()
