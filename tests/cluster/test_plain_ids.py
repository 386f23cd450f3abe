"""A plain publish id is recognised long after its seq has been forgotten, also across restarts."""

import signal
import unittest

from harness import ClusterTest
from test_resending import MORE_THAN_REMEMBERED, publish_other_ids


class PlainIds(ClusterTest):
    SHAPE = "3"
    CONTROLLERS = (0,)

    def assert_not_sent_again(self) -> None:
        done = self.nodes[0].try_command("publish", "--topic", "launch", "--key", "k", "--id", "job", "--json")
        self.assert_fails(done, "this id has been used")
        self.assertIn(b'"outcome":"unknown"', done.stdout)

    def test_an_old_id_is_not_sent_again_after_a_crash_or_a_stop(self) -> None:
        controller = self.nodes[0]
        controller.publish(b"", "--id", "job")
        publish_other_ids(controller)
        self.assert_not_sent_again()
        for number in (signal.SIGKILL, signal.SIGTERM):
            controller.stop(number)
            controller.start()
            controller.wait_ready()
            self.assert_not_sent_again()
        self.assertEqual(controller.publish(b"", "--id", "fresh")["seq"], MORE_THAN_REMEMBERED + 2)


if __name__ == "__main__":
    unittest.main()
