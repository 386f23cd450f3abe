"""`publish --after` for a value that its owner wrote while it was cut off, and that a takeover has not copied."""

import subprocess
import unittest

from faults import start, stop
from harness import ClusterTest, wait_until
from manifests import change_manifest, controller_setting
from verdicts import verdict_on


class LateTable(ClusterTest):
    SHAPE = "4x4x4"
    CONTROLLERS = (0, 42)

    def test_the_copy_of_the_table_before_it_does_not_count(self):
        self.assertEqual(self.verdict_on_a_late_value_of("table"), "failed")

    def test_nor_does_the_absence_of_a_new_key(self):
        self.assertEqual(self.verdict_on_a_late_value_of("new key"), "failed", "the key passes for deleted")

    def verdict_on_a_late_value_of(self, key):
        def status_of(seq):
            return verdict_on((0, seq), node).status

        owner, standby, node = self.nodes[0], self.nodes[42], self.nodes[26]
        change_manifest(self, controller_setting(0, topics=["tables"], state_topics=["tables"]),
                        controller_setting(42, standby_topics=["tables"]))
        self.spawn("apply", "--socket", node.socket, "--topic", "tables", "--cursor", self.dir / "cursor", "--", "true",
                   stderr=subprocess.DEVNULL)
        old = owner.publish(b"old", topic="tables", key="table")["seq"]
        wait_until(lambda: status_of(old) == "applied", "the first table is installed")

        # The owner's plane and the rest take turns at being off, which is a cut to each of them.
        plane, rest = self.nodes[:16], self.nodes[16:]
        stop(rest)
        (self.dir / "new").write_bytes(b"new")
        self.spawn("publish", "--socket", owner.socket, "--topic", "tables", "--key", key, self.dir / "new",
                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        owner.wait_delivered(0, old + 1)
        stop(plane)
        start(rest)
        wait_until(lambda: standby.try_command("take-over", "tables").returncode == 0, "the standby has taken over")
        start(plane)
        node.wait_delivered(0, old + 1)
        wait_until(lambda: status_of(old) == "applied", "the copy is installed")
        return wait_until(lambda: (status := status_of(old + 1)) != "waiting" and status, "the node can tell")


if __name__ == "__main__":
    unittest.main()
