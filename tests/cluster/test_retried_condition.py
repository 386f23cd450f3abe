"""The retry of a conditional publish gets the first try's answer."""

import unittest

from harness import ClusterTest
from manifests import change_manifest, controller_setting
from scripted_client import toruscast

KEEPER = {"topics": ["locks"], "state_topics": ["locks"]}


class RetriedCondition(ClusterTest):
    def test_it_is_acknowledged_though_another_controller_has_since_published_the_key(self):
        change_manifest(self, controller_setting(0, **KEEPER), controller_setting(4, **KEEPER))
        with toruscast.Publisher(self.nodes[0].socket) as publisher:
            def take_lock(id, data=b"mine"):
                return publisher.publish("locks", "k", data, id=id, only_if={"k": 0})

            first = take_lock("first")
            self.nodes[4].publish(b"later", "--wait", "all", topic="locks")
            self.assertEqual(take_lock("first"), first)
            self.assertRaises(toruscast.Refused, take_lock, "first", b"other bytes")
            self.assertRaises(toruscast.Refused, take_lock, "second")


if __name__ == "__main__":
    unittest.main()
