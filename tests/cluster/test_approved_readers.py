"""What subscribers and `apply` are told while a node cannot judge an approved topic, or withholds a deletion."""

import os
import subprocess
import unittest

import test_approvals
from faults import configure, start, stop, wait_status, wipe
from harness import PATIENCE_S, message_line, wait_until
from manifests import change_manifest
from test_approvals import PROGRAM, TOPIC, toruscast


class Readers(test_approvals.ApprovalTest):
    def test_a_subscriber_on_a_reimaged_node_gets_no_gap_for_an_approved_value(self) -> None:
        stop(self.nodes)
        for node in self.nodes:
            configure(node, log={"retain_bytes": 512 * 1024})
        start(self.nodes)
        change_manifest(self, self.policy())
        self.put("k", b"first")
        self.standby.command("take-over", TOPIC)
        last = self.owner.delivered(0)

        def is_trimmed() -> bool:
            self.owner.publish_lines(message_line(os.urandom(16_000), "launch") for _ in range(4))
            return all(line["seq"] > last for node in self.nodes for line in node.dump() if line["source"] == 0)

        wait_until(is_trimmed, "the former owner's approvals have left every log")
        stood = self.standby.delivered(4)
        values = [b"value %d" % number for number in range(5)]
        for value in values:
            self.put("k", value, node=self.standby)
        stop([self.reader])
        wipe(self.reader)
        configure(self.reader, log={"retain_bytes": 64 << 20})
        start([self.reader])

        def note_gap(gap: tuple[int, int, int]) -> None:
            self.assertNotEqual(gap[0], 4, f"the subscriber has the gap {gap}")

        with toruscast.Subscriber(self.reader.socket, topics=[TOPIC], after={4: stood}, on_gap=note_gap) as subscriber:
            self.assertEqual([subscriber.next(PATIENCE_S).data for _ in values], values)

    def test_apply_reports_a_deletion_from_before_approvals_were_required(self) -> None:
        (self.dir / "installed").mkdir()

        def start_apply() -> subprocess.Popen:
            return self.spawn("apply", "--socket", self.reader.socket, "--topic", TOPIC, "--deletions", "--cursor",
                              self.dir / "cursor", "--", "sh", "-c", PROGRAM, self.dir / "installed",
                              stderr=subprocess.DEVNULL)

        def states(status: dict) -> list[str]:
            return [each["state"] for each in status["appliers"]]

        apply = start_apply()
        self.owner.publish(b"old", topic=TOPIC, key="gone")
        self.wait_installed({"gone": b"old"})
        apply.terminate()
        apply.wait(PATIENCE_S)
        self.owner.publish(b"old", topic=TOPIC, key="never-held")
        self.owner.command("delete", TOPIC, "gone", "never-held")
        change_manifest(self, self.policy())
        self.put("k", b"new")
        start_apply()
        self.wait_installed({"gone": b"old", "k": b"new"})
        wait_status(self.reader, lambda status: states(status) == ["failing"], "`apply` reports the key")
        self.owner.command("delete", TOPIC, "gone", *self.approve("--delete", "gone"))
        self.wait_installed({"k": b"new"})
        wait_status(self.reader, lambda status: states(status) == ["well"], "`apply` is well")


if __name__ == "__main__":
    unittest.main()
