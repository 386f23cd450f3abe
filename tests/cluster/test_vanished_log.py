"""A node whose log is taken away while it runs stops, says so, and vouches for nothing more."""

import shutil
import unittest

from faults import wipe
from harness import PATIENCE_S, ClusterTest
from raw_client import RawClient


def remove_the_open_segment(node):
    (segment,) = node.data.glob("*.open")
    segment.unlink()


def rename_the_folder(node):
    node.data.rename(node.folder / "moved")


def replace_the_folder_with_a_copy(node):
    shutil.copytree(node.data, node.folder / "copy")
    node.data.rename(node.folder / "original")
    (node.folder / "copy").rename(node.data)


class VanishedLog(ClusterTest):
    CONTROLLERS = (0,)

    def adopt(self, *numbers):
        """Restarts these nodes as children of the test, which can then see how they exit."""
        nodes = [self.nodes[number] for number in numbers]
        for node in nodes:
            node.stop()
            node.start()
            node.wait_ready()
        return nodes

    def publish(self, *options):
        return self.nodes[0].try_command("publish", "--topic", "launch", "--key", "k", *options)

    def assert_stops_and_says_so(self, node):
        self.assertEqual(node.by_hand.wait(PATIENCE_S), 1)
        last_line = (node.folder / "by-hand.log").read_text().splitlines()[-1]
        self.assertIn("the log has vanished", last_line)
        self.assertIn(str(node.data), last_line)

    def test_an_idle_node_stops_and_catches_up_when_it_is_started_again(self):
        ways = wipe, remove_the_open_segment, rename_the_folder, replace_the_folder_with_a_copy
        self.nodes[0].publish(b"before", "--wait", "all")
        # Since their restart they have nothing to write, so no commit can find the loss for them.
        for node, vanish in zip(self.adopt(4, 5, 7, 8), ways):
            with self.subTest(vanish.__name__):
                vanish(node)
                self.assert_stops_and_says_so(node)
                node.start()
                node.wait_delivered(0, 1)

    def test_it_delivers_nothing_more_and_is_not_counted_by_wait_all(self):
        (node,) = self.adopt(8)
        with RawClient(node) as subscriber:
            subscriber.subscribe()
            wipe(node)
            self.assert_fails(self.publish("--wait", "all", "--timeout", "2s"), "not confirmed by")
            self.assert_stops_and_says_so(node)
            self.assertEqual(subscriber.replies.read(), b"")
        self.nodes[7].wait_delivered(0, 1)

    def test_a_controller_acknowledges_nothing_more(self):
        (controller,) = self.adopt(0)
        rename_the_folder(controller)
        self.assertEqual(self.publish().returncode, 1)
        self.assert_stops_and_says_so(controller)

    def test_a_controllers_neighbours_attest_nothing_more(self):
        neighbours = self.adopt(1, 3)  # it needs three of its four
        self.nodes[0].publish(b"before", "--wait", "all")
        for node in neighbours:
            remove_the_open_segment(node)
        self.assert_fails(self.publish("--timeout", "2s"), "may still be delivered")
        for node in neighbours:
            self.assert_stops_and_says_so(node)
        self.assertEqual(self.nodes[0].delivered(0), 1)


if __name__ == "__main__":
    unittest.main()
