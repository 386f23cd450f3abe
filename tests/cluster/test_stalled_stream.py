"""What `check` says of a stream that cannot go on."""

import signal
import unittest

import raw_client as raw
from faults import FaultTest, send_signal, start, stop, stream, wait_status
from harness import wait_until


class StalledStream(FaultTest):
    CONTROLLERS = (0,)

    def test_check_is_critical_while_a_stream_is_stuck(self):
        holders, far = self.at(0, 1, 2, 3, 6), self.nodes[26]
        stop(self.others(holders))
        holders[0].publish(b"x", "--wait", "early")
        stop(holders)
        start(self.others(self.at(0, 6, 9, 18)))  # Three trees name the entry, and it takes four.
        wait_status(far, lambda status: status["state"] == "ready" and stream(status)["activity"] == "stuck",
                    "the stream is stuck")
        done = far.try_command("check")
        self.assertIn(b"source 0", done.stdout)
        self.assertEqual(done.returncode, 2, "check passes beside a stuck stream")
        self.assertIn(b"ready, though source 0", far.command("check", "--ignore-stalled-streams"))

    def test_an_entry_that_only_a_few_sentinels_have_takes_no_other_node_out_of_service(self):
        plane, outside = self.at(*range(9)), self.nodes[12]
        stop(self.others(plane))
        plane[0].publish(b"x", "--wait", "early")
        for node in plane:
            node.wait_delivered(0, 1)
        stop(plane)
        start(self.others(self.at(0, 4, 5, 6, 7, 8, 9, 18)))  # Three sentinels have it, and it cannot spread.
        wait_until(lambda: stream(outside.status()).get("stranded"), "the entry is stranded")
        self.assertEqual(stream(outside.status())["state"], "catching-up")
        self.assertEqual(outside.try_command("check").returncode, 2)
        wait_until(lambda: outside.try_command("check", "--ignore-stalled-streams").returncode == 1, "it only warns")

    def test_a_node_that_lacks_what_a_quorum_has_is_not_excused(self):
        victim = self.nodes[13]
        stop(self.at(12, 14, 16))
        self.publish(1)
        wait_until(lambda: b"has been stuck" in victim.try_command("check", "--ignore-stalled-streams").stdout,
                   "it is not excused")

    def test_a_controller_names_its_stream_beside_three_paused_neighbours(self):
        paused = self.at(1, 3, 9)
        send_signal(paused, signal.SIGSTOP)
        self.addCleanup(send_signal, paused, signal.SIGCONT)
        with raw.RawClient(self.nodes[0]) as client:
            client.send(raw.publish_frame(b""))
            wait_status(self.nodes[0], lambda status: "have not taken its messages" in stream(status)["stall"],
                        "it names its stream")
            self.assertEqual(sorted(self.nodes[0].status()["slow_neighbours"]), [1, 3, 9])
            self.assertIn(b"CRAWLING", self.nodes[0].command("status"))


if __name__ == "__main__":
    unittest.main()
