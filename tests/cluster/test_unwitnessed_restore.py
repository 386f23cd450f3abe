"""A restore that no other node can tell from a power cut. See journal/bugs/orders-repeated-after-a-restore.md."""

import unittest

from faults import start, stop
from harness import PATIENCE_S, known_issue
from test_orders import OrdersTest, order, until_there_is


class UnwitnessedRestore(OrdersTest):
    @known_issue("an order ran again")
    def test_orders_that_ended_while_the_host_was_cut_off_do_not_run_again(self):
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
        self.apply("--count", "2")
        self.assertEqual(self.handed().count("unseen"), 1, "an order ran again")


if __name__ == "__main__":
    unittest.main()
