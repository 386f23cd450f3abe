"""A stream that goes on without a quorum may settle past orders that the sentinels have never had."""

import os
import unittest

from faults import begin_again, start, stop
from harness import ClusterTest, known_issue, message_line, wait_until


class TrimmedUnsettled(ClusterTest):
    SHAPE = "3x3x3"
    CONTROLLERS = (0,)

    def setUp(self):
        super().setUp()
        # The logs are small, so that they turn over soon.
        begin_again(self, skip_gaps=True, log={"segment_bytes": 128 << 10, "retain_bytes": 1 << 20})
        self.controller = self.nodes[0]
        far = self.nodes[9:]  # the controller's plane is enough to deliver
        stop(far)
        self.assert_fails(self.try_order("--id", "first"), "is not settled")
        while self.controller.dump()[0]["seq"] == 1:
            lines = b"".join(message_line(os.urandom(60_000)) for _ in range(50))
            self.controller.command("publish", "--jsonl", "--wait", "early", input=lines)
        start(far)
        self.await_settling()

    def try_order(self, *options):
        return self.controller.try_command("publish", "--topic", "launch", *options)

    def await_settling(self):
        wait_until(lambda: self.try_order().returncode == 0, "the stream settles")

    def test_the_retry_of_such_an_order_is_unknown(self):
        self.assert_fails(self.try_order("--id", "first"), "trimmed it before a quorum")

    @known_issue("acknowledged an order that no quorum has had")
    def test_it_is_still_unknown_after_a_restart(self):
        self.controller.stop()
        self.controller.start()
        self.await_settling()
        self.assertEqual(self.try_order("--id", "first").returncode, 1,
                         "it has acknowledged an order that no quorum has had")


if __name__ == "__main__":
    unittest.main()
