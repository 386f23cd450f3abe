"""The commands do not take a removed controller for one that runs."""

import unittest

from harness import ClusterTest, wait_until
from manifests import change_manifest, controller_setting, without_controller


class Removed(ClusterTest):
    SHAPE = "3x3x3"
    CONTROLLERS = (0, 13)

    def test_check_does_not_miss_its_host(self):
        change_manifest(self, without_controller(13))
        wait_until(lambda: self.nodes[0].try_command("check", "--without", 13).returncode == 0, "check is OK")

    def test_its_hosts_new_source_is_the_one_whose_keys_are_meant(self):
        host = self.nodes[13]
        change_manifest(self, without_controller(13))
        change_manifest(self, controller_setting(13, source=40, topics=["policy"], state_topics=["policy"]))
        host.wait_ready()
        host.publish(b"", topic="policy", key="rule")
        self.assertIn(b"source 40 seq 1", host.try_command("applied", "--topic", "policy", "--key", "rule").stdout)
        host.command("delete", "policy", "--prefix", "r")
        self.assertNotEqual(host.try_command("get", "policy", "rule").returncode, 0)


if __name__ == "__main__":
    unittest.main()
