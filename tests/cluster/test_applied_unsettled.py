"""`publish --wait applied` succeeds once the targets have run the order, also if that cannot settle."""

import json
import signal
import unittest

from faults import send_signal
from test_results import SUCCEEDED, ResultsTest


class WithoutAQuorum(ResultsTest):
    SHAPE = "3x3x3"

    def test_it_exits_0_and_says_that_the_order_has_not_settled(self) -> None:
        self.start_apply(1)
        done = self.order(b":", "--to", "1", "--json")
        self.assertEqual((done.returncode, done.stderr), (0, b""))
        self.assertNotIn("settled", json.loads(done.stdout))

        far = self.nodes[9:]  # The controller's plane is enough to deliver.
        send_signal(far, signal.SIGSTOP)
        self.addCleanup(send_signal, far, signal.SIGCONT)
        # The daemon gives up on the quorum after about 10 s, which the first timeout does not reach.
        for timeout in (8, 40):
            done = self.order(b":", "--to", "1", "--json", timeout=timeout)
            self.assertEqual(done.returncode, 0, done)
            self.assertEqual(self.report_of(done), {SUCCEEDED: [1]})
            self.assertIs(json.loads(done.stdout)["settled"], False)
            self.assertIn(b"has not settled", done.stderr)

        done = self.order(b"exit 1", "--to", "1", "--json")
        self.assert_fails(done, "is not settled")
        self.assertEqual(json.loads(done.stdout.splitlines()[-1])["outcome"], "unknown")


if __name__ == "__main__":
    unittest.main()
