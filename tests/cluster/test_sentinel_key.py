"""A sentinel's word counts under its new key, and no longer under its old one."""

import signal
import unittest

from faults import stop, wait_status
from harness import succeed
from test_quorum import states
from test_site import SiteTest


class SentinelKey(SiteTest):
    def roll(self, nodes):
        for node in nodes:
            self.push(node)
            node.stop(signal.SIGTERM)
            node.start()
            node.wait_ready()

    def wait_for_sentinel(self, nodes, state):
        for node in nodes:
            wait_status(node, lambda status: states(status) == dict.fromkeys(range(9), "working") | {4: state},
                        f"sentinel 4 is {state}")

    def test_it_is_replaced(self):
        for node in self.nodes:
            self.push(node)
            succeed("toruscast", "first-boot", "--config", node.config)
            node.start()
        controller, sentinel, far = self.nodes[0], self.nodes[4], self.nodes[8]
        rest = [node for node in self.nodes if node not in (sentinel, far)]
        self.wait_for_sentinel(self.nodes, "working")
        controller.wait_ready()
        old_files = {path: path.read_bytes() for path in (sentinel.folder / "node.key", sentinel.config)}

        # One host, which has no link to the sentinel, gets the new key too late.
        self.assertIn(far, self.key("add", "cn4"))
        self.roll(rest)
        self.roll(self.key("switch", "cn4"))
        self.wait_for_sentinel(rest, "working")
        self.wait_for_sentinel([far], "unheard")
        self.key("revoke", "cn4")
        self.roll([far])
        self.wait_for_sentinel([far], "working")

        # Only that host has dropped the old key so far, so a thief of it still gets links.
        sentinel.stop(signal.SIGTERM)
        for path, content in old_files.items():
            path.write_bytes(content)
        sentinel.start()
        self.wait_for_sentinel([far], "unheard")
        self.wait_for_sentinel(rest, "working")

        self.roll([sentinel, *rest])
        self.roll(self.key("finish", "cn4"))
        self.wait_for_sentinel(self.nodes, "working")

        # The six that are left are just a quorum, so nothing settles without the new key.
        stop([self.nodes[n] for n in (2, 5, 8)])
        self.assertEqual(controller.status()["quorum"]["needed"], 6)
        self.assertEqual(controller.publish(b"value", "--wait", "settled")["seq"], 1)


if __name__ == "__main__":
    unittest.main()
