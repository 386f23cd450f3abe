"""Cursors of `apply` that their witnesses have forgotten, or have never known."""

import hashlib
import json
import unittest

from faults import copy_folder, start, stop, wipe
from harness import wait_until
from test_forced_jump import force_a_start
from test_orders import OrdersTest, order


class DoubtTest(OrdersTest):
    def run_until_witnessed(self):
        self.send(order("before"))
        apply = self.start_apply()
        self.wait_for("before")
        wait_until(lambda: json.loads(self.cursor.read_text())["witnessed_as"], "the sentinels have it")
        apply.terminate()
        apply.wait()

    def forget_while_it_is_off(self):
        stop(self.nodes)
        for node in self.nodes[:8] + self.nodes[9:]:
            (node.data / "cursor-versions").unlink(missing_ok=True)
        start(self.nodes)
        self.nodes[0].wait_ready()


class DoubtAfterAForcedStart(DoubtTest):
    SHAPE = "3x3x3"

    def test_it_does_not_count_the_jump_of_a_forced_start(self):
        self.run_until_witnessed()
        self.send(order("a"))
        force_a_start(self)
        self.send(order("b"))
        self.forget_while_it_is_off()
        self.assert_fails(self.apply(), "up to 2 orders are in doubt, from 0:2 on")


class Doubt(DoubtTest):
    def test_it_stops_if_nobody_remembers_and_names_both_ways_on(self):
        self.run_until_witnessed()
        self.forget_while_it_is_off()
        self.send(order("a"), order("b"))
        for _ in range(2):
            self.assert_fails(self.apply(), "up to 2 orders are in doubt, from 0:2 on")
        self.assertEqual(self.apply("--from-start", "--count", "1").returncode, 0)
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.assertEqual(self.handed(), ["before", "a", "b"])

    def test_it_goes_on_if_no_order_is_in_doubt(self):
        self.run_until_witnessed()
        self.forget_while_it_is_off()
        self.nodes[0].publish(b":", "--to", "1")
        self.start_apply()
        wait_until(lambda: json.loads(self.cursor.read_text())["after"][0]["seq"] == 2, "it has passed the other's")
        self.send(order("new"))
        self.wait_for("new")

    def test_a_running_node_tells_reimaged_witnesses_again(self):
        self.run_until_witnessed()
        for node in self.nodes[1:8]:
            node.stop()
            wipe(node)
            node.start()
            node.wait_ready()
            wait_until((node.data / "cursor-versions").exists, "it has been told")
        self.node.stop()
        self.node.start()
        self.send(order("new"))
        self.assertEqual((self.apply("--count", "1").returncode, self.handed()), (0, ["before", "new"]))

    def test_a_cursor_that_has_moved_is_not_in_doubt(self):
        self.run_until_witnessed()
        self.cursor = self.cursor.rename(self.dir / "moved")
        self.send(order("new"))
        self.assertEqual((self.apply("--count", "1").returncode, self.handed()), (0, ["before", "new"]))

    def test_a_backup_from_before_the_first_cursor_runs_no_order_again(self):
        self.node.stop()
        copy_folder(self.node.data, self.dir / "backup")
        self.node.start()
        self.run_until_witnessed()
        self.node.stop()
        copy_folder(self.dir / "backup", self.node.data)
        self.cursor.unlink()
        self.node.start()
        self.start_apply()
        wait_until(lambda: "seq 1 are not run" in self.said.read_text() or len(self.handed()) > 1, "it has decided")
        self.assertEqual(self.handed(), ["before"])

    def test_nor_does_one_from_before_a_reimage(self):
        self.run_until_witnessed()
        self.node.stop()
        self.node.data.rename(self.dir / "backup")
        self.cursor.rename(self.dir / "old")
        self.node.start()
        self.node.wait_ready()
        self.assertEqual(self.apply("--from-now", "--count", "0").returncode, 0)
        self.send(order("since"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.send(order("last"))
        self.node.stop()
        copy_folder(self.dir / "backup", self.node.data)
        (self.dir / "old").rename(self.cursor)
        self.node.start()
        self.assert_fails(self.apply("--count", "1"), "up to 2 orders are in doubt")
        self.assertEqual(self.handed(), ["before", "since"])

    def test_nor_does_one_with_a_cursor_of_the_first_release(self):
        self.assertEqual(self.apply("--count", "0").returncode, 0)
        new = json.loads(self.cursor.read_text())
        old = {key: new[key] for key in ("cluster", "node", "topics", "after", "anchors", "no_orders_at")}
        old |= {"sources": [0], "ordered": [{"source": 0, "topic": "launch"}]}
        old["checksum"] = hashlib.sha256(json.dumps(old, sort_keys=True, separators=(",", ":")).encode()).hexdigest()
        self.cursor = self.dir / "old"
        self.cursor.write_text(json.dumps(old))
        self.run_until_witnessed()
        self.cursor.write_text(json.dumps(old))
        self.assert_fails(self.apply("--count", "1"), "in doubt")
        self.assertEqual(self.handed(), ["before"])


if __name__ == "__main__":
    unittest.main()
