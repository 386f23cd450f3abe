"""A canary never goes back to a value that has been withheld or dropped during its trial."""

import os
import signal
import unittest

from faults import configure, stop
from harness import PATIENCE_S, run, wait_until
from manifests import change_manifest, controller_setting, sign
from test_apply_in_a_revocation import RevocationTest
from test_held_value import CANARY, ONLY_THE_CANARY
from test_rollout import RolloutTest, Running, value


class CanaryTest(RevocationTest):
    def runs(self) -> list[str]:
        return [run for run in self.notes.read_text().splitlines() if run.endswith("key")]

    def begin_trial(self) -> None:
        self.apply = self.start_apply()
        self.wait_for("state key")
        (self.dir / "new").write_text(":")
        rollout = self.spawn("rollout", "policy", "key", self.dir / "new", "--socket", self.controller.socket,
                             "--exclude", "cn[0-7]", "--soak", "1h", "--timeout", "1h")
        wait_until(lambda: len(self.runs()) == 2, "the value is on trial")
        rollout.kill()

    def kill_apply(self) -> None:
        self.apply.kill()
        self.apply.wait(PATIENCE_S)

    def restart_apply(self) -> str:
        """Returns the run with which the canary goes back."""
        self.start_apply()
        return wait_until(lambda: self.runs()[2:], "it has gone back")[0]


class Canary(CanaryTest):
    def revoke_during_a_trial(self, good: int) -> str:
        """Returns the run with which the canary goes back."""
        self.begin_trial()
        self.revoke(good)
        self.start_successor()
        self.wait_for("state later")
        self.apply.terminate()
        self.apply.wait(PATIENCE_S)
        return self.runs()[2]

    def test_it_does_not_go_back_to_a_value_that_is_withheld(self):
        self.assertEqual(self.revoke_during_a_trial([self.put("key") for _ in range(2)][0]), "deleted key")

    def test_but_to_a_good_one(self):
        self.assertEqual(self.revoke_during_a_trial(self.put("key")), "state key")

    def test_nor_if_it_has_missed_the_whole_revocation(self):
        good, _ = self.put("key"), self.put("key")
        self.begin_trial()
        self.kill_apply()
        self.revoke(good)
        self.start_successor()
        self.assertEqual(self.restart_apply(), "deleted key")


class AfterAnOldRevocation(CanaryTest):
    def test_a_successors_value_stays_the_way_back_though_the_log_has_lost_it(self):
        def has_lost_it() -> bool:
            self.node.wait_delivered(0, self.controller.publish(os.urandom(60000))["seq"])
            return min(each["seq"] for each in self.node.dump() if each["source"] == 0) > seq

        self.node.stop(signal.SIGTERM)
        configure(self.node, log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 20})
        self.node.start()
        self.revoke(self.put("mark"))
        self.start_successor()
        seq = self.put("key", f"echo good >>{self.notes}".encode())
        self.apply = self.start_apply()
        self.wait_for("good")
        self.put("key", f"echo rejected >>{self.notes}; exit 1".encode())
        self.wait_for("rejected")
        (self.dir / "new").write_text(f"echo trial >>{self.notes}")
        self.spawn("rollout", "policy", "key", self.dir / "new", "--socket", self.controller.socket,
                   "--exclude", "cn[0-7]", "--soak", "1h", "--timeout", "1h")
        self.wait_for("trial")
        wait_until(has_lost_it, "the log has lost the good value")
        self.kill_apply()
        self.notes.write_text("")
        self.start_apply()
        back = wait_until(lambda: {"good", "deleted key"} & set(self.notes.read_text().splitlines()), "it is back")
        self.assertEqual(back, {"good"})


class CanaryOfATakeover(CanaryTest):
    INVENTORY = RevocationTest.INVENTORY + 'standby_topics = ["policy"]\n'

    def test_nor_if_it_has_missed_a_takeover_too(self):
        good, _ = self.put("key"), self.put("key")
        self.begin_trial()
        self.kill_apply()
        self.revoke(good)
        self.other.command("take-over", "policy")
        self.push(self.controller)
        self.controller.start()
        self.controller.wait_ready()
        self.assertEqual(self.restart_apply(), "deleted key")


class WhileTheFenceWaits(RolloutTest):
    CONTROLLERS = (0, 4)

    def go_back(self, names_it_good: bool) -> str:
        """Returns the run with which the canary goes back."""
        canary = 8
        self.put(value("first"))
        old = self.put(value("old"))
        self.nodes[canary].wait_delivered(0, old)
        self.start_applies([canary])
        self.assert_ran([canary], "old")
        rollout = Running(self, value("new"), "--exclude", "[0-7]", "--soak", "1h", "--timeout", "1h")
        self.assert_ran([canary], "old new?")
        rollout.kill()
        self.stop_apply(canary)
        stop(self.nodes[:3])
        change = sign(self, options=("--revoke", 0, "--good-state-until", old if names_it_good else old - 1))
        push = ("toruscast", "config", "push", change, "--timeout", 1, "--socket", self.nodes[4].socket)
        wait_until(lambda: b"its fence waits" in run(*push).stderr, "it is stopping")
        wait_until(lambda: b"withholds all" in self.nodes[canary].try_command("get", "routes", "table").stderr,
                   "the canary withholds its state")
        self.spawn_apply(canary)
        return wait_until(lambda: self.ran(canary).split()[2:], "it has gone back")[0]

    def test_not_to_a_value_after_the_good_seq(self):
        self.assertEqual(self.go_back(names_it_good=False), "none")

    def test_but_to_one_that_the_operator_has_named_good(self):
        self.assertEqual(self.go_back(names_it_good=True), "old")


class DroppedTopic(RolloutTest):
    def setUp(self):
        super().setUp()
        self.begin_with_old([CANARY])
        rollout = Running(self, value("new"), *ONLY_THE_CANARY, "--soak", "1h", "--timeout", "1h")
        self.assert_ran([CANARY], "old new?")
        rollout.kill()
        self.stop_apply(CANARY)
        change_manifest(self, controller_setting(0, state_topics=[]))

    def assert_goes_back_to_no_value(self) -> None:
        self.spawn_apply(CANARY)
        self.assertEqual(wait_until(lambda: self.ran(CANARY).split()[2:], "it has gone back")[0], "none")

    def test_its_value_does_not_return(self):
        self.assert_goes_back_to_no_value()

    def test_without_its_daemon_it_cannot_know_and_goes_back_to_what_the_other_nodes_hold(self):
        self.nodes[CANARY].stop()
        self.spawn_apply(CANARY)
        self.assertEqual(wait_until(lambda: self.ran(CANARY).split()[2:], "it has gone back")[0], "old")

    def test_nor_once_the_topic_is_state_again(self):
        self.put(value("order"), "other")
        change_manifest(self, controller_setting(0, state_topics=["routes"]))
        self.nodes[CANARY].wait_delivered(0, self.put(value("mark"), "other"))
        self.assert_goes_back_to_no_value()


if __name__ == "__main__":
    unittest.main()
