"""A running daemon recognises the publish ids that are older than those whose seqs it knows."""

import tomllib
import unittest

import test_resending
from harness import ClusterTest, wait_until
from manifests import change_manifest, without_controller


class OlderIds(ClusterTest):
    SHAPE = "3x3"
    CONTROLLERS = (0,)
    CARRIERS = (4,)

    def test_also_after_its_controller_was_removed_and_added_again(self) -> None:
        node, carrier = self.nodes[0], self.nodes[4]
        node.publish(b"", "--id", "job")
        test_resending.publish_other_ids(node)
        own = tomllib.loads((self.dir / "site/inventory.toml").read_text())["controller"][0]
        change_manifest(self, without_controller(0), controller=carrier)
        change_manifest(self, lambda inventory: inventory["controller"].insert(0, own), controller=carrier)
        wait_until(lambda: node.try_command("publish", "--topic", "launch", "--id", "new").returncode == 0,
                   "it takes ids")
        retry = node.try_command("publish", "--topic", "launch", "--key", "k", "--id", "job")
        self.assert_fails(retry, "this id has been used")


if __name__ == "__main__":
    unittest.main()
