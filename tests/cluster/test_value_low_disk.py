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
from test_large_values import MIB, ValueCluster, sha256, toruscast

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
    def begin_on_a_small_disk(self):
        """Returns the disk, and a function that starts the daemon on it."""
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
        return disk, start

    def refuse_an_order(self):
        disk, _ = self.begin_on_a_small_disk()
        gaps = []
        subscriber = self.enterContext(toruscast.Subscriber(self.far.socket, on_gap=gaps.append))
        with open(disk / "other", "wb") as other:
            os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(disk).free - 30 * MIB)
        self.controller.publish(os.urandom(40 * MIB))
        self.controller.publish(b"next")
        wait_until(lambda: b"no room" in self.far.try_command("check").stdout, "the node has refused the value")
        return disk, subscriber, gaps

    def test_a_subscriber_waits_through_a_short_lack_of_room(self):
        disk, subscriber, gaps = self.refuse_an_order()
        self.assertIsNone(subscriber.next(1))
        (disk / "other").unlink()
        self.assertEqual((subscriber.next(PATIENCE_S).size, gaps), (40 * MIB, []))

    def test_but_not_for_good(self):
        _, subscriber, gaps = self.refuse_an_order()
        self.assertEqual((subscriber.next(PATIENCE_S).data, gaps), (b"next", [(0, 1, 1)]))

    def test_the_order_is_fetched_again_after_a_restart(self):
        node = self.far
        disk, start = self.begin_on_a_small_disk()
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
