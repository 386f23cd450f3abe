"""A controller loses a state topic while it is cut off, and a client of it goes on publishing."""

import subprocess
import time
import unittest

import test_fence
from faults import FaultTest
from harness import PATIENCE_S, wait_until
from manifests import change_manifest, controller_setting

LOCK = ("--topic", "routes", "--key", "lock", "--id", "mine", "--timeout", str(PATIENCE_S))


class CutOffKeeper(FaultTest):
    lay_cables = test_fence.PlaneIsAway.lay_cables

    def give_topic_to(self, keeper, other):
        keeps = controller_setting(keeper, topics=["launch", "routes"], state_topics=["routes"])
        gives_it_up = controller_setting(other, topics=["launch"], state_topics=[])
        change_manifest(self, keeps, gives_it_up, nodes=self.at(keeper))

    def test_it_acknowledges_neither_that_publish_nor_its_retry(self):
        self.plane, keeper = self.nodes[18:], self.nodes[26]
        self.give_topic_to(26, other=0)
        cut = self.lay_cables()
        before = keeper.publish(b"", "--wait", "all", topic="routes")["seq"]
        cut_at = time.monotonic()
        cut.set()
        self.give_topic_to(0, other=26)
        publish = self.spawn(
            "publish", "--socket", keeper.socket, *LOCK, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE
        )
        wait_until(lambda: keeper.delivered(26) > before or publish.poll() is not None, "its plane has the message")
        cut.clear()
        said, code = publish.communicate(timeout=PATIENCE_S)[1], publish.returncode
        # A publish gives up on a quorum after 5 s at the soonest, and its retry then waits in its place.
        while b"is not settled" in said and cut_at + 5 < time.monotonic() < cut_at + PATIENCE_S:
            self.assertNotEqual(code, 0)
            retry = keeper.try_command("publish", *LOCK)
            said, code = retry.stderr, retry.returncode
        self.assertIn(b"has dropped this controller's keys", said)
        self.assertNotEqual(code, 0)

        self.give_topic_to(26, other=0)
        self.assert_fails(keeper.try_command("publish", *LOCK), "has dropped this controller's keys")
        keeper.publish(b"anew", topic="routes", key="lock")
        self.assertEqual(keeper.command("get", "routes", "lock"), b"anew")


if __name__ == "__main__":
    unittest.main()
