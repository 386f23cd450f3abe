"""A plain publish id is recognised long after its seq has been forgotten, also across restarts."""

import signal
import unittest

from faults import wipe
from harness import ClusterTest, message_line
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

    def test_an_old_id_that_the_logs_still_keep_is_not_sent_again_after_a_reimaging(self) -> None:
        controller = self.nodes[0]
        controller.publish(b"", "--id", "job")
        publish_other_ids(controller)
        controller.stop()
        wipe(controller)
        controller.start()
        controller.wait_ready()
        self.assert_not_sent_again()

    def test_an_id_is_not_sent_again_while_the_log_keeps_its_first_try(self) -> None:
        controller = self.nodes[0]
        controller.publish(b"", "--id", "job")
        for first in range(0, 1_000_000, 100_000):
            lines = b"".join(message_line(b"", id=str(number)) for number in range(first, first + 100_000))
            controller.command("publish", "--jsonl", input=lines)
        self.assertIn(b'"seq":1,', controller.command("subscribe", "--from-start", "--jsonl", "--count", 1))
        self.assert_not_sent_again()
        for is_reimaged in (False, True):
            controller.stop()
            if is_reimaged:
                wipe(controller)
            controller.start()
            controller.wait_ready()
            self.assert_not_sent_again()
        self.assertEqual(controller.publish(b"", "--id", "fresh")["seq"], 1_000_002)


if __name__ == "__main__":
    unittest.main()
