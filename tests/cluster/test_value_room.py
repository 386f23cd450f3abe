"""An old large order must not keep a daemon from starting on a full disk."""

import os
import signal
import subprocess
import unittest

from faults import configure
from harness import BIN, PATIENCE_S, wait_until
from test_large_values import MIB, ValueCluster


class AStartBesideALargeOrder(ValueCluster):
    def test_the_order_gives_way_to_the_log(self):
        """See journal/bugs/old-large-order-filled-the-disk.md."""
        node, mount = self.far, self.far.folder / "small"
        mount.mkdir()
        shell = ["unshare", "--map-root-user", "--mount", "sh", "-ec"]
        mounts = f"mount -t tmpfs -o size=256m none {mount}"
        if subprocess.run([*shell, mounts], capture_output=True).returncode != 0:
            self.skipTest("this user may not mount a tmpfs")
        self.controller.publish(os.urandom(60 * MIB), "--wait", "all", "--timeout", PATIENCE_S)
        node.stop(signal.SIGTERM)
        configure(node, data_dir=str(mount / "data"), allow_volatile_log=True,
                  log={"segment_bytes": MIB, "retain_bytes": 8 * MIB})
        fills = f"cp -a {node.data} {mount}; cat /dev/zero > {mount}/ballast 2> /dev/null || true"
        with open(self.dir / "said", "wb") as said:
            node.by_hand = subprocess.Popen(
                [*shell, f'{mounts}; {fills}; exec "$@"', "sh", BIN / "toruscastd", "--config", node.config],
                stderr=said)

        def is_ready():
            return b'"ready"' in node.try_command("status", "--json").stdout

        wait_until(lambda: node.by_hand.poll() is not None or is_ready(), "the start has ended")
        self.assertIsNone(node.by_hand.poll(), (self.dir / "said").read_text())


if __name__ == "__main__":
    unittest.main()
