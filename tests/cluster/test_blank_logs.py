"""Sentinels whose logs are destroyed must vouch for no more than sentinels with empty disks."""

import os
import signal
import time
import unittest

from faults import FaultTest, flip_a_bit_in, start, stop, wait_status


class BlankLogs(FaultTest):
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

    def test_damage_to_most_logs_costs_only_the_wait_for_every_sentinel(self):
        self.nodes[0].publish(b"value", "--wait", "all", topic="routes")
        self.publish(20, source=26)
        for node in self.nodes:
            node.wait_delivered(26, 20)
        damaged = self.others(self.neighbours(self.nodes[0]) + self.neighbours(self.nodes[26]))
        stop(self.nodes, signal.SIGTERM)
        for node, payload in zip(damaged, self.sent[26]):
            flip_a_bit_in(node, payload)
        start(damaged)
        stop(damaged)
        start(self.nodes)
        for node in self.nodes:
            node.wait_ready()
            self.assertEqual(node.command("get", "routes", "k"), b"value")


if __name__ == "__main__":
    unittest.main()
