"""What can go wrong between an order's turn and the start of its program."""

import os
import signal
import time
import unittest
from unittest import mock

from faults import begin_again
from harness import BIN, PATIENCE_S, message_line, wait_until
from test_large_values import blob_files
from test_orders import OrdersTest, job, order, toruscast
from test_other_users import OtherUserTest

MIB = 1 << 20


class Starts(OrdersTest):
    def test_an_order_that_expires_while_the_cursor_is_saved_does_not_start(self):
        control = self.dir / "faulty-disk"
        control.write_bytes(b"q-")
        with mock.patch.dict(os.environ, LD_PRELOAD=str(BIN / "libfaulty_disk.so"), FAULTY_DISK=str(control)):
            self.start_apply()
        self.send(job("first"))
        self.wait_for("first")
        wait_until(lambda: b'"results"' not in self.cursor.read_bytes(), "the cursor has nothing more to save")
        with open(control, "r+b", buffering=0) as disk:
            disk.write(b"y")
            expiry = time.time() + 2
            late = message_line(b":", key="late", id="late", expires_unix_ms=int(expiry * 1000))
            self.send(late, order("last"))
            wait_until(lambda: time.time() > expiry + 0.1, "it has expired")
            disk.seek(0)
            disk.write(b"q")
        self.wait_for("last")
        self.assertEqual(self.handed(), ["first", "last"])
        self.assertEqual(toruscast.applied(2, self.nodes[0].socket, nodes="8", timeout=PATIENCE_S).groups[0].outcome,
                         "expired")
        [copy] = self.nodes[4].publish_lines([late])
        [group] = toruscast.applied(copy["seq"], self.nodes[4].socket, nodes="8", timeout=PATIENCE_S).groups
        self.assertEqual(group.outcome, "expired")

    def test_the_lost_value_of_an_order_for_another_key_stops_nothing(self):
        begin_again(self, retain_value_bytes=MIB)
        self.assertEqual(self.apply("--key", "mine", "--count", 0).returncode, 0)
        for _ in range(2):
            self.nodes[0].publish(os.urandom(MIB), "--wait", "all", "--timeout", PATIENCE_S, key="other")
        self.send(job("mine"))
        wait_until(lambda: len(blob_files(self.node)) == 1, "the node has evicted the first")
        done = self.apply("--key", "mine", "--count", 1)
        self.assertEqual((done.returncode, self.handed()), (0, ["mine"]), done.stderr)


@unittest.skipUnless(os.geteuid() == 0, "only root can run clients as other users")
class OtherUsers(OtherUserTest):
    def test_a_program_can_open_dev_stdin_whatever_the_mode_of_the_data_folder(self):
        self.node.stop(signal.SIGTERM)
        self.node.data.chmod(0o755)
        self.node.start()
        self.open_socket()
        self.nodes[0].publish(b"x" * 100_000)
        with mock.patch.dict(os.environ, TMPDIR=str(self.home)):
            apply = self.start_as_user("--topic", "launch", "--cursor", self.home / "cursor", "--from-start", "--count",
                                       "1", "--", "sh", "-c", f"cat /dev/stdin >{self.home}/got")
        self.assertEqual(apply.wait(PATIENCE_S), 0)
        self.assertEqual((self.home / "got").read_bytes(), b"x" * 100_000)


if __name__ == "__main__":
    unittest.main()
