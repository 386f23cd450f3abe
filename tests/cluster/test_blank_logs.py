"""Sentinels whose logs are destroyed must vouch for no more than sentinels with empty disks."""

import os
import time
import unittest

from faults import FaultTest, start, stop, wait_status


class BlankLogs(FaultTest):
    CONTROLLERS = (0,)

    def test_they_make_nobody_fresh_until_they_have_caught_up(self):
        holders, blank, stale = self.nodes[:9], self.nodes[9:18], self.nodes[18:]
        self.nodes[0].publish(b"old", "--wait", "all", topic="routes")
        stop(stale)
        self.nodes[0].publish(b"new", topic="routes")
        stop(holders + blank)
        for node in blank:
            for file in node.data.glob("segment*"):
                os.truncate(file, 0)

        start(stale)
        for _ in range(2):  # The second start finds a log that looks sound.
            start(blank)
            wait_status(stale[4], lambda status: sum(link["up"] for link in status["links"]) == 5, "it is linked")
            for _ in range(10):
                self.assertNotEqual(stale[4].try_command("get", "routes", "k").stdout, b"old")
                self.assertNotEqual(stale[4].status()["state"], "ready")
                time.sleep(0.3)
            stop(blank)

        start(holders + blank)
        for node in self.nodes:
            node.wait_ready()
            self.assertEqual(node.command("get", "routes", "k"), b"new")


if __name__ == "__main__":
    unittest.main()
