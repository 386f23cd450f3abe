"""A controller on a small disk sends a large order while another controller's state grows."""

import os
import signal
import subprocess
import unittest

from faults import begin_again, configure
from harness import BIN, message_line, wait_until
from manifests import controller_setting
from test_large_values import MIB, ValueCluster

KEYS, BATCH = 1088, 16


class OwnOffer(ValueCluster):
    def setUp(self):
        super().setUp()
        node, mount = self.controller, self.controller.folder / "small"
        mount.mkdir()
        shell = ["unshare", "--map-root-user", "--mount", "sh", "-ec"]
        mounts = f"mount -t tmpfs -o size=128m none {mount}"
        if subprocess.run([*shell, mounts], capture_output=True).returncode != 0:
            self.skipTest("this user may not mount a tmpfs")
        # The low rate keeps the order under way for 50 s.
        begin_again(self, controller_setting(0, max_bytes_per_s=MIB))
        node.stop(signal.SIGTERM)
        configure(node, data_dir=str(mount / "data"), allow_volatile_log=True, log={"retain_bytes": 16 * MIB})
        node.by_hand = subprocess.Popen([*shell, f'{mounts}; exec "$@"', "sh", BIN / "toruscastd", "--config",
                                         node.config], stderr=subprocess.DEVNULL)
        wait_until(lambda: b'"ready"' in node.try_command("status", "--json").stdout, "the controller is ready")

        file, _ = self.new_file(50 * MIB)
        self.publish = self.spawn("publish", "--socket", node.socket, "--topic", "launch", file,
                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        wait_until(lambda: any(self.far.data.glob("blob-*")), "the order is under way")
        for first in range(0, KEYS, BATCH):
            self.nodes[4].publish_lines([message_line(os.urandom(65000), "routes", f"k{key}")
                                         for key in range(first, first + BATCH)])
        if any(not blob.suffix for blob in self.far.data.glob("blob-*")):
            self.skipTest("this machine is too slow to publish the state while the order is under way")

    def test_the_publish_ends_and_the_controller_delivers_the_state(self):
        wait_until(lambda: self.publish.poll() is not None and self.controller.delivered(4) == KEYS,
                   "the publish has ended and the state is delivered")


if __name__ == "__main__":
    unittest.main()
