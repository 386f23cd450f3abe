"""What happens while `apply` or `rollback` waits for a slow answer."""

import signal
import subprocess
import unittest

from harness import PATIENCE_S, wait_until
from relay import FOLLOW, GET_SLOT, LIST_KEYS, OPEN_VALUE, REGISTER_CURSOR, Relay
from test_orders import OrdersTest, job, order, until_there_is


class SlowAnswers(OrdersTest):
    def hold_up(self, request, first=b":"):
        """Returns once `apply` is waiting for the answer to such a request."""
        self.relay = Relay(self, self.node)
        apply = self.spawn("apply", "--socket", self.relay.socket, *self.arguments("--topic", "routes"),
                           stderr=self.enterContext(self.said.open("w")))
        self.nodes[0].publish(first, topic="routes", key="first")
        self.wait_for("first")
        self.relay.held_types = (request,)
        # It is another controller's, since an order does wait for the earlier values of its own.
        self.nodes[4].publish(b":", topic="routes", key="slow")
        self.assertTrue(self.relay.is_holding.wait(PATIENCE_S))
        return apply

    def assert_they_pass(self, *keys):
        for key in keys:
            self.wait_for(key)
        self.assertNotIn("no answer", self.said.read_text(), "they ran only when the request had timed out")
        self.relay.may_pass.set()
        self.wait_for("slow")
        self.assertEqual(self.handed(), ["first", *keys, "slow"])

    def test_no_order_waits_for_a_listing_of_keys(self):
        self.hold_up(LIST_KEYS, first=until_there_is(self.go))
        self.go.touch()
        self.send(order("one"), order("two"))
        self.assert_they_pass("one", "two")

    def test_no_job_waits_for_a_value(self):
        self.hold_up(GET_SLOT)
        self.send(job("job"))
        self.assert_they_pass("job")

    def test_nor_does_a_request_to_stop(self):
        apply = self.hold_up(LIST_KEYS)
        apply.terminate()
        self.assertEqual(apply.wait(PATIENCE_S), -signal.SIGTERM)
        self.assertNotIn("30000 ms", self.said.read_text(), "it stopped only when the request had timed out")

    def test_a_job_ends_while_a_large_order_is_opened_during_such_a_wait(self):
        self.hold_up(LIST_KEYS)
        self.send(job("long", until_there_is(self.go) + b"; exit 3"))
        self.wait_for("long")
        self.relay.held_types = (OPEN_VALUE,)
        self.relay.is_holding.clear()
        self.nodes[0].publish(bytes(100_000))
        self.assertTrue(self.relay.is_holding.wait(PATIENCE_S))
        self.go.touch()
        wait_until(lambda: "exited with 3" in self.said.read_text(), "it has finished the job")

    def test_a_job_that_began_during_such_a_wait_does_not_run_again_after_a_restore(self):
        apply = self.hold_up(LIST_KEYS)
        backup = self.cursor.read_bytes()
        self.send(job("job"))
        self.wait_for("job")
        wait_until(lambda: REGISTER_CURSOR in self.relay.ended_types, "it has reported its version")
        self.assertNotIn("no answer", self.said.read_text(), "it reported only when the request had timed out")
        apply.kill()
        apply.wait()
        self.cursor.write_bytes(backup)
        self.start_apply("--topic", "routes")
        wait_until(lambda: "is an old copy" in self.said.read_text() or self.handed().count("job") > 1,
                   "it has judged the cursor")
        self.assertEqual(self.handed().count("job"), 1)

    def test_a_publish_while_a_rollback_searches_the_log_wins(self):
        controller = self.nodes[0]
        for data in (b"first", b"second"):
            controller.publish(data, topic="routes")
        relay = Relay(self, controller)
        relay.held_types = (FOLLOW,)
        rollback = self.spawn("rollback", "routes", "k", "--socket", relay.socket, stderr=subprocess.PIPE)
        self.assertTrue(relay.is_holding.wait(PATIENCE_S))
        controller.publish(b"third", topic="routes")
        relay.may_pass.set()
        said = rollback.communicate(timeout=PATIENCE_S)[1]
        self.assertEqual(controller.command("get", "routes", "k"), b"third")
        self.assertIn(b"published meanwhile", said)


if __name__ == "__main__":
    unittest.main()
