"""Readers get large values although they poll for them, or read more of them than they may have open files."""

import base64
import os
import resource
import subprocess
import sys
import unittest
from pathlib import Path

from harness import BIN, PATIENCE_S, json_lines
from relay import OPEN_VALUE, Relay
from test_large_values import MIB, ValueCluster, blob_files, sha256, toruscast

OPEN_FILES = 100
PRINT_DIGEST = ("import hashlib, sys, toruscast; snapshot = toruscast.get_prefix('routes', 'rack-', sys.argv[1]); "
                "print(hashlib.sha256(b''.join(snapshot.data().values())).hexdigest())")

TIME_OUT_AGAIN_AND_AGAIN = """import select, sys, toruscast
subscriber = toruscast.Subscriber(sys.argv[1], from_start=True)
while not select.select([0], [], [], 0)[0]:
    assert subscriber.next(0.02) is None
"""


class Readers(ValueCluster):
    def test_a_subscriber_that_polls_is_woken_for_a_value_that_its_node_has_mended(self):
        # A controller's neighbour has no shared buffer, whose unread bytes would keep the socket readable.
        node, data = self.nodes[1], os.urandom(20 * MIB)
        self.controller.publish(data, "--wait", "all", "--timeout", PATIENCE_S, key="large")
        self.controller.publish(b"", "--wait", "all", "--timeout", PATIENCE_S, key="small")
        with open(blob_files(node)[0], "r+b") as file:
            file.write(bytes([data[0] ^ 1]))
        said = subprocess.check_output([BIN / "polling_subscriber", node.socket, "2"], timeout=PATIENCE_S)
        self.assertEqual(said, b"large\nsmall\n")

    def test_a_timeout_holds_while_the_daemon_does_not_open_a_value(self):
        self.controller.publish(os.urandom(MIB), key="large")
        relay = Relay(self, self.controller)
        relay.held_types = (OPEN_VALUE,)
        for command in ([BIN / "timing_out_subscriber"], [sys.executable, "-B", "-c", TIME_OUT_AGAIN_AND_AGAIN]):
            relay.is_holding.clear()
            with subprocess.Popen([*command, relay.socket], stdin=subprocess.PIPE,
                                  env=os.environ | {"PYTHONPATH": Path(toruscast.__file__).parents[1]}) as reader:
                try:
                    self.assertTrue(relay.is_holding.wait(PATIENCE_S))
                    reader.stdin.close()
                    self.assertEqual(reader.wait(PATIENCE_S), 0)
                finally:
                    reader.kill()

    def test_a_prefix_has_more_large_values_than_a_reader_may_have_open_files(self):
        def read(*command):
            return subprocess.check_output(
                command, timeout=PATIENCE_S, env=os.environ | {"PYTHONPATH": Path(toruscast.__file__).parents[1]},
                preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (OPEN_FILES, OPEN_FILES)))

        values = [os.urandom(70_000) for _ in range(OPEN_FILES + 10)]
        with toruscast.Publisher(self.controller.socket) as publisher:
            for number, value in enumerate(values):
                publisher.publish_large("routes", f"rack-{number:03}", value)
        lines = read(BIN / "toruscast", "get", "--socket", self.controller.socket, "routes", "--prefix", "rack-",
                     "--jsonl")
        self.assertTrue([base64.b64decode(line["data"]) for line in json_lines(lines)] == values)
        digest = read(sys.executable, "-B", "-c", PRINT_DIGEST, self.controller.socket)
        self.assertEqual(digest.decode().strip(), sha256(b"".join(values)))


if __name__ == "__main__":
    unittest.main()
