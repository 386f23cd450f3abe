"""A node is ready, and confirms a large value, only if it has the right bytes."""

import os
import struct
import unittest

import raw_client as raw
from faults import begin_again, wipe
from harness import PATIENCE_S, wait_until
from manifests import controller_setting
from test_large_values import MIB, ValueCluster, blob_files, sha256

CALL_ROLL, ROLL = 5, 8  # the types of the request and its reply


def rot(file):
    with open(file, "r+b") as opened:
        first = opened.read(1)[0]
        opened.seek(0)
        opened.write(bytes([first ^ 1]))


class Evidence(ValueCluster):
    def publish(self, data):
        self.controller.publish(data, "--wait", "all", "--timeout", PATIENCE_S, topic="routes")

    def reimage(self, node):
        node.stop()
        wipe(node)
        node.start()

    def test_a_reimaged_node_is_not_ready_until_it_has_the_large_state(self):
        begin_again(self, controller_setting(0, max_bytes_per_s=MIB))
        self.publish(os.urandom(10 * MIB))
        self.reimage(self.far)
        self.far.wait_ready()
        self.assertEqual([file.suffix for file in blob_files(self.far)], [""])

    def test_a_node_does_not_confirm_an_order_whose_value_it_has_given_up(self):
        begin_again(self, retain_value_bytes=MIB)
        self.far.stop()
        orders = {"small": b"small", "evicted": os.urandom(MIB), "kept": os.urandom(MIB)}
        for name, data in orders.items():
            self.controller.publish(data, "--id", name, "--wait", "[0-7]", "--timeout", PATIENCE_S)
        wait_until(lambda: all(len(blob_files(node)) == 1 for node in self.nodes[:8]), "no node can give it the first")
        self.far.start()
        self.far.wait_ready()
        self.controller.publish(b"small", "--id", "small", "--wait", "all", "--timeout", PATIENCE_S)
        with raw.RawClient(self.controller) as client:
            client.send(raw.frame(CALL_ROLL, struct.pack("<Q", 2)))
            self.assertEqual(client.expect(ROLL)[-1], 0)

    def test_publishing_the_same_bytes_again_mends_every_copy_that_it_counts(self):
        data = os.urandom(MIB)
        self.publish(data)
        for node in self.nodes:
            rot(blob_files(node)[0])
        self.publish(data)
        self.assertEqual({sha256(blob_files(node)[0].read_bytes()) for node in self.nodes}, {sha256(data)})

    def test_nodes_mend_their_damaged_tables_when_a_neighbour_needs_them(self):
        data = os.urandom(MIB)
        self.publish(data)
        for node in self.nodes:
            rot(next(node.data.glob("blob-*.table")))
        self.reimage(self.far)
        self.assert_gets(self.far, data)


if __name__ == "__main__":
    unittest.main()
