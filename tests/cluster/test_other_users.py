"""What one local user does must not stop or delay another user's `apply`."""

import hashlib
import json
import os
import select
import shutil
import struct
import subprocess
import sys
import unittest

import raw_client as raw
from faults import wipe
from harness import BIN, PATIENCE_S, wait_until
from test_orders import OrdersTest, order

USER = 61201  # it needs no account
OPEN_VALUE, TAKES_LARGE_VALUE = 48, 12


class OtherUserTest(OrdersTest):
    def setUp(self):
        super().setUp()
        self.home = self.dir / "home"
        self.home.mkdir()
        os.chown(self.home, USER, USER)
        # The user may not be able to reach the build folder.
        self.program = shutil.copy(BIN / "toruscast", self.dir)
        self.open_socket()

    def open_socket(self):
        for path in (self.dir, self.dir / "nodes", self.node.folder, self.program):
            os.chmod(path, 0o755)
        self.node.socket.chmod(0o666)

    def start_as_user(self, *arguments):
        command = [self.program, "apply", "--socket", self.node.socket, *arguments]
        process = self.enterContext(subprocess.Popen(command, user=USER, group=USER, extra_groups=[], cwd="/",
                                                     stderr=subprocess.DEVNULL))
        self.addCleanup(process.kill)
        return process


class Cursors(OtherUserTest):
    def use_cursors(self, count):
        for number in range(count):
            apply = self.start_as_user("--topic", "launch", "--cursor", self.home / str(number), "--from-start",
                                       "--count", "0", "--", "true")
            self.assertEqual(apply.wait(PATIENCE_S), 0)

    def stop_once_witnessed(self, apply, cursor):
        wait_until(lambda: cursor.exists() and json.loads(cursor.read_text())["witnessed_as"], "it is witnessed")
        apply.terminate()
        apply.wait(PATIENCE_S)

    def test_many_cursors_of_a_reader_leave_roots_out_of_doubt(self):
        self.stop_once_witnessed(self.start_apply(), self.cursor)
        self.node.stop()  # so that only the witnesses know of root's cursor
        self.crowd_it_out()

    def test_and_after_a_reimage(self):
        self.stop_once_witnessed(self.start_apply(), self.cursor)
        self.node.stop()
        wipe(self.node)
        self.crowd_it_out()

    def crowd_it_out(self) -> None:
        self.node.start()
        self.open_socket()
        self.use_cursors(70)
        last = self.home / "last"
        self.stop_once_witnessed(self.start_as_user("--topic", "launch", "--cursor", last, "--", "true"), last)
        self.send(order("next"))
        done = self.apply("--count", "1")
        self.assertEqual((done.returncode, self.handed()), (0, ["next"]), done)

    def test_root_does_not_take_a_users_cursor_from_it(self):
        arguments = ["--topic", "launch", "--cursor", self.home / "cursor", "--count", "1", "--", "true"]
        self.send(order("first"), order("second"))
        self.assertEqual(self.start_as_user("--from-start", *arguments).wait(PATIENCE_S), 0)
        self.assert_fails(self.node.try_command("apply", "--accept-gaps", *arguments), "as that user")
        self.assertEqual({file.stat().st_uid for file in self.home.iterdir()}, {USER})
        self.assertEqual(self.start_as_user(*arguments).wait(PATIENCE_S), 0)

    def test_a_reader_cannot_use_up_the_first_uses(self):
        self.use_cursors(256)
        self.send(order("first"))
        self.assertEqual(self.apply("--count", "0").returncode, 0)
        self.send(order("second"))
        self.assertEqual((self.apply("--count", "1").returncode, self.handed()), (0, ["first"]))


class Readers(OtherUserTest):
    def request_to_open(self, key, size):
        data = os.urandom(size)
        self.node.wait_delivered(0, self.nodes[0].publish(data, topic="policy", key=key)["seq"])
        wait_until(lambda: self.node.try_command("get", "policy", key).stdout == data, "the node has the value")
        with raw.RawClient(self.node) as client:
            client.send(raw.frame(raw.GET, raw.string(b"policy") + raw.string(key.encode()) + bytes(5) +
                                  bytes([TAKES_LARGE_VALUE]) + raw.string(b"\1")))
            fields = client.expect(raw.DELIVERY)
        start = fields.index(struct.pack("<Q", size) + hashlib.sha256(data).digest())
        return raw.frame(OPEN_VALUE, bytes(4) + fields[start:start + 72] + bytes(4))

    def test_a_users_program_can_open_a_large_order_as_dev_stdin(self):
        self.node.data.chmod(0o700)  # as the package has it
        data = os.urandom(100_000)
        self.nodes[0].publish(data)
        apply = self.start_as_user("--topic", "launch", "--cursor", self.home / "cursor", "--from-start",
                                   "--count", "1", "--", "cp", "/dev/stdin", self.home / "copy")
        self.assertEqual(apply.wait(PATIENCE_S), 0)
        self.assertEqual((self.home / "copy").read_bytes(), data)

    def test_a_value_stays_private_in_a_folder_that_all_may_enter(self):
        self.node.data.chmod(0o755)
        self.request_to_open("secret", 100_001)
        (file,) = [file for file in self.node.data.iterdir() if file.stat().st_size == 100_001]
        self.assertEqual(file.stat().st_mode & 0o777, 0o600)

    def test_roots_read_does_not_wait_for_all_of_another_users(self):
        large, small = self.request_to_open("large", 32 << 20), self.request_to_open("small", 100_000)
        os.seteuid(USER)
        try:
            crowd = [self.enterContext(raw.RawClient(self.node)) for _ in range(64)]
        finally:
            os.seteuid(0)
        root = self.enterContext(raw.RawClient(self.node))
        for client in crowd:
            client.send(large)
        root.send(small + large)
        for _ in range(2):
            self.assertNotIn(root.reply()[0], (raw.REFUSED, raw.UNKNOWN, raw.GOODBYE))
        served = select.select([client.socket for client in crowd], [], [], 0)[0]
        self.assertLess(len(served), 48, "root has waited for nearly the whole crowd")
        for client in crowd:
            self.assertNotIn(client.reply()[0], (raw.REFUSED, raw.UNKNOWN, raw.GOODBYE))


if __name__ == "__main__":
    if os.geteuid() != 0:
        print("SKIPPED: only root can run clients as other users")
        sys.exit(77)
    unittest.main()
