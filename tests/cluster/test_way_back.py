"""A failed rollout leaves its canary with the value that its program held before."""

import time
import unittest

from harness import message_line, wait_until
from manifests import change_manifest, controller_setting
from test_large_values import blob_files
from test_rollout import LONG, RolloutTest, Running, value

CANARY = 4


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


class WayBack(RolloutTest):
    def fail_a_rollout(self):
        return self.roll_out(value("bad", "exit 1"), "--exclude", "[0-3,5-8]", code=1)

    def runs_after_the_trial(self, count):
        def runs():
            return self.ran(CANARY).partition("bad?")[2].split()
        wait_until(lambda: len(runs()) >= count, "it has gone back")
        return runs()[:count]

    def put_a_rejected_value(self):
        self.put(value("rejected", "exit 1"))
        wait_until(lambda: "rejected" in self.ran(CANARY), "it has rejected the value")

    def begin_with_a_value_that_expires(self, after_s: float) -> float:
        self.start_applies([CANARY])
        expires = time.time() + after_s
        line = message_line(value("old"), "routes", "table", expires_unix_ms=int(expires * 1000))
        self.nodes[0].publish_lines([line])
        self.assert_ran([CANARY], "old")
        return expires

    def soak(self) -> Running:
        return Running(self, value("new"), "--exclude", "[0-3,5-8]", "--soak", "40s", *LONG).until("soaking")

    def test_one_whose_value_has_expired_tries_nothing(self):
        sleep_until(self.begin_with_a_value_that_expires(10))
        self.assertIn("has expired", str(self.fail_a_rollout()))
        self.assert_ended_with([CANARY], "old")

    def test_it_goes_back_before_that_value_expires(self):
        self.begin_with_a_value_that_expires(20)
        self.assertIn("about to expire", str(self.soak().result()))
        self.assert_ended_with([CANARY], "old new? old")

    def test_and_to_no_value_if_apply_was_dead_until_then(self):
        expires = self.begin_with_a_value_that_expires(20)
        rollout = self.soak()
        self.stop_apply(CANARY)
        rollout.kill()
        sleep_until(expires)
        self.spawn_apply(CANARY)
        self.assert_ran([CANARY], "old new? none")
        self.roll_out(value("good"), "--exclude", "[0-3,5-8]")

    def test_even_if_it_has_rejected_a_newer_one_which_is_then_tried_again(self):
        self.begin_with_old([CANARY])
        self.put_a_rejected_value()
        self.fail_a_rollout()
        self.assertEqual(self.runs_after_the_trial(2), ["old", "rejected"])

    def test_a_large_value_whose_file_is_damaged_during_the_trial_comes_back_whole(self):
        self.put(value("old") + bytes(100_000))
        self.start_applies([CANARY])
        rollout = self.soak()
        with blob_files(self.nodes[CANARY])[0].open("r+b") as file:
            file.write(b"rot")
        rollout.process.terminate()
        self.assert_ran([CANARY], "old new? old")

    def test_one_that_has_accepted_nothing_goes_back_to_no_value(self):
        self.start_applies([CANARY])
        self.put_a_rejected_value()
        self.fail_a_rollout()
        self.assertEqual(self.runs_after_the_trial(1), ["none"])

    def test_one_whose_value_has_gone_with_its_topic_tries_nothing(self):
        self.begin_with_old([CANARY])
        for topics in (["policy"], ["routes", "policy"]):
            change_manifest(self, controller_setting(0, state_topics=topics))
        self.assertIn("no way back", str(self.fail_a_rollout()))
        self.assert_ended_with([CANARY], "old")


if __name__ == "__main__":
    unittest.main()
