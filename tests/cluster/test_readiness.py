"""One controller's trouble stays its own, and `get` answers only what a quorum has confirmed."""

import json
import os
import signal
import subprocess
import unittest

from faults import FaultTest, copy_folder, send_signal, start, stop, stream, wait_status, wipe
from harness import message_line, wait_until
from test_monitoring import OK, WARNING, wait_for_check


class Cluster(FaultTest):
    def put(self, source, key, data):
        seq = self.nodes[source].publish(data, topic="routes", key=key)["seq"]
        for node in self.nodes:
            node.wait_delivered(source, seq)

    def apply(self, node, topic, count, *options):
        """What a new cursor is handed, in order."""
        cursor = self.dir / f"cursor-{os.urandom(4).hex()}"
        return node.command("apply", "--topic", topic, "--cursor", cursor, "--count", count, *options,
                            "--", "sh", "-c", "cat; echo").split()


class ControllerOff(Cluster):
    CONTROLLERS = (0, 13)

    def assert_all_are_well(self, nodes):
        for node in nodes:
            wait_for_check(node, OK, "^TORUSCAST OK: ready")
            self.assertEqual(node.command("get", "routes", "off"), b"v2")
            self.assertEqual(node.command("get", "routes", "on"), b"other")
            self.assert_fails(node.try_command("get", "routes", "none"), "that key has not been published")
        self.assertEqual(sorted(self.apply(nodes[-1], "routes", 2)), [b"other", b"v2"])

    def go_on_without(self, *ids):
        for source, key, data in ((0, "off", b"v1"), (0, "off", b"v2"), (13, "on", b"other")):
            self.put(source, key, data)
        off = self.at(*ids)
        rest = self.others(off)
        stop(off)
        self.assert_all_are_well(rest)

        restarted, reimaged = rest[-2:]
        stop([restarted])
        start([restarted])
        self.assert_all_are_well([restarted])
        stop([reimaged])
        wipe(reimaged)
        start([reimaged])
        self.assert_all_are_well([reimaged])
        stop(rest)
        start(rest)
        self.assert_all_are_well(self.others([*off, self.nodes[13]]))
        return rest

    def test_with_its_ring(self):
        self.go_on_without(0, 1, 2)
        self.assertIn("must catch up", stream(self.nodes[3].status())["stall"])
        self.assertIn(b"STALLED: this node has restarted", self.nodes[3].command("status"))
        wait_for_check(self.nodes[3], OK, "ready, though link -y to 0 is down")
        wait_for_check(self.nodes[3], WARNING, "link -y to 0 is down", "--links")
        wait_for_check(self.nodes[13], WARNING, r"stalled stream of: \[0\]", "--torus", "--timeout", "500ms")

    def test_with_all_its_neighbours(self):
        self.go_on_without(0, 1, 2, 3, 6, 9, 18)

    def test_with_its_plane(self):
        self.go_on_without(*range(9))


class Answers(Cluster):
    def test_a_value_has_its_age(self):
        self.put(0, "table", b"v1")
        answer = json.loads(self.nodes[13].command("get", "routes", "table", "--json"))
        self.assertEqual(answer["seq"], 1)
        self.assertGreater(answer["age_ms"], 0)
        self.assertIsInstance(stream(self.nodes[13].status())["age_ms"], int)

    def test_a_node_that_was_cut_off_a_moment_ago_denies_no_key(self):
        """Its statements are still young enough for a value."""
        node = self.nodes[13]
        self.put(0, "old", b"v1")
        cut = self.at(12, 14, 10, 16, 4, 22)
        self.addCleanup(send_signal, cut, signal.SIGCONT)
        send_signal(cut, signal.SIGSTOP)
        answer = node.try_command("get", "routes", "new", "--json")
        self.assertEqual((answer.returncode, answer.stdout), (1, b""), answer)


class WithoutAQuorum(Cluster):
    SHAPE = "4x4x4"
    CONTROLLERS = (0,)

    def setUp(self):
        super().setUp()
        self.block = self.at(*(node for node in range(64) if all(node // step % 4 != 2 for step in (1, 4, 16))))

    def test_a_restored_block_gives_no_value_that_has_been_replaced(self):
        self.put(0, "table", b"old")
        stop(self.block[1:])
        for node in self.block[1:]:
            copy_folder(node.data, node.folder / "backup")
        start(self.block[1:])
        for node in self.nodes:
            node.wait_ready()
        self.put(0, "table", b"new")
        stop(self.nodes)
        for node in self.block[1:]:
            copy_folder(node.folder / "backup", node.data)
        start(self.block[1:])
        node = self.nodes[21]
        wait_status(node, lambda status: sum(link["up"] for link in status["links"]) == 3, "it has met the block")
        for each in self.block[1:]:
            self.assert_fails(each.try_command("get", "routes", "table"), "catching-up")
        start([self.nodes[0], *self.others(self.block)])
        for each in self.block:
            self.assertEqual(wait_until(lambda: each.try_command("get", "routes", "table").stdout, "it answers"),
                             b"new")

    def test_ordered_topics_go_on_with_nearly_half_the_torus_off(self):
        self.put(0, "table", b"v1")
        self.nodes[0].publish_lines([message_line(b"before")])
        node = self.nodes[5]
        node.wait_delivered(0, 2)
        # Two planes, which leave the controller its six neighbours.
        off = [each for id, each in enumerate(self.nodes) if id // 16 == 2 or id // 4 % 4 == 2]
        wait_for_check(self.nodes[0], WARNING, "too few sentinels would be left",
                       "--without", ",".join(each.folder.name for each in off))
        stop(off)
        wait_status(node, lambda status: "quorum of the sentinels" in status["reason"], "it misses them")
        self.assert_fails(node.try_command("get", "routes", "table"), "catching-up")

        handed = self.dir / "handed"
        handed.touch()
        self.spawn("apply", "--socket", node.socket, "--topic", "launch", "--cursor", self.dir / "cursor",
                   "--", "sh", "-c", f"cat >>{handed}", stderr=subprocess.DEVNULL)
        wait_until(lambda: self.nodes[0].publish(b"during", "--wait", "early") and b"during" in handed.read_bytes(),
                   "it is applied")


if __name__ == "__main__":
    unittest.main()
