"""What `apply` and subscribers do with orders across a revocation and a renumbering."""

import signal
import sys
import unittest
from pathlib import Path

from faults import start, stop, wipe
from harness import PATIENCE_S, json_lines, succeed
from rekeying import KeysTest
from test_renumbering import RenumberingTest
from test_site import INVENTORY

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402


def apply(node, topic, cursor, count):
    return node.try_command("apply", "--topic", topic, "--cursor", cursor, "--count", count, "--", "cat")


class Revocation(KeysTest):
    INVENTORY = INVENTORY + '[[controller]]\nhost = "cn4"\ntopics = ["jobs"]\n'

    def test_the_seqs_that_a_successor_leaves_out_stop_no_topic(self):
        controller, *rest = self.nodes
        node = self.nodes[8]

        def assert_both_topics_get(data):
            for source, topic in ((0, "launch"), (4, "jobs")):
                self.nodes[source].wait_ready()
                self.nodes[source].publish(data, "--wait", "all", "--timeout", PATIENCE_S, topic=topic)
            done = [apply(node, topic, self.dir / topic, 1) for topic in ("launch", "jobs")]
            self.assertEqual([(each.returncode, each.stdout) for each in done], [(0, data)] * 2, done)
            return [each.stderr.decode() for each in done]

        for each in self.nodes:
            self.push(each)
            succeed("toruscast", "first-boot", "--config", each.config)
        start(self.nodes)
        assert_both_topics_get(b"before")
        controller.stop()
        wipe(controller)
        self.install_revocation(node.command("last-entry", "--source", 0).decode().strip())
        stop(rest, signal.SIGTERM)
        for each in self.nodes:
            self.push(each)
        start(self.nodes)
        own, other = assert_both_topics_get(b"after")
        self.assertIn("source 0 was revoked after seq 1, and goes on at seq 100002", own)
        self.assertNotIn("source 0", other)


class Renumbering(RenumberingTest):
    def test_a_cursor_from_a_backup_of_the_earlier_epoch_runs_no_order_again(self):
        host, cursor = self.nodes[26], self.dir / "cursor"
        host.wait_ready()
        self.assertEqual(apply(host, "launch", cursor, 0).returncode, 0)
        backup = cursor.read_bytes()
        self.nodes[0].publish(b"old")
        self.sent[0].append(b"old")
        self.assertEqual(apply(host, "launch", cursor, 1).stdout, b"old")
        self.end_epoch()
        stop(self.nodes, signal.SIGTERM)
        self.renumber([*range(25), 26, 25])
        cursor.write_bytes(backup)
        start(self.nodes)
        self.assert_fails(apply(host, "launch", cursor, 1), "in doubt")

    def test_an_order_runs_on_no_host_that_has_got_its_id_later(self):
        first, second = self.nodes[25], self.nodes[26]
        self.nodes[0].publish(b"old", "--to", "25")
        self.sent[0].append(b"old")
        for host in (first, second):
            host.wait_ready()
            self.assertEqual(apply(host, "launch", host.folder / "cursor", 0).returncode, 0)
        self.end_epoch()
        stop(self.nodes, signal.SIGTERM)
        self.renumber([*range(25), 26, 25])
        start(self.nodes)
        self.nodes[0].wait_ready()
        self.nodes[0].publish(b"new", "--to", "25")
        self.nodes[0].publish(b"all")

        for host, due in ((first, [b"all"]), (second, [b"new", b"all"])):
            done = host.try_command("apply", "--topic", "launch", "--cursor", host.folder / "cursor", "--serial",
                                    "--count", len(due), "--", "cat")
            self.assertEqual((done.returncode, done.stdout), (0, b"".join(due)))
            self.assertIn(b"1 of source 0's orders from seq 1 to 1 are not run", done.stderr)
            gaps = []
            with toruscast.Subscriber(host.socket, from_start=True, topics="launch", on_gap=gaps.append) as subscriber:
                self.assertEqual((subscriber.next(PATIENCE_S).data, gaps), (due[0], [(0, 1, 1)]))
        (old,) = json_lines(second.command("subscribe", "--from-start", "--all-targets", "--count", 1, "--jsonl"))
        self.assertEqual((old["to"], old["for_this_node"], old["to_epoch"]), ("[25]", False, 1))


if __name__ == "__main__":
    unittest.main()
