"""On a topic that needs approvals, a revocation takes no table away from a canary."""

import unittest

from faults import stop
from harness import wait_until
from manifests import change_manifest, push, sign
from test_approvals import TOPIC, ApprovalTest


class ApprovedWayBack(ApprovalTest):
    def runs(self):
        return (self.dir / "runs").read_text().split() if (self.dir / "runs").exists() else []

    def test_also_if_its_undo_file_does_not_say_so(self):
        """Nor does one that release 0.4.0 has written."""
        self.owner.publish(b"old", topic=TOPIC, key="table")
        self.start_apply()
        wait_until(lambda: self.runs() == ["old"], "the table is installed")
        rollout = self.spawn("rollout", TOPIC, "table", self.file_with(b"new"), "--socket", self.owner.socket,
                             "--exclude", "[0-7]", "--soak", "1h", "--timeout", "1h")
        wait_until(lambda: self.runs() == ["old", "new"], "the value is on trial")
        rollout.kill()
        change_manifest(self, self.policy())
        stop([self.owner])
        push(self.standby, sign(self, options=("--revoke", 0)))
        table = self.dir / "installed" / "table"
        wait_until(lambda: not table.exists() or table.read_bytes() != b"new", "the trial has ended")
        self.assertEqual(table.read_bytes(), b"old")


if __name__ == "__main__":
    unittest.main()
