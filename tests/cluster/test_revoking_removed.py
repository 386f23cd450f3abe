"""A host's removed source can be revoked while another source runs there."""

import shutil
import unittest

from harness import wait_until
from manifests import controller_setting, edit_inventory, without_controller
from rekeying import KeysTest
from test_site import INVENTORY


class RemovedSource(KeysTest):
    INVENTORY = (INVENTORY + 'state_topics = ["policy"]\n'
                 '[[controller]]\nhost = "cn5"\ntopics = ["other"]\nstandby_topics = ["policy"]\n')

    def setUp(self):
        """Source 0 has been removed and still owns `policy`. Its host runs source 20."""
        super().setUp()
        self.host, self.carrier = self.nodes[0], self.nodes[5]
        self.boot()
        for node in self.nodes:
            node.wait_ready()
        self.good = self.host.publish(b"good", topic="policy", key="good")["seq"]
        self.host.publish(b"evil", "--wait", "all", topic="policy", key="evil")
        edit_inventory(self.inventory.parent, without_controller("cn0"))
        self.sign_and_push(self.carrier)
        edit_inventory(self.inventory.parent, controller_setting("cn0", source=20, topics=["launch"]))
        self.assertEqual(self.try_to_sign().returncode, 0)
        shutil.copy(self.dir / "site/hosts/cn0/signing.key", self.host.folder)
        self.sign_and_push(self.carrier)
        self.assert_source_20_runs()

    def assert_source_20_runs(self):
        wait_until(lambda: self.host.try_command("publish", "--topic", "launch").returncode == 0, "it publishes")
        self.assertEqual(self.host.publish(b"", "--wait", "all")["source"], 20)

    def test_it_is_named_beside_its_host(self):
        options = ["--revoke", "cn0:0", "--good-state-until", self.good]
        self.assert_fails(self.try_to_sign("--revoke", "cn5:0"), "cn5:0 is not a controller")
        self.assert_fails(self.try_to_sign(*options), "where source 20 runs")
        self.make_keys(self.host.folder, "node")
        self.assertEqual(self.try_to_sign(*options, "--successor").returncode, 0)
        self.sign_and_push(self.carrier, *options, "--successor")
        self.assert_source_20_runs()
        self.assertEqual(wait_until(lambda: self.host.try_command("get", "policy", "good").stdout, "it serves"),
                         b"good")
        self.assert_fails(self.host.try_command("get", "policy", "evil"), "source 0 was revoked")
        withdrawal = self.try_to_sign("--state-of", "cn0:0", "--good-state-until", 0, "--dry-run")
        self.assertIn(b"source 0 on cn0: withhold all", withdrawal.stdout)

    def test_both_can_be_revoked_at_once_and_neither_is_guessed(self):
        both = self.try_to_sign("--revoke", "cn0", "--revoke", "cn0:0", "--dry-run")
        self.assertEqual(both.stdout.count(b"REVOKE"), 2, both)
        edit_inventory(self.inventory.parent, without_controller("cn0"))
        self.sign_and_push(self.carrier)
        self.assert_fails(self.try_to_sign("--revoke", "cn0"), "cn0:0 or cn0:20")
        self.sign_and_push(self.carrier, "--revoke", "cn0:0", "--revoke", "cn0:20", nodes=self.nodes[1:])
        self.assertEqual(self.carrier.try_command("get", "policy", "good").returncode, 1)


if __name__ == "__main__":
    unittest.main()
