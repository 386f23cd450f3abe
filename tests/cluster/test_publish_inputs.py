"""What `publish` and `txn` read is published whole, or refused."""

import contextlib
import json
import subprocess
import sys
import unittest
from pathlib import Path
from unittest import mock

from harness import ClusterTest, json_lines, message_line

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402

RESIZE_FOR_EVER = """
import os, sys
file = os.open(sys.argv[1], os.O_WRONLY)
print(flush=True)
while True:
    os.ftruncate(file, 10)
    os.ftruncate(file, 200_000)
"""


class Inputs(ClusterTest):
    SHAPE = "3"
    CONTROLLERS = (0,)

    def setUp(self):
        super().setUp()
        self.node = self.nodes[0]
        self.publisher = self.enterContext(toruscast.Publisher(self.node.socket))

    def subscribed(self, after, count, *options):
        return self.node.command("subscribe", "--jsonl", "--after", f"0:{after}", "--count", count,
                                 *options).splitlines(keepends=True)

    def test_subscribed_transactions_and_deletions_are_published_again_as_such(self):
        self.publisher.transact("routes", {"b": b"1", "a\udcff": b""}, delete="c")
        self.publisher.delete("routes", "b")
        first = self.subscribed(0, 4, "--deletions")
        self.assertEqual([answer["seq"] for answer in self.node.publish_lines(first)], [5, 6, 7, 8])
        for before, after in zip(*map(json_lines, map(b"".join, (first, self.subscribed(4, 4, "--deletions"))))):
            moved = {"transaction": [5, 7]} if before["seq"] < 4 else {}
            self.assertEqual(after, before | moved | {"seq": before["seq"] + 4, "published_unix_ms": mock.ANY})
        without_its_deletion = b"".join(self.subscribed(0, 2))
        self.assert_fails(self.node.try_command("publish", "--jsonl", input=without_its_deletion), "--deletions")

    def test_no_part_of_a_broken_transaction_is_published(self):
        self.publisher.transact("routes", dict.fromkeys("abc", b""))
        a, b, c = self.subscribed(0, 3)
        for lines in [a, b], [a, c], [b, c], [a, b"{\n", c], [a, b.replace(b"routes", b"policy"), c]:
            done = self.node.try_command("publish", "--jsonl", input=b"".join(lines))
            self.assertEqual([answer.get("outcome") for answer in json_lines(done.stdout)], ["refused"] * len(lines))
            self.assertIn(b"transaction is missing or refused", done.stdout)
        self.assertEqual(self.node.publish(b"")["seq"], 4)

    def test_blank_lines_are_answered_in_their_places_and_are_no_failure(self):
        self.publisher.transact("routes", dict.fromkeys("ab", b""))
        a, b = self.subscribed(0, 2)
        answers = self.node.publish_lines([b"\xef\xbb\xbf\r\n", message_line(b""), a, b" \t\n", b, b"\n"])
        self.assertEqual([answer.get("seq") for answer in answers], [None, 3, 4, None, 5, None])
        self.assert_fails(self.node.try_command("publish", "--jsonl", input=b"\n\n{\n"), "acknowledged; line 3")

    def test_one_pipe_cannot_be_the_value_of_two_keys(self):
        for first in "-", "/dev/stdin":
            done = self.node.try_command("txn", "routes", "--put", f"p={first}", "--put", "q=/dev/fd/0", input=b"x")
            self.assert_fails(done, "a pipe that another --put has emptied")
        done = self.node.command("txn", "routes", "--put", "p=/dev/null", "--put", "q=/dev/null", "--json")
        self.assertEqual(json.loads(done)["seq"], 2)

    def test_a_transaction_is_the_same_whatever_the_order_of_its_keys(self):
        def transact(order, value=b""):
            return self.publisher.transact("routes", dict.fromkeys(order("ab"), value), order("cd"),
                                           only_if=dict.fromkeys(order("ab"), 0), id="change")

        self.assertEqual([transact(reversed), transact(list), transact(reversed)], [(0, 4)] * 3)
        self.assertRaisesRegex(toruscast.Refused, "used for seq 4", transact, list, b"other")

    def test_no_part_of_a_file_that_changes_is_published(self):
        """The race is short, so this does not catch the bug in every run."""
        file = self.dir / "table"
        file.write_bytes(bytes(10))
        with subprocess.Popen([sys.executable, "-c", RESIZE_FOR_EVER, file], stdout=subprocess.PIPE) as writer:
            try:
                writer.stdout.readline()
                for _ in range(150):
                    self.node.try_command("publish", "--topic", "launch", "--key", "command", file)
                    with contextlib.suppress(toruscast.Refused), toruscast.Publisher(self.node.socket) as publisher:
                        publisher.publish_large("launch", "Python", file)
            finally:
                writer.kill()
        self.node.command("publish", "--topic", "launch", file)
        self.assertEqual({line["key"] for line in self.node.dump() if line["bytes"] not in (10, 200_000)}, set())

    def test_a_file_whose_size_means_nothing_is_published(self):
        file = Path("/proc/version")
        self.node.command("publish", "--topic", "launch", file)
        self.publisher.publish_large("launch", "k", file)
        self.assertEqual([line["bytes"] for line in self.node.dump()], [len(file.read_bytes())] * 2)


if __name__ == "__main__":
    unittest.main()
