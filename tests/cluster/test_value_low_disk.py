"""State that needs a new large order's room waits until the order's readers have had their time."""

import os
import shutil
import signal
import subprocess
import time
import unittest
from pathlib import Path

from faults import configure
from harness import BIN, PATIENCE_S, message_line, wait_until
from test_large_values import MIB, ValueCluster, sha256

LEAST_RETENTION_S = 20
KEYS, BATCH = 1088, 16


class StateBesideANewOrder(ValueCluster):
    def test_the_order_has_its_time_and_the_daemon_lives(self):
        node, mount = self.far, self.far.folder / "small"
        mount.mkdir()
        shell = ["unshare", "--map-root-user", "--mount", "sh", "-ec"]
        mounts = f"mount -t tmpfs -o size=128m none {mount}"
        if subprocess.run([*shell, mounts], capture_output=True).returncode != 0:
            self.skipTest("this user may not mount a tmpfs")
        node.stop(signal.SIGTERM)
        configure(node, data_dir=str(mount / "data"), allow_volatile_log=True, log={"retain_bytes": 16 * MIB})
        node.by_hand = subprocess.Popen([*shell, f'{mounts}; exec "$@"', "sh", BIN / "toruscastd", "--config",
                                         node.config], stderr=subprocess.DEVNULL)
        wait_until(lambda: b'"ready"' in node.try_command("status", "--json").stdout, "the node is ready")

        began = time.monotonic()
        self.controller.publish(os.urandom(58 * MIB), "--wait", "all", "--timeout", PATIENCE_S)

        def has_order():
            stored = node.status()["large_values"]["stored"]
            self.assertTrue(stored or time.monotonic() - began >= LEAST_RETENTION_S, "the order has gone early")
            return stored

        for first in range(0, KEYS, BATCH):
            self.controller.publish_lines([message_line(os.urandom(65000), "routes", f"k{key}")
                                           for key in range(first, first + BATCH)])
            has_order()
        wait_until(lambda: not has_order(), "the order has given way")
        node.wait_delivered(0, 1 + KEYS)
        node.wait_ready()


class OtherFilesBesideAnOrder(ValueCluster):
    def test_the_order_is_fetched_again_after_a_restart(self):
        node, mount = self.far, self.far.folder / "small"
        mount.mkdir()
        holder = self.enterContext(subprocess.Popen(
            ["unshare", "--map-root-user", "--mount", "sh", "-ec",
             f"mount -t tmpfs -o size=128m none {mount}; echo; exec cat"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        if not holder.stdout.readline():
            self.skipTest("this user may not mount a tmpfs")
        disk = Path(f"/proc/{holder.pid}/root{mount}")

        def start():
            node.start(["nsenter", "--target", str(holder.pid), "--user", "--mount", "--preserve-credentials",
                        BIN / "toruscastd"])
            node.wait_ready()

        node.stop(signal.SIGTERM)
        configure(node, data_dir=str(mount / "data"), allow_volatile_log=True, log={"retain_bytes": 16 * MIB})
        start()
        order = os.urandom(24 * MIB)
        self.controller.publish(order, "--wait", "all", "--timeout", PATIENCE_S)
        with open(disk / "other", "wb") as other:
            os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(disk).free - 4 * MIB)
        wait_until(lambda: not any((disk / "data").glob("blob-*")), "the order has given way")
        node.stop(signal.SIGTERM)
        (disk / "other").unlink()
        start()
        self.controller.publish(b"next")
        self.assertEqual(self.subscribe(node, 1), [(1, sha256(order))])


if __name__ == "__main__":
    unittest.main()
