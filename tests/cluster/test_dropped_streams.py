"""`apply` beside a stream that only the log knows, as a renumbering at level 1 has left it."""

import signal
import subprocess
import unittest

from faults import copy_folder, start, stop, wipe
from harness import ClusterTest, wait_until
from manifests import refound, without_controller


class DroppedStream(ClusterTest):
    def setUp(self):
        super().setUp()
        self.node, self.ran = self.nodes[8], self.dir / "ran"
        self.ran.touch()
        self.apply = self.start_apply()
        self.run_order(4, "one")
        self.node.stop(signal.SIGTERM)
        copy_folder(self.node.data, self.dir / "backup")
        self.node.start()
        self.run_order(4, "two")
        self.stop_apply()
        stop(self.nodes, signal.SIGTERM)
        refound(self, without_controller(4))

    def start_apply(self, *options):
        return self.spawn("apply", "--socket", self.node.socket, "--topic", "launch", "--cursor", self.dir / "cursor",
                          *options, "--", "sh", "-c", f"cat >> {self.ran}")

    def stop_apply(self):
        self.apply.terminate()
        self.apply.wait()

    def run_order(self, source, name):
        self.nodes[source].wait_ready()
        self.nodes[source].publish(f"{name} ".encode(), "--wait", "all")
        wait_until(lambda: name in self.ran.read_text().split() or self.apply.poll(), f"{name} has run")
        self.assertIsNone(self.apply.poll())

    def assert_only_new_orders_run(self, count):
        before = self.ran.read_text().split()
        for number in range(count):
            self.run_order(0, str(number))
            with self.assertRaises(subprocess.TimeoutExpired):
                self.apply.wait(1)
        self.assertEqual(self.ran.read_text().split(), before + list(map(str, range(count))))

    def test_a_shorter_copy_of_it_is_not_another_stream(self):
        copy_folder(self.dir / "backup", self.node.data)
        start(self.nodes)
        self.apply = self.start_apply()
        self.assert_only_new_orders_run(8)  # A stream that stays short counts as another after 5 s.

    def test_one_that_comes_with_a_copied_data_folder_is_not_new(self):
        wipe(self.node)
        (self.dir / "cursor").unlink()
        start(self.nodes)
        self.node.wait_ready()
        self.assertEqual(self.start_apply("--from-now", "--count", "0").wait(), 0)
        self.node.stop(signal.SIGTERM)
        copy_folder(self.dir / "backup", self.node.data)
        self.node.start()
        self.apply = self.start_apply()
        self.assert_only_new_orders_run(2)


if __name__ == "__main__":
    unittest.main()
