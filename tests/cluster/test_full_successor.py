"""A successor inherits a table that is at `max_state_keys`, and has no term record yet."""

import unittest

from harness import PATIENCE_S, succeed
from test_deletions_after_a_fence import FenceTest, RevokedOwnerTest
from test_standby import TOPIC


class FullSuccessor(FenceTest):
    INVENTORY = "max_state_keys = 2\n" + RevokedOwnerTest.INVENTORY + f'standby_topics = ["{TOPIC}"]\n'

    def test_it_can_delete_a_key(self) -> None:
        self.revoke(self.put(self.revoked, "old"))
        self.put(self.revoked, "new")
        base = self.dir / "base"
        succeed("toruscast", "config", "show", "--save", base, "--socket", self.other.socket)
        self.sign_and_push(self.other, "--base", base, "--state-of", "cn0", "--good-state-until", 0)
        self.revoked.command("delete", TOPIC, "old", "--timeout", PATIENCE_S)
        self.revoked.publish(b"newer", topic=TOPIC, key="new")
        self.other.command("take-over", TOPIC)
        self.assertEqual(self.other.command("list", TOPIC).split(), [b"new"])
        self.assertEqual(self.other.command("get", TOPIC, "new"), b"newer")


if __name__ == "__main__":
    unittest.main()
