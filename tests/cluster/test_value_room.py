"""A start on a full disk deletes an old large order, and never one whose readers have not had their time."""

import os
import signal
import subprocess
import time
import unittest

from faults import configure
from harness import BIN, PATIENCE_S, wait_until
from test_large_values import MIB, ValueCluster, sha256
from test_monitoring import wait_for_check

LEAST_RETENTION_S = 20


class AStartBesideALargeOrder(ValueCluster):
    def start_on_a_full_disk(self, node):
        """Returns the names of its files, once the daemon answers."""
        mount, said = node.folder / "small", node.folder / "said"
        mount.mkdir()
        shell = ["unshare", "--map-root-user", "--mount", "sh", "-ec"]
        mounts = f"mount -t tmpfs -o size=256m none {mount}"
        if subprocess.run([*shell, mounts], capture_output=True).returncode != 0:
            self.skipTest("this user may not mount a tmpfs")
        configure(node, data_dir=str(mount / "data"), allow_volatile_log=True,
                  log={"segment_bytes": MIB, "retain_bytes": 8 * MIB})
        fills = f"cp -a {node.data} {mount}; cat /dev/zero > {mount}/ballast 2> /dev/null || true"
        with open(said, "wb") as errors:
            node.by_hand = daemon = subprocess.Popen(
                [*shell, f'{mounts}; {fills}; echo; read _; exec "$@"', "sh", BIN / "toruscastd", "--config",
                 node.config], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=errors)
        self.addCleanup(daemon.stdout.close)
        daemon.stdout.readline()
        # This keeps the file system after the daemon, and with it the mount, has gone.
        folder = os.open(f"/proc/{daemon.pid}/root{mount}/data", os.O_RDONLY)
        self.addCleanup(os.close, folder)
        with daemon.stdin:
            daemon.stdin.write(b"\n")

        wait_until(lambda: daemon.poll() is not None or node.try_command("status").returncode == 0, "it answers")
        self.assertIsNone(daemon.poll(), said.read_text())
        return " ".join(os.listdir(folder))

    def test_only_an_old_order_gives_way_to_the_log(self):
        """See old-large-order-filled-the-disk.md and low-disks-deleted-a-new-large-order.md in journal/bugs."""
        early, late, order = self.nodes[4], self.far, os.urandom(60 * MIB)
        self.controller.publish(order, "--wait", "all", "--timeout", PATIENCE_S)
        early.stop(signal.SIGTERM)
        time.sleep(LEAST_RETENTION_S)
        [table] = late.data.glob("blob-*.table")
        wait_until(lambda: (record := table.read_bytes())[-8:] == record[-16:-8], "it is recorded as old")
        late.stop(signal.SIGTERM)

        self.assertNotIn(sha256(order), self.start_on_a_full_disk(late))
        late.wait_ready()
        self.assertIn(sha256(order), self.start_on_a_full_disk(early), "its readers have had no time to read it")
        wait_for_check(early, 2, "the disk is full: free some space")


if __name__ == "__main__":
    unittest.main()
