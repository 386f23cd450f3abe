"""A restore that no other node can tell from a power cut. See "What no node can know" in docs/limits.md."""

import unittest

from faults import start, stop
from harness import PATIENCE_S
from test_orders import OrdersTest, order, until_there_is


class UnwitnessedRestore(OrdersTest):
    def test_it_acts_as_a_power_cut_at_the_backup_so_only_orders_begun_since_run_again(self):
        self.send(order("slow", until_there_is(self.go)), order("unseen"))
        apply = self.start_apply("--count", "2")
        self.wait_for("slow")
        stop(self.nodes[:8])
        backup = self.cursor.read_bytes()
        self.go.touch()
        self.assertEqual(apply.wait(PATIENCE_S), 0)
        self.node.stop()
        self.cursor.write_bytes(backup)
        (self.node.data / "cursor-versions").unlink(missing_ok=True)  # on so small a torus it is its own witness
        start(self.nodes)
        self.nodes[0].wait_ready()
        self.send(order("a"), order("b"))
        self.start_apply()
        self.wait_for("b")
        self.assertEqual(self.handed(), ["slow", "unseen", "unseen", "a", "b"])
        self.assertIn("the order 0:1 was interrupted", self.said.read_text())


if __name__ == "__main__":
    unittest.main()
