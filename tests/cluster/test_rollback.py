"""`rollback` restores the value before the current one and has it confirmed, or fails."""

import json
import os
import signal
import time
import unittest

from faults import begin_again, start, stop, wait_status
from harness import PATIENCE_S, message_line, wait_until
from manifests import change_manifest, controller_setting
from test_large_values import MIB
from test_renumbering import RenumberingTest
from test_rollout import LONG, RolloutTest, Running, value


class Rollback(RolloutTest):
    ONLY_NODE_4 = ("--exclude", "[0-3,5-8]")

    def try_to_roll_back(self, *options):
        return self.nodes[0].try_command("rollback", "routes", "table", *options, *self.ONLY_NODE_4)

    def test_it_fails_if_no_apply_confirms_it(self):
        self.begin_with_old([4])
        self.put(value("bad"))
        self.assert_ran([4], "old bad")
        self.stop_apply(4)
        done = self.try_to_roll_back("--json")
        self.assert_fails(done, "have not confirmed")
        self.assertEqual([group["nodes"] for group in json.loads(done.stdout)["unconfirmed"]], [[4]])

    def test_it_does_not_pass_over_a_value_that_the_log_has_lost(self):
        begin_again(self, log={"retain_bytes": 8 << 20})
        self.start_applies([4])
        first = self.roll_out(value("first"), *self.ONLY_NODE_4, code=0)["seq"]
        second = self.put(value("second"))
        self.put(value("third"))

        def has_lost_it():
            self.nodes[0].publish_lines(message_line(os.urandom(60_000)) for _ in range(40))
            return second not in [each["seq"] for each in self.history()]

        wait_until(has_lost_it, "the log has turned over")
        self.assert_fails(self.try_to_roll_back(), f"is seq {first}")
        self.assertEqual(self.get(), value("third"))
        self.roll_back(first, *self.ONLY_NODE_4)
        self.assertEqual(self.get(), value("first"))

        second = self.put(value("deleted"))
        self.nodes[0].command("delete", "routes", "table")
        self.roll_out(value("fourth"), *self.ONLY_NODE_4, code=0)
        wait_until(has_lost_it, "the log has turned over")
        self.assert_fails(self.try_to_roll_back(), "may have had others")

    def test_nor_over_an_evicted_one_that_was_deleted_before_the_first_rollout(self):
        begin_again(self, retain_value_bytes=MIB)
        older = self.put(value("older"))
        large = self.put(os.urandom(MIB))
        self.nodes[0].command("delete", "routes", "table")

        def is_evicted() -> bool:
            self.nodes[0].publish(os.urandom(MIB), "--timeout", PATIENCE_S)
            return large not in [each["seq"] for each in self.history()]

        wait_until(is_evicted, "the large value is evicted")
        self.start_applies([4])
        self.roll_out(value("new"), *self.ONLY_NODE_4)
        self.assert_fails(self.try_to_roll_back(), f"is seq {older}")
        self.assertEqual(self.get(), value("new"))

    def test_it_undoes_a_rollout_without_the_log_though_another_has_failed_since(self):
        begin_again(self, log={"retain_bytes": 8 << 20})
        self.begin_with_old([4])
        self.roll_out(value("new"), *self.ONLY_NODE_4)
        self.roll_out(value("bad", "exit 1"), *self.ONLY_NODE_4, code=1)
        mark, _ = (self.put(b"", "mark") for _ in range(2))

        def has_turned_over() -> bool:
            self.nodes[0].publish_lines(message_line(os.urandom(60_000)) for _ in range(40))
            return self.nodes[0].try_command("history", "routes", "mark", "--show", mark).returncode != 0

        wait_until(has_turned_over, "the log has turned over")
        self.roll_back(*self.ONLY_NODE_4)
        self.assertEqual(self.get(), value("old"))

    def test_it_revives_an_expired_value_only_by_its_seq(self):
        seq = self.nodes[0].publish(value("brief"), "--expires-in", "1s", topic="routes", key="table")["seq"]
        self.begin_with_old([4])
        time.sleep(1.1)
        self.assert_fails(self.try_to_roll_back(), "has expired")
        self.roll_back(seq, *self.ONLY_NODE_4)
        self.assert_ran([4], "old brief")

    def test_a_saved_value_keeps_its_expiry(self):
        def expiry():
            return json.loads(self.nodes[0].command("get", "routes", "table", "--json")).get("expires_unix_ms")

        self.start_applies([4])
        self.nodes[0].publish(value("brief"), "--expires-in", "1h", topic="routes", key="table")
        before = expiry()
        self.roll_out(value("new"), *self.ONLY_NODE_4, code=0)
        self.assertNotEqual(expiry(), before)
        self.assert_fails(self.try_to_roll_back("--stage", 4), "has an expiry")
        self.roll_back(*self.ONLY_NODE_4)
        self.assertEqual(expiry(), before)

    def test_it_brings_back_no_key_of_a_dropped_topic(self):
        seq = self.put(value("dropped"))
        for state_topics in ([], ["routes"]):
            change_manifest(self, controller_setting(0, state_topics=state_topics))
        self.put(value("new"), "other")
        self.assert_fails(self.nodes[0].try_command("history", "routes", "table", "--show", seq), "is no value")
        self.assert_fails(self.try_to_roll_back(), "no earlier value")


class AfterARenumbering(RenumberingTest):
    def test_the_withdrawal_of_a_trial_is_not_called_confirmed(self):
        controller, canary = self.at(0, 4)
        self.spawn("apply", "--socket", canary.socket, "--topic", "routes", "--cursor", self.dir / "cursor",
                   "--", "true")
        wait_status(canary, lambda status: [each["state"] for each in status["appliers"]] == ["well"], "it applies")
        Running(self, value("new"), "--exclude", "cn[0-3,5-26]", "--soak", "1h", *LONG).until("soaking").kill()
        self.end_epoch()
        stop(self.nodes, signal.SIGTERM)
        self.renumber(list(range(27)))
        start(self.nodes)
        for node in self.nodes:
            node.wait_ready()
        self.assert_fails(controller.try_command("rollback", "routes", "table"), "cannot confirm")


if __name__ == "__main__":
    unittest.main()
