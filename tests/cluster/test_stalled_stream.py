"""What `check` says of a stream that cannot go on."""

import signal
import unittest

import raw_client as raw
from faults import FaultTest, send_signal, start, stop, stream, wait_status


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
