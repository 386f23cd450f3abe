"""What `check` says of a revoked controller's topic, and `--after` of its successor's tables."""

import unittest

from faults import wipe
from harness import wait_until
from test_deletions_after_a_fence import FenceTest
from test_monitoring import CRITICAL, wait_for_check
from test_site import INVENTORY
from verdicts import verdict_on


class RevokedOwner(FenceTest):
    INVENTORY = INVENTORY + 'state_topics = ["policy"]\n[[controller]]\nhost = "cn5"\ntopics = ["other"]\n'

    def test_its_topic_has_no_owner_while_its_host_runs_without_a_successor(self):
        self.put(self.revoked, "table", "policy")
        self.revoked.stop()
        wipe(self.revoked)
        self.sign_and_push(self.other, "--revoke", "cn0", nodes=self.rest)
        folder = self.dir / "site/hosts/cn0"
        for use in ("node", "signing"):
            (folder / f"{use}.key").unlink()
        (self.revoked.folder / "signing.key").unlink()
        self.make_keys(folder, "node")
        self.sign_and_push(self.other, nodes=self.rest)
        self.push(self.revoked)
        self.revoked.start()
        self.revoked.wait_ready()
        wait_for_check(self.other, CRITICAL, "CRITICAL: policy cannot be changed", "--torus")

    def test_a_successors_table_still_counts_once_it_is_replaced_and_trimmed(self):
        def status():
            return verdict_on((0, named), self.reader)

        self.revoke(self.put(self.revoked, "table", "policy"))
        self.spawn("apply", "--socket", self.reader.socket, "--topic", "policy", "--cursor", self.dir / "cursor",
                   "--", "true")
        named = self.put(self.revoked, "table", "policy")
        wait_until(lambda: status().status == "applied", "it is installed")
        self.forget_up_to(self.put(self.revoked, "table", "policy"))
        wait_until(lambda: status().status != "waiting", "the node can tell")
        self.assertEqual(status().status, "applied", status())


if __name__ == "__main__":
    unittest.main()
