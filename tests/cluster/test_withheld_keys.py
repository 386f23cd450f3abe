"""The operator clears up the keys that a revocation withholds."""

import json
import unittest

from harness import wait_until
from test_deletions_after_a_fence import FenceTest, RevokedOwnerTest
from test_standby import TOPIC


class ClearingUp(FenceTest):
    INVENTORY = RevokedOwnerTest.INVENTORY

    def wait_until_nothing_is_withheld(self) -> None:
        wait_until(lambda: "withheld" not in self.reader.status()["kept"][0], "it withholds nothing")

    def test_deleting_by_prefix_takes_the_withheld_keys_too(self) -> None:
        self.put(self.revoked, "core")
        good = self.put(self.revoked, "rack-7/good")
        for key in ("rack-7/invented", "rack-7/".ljust(1000, "x")):
            self.put(self.revoked, key)
        self.revoke(good)
        answer = json.loads(self.revoked.command("delete", TOPIC, "--prefix", "rack-7/", "--json"))
        self.reader.wait_delivered(0, answer["seq"])
        self.assertEqual(self.reader.status()["kept"][0]["keys"], 1)
        self.assertEqual(self.reader.command("list", TOPIC).split(), [b"core"])

    def test_the_hidden_keys_of_the_attackers_rollouts_raise_no_warning(self) -> None:
        good = self.put(self.revoked, "core")
        self.start_apply()
        self.wait_applied(core="1")
        keys = ("invented", "long".ljust(200, "x"))
        for key in keys:
            self.revoked.command("rollout", TOPIC, key, "-", "--soak", 0.1, input=b"bad")
        self.put(self.revoked, "", topic="launch")
        self.revoke(good)
        wait_until(lambda: "withheld" in self.reader.status()["kept"][0], "it withholds the attacker's keys")
        self.revoked.command("delete", TOPIC, *keys)
        self.wait_until_nothing_is_withheld()


if __name__ == "__main__":
    unittest.main()
