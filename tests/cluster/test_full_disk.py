"""Another program fills the nodes' disks and frees them. Each node has a small tmpfs of its own."""

import os
import random
import shutil
import signal
import subprocess
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from faults import configure, start, stop, wait_status
from harness import PATIENCE_S, message_line, wait_until
from test_large_values import MIB, ValueCluster, sha256, toruscast
from test_monitoring import wait_for_check

SEED = int(os.environ.get("TORUSCAST_SEED", 1))
FAULTS_S = int(os.environ.get("TORUSCAST_FAULTS_S", 12))


def is_well(status):
    return status["state"] == "ready" and not status["log"]["disk_full"]


class SmallDisks(ValueCluster):
    def move_to_small_disks(self, nodes, disk_mib, **log):
        stop(nodes, signal.SIGTERM)
        for node in nodes:
            mount = node.folder / "small"
            mount.mkdir()
            holder = self.enterContext(subprocess.Popen(
                ["unshare", "--map-root-user", "--mount", "sh", "-ec",
                 f"mount -t tmpfs -o size={disk_mib}m none {mount}; echo; exec cat"],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            if not holder.stdout.readline():
                self.skipTest("this user may not mount a tmpfs")
            node.data = Path(shutil.move(node.data, f"/proc/{holder.pid}/root{mount}"))
            configure(node, data_dir=str(node.data), allow_volatile_log=True, log=log)
        start(nodes)
        for node in nodes:
            node.wait_ready()

    @staticmethod
    def fill(node, leaving=0):
        with open(node.data.parent / "ballast", "ab", buffering=0) as ballast, suppress(OSError):
            while (excess := shutil.disk_usage(node.data).free - leaving) > 0:
                ballast.write(bytes(min(excess, MIB)))

    @staticmethod
    def free(node):
        (node.data.parent / "ballast").unlink(missing_ok=True)


class OneFullDisk(SmallDisks):
    CONTROLLERS = (0,)

    def test_it_relays_says_so_starts_again_and_delivers_once_it_has_room(self):
        # Node 8 has four neighbours and needs three. Without node 7 it depends on node 5.
        full = self.nodes[5]
        self.move_to_small_disks([full], 64, retain_bytes=16 * MIB)
        stop([self.nodes[7]])
        self.fill(full)
        payloads = [os.urandom(9000) for _ in range(3)]
        for seq, (data, how) in enumerate(zip(payloads, (signal.SIGKILL, signal.SIGTERM, None)), 1):
            self.controller.publish(data)
            self.far.wait_delivered(0, seq)
            wait_for_check(full, 2, "the disk is full")
            self.assertEqual(full.delivered(0), 0)
            if how:
                full.stop(how)
                full.start()
        self.assertIn("toruscast_disk_full 1", full.command("metrics").decode().splitlines())
        self.free(full)
        self.assertEqual(self.subscribe(full, 3), list(enumerate(map(sha256, payloads), 1)))
        wait_status(full, is_well, "it is well")

    def test_it_gives_up_old_history_and_goes_on_delivering(self):
        self.move_to_small_disks([self.far], 64, segment_bytes=MIB, retain_bytes=1024 * MIB)
        for batch in range(10):
            self.controller.publish_in_step([message_line(os.urandom(50_000)) for _ in range(50)], [self.far])
            if batch in (5, 7):
                self.fill(self.far)
        self.assertIsNone(self.far.by_hand.poll())

    def test_a_subscriber_waits_for_a_large_order_and_gets_no_gap(self):
        self.move_to_small_disks([self.far], 128, retain_bytes=16 * MIB)
        self.fill(self.far, leaving=MIB)
        order = os.urandom(2 * MIB)
        with toruscast.Subscriber(self.far.socket, on_gap=self.fail) as subscriber:
            self.controller.publish(order)
            self.controller.publish(b"next")
            self.far.wait_delivered(0, 2)
            wait_for_check(self.far, 1, "no room for a value")
            self.assertIsNone(subscriber.next(timeout=0.5))
            self.free(self.far)
            self.assertEqual([sha256(subscriber.next(PATIENCE_S).data) for _ in range(2)],
                             [sha256(order), sha256(b"next")])

    def test_a_large_order_that_can_never_fit_is_a_gap_and_so_is_one_that_the_operator_gives_up(self):
        self.move_to_small_disks([self.far], 64, retain_bytes=16 * MIB)
        self.fill(self.far, leaving=MIB)
        with toruscast.Subscriber(self.far.socket) as subscriber:
            for size in (40 * MIB, 1, MIB, 1):
                self.controller.publish(os.urandom(size))
            self.assertEqual(subscriber.next(PATIENCE_S).seq, 2)
            wait_until(lambda: self.far.try_command("skip-gap").returncode == 0, "the order is given up")
            self.assertEqual(subscriber.next(PATIENCE_S).seq, 4)

    def test_the_warning_follows_the_free_space_though_nothing_is_written(self):
        self.move_to_small_disks([self.far], 128, retain_bytes=64 * MIB)
        for change, is_limited in ((lambda node: self.fill(node, leaving=50 * MIB), True), (self.free, False)):
            change(self.far)
            wait_status(self.far, lambda status: status["log"]["limited_by_disk"] == is_limited, "it has noticed")


class AtRandom(SmallDisks):
    """TORUSCAST_SEED and TORUSCAST_FAULTS_S choose other runs."""

    def setUp(self):
        super().setUp()
        self.move_to_small_disks(self.nodes, 128, segment_bytes=2 * MIB, retain_bytes=1024 * MIB)
        self.is_calm, self.has_ended = threading.Event(), threading.Event()
        self.orders, self.state = {}, {}

    def keep_publishing(self, source, topic, size, pause_s):
        """Each message is tried until it is acknowledged."""
        number = 0
        while not self.is_calm.wait(pause_s) and not self.has_ended.is_set():
            number += 1
            key, data = f"{source}-{size}-{number % 20}", os.urandom(size)

            def publish():
                with suppress(toruscast.Error, OSError), toruscast.Publisher(self.nodes[source].socket) as publisher:
                    return publisher.publish_large(topic, key, data, id=f"{size}-{number}", timeout=5)
                return self.has_ended.is_set()

            place = wait_until(publish, f"{key} is acknowledged")
            if topic == "routes":
                self.state[key] = data
            else:
                self.orders[place] = sha256(data)

    def keep_reading(self, node, seen):
        after = {}
        while not self.has_ended.wait(0.05):
            with suppress(toruscast.Error, OSError), toruscast.Subscriber(
                    node.socket, from_start=True, after=after, topics="launch", on_gap=self.fail) as subscriber:
                while not self.has_ended.is_set():
                    if message := subscriber.next(timeout=0.1):
                        seen[message.source, message.seq] = sha256(message.data)
                        after = dict(subscriber.after)

    def deal_faults(self):
        dice, end = random.Random(SEED), time.monotonic() + FAULTS_S
        while time.monotonic() < end:
            for node in dice.sample(self.nodes, dice.choice((1, 1, 2, 9))):
                if dice.random() < 0.4:
                    self.fill(node, leaving=dice.choice((0, 0, 8192, MIB)))
                else:
                    self.free(node)
                self.assertIsNone(node.by_hand.poll(), (node.folder / "by-hand.log").read_text()[-500:])
                if dice.random() < 0.1:
                    node.stop(dice.choice((signal.SIGKILL, signal.SIGTERM)))
                    node.start()
            time.sleep(dice.uniform(0, 0.5))
        for node in self.nodes:
            self.free(node)

    def test_no_daemon_stops_and_every_node_gets_every_acknowledged_message(self):
        seen = {node: {} for node in self.nodes}
        loads = [(0, "launch", 30_000, 0.01), (4, "launch", 500, 0.01), (0, "routes", 10_000, 0.02),
                 (4, "launch", 300_000, 0.3), (0, "routes", 200_000, 0.5)]
        with ThreadPoolExecutor(len(self.nodes) + len(loads)) as pool:
            try:
                readers = [pool.submit(self.keep_reading, *each) for each in seen.items()]
                publishers = [pool.submit(self.keep_publishing, *load) for load in loads]
                self.deal_faults()
                self.is_calm.set()
                for publisher in publishers:
                    publisher.result()
                for node, reader in zip(self.nodes, readers):
                    wait_until(lambda: reader.done() and reader.result() or self.orders.items() <= seen[node].items(),
                               f"{node.folder} has every order")
            finally:
                self.has_ended.set()
        for node in self.nodes:
            wait_status(node, is_well, "it is well")
            for key, data in self.state.items():
                self.assert_gets(node, data, key)


if __name__ == "__main__":
    unittest.main()
