"""A known issue: an order is acknowledged before a quorum of the sentinels know of it."""

import unittest

from faults import FaultTest, start, stop
from harness import known_issue


class EarlyAcknowledgement(FaultTest):
    CONTROLLERS = (0,)

    @known_issue("is ready without an acknowledged order")
    def test_no_node_is_ready_without_an_acknowledged_order(self):
        plane, others = self.nodes[:9], self.nodes[9:]
        stop(others)
        is_acknowledged = plane[0].try_command("publish", "--topic", "launch", "--key", "k", input=b"x").returncode == 0
        stop(plane)
        start(others)
        others[0].wait_ready()
        self.assertGreaterEqual(others[0].delivered(0), is_acknowledged, "it is ready without an acknowledged order")


if __name__ == "__main__":
    unittest.main()
