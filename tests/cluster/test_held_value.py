"""`apply` knows which value its program holds, however the program came by it, or else tries no other."""

import json
import os
import signal
import time
import unittest
from pathlib import Path

from faults import configure
from harness import message_line, wait_until
from test_rollout import LONG, PROGRAM, RolloutTest, Running, value

CANARY = 4
ONLY_THE_CANARY = ("--exclude", "[0-3,5-8]")


class HeldValue(RolloutTest):
    def hand_over(self, name, command="", key="table"):
        self.put(value(name, command), key)
        wait_until(lambda: name in self.ran(CANARY, key), f"it has run {name}")

    def fail_a_rollout(self):
        return self.roll_out(value("bad", "exit 1"), *ONLY_THE_CANARY, code=1)

    def assert_goes_back_to(self, name):
        self.assertNotIn("no way back", str(self.fail_a_rollout()))
        self.assertEqual(wait_until(lambda: self.ran(CANARY).partition("bad?")[2].split(), "it is back")[0], name)

    def assert_declines(self):
        self.assertIn("no way back", str(self.fail_a_rollout()))
        self.assertNotIn("bad?", self.ran(CANARY))

    def keep_while_another_key_runs(self, runs: str) -> Path:
        """Returns the file for which that run waits."""
        tried, go = self.dir / "tried", self.dir / "go"
        rollout = Running(self, value("kept", f"until [ -e {tried} ]; do sleep 0.02; done"), *LONG, *ONLY_THE_CANARY)
        self.assert_ran([CANARY], runs)
        self.put(value("slow", f"until [ -e {go} ]; do sleep 0.02; done"), "other")
        tried.touch()
        self.assert_ran([CANARY], "slow", "other")
        rollout.result(code=0)
        return go

    def test_a_value_that_was_kept_and_replaced_while_another_key_ran(self):
        self.begin_with_old([CANARY])
        go = self.keep_while_another_key_runs("old kept?")
        self.nodes[CANARY].wait_delivered(0, self.put(value("rejected", "exit 1")))
        go.touch()
        wait_until(lambda: "rejected" in self.ran(CANARY), "it has rejected the value")
        self.assert_goes_back_to("kept")

    def test_none_however_many_it_has_rejected(self):
        self.start_applies([CANARY])
        for name in ("first", "second"):
            self.hand_over(name, "exit 1")
        self.assert_goes_back_to("none")
        self.roll_out(value("good"), *ONLY_THE_CANARY)

    def test_a_value_of_whose_deletion_it_could_not_be_told(self):
        self.begin_with_old([CANARY])
        self.nodes[0].command("delete", "routes", "table")
        self.assert_goes_back_to("old")

    def test_it_does_not_guess_whether_that_has_outlasted_a_restart(self):
        self.begin_with_old([CANARY])
        self.nodes[0].command("delete", "routes", "table")
        self.stop_apply(CANARY, signal.SIGTERM)
        self.spawn_apply(CANARY)
        self.hand_over("mark", key="other")
        self.assert_declines()
        self.assert_ended_with([CANARY], "old")

    def apply_with_deletions(self, program: str) -> None:
        node = self.nodes[CANARY]
        self.spawn("apply", "--socket", node.socket, "--topic", "routes", "--cursor", node.folder / "cursor",
                   "--deletions", "--", "sh", "-c", program, env=os.environ | {"FOLDER": str(node.folder)})

    def test_a_new_key_that_came_by_a_rollout_so_that_it_is_told_of_the_deletion(self):
        self.apply_with_deletions(PROGRAM)
        self.hand_over("mark", key="other")
        self.roll_out(value("new"), *ONLY_THE_CANARY)
        self.nodes[0].command("delete", "routes", "table")
        self.assert_ended_with([CANARY], "new? none")

    def test_also_if_that_has_come_before_the_turn_of_the_kept_value(self):
        self.apply_with_deletions(PROGRAM)
        self.hand_over("mark", key="first")
        go = self.keep_while_another_key_runs("kept?")
        self.nodes[0].command("delete", "routes", "table")
        self.nodes[CANARY].wait_delivered(0, self.put(value("mark"), "last"))
        go.touch()
        self.assert_ended_with([CANARY], "kept? none")

    def test_a_value_whose_deletion_it_rejects(self):
        self.apply_with_deletions(PROGRAM + ' && [ -n "$name" ]')
        self.hand_over("old")
        self.nodes[0].command("delete", "routes", "table")
        wait_until(lambda: "none" in self.ran(CANARY), "it has rejected the deletion")
        self.assert_goes_back_to("old")
        self.roll_out(value("good"), *ONLY_THE_CANARY)

    def restart_and_reject(self):
        self.put(value("rejected", "exit 1"))
        self.spawn_apply(CANARY)
        wait_until(lambda: "rejected" in self.ran(CANARY), "it has rejected the value")

    def test_a_value_that_an_earlier_process_has_handed_over(self):
        self.begin_with_old([CANARY])
        self.stop_apply(CANARY, signal.SIGTERM)
        self.restart_and_reject()
        self.assert_goes_back_to("old")

    def test_it_does_not_guess_what_an_earlier_release_has_handed_over_since(self):
        self.begin_with_old([CANARY])
        self.stop_apply(CANARY, signal.SIGTERM)
        cursor = self.nodes[CANARY].folder / "cursor"
        as_of_0_2_0 = json.loads(cursor.read_text())
        del as_of_0_2_0["names"], as_of_0_2_0["checksum"]
        cursor.write_text(json.dumps(as_of_0_2_0))
        self.nodes[CANARY].wait_delivered(0, self.put(value("replaced", "exit 1")))
        self.restart_and_reject()
        self.assert_declines()

    def test_nor_what_the_first_release_has_done_with_a_value_that_has_expired(self):
        self.begin_with_old([CANARY])
        self.stop_apply(CANARY, signal.SIGTERM)
        self.nodes[0].publish(value("brief"), "--expires-in", "1s", "--wait", "all", topic="routes", key="table")
        time.sleep(1)
        cursor = self.nodes[CANARY].folder / "cursor"
        fields = json.loads(cursor.read_text())
        fields = {name: fields[name] for name in ("cluster", "topics", "after", "anchors", "no_orders_at")}
        for file in cursor.parent.glob("cursor.*"):
            file.unlink()
        cursor.write_text(json.dumps(fields | {"sources": [0], "ordered": []}))
        self.spawn_apply(CANARY)
        self.hand_over("mark", key="other")
        self.assert_declines()

    def test_a_publish_wins_though_it_is_deleted_before_the_canary_has_looked(self):
        self.publish_and_delete_during_a_trial(trims=False)

    def test_even_if_the_log_has_lost_it(self):
        self.nodes[0].stop(signal.SIGTERM)
        configure(self.nodes[0], log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 20})
        self.nodes[0].start()
        self.nodes[0].wait_ready()
        self.publish_and_delete_during_a_trial(trims=True)

    def publish_and_delete_during_a_trial(self, trims: bool) -> None:
        self.start_applies([CANARY])
        go = self.dir / "go"
        rollout = Running(self, value("new", f"until [ -e {go} ]; do sleep 0.02; done"), *LONG, *ONLY_THE_CANARY)
        self.assert_ran([CANARY], "new?")
        rollout.process.send_signal(signal.SIGSTOP)
        seq = self.put(value("published"))
        self.nodes[0].command("delete", "routes", "table", "--wait", "all")
        if trims:
            wait_until(lambda: self.nodes[0].publish_lines(message_line(os.urandom(60000)) for _ in range(8))
                       and min(each["seq"] for each in self.nodes[0].dump()) > seq, "the log has lost it")
        rollout.process.send_signal(signal.SIGCONT)
        go.touch()
        self.assertIn("published meanwhile", rollout.result()["reason"])

    def test_nor_how_a_run_has_ended_that_it_did_not_outlive(self):
        self.begin_with_old([CANARY])
        self.hand_over("installed", "sleep 1000")
        self.stop_apply(CANARY)
        self.nodes[CANARY].wait_delivered(0, self.put(value("replaced", "exit 1")))
        self.restart_and_reject()
        self.assert_declines()

    def test_nor_whether_an_expired_value_has_outlasted_the_process_that_handed_it_over(self):
        self.start_applies([CANARY])
        expires = time.time() + 10
        line = message_line(value("old"), "routes", "table", expires_unix_ms=int(expires * 1000))
        self.nodes[0].publish_lines([line])
        self.assert_ran([CANARY], "old")
        self.stop_apply(CANARY, signal.SIGTERM)
        time.sleep(max(0, expires - time.time()))
        self.start_applies([CANARY])
        self.assert_declines()
        self.assert_ended_with([CANARY], "old")


if __name__ == "__main__":
    unittest.main()
