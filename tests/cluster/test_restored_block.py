"""Cursors of `apply` whose neighbours have gone down with them, so that only the sentinels can tell."""

import json
import struct
import unittest

from faults import copy_folder, start, stop
from harness import wait_until
from test_orders import OrdersTest, order


def stored_versions(witness):
    """Those in the last batch of its file, which has the records of one node."""
    file = witness.data / "cursor-versions"
    batch = file.read_bytes()[-4096:] if file.exists() else bytes(48)
    (count,) = struct.unpack_from("<I", batch, 44)
    return [version for (version,) in struct.iter_unpack("<16xQ16x", batch[48:48 + 40 * count])]


class Block(OrdersTest):
    SHAPE = "3x3x3"

    def setUp(self):
        super().setUp()
        self.node = self.nodes[13]
        self.block = [self.nodes[id] for id in (13, 4, 10, 12, 14, 16, 22)]
        self.rest = [node for node in self.nodes if node not in self.block]
        self.send(order("before"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)

    def restore_after_an_order(self):
        stop(self.block)
        for node in self.block:
            copy_folder(node.data, node.folder / "backup")
        cursor = self.cursor.read_bytes()
        start(self.block)
        self.send(order("since"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.nodes[0].publish(b":", "--wait", "settled", key="last")
        version = json.loads(self.cursor.read_text())["version"]
        sentinels = [self.nodes[each["node"]] for each in self.node.status()["quorum"]["sentinels"]]
        wait_until(lambda: all(version in stored_versions(each) for each in sentinels), "the report has arrived")
        stop(self.block)
        for node in self.block:
            copy_folder(node.folder / "backup", node.data)
        self.cursor.write_bytes(cursor)

    def assert_nothing_runs_again(self):
        wait_until(lambda: "old copy" in self.said.read_text() or len(self.handed()) > 2, "it has decided")
        self.nodes[0].wait_ready()
        self.send(order("new"))
        self.wait_for("new")
        self.assertEqual(self.handed(), ["before", "since", "new"], "an order ran again")

    def assert_the_missed_order_runs(self):
        done = self.apply("--count", "1")
        self.assertEqual((done.returncode, self.handed()), (0, ["before", "missed"]), done)

    def test_a_block_from_one_backup_runs_no_order_again(self):
        self.restore_after_an_order()
        start(self.block)
        self.start_apply()
        self.assert_nothing_runs_again()

    def test_nor_if_it_is_the_first_to_start_after_a_power_cut(self):
        self.restore_after_an_order()
        stop(self.rest)
        start(self.block[:5])
        self.start_apply()
        wait_until(lambda: "not from a backup" in self.said.read_text(), "it waits")
        start([*self.block[5:], *self.rest])
        self.assert_nothing_runs_again()

    def test_nor_does_a_whole_plane_that_starts_alone(self):
        self.block, self.rest = self.nodes[9:18], [*self.nodes[:9], *self.nodes[18:]]
        self.restore_after_an_order()
        stop(self.rest)
        start(self.block)
        self.start_apply()
        wait_until(lambda: "not from a backup" in self.said.read_text(), "it waits")
        start(self.rest)
        self.assert_nothing_runs_again()

    def test_orders_go_on_after_a_start_of_half_the_torus(self):
        self.send(order("missed"))
        stop(self.nodes)
        start(self.nodes[4:18])
        self.assert_the_missed_order_runs()

    def test_a_block_that_lost_its_power_needs_no_operator(self):
        stop(self.block)
        self.nodes[0].publish(b":", key="missed")
        start(self.block)
        self.assert_the_missed_order_runs()

    def test_nor_does_a_power_cut_after_which_two_neighbours_stay_dead(self):
        self.send(order("missed"))
        stop(self.nodes)
        start([*self.rest, *self.block[:-2]])
        self.assert_the_missed_order_runs()


if __name__ == "__main__":
    unittest.main()
