"""`config sign` announces a deletion of state only if the change makes one."""

import unittest

from harness import ClusterTest, run, wait_until
from manifests import change_manifest, controller_setting, edit_inventory, push

KEEPER = {"topics": ["launch", "locks"], "state_topics": ["locks"]}


class Description(ClusterTest):
    def test_a_topic_that_has_had_a_standby_keeps_its_keys_when_it_moves(self):
        change_manifest(self, controller_setting(0, **KEEPER), controller_setting(4, standby_topics=["locks"]))
        self.nodes[0].publish(b"held", topic="locks")
        change_manifest(self, controller_setting(4, standby_topics=[]))
        inventory = edit_inventory(self.dir / "site", controller_setting(0, topics=["launch"], state_topics=[]),
                                   controller_setting(4, **KEEPER))
        signed = run("toruscast", "config", "sign", inventory, "--out", self.dir / "change")
        push(self.nodes[4], self.dir / "change")
        wait_until(lambda: self.nodes[4].try_command("get", "locks", "k").stdout == b"held", "the key is served")
        self.assertNotIn(b"DELETE the state of the topic locks", signed.stdout + signed.stderr,
                         "it announces a deletion")


if __name__ == "__main__":
    unittest.main()
