"""The retry of a large value takes no room, and is acknowledged only if the nodes deliver the value."""

import os
import unittest

import test_large_values
from faults import begin_again, start, stop, wait_status
from harness import PATIENCE_S, wait_until
from test_large_values import MIB, ValueCluster, blob_files, sha256


class Retries(ValueCluster):
    move_to_small_disk = test_large_values.Disks.move_to_small_disk

    def test_an_order_outlasts_its_retries_on_disks_that_have_room_for_only_one(self):
        for node in (self.far, self.controller):
            self.move_to_small_disk(node, ballast_mib=1)
        data = os.urandom(30 * MIB)
        for _ in range(2):
            answer = self.controller.publish(data, "--id", "a", "--wait", "all", "--timeout", PATIENCE_S)
            self.assertEqual(answer["seq"], 1)
        self.assert_fails(self.controller.try_command("publish", "--topic", "launch", "--key", "k", "--id", "a",
                                                      input=data[::-1]), "this id was used for seq 1")
        for node in (self.controller, self.far):
            self.assertEqual(node.status()["large_values"]["stored"], 1)
            self.assertEqual(self.subscribe(node, 1), [(1, sha256(data))])

    def test_a_retry_mends_a_value_that_every_node_has_lost(self):
        data = os.urandom(MIB)
        self.controller.publish(data, "--id", "a", "--wait", "all", "--timeout", PATIENCE_S)
        self.restart_all(lambda node: blob_files(node)[0].unlink())
        self.assertEqual(self.controller.publish(data, "--id", "a")["seq"], 1)
        self.assertEqual(self.subscribe(self.far, 1), [(1, sha256(data))])


class EvictedOrder(ValueCluster):
    SHAPE = "3x3x3"
    CONTROLLERS = (0,)

    def test_the_retry_of_an_order_that_no_quorum_has_ever_had_is_not_acknowledged(self):
        """Later orders evict its value while only the controller's plane is up."""
        begin_again(self, retain_value_bytes=2 * MIB)
        away = self.nodes[9:]
        stop(away)
        data = os.urandom(MIB)
        publish = ("publish", "--topic", "launch", "--key", "k", "--id", "a")
        self.controller.command(*publish, "--wait", "early", input=data)
        for _ in range(2):
            self.controller.publish(os.urandom(MIB), "--wait", "early")
        for node in self.nodes:
            wait_until(lambda: not any(sha256(data) in file.name for file in blob_files(node)), "it is evicted")
        start(away)
        for node in away:
            node.wait_ready()
        self.assertEqual(self.controller.try_command(*publish, input=data).returncode, 1)
        # They are a quorum among themselves, and so can be ready before they have reached the controller.
        wait_status(self.controller, lambda status: status["quorum"]["heard"] >= status["quorum"]["needed"],
                    "it hears them")
        self.assert_fails(self.controller.try_command(*publish, input=data), "retention has passed it")


if __name__ == "__main__":
    unittest.main()
