"""With the shipped units' options, a node that has missed more than the logs keep comes back by itself, and says
which orders it has passed over."""

import json
import os
import re
import signal
import unittest

from faults import configure, start, stop, wipe
from harness import wait_until
from test_orders import OrdersTest, order
from test_units import UNITS

SLURMS_OPTIONS = re.findall(r"--(?:from|accept)-\S+", UNITS["toruscast-slurm"]["ExecStart"])


class Orders(OrdersTest):
    def shorten_logs(self, nodes):
        stop(nodes)
        for node in nodes:
            configure(node, log={"retain_bytes": 512 * 1024})
        start(nodes)
        for node in self.nodes:
            node.wait_ready()

    def outlast_retention(self, nodes, last):
        def is_trimmed():
            fillers = [order("filler", b": " + os.urandom(16000).hex().encode()) for _ in range(4)]
            seq = self.nodes[0].publish_lines(fillers)[-1]["seq"]
            for node in nodes:
                node.wait_delivered(0, seq)
            return all(line["seq"] > last for node in nodes for line in node.dump() if line["source"] == 0)

        wait_until(is_trimmed, "retention has taken the order")

    def result(self, seq):
        done = self.nodes[0].try_command("applied", seq, "--nodes", "[8]", "--json")
        return json.loads(done.stdout)["results"][0]

    def skipped(self):
        return int(re.search(r'skipped_total{topic="launch"} (\d+)', self.node.command("metrics").decode())[1])

    def start_unit(self):
        apply = self.start_apply(*SLURMS_OPTIONS)

        def runs_one():
            self.nodes[0].publish(b":", key="before")
            return self.handed()

        wait_until(runs_one, "it has begun")
        last = self.nodes[0].publish(b":", key="last")["seq"]
        wait_until(lambda: self.result(last)["outcome"] == "succeeded", "it has run them all")
        return apply, last

    def assert_goes_on_and_tells(self, apply, last, missed):
        self.nodes[0].publish(b":", key="after")
        wait_until(lambda: "after" in self.handed() or apply.poll() is not None, "it has gone on")
        self.assertIsNone(apply.poll(), self.said.read_text())
        self.assertNotIn("missed", self.handed())
        wait_until(lambda: self.node.try_command("check").returncode == 0, "the node is fit")
        handed = self.handed()
        lacking = self.nodes[0].delivered(0) - last - len(handed[handed.index("last") + 1:])
        wait_until(lambda: self.skipped() == lacking, f"the metric counts all {lacking}")
        self.assertIn(f"has passed over {lacking} messages".encode(), self.node.command("check"))
        self.assertIn("this node lacks", self.said.read_text())
        return self.nodes[0].try_command("applied", missed, "--nodes", "[8]")

    def come_back(self, while_away):
        self.shorten_logs(self.nodes)
        apply, last = self.start_unit()
        self.node.stop()
        missed = self.nodes[0].publish(b":", key="missed")["seq"]
        self.outlast_retention(self.nodes[:8], missed)
        while_away()
        self.node.start()
        self.assertNotEqual(self.assert_goes_on_and_tells(apply, last, missed).returncode, 0)

    def test_after_a_long_absence(self):
        self.come_back(lambda: None)

    def test_after_the_loss_of_its_disk(self):
        self.come_back(lambda: wipe(self.node))

    def test_the_publisher_of_an_order_that_is_passed_over_hears_that_it_has_failed(self):
        """Only this node's log is short, so the controller still knows the order."""
        self.shorten_logs([self.node])
        apply, last = self.start_unit()
        apply.send_signal(signal.SIGKILL)
        apply.wait()
        missed = self.nodes[0].publish(b":", key="missed")["seq"]
        self.outlast_retention([self.node], missed)
        self.assert_goes_on_and_tells(self.start_apply(*SLURMS_OPTIONS), last, missed)
        result = self.result(missed)
        self.assertEqual((result["outcome"], result["error"]), ("failed", "it was passed over in a gap"))
        self.assertEqual(self.result(last)["outcome"], "succeeded")
        self.node.stop(signal.SIGTERM)
        self.node.start()
        self.node.wait_ready()
        wait_until(lambda: self.node.try_command("check").returncode == 0, "apply has connected again")
        self.assertIn(b"has passed over", self.node.command("check"))
        self.assertEqual(self.result(missed)["error"], "it was passed over in a gap")


class Runs(OrdersTest):
    def test_a_program_inherits_no_ignored_signal(self):
        """systemd ignores SIGPIPE for a service, nohup SIGHUP, and a shell SIGINT for a job in the background."""
        def ignore_some():
            for number in signal.SIGPIPE, signal.SIGHUP, signal.SIGQUIT, signal.SIGRTMIN:
                signal.signal(number, signal.SIG_IGN)

        self.nodes[0].publish(f"grep SigIgn /proc/self/status >>{self.notes}".encode())
        apply = self.spawn("apply", "--socket", self.node.socket, *self.arguments("--count", "1"),
                           preexec_fn=ignore_some)
        self.assertEqual(apply.wait(), 0)
        self.assertEqual(self.handed(), ["k", "SigIgn:\t" + "0" * 16])

    def test_a_deletion_for_which_nothing_runs_succeeds_and_counts_as_no_command(self):
        self.nodes[0].publish(b":", topic="routes", key="gone")
        self.nodes[0].command("delete", "routes", "gone")
        self.nodes[0].publish(b":", "--wait", "all", topic="routes", key="kept")
        self.start_apply("--topic", "routes")
        for seq in 2, 3:
            wait_until(lambda: self.nodes[0].try_command("applied", seq, "--nodes", "[8]").returncode == 0,
                       f"{seq} has succeeded")
        self.assertEqual(self.handed(), ["kept"])
        self.assertIn(b'apply_succeeded_total{topic="routes"} 1\n', self.node.command("metrics"))


if __name__ == "__main__":
    unittest.main()
