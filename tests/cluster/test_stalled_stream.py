"""A known issue: `check` passes on a node whose status calls another controller's stream stuck."""

import unittest

from faults import FaultTest, start, stop, stream, wait_status
from harness import known_issue


class StalledStream(FaultTest):
    CONTROLLERS = (0,)

    @known_issue("check passes beside a stuck stream")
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


if __name__ == "__main__":
    unittest.main()
