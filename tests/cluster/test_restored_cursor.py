"""A host that comes back from a backup, with the cursor that `apply` had then."""

import signal
import unittest

from faults import copy_folder, send_signal, start, stop
from harness import wait_until
from test_orders import OrdersTest, order


class BackupTest(OrdersTest):
    def setUp(self):
        super().setUp()
        self.neighbours = [self.nodes[id] for id in (2, 5, 6, 7)]
        self.run_order("before")
        self.node.stop()
        copy_folder(self.node.data, self.dir / "backup")
        self.old_cursor = self.cursor.read_bytes()
        self.node.start()
        self.run_order("since")
        self.send(order("last"))

    def run_order(self, key):
        self.send(order(key))
        self.assertEqual(self.apply("--count", "1").returncode, 0)

    def restore(self):
        self.node.stop()
        copy_folder(self.dir / "backup", self.node.data)
        self.cursor.write_bytes(self.old_cursor)

    def assert_nothing_runs_again(self):
        wait_until(lambda: "old copy" in self.said.read_text() or len(self.handed()) > 2, "it has decided")
        self.send(order("new"))
        self.wait_for("new")
        self.assertEqual(self.handed(), ["before", "since", "new"], "an order ran again")
        self.assertIn("source 0's orders up to seq 3 are not run", self.said.read_text())


class RestoredCursor(BackupTest):
    def test_a_restored_host_runs_no_order_again(self):
        self.restore()
        self.node.start()
        self.start_apply()
        self.assert_nothing_runs_again()

    def test_nor_does_one_that_starts_while_it_is_cut_off(self):
        self.restore()
        send_signal(self.neighbours, signal.SIGSTOP)
        self.node.start()
        self.start_apply()
        wait_until(lambda: str(self.cursor) in str(self.node.status()), "apply runs")
        send_signal(self.neighbours, signal.SIGCONT)
        self.assert_nothing_runs_again()

    def test_nor_does_one_whose_neighbours_had_restarted_in_turn(self):
        for neighbour in self.neighbours:
            neighbour.stop()
            neighbour.start()
            neighbour.wait_ready()
        self.test_a_restored_host_runs_no_order_again()

    def test_nor_does_a_cursor_that_is_restored_alone(self):
        self.cursor.write_bytes(self.old_cursor)
        self.start_apply()
        self.assert_nothing_runs_again()

    def test_from_start_asks_for_them_again(self):
        self.cursor.write_bytes(self.old_cursor)
        self.assertEqual(self.apply("--from-start", "--count", "2").returncode, 0)
        self.run_order("new")
        self.assertEqual(self.handed(), ["before", "since", "since", "last", "new"])

    def test_another_cursor_of_the_same_path_does_not_make_this_one_old(self):
        mine = self.cursor.read_bytes()
        self.cursor.unlink()
        self.assertEqual(self.apply("--from-start", "--count", "3").returncode, 0)
        self.cursor.write_bytes(mine)
        self.assert_fails(self.apply("--count", "1"), "up to 1 orders are in doubt, from 0:3 on")
        self.assertEqual(self.apply("--from-start", "--count", "1").returncode, 0)
        self.assertEqual(self.handed()[5:], ["last"])

    def test_a_restored_host_whose_neighbours_have_restarted_meanwhile(self):
        self.restore()
        stop(self.neighbours)
        start([*self.neighbours, self.node])
        self.start_apply()
        self.assert_nothing_runs_again()


class BesideSilentNeighbours(BackupTest):
    SHAPE = "3x3x3"

    def test_two_restarted_and_two_paused_neighbours_hide_no_restore(self):
        self.restore()
        restarted, paused = self.neighbours[:2], self.neighbours[2:]
        stop(restarted)
        start(restarted)
        send_signal(paused, signal.SIGSTOP)
        self.node.start()
        self.node.wait_delivered(0, 3)
        self.start_apply()
        wait_until(lambda: "old copy" in self.said.read_text() or len(self.handed()) > 2, "it has decided")
        send_signal(paused, signal.SIGCONT)
        self.assert_nothing_runs_again()


if __name__ == "__main__":
    unittest.main()
