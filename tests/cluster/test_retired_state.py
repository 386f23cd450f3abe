"""A gap stops no `apply` for the sake of a retired topic that was state."""

import os
import unittest

from faults import begin_again, configure, start, stop
from harness import message_line, wait_until
from manifests import change_manifest, controller_setting
from test_orders import HANDLER, OrdersTest
from test_values_before_orders import value


class RetiredState(OrdersTest):
    def arguments(self, *options):
        return ["--topic", "routes", "--topic", "acl", "--cursor", self.cursor, *options,
                "--", "sh", "-c", HANDLER, "sh", self.notes]

    def test_an_installer_goes_on_after_its_node_was_away_past_retention(self):
        begin_again(self, controller_setting(0, topics=["launch", "routes", "acl"], state_topics=["routes", "acl"]))
        self.send(value("old"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        others = self.nodes[:8]
        stop(self.nodes)
        for node in others:
            configure(node, log={"segment_bytes": 1 << 18, "retain_bytes": 1 << 20})
        start(others)
        self.nodes[0].wait_ready()
        self.nodes[0].publish(b":", key="job")
        change_manifest(self, controller_setting(0, topics=["launch", "routes"], state_topics=["routes"]), nodes=others)
        while any(node.dump()[0]["seq"] < 10 for node in others):
            self.nodes[0].publish_in_step([message_line(os.urandom(60_000))], others)
        self.node.start()
        self.send(value("new"))
        apply = self.start_apply()
        wait_until(lambda: apply.poll() is not None or "this node lacks" in self.said.read_text(), "it is at the gap")
        self.assertNotIn("--accept-gaps", self.said.read_text())
        self.wait_for("new")
        self.assertIsNone(apply.poll())


if __name__ == "__main__":
    unittest.main()
