"""A disk hangs under a commit, and the node goes on relaying."""

import os
import signal
import subprocess
import tempfile
import time
import unittest

from faults import configure, read_config, stop, wait_status
from harness import BIN, PATIENCE_S, ClusterTest, message_line, wait_until
from test_monitoring import wait_for_check


class HungDisk(ClusterTest):
    """The disk was quick, so the event loop runs the commit itself. Another thread takes the loop over."""

    CONTROLLERS = (0,)

    def setUp(self):
        super().setUp()
        # Node 8 has four neighbours and needs three. Without node 7 it depends on node 5.
        self.source, self.hung, self.dependent = self.nodes[0], self.nodes[5], self.nodes[8]
        stop([self.hung, self.nodes[7]])
        self.configure_log()
        self.addCleanup(self.hung.reap)
        self.control = self.dir / "faulty-disk"
        self.control.write_bytes(b"q-")

    def configure_log(self):
        # Only a quick disk is written from the loop, so this log is in memory.
        configure(self.hung, data_dir=self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm")))

    def start_on_faulty_disk(self):
        self.hung.start(env=os.environ | {"LD_PRELOAD": BIN / "libfaulty_disk.so", "FAULTY_DISK": self.control})

    def set_disk(self, mode):
        with open(self.control, "r+b") as control:
            control.write(mode + b"-")

    def try_to_hang(self):
        """Returns the last seq that is on the disk, or None if the write was not the loop's own."""
        self.set_disk(b"q")
        # A new process, because one that has met a slow write gives the loop up for the next ones.
        self.start_on_faulty_disk()
        synced = self.source.publish(b"quick")["seq"]
        self.hung.wait_delivered(0, synced)
        self.set_disk(b"h")
        self.source.publish(b"hangs")
        thread = wait_until(lambda: self.control.read_text()[1].strip("-"), "a write hangs")
        return synced if thread == "l" else None

    def hang(self):
        """Returns a seq that the node has relayed while its disk hangs."""
        synced = wait_until(self.try_to_hang, "the commit hangs where it is meant to")
        seq = self.source.publish(b"relayed")["seq"]
        self.dependent.wait_delivered(0, seq)
        self.assertEqual(self.hung.delivered(0), synced)
        return seq

    def test_it_relays_and_answers_meanwhile_and_delivers_once_the_disk_returns(self):
        seq = self.hang()
        self.set_disk(b"q")
        self.hung.wait_delivered(0, seq)

    def test_sigterm_ends_it_cleanly_once_the_disk_returns(self):
        self.hang()
        self.hung.send_signal(signal.SIGTERM)
        self.set_disk(b"q")
        self.assertEqual(self.hung.by_hand.wait(PATIENCE_S), 0)

    def test_it_stops_with_the_reason_if_the_write_then_fails(self):
        self.hang()
        self.set_disk(b"f")
        self.assertEqual(self.hung.by_hand.wait(PATIENCE_S), 1)
        self.assertRegex((self.hung.folder / "by-hand.log").read_text(),
                         "the log cannot be written: .*Input/output error.*If the disk")


class HungAsynchronousWrite(HungDisk):
    """The disk takes a while, and the log overwrites spares, so the commit is asynchronous."""

    MODE, HANGS_ON = b"h", "a"

    def configure_log(self):
        try:
            os.close(os.open(self.dir / "probe", os.O_CREAT | os.O_WRONLY | os.O_DIRECT))
        except OSError:
            self.skipTest("this file system has no direct I/O")
        configure(self.hung, log=read_config(self.hung)["log"] | {"spare_bytes": 8 << 20})

    def try_to_hang(self):
        self.set_disk(b"m")
        self.start_on_faulty_disk()
        for _ in range(10):
            synced = self.source.publish(b"steady")["seq"]
            self.hung.wait_delivered(0, synced)
        self.set_disk(self.MODE)
        self.source.publish(b"hangs")
        thread = wait_until(lambda: self.control.read_text()[1].strip("-"), "a write hangs")
        return synced if thread == self.HANGS_ON else None


class HungSubmission(HungAsynchronousWrite):
    """The file system does not even accept the write, which the event loop submits itself."""

    MODE, HANGS_ON = b"b", "l"


class CrawlingDisk(ClusterTest):
    def test_the_values_of_the_state_are_saved_a_few_at_a_time(self):
        """The log's next segment waits for such a chore, and 16 files would take half a minute."""
        node, control = self.nodes[8], self.nodes[8].folder / "faulty-disk"
        stop([node])
        control.write_bytes(b"q-")
        node.start(env=os.environ | {"LD_PRELOAD": BIN / "libfaulty_disk.so", "FAULTY_DISK": control})
        node.wait_ready()
        node.send_signal(signal.SIGSTOP)
        self.nodes[0].publish_lines([message_line(os.urandom(40_000), "routes", str(key)) for key in range(32)])
        HungDiskIsReported.set_disks([node], b"c")
        node.send_signal(signal.SIGCONT)
        saved = 0
        while saved < 8:
            more = wait_until(lambda: len(list(node.data.glob("state-*"))) - saved, "more values are saved")
            self.assertLess(more, 8)
            saved += more
        HungDiskIsReported.set_disks([node], b"q")
        wait_until(lambda: len(list(node.data.glob("state-*"))) == 32, "all are saved")


class HungDiskIsReported(ClusterTest):
    """Too little is published for any backlog to fill."""

    CONTROLLERS = (0, 4)

    def test_by_a_relay_a_controller_and_a_node_that_has_nothing_to_write(self):
        controller, relay, idle = self.nodes[0], self.nodes[5], self.nodes[7]
        stop([controller, relay, idle])
        for node in (controller, relay, idle):
            control = node.folder / "faulty-disk"
            control.write_bytes(b"q-")
            node.start(env=os.environ | {"LD_PRELOAD": BIN / "libfaulty_disk.so", "FAULTY_DISK": control})
        wait_for_check(self.nodes[4], 0, "all 9 nodes are well", "--torus")

        self.set_disks([controller, relay], b"h")
        self.spawn("publish", "--socket", controller.socket, "--topic", "routes", "--key", "table", os.devnull,
                   stdout=subprocess.DEVNULL)
        for node in (controller, relay):
            wait_status(node, lambda status: "disk" in status["reason"], "it blames its disk")
            self.assert_fails(node.try_command("get", "routes", "table", "--source", 0), "catching-up")

        # Once its last commit and the empty one after that are done, only a probe can tell.
        idle.wait_delivered(0, 1)
        time.sleep(2.5)
        self.set_disks([idle], b"h")
        for node in (controller, relay, idle):
            wait_for_check(node, 2, "the disk has hung")
            self.assertEqual(node.status()["state"], "catching-up")
            self.assertRegex(node.command("metrics").decode(), r"\ntoruscast_disk_wait_seconds [1-9]")
        wait_for_check(self.nodes[4], 2, r"stuck: \[0,5,7\]", "--torus")

        self.set_disks([controller, relay, idle], b"q")
        wait_for_check(self.nodes[4], 0, "all 9 nodes are well", "--torus")

    @staticmethod
    def set_disks(nodes, mode):
        for node in nodes:
            with open(node.folder / "faulty-disk", "r+b") as control:
                control.write(mode)


if __name__ == "__main__":
    unittest.main()
