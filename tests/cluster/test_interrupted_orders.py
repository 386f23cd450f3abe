"""An order runs at most once. One that a crash cuts short is reported as interrupted."""

import hashlib
import json
import random
import signal
import struct
import subprocess
import unittest

import raw_client as raw
from faults import start, stop
from harness import PATIENCE_S, wait_until
from test_apply_reports import ReportsTest
from test_orders import job, order, toruscast, until_there_is

REGISTER_CURSOR = CURSOR_REGISTERED = 16


class Interrupted(ReportsTest):
    def start_long_order(self, *options: str) -> subprocess.Popen:
        self.send(order("long", until_there_is(self.go)), order("next"))
        apply = self.start_apply(*options)
        self.wait_for("long")
        return apply

    def crash(self, apply: subprocess.Popen) -> None:
        apply.kill()
        apply.wait()

    def result_of(self, seq: int) -> toruscast.ResultGroup:
        return toruscast.applied(seq, self.nodes[0].socket, nodes="8", timeout=PATIENCE_S).groups[0]

    def test_it_is_reported_to_its_publisher_and_to_check_and_apply_goes_on(self):
        self.crash(self.start_long_order())
        self.go.touch()
        self.start_apply()
        self.wait_for("next")
        self.assertEqual(self.handed(), ["long", "next"])
        self.assertIn("the order 0:1 was interrupted", self.said.read_text())
        self.wait_result(1, "interrupted, and may or may not")
        answer = self.nodes[0].try_command("applied", 1, "--nodes", 8, "--json")
        self.assertEqual((answer.returncode, json.loads(answer.stdout)["results"][0]["interrupted"]), (1, True))
        self.assertEqual([self.result_of(seq).is_interrupted for seq in (1, 2)], [True, False])
        check = self.node.try_command("check")
        self.assertEqual(check.returncode, 1)
        self.assertIn(b"the order 0:1 was interrupted", check.stdout)

    def test_the_warning_outlasts_a_restart_of_the_daemon(self):
        self.crash(self.start_long_order())
        self.go.touch()
        self.start_apply()
        self.wait_result(1, "interrupted, and may or may not")
        wait_until(lambda: b"interrupted" not in self.cursor.read_bytes(), "the daemon has saved the result")
        stop([self.node], signal.SIGTERM)
        start([self.node])
        self.node.wait_ready()
        self.send(order("last"))
        self.wait_result(3, "succeeded on 1")
        self.assertIn(b"the order 0:1 was interrupted", self.node.try_command("check").stdout)

    def test_so_are_jobs_after_a_crash_of_the_whole_cluster_but_not_those_that_waited(self):
        long = until_there_is(self.go)
        self.send(job("a", long), job("done"), job("b", long), job("a"))
        apply = self.start_apply()
        wait_until(lambda: len(self.handed()) == 3, "the jobs have begun")
        self.wait_result(2, "succeeded on 1")
        self.crash(apply)
        stop(self.nodes)
        start(self.nodes)
        self.node.wait_ready()
        self.go.touch()
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.assertEqual(sorted(self.handed()), ["a", "a", "b", "done"])
        self.assertEqual([self.result_of(seq).is_interrupted for seq in (1, 2, 3, 4)], [True, False, True, False])

    def assert_comes_again_with(self, option: str) -> None:
        self.crash(self.start_long_order(option))
        self.go.touch()
        self.assertEqual(self.apply(option, "--count", "2").returncode, 0)
        self.assertEqual(self.handed(), ["long", "long", "next"])

    def test_it_comes_again_if_that_is_asked_for(self):
        self.assert_comes_again_with("--repeat-interrupted")

    def test_or_if_no_failed_order_may_be_passed(self):
        self.assert_comes_again_with("--stop-on-failure")

    def test_one_that_fails_during_a_stop_does_not_come_again(self):
        self.send(order("long", until_there_is(self.go) + b"; exit 3"), order("next"))
        apply = self.start_apply()
        self.wait_for("long")
        apply.terminate()
        self.go.touch()
        self.assertEqual(apply.wait(PATIENCE_S), -signal.SIGTERM)
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.assertEqual(self.handed(), ["long", "next"])

    def test_nor_does_one_whose_guard_is_killed(self):
        self.send(order("killer", b"kill -9 $PPID"), order("next"))
        self.start_apply()
        self.wait_for("next")
        self.assertEqual(self.handed(), ["killer", "next"])
        self.assertTrue(self.result_of(1).is_interrupted)

    def witnessed_version(self) -> int:
        secret = json.loads(self.cursor.read_text())["secret"]
        names = hashlib.sha256(bytes(self.cursor)).digest() + hashlib.sha256(secret.encode()).digest()
        with raw.RawClient(self.node) as client:
            client.send(raw.frame(REGISTER_CURSOR, names + bytes(19)))
            return struct.unpack_from("<Q", client.expect(CURSOR_REGISTERED), 1)[0]

    def test_nor_after_a_restore_from_before_it_began(self):
        self.send(order("before"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        backup = self.cursor.read_bytes()
        apply = self.start_apply()
        self.send(order("long", until_there_is(self.go)))
        self.wait_for("long")
        wait_until(lambda: self.witnessed_version() > json.loads(backup)["version"], "the node knows that it has begun")
        self.crash(apply)
        self.cursor.write_bytes(backup)
        self.go.touch()
        self.start_apply()
        wait_until(lambda: "old copy" in self.said.read_text() or len(self.handed()) > 2, "it has decided")
        self.assertEqual(self.handed(), ["before", "long"])

    def test_kills_at_random_moments_repeat_no_order_and_hide_none(self):
        keys, dice = [str(seq) for seq in range(1, 401)], random.Random(1)
        self.send(*(job(key) if dice.random() < 0.2 and int(key) > 300 else order(key) for key in keys))
        for goal in sorted(dice.sample(range(1, 290), 25)):
            apply = self.start_apply()
            wait_until(lambda: str(goal) in self.handed() or any(int(key) > goal for key in self.handed()), "it runs")
            self.crash(apply)
        self.start_apply()
        self.send(order("last"))
        self.wait_for("last")
        results = {key: self.result_of(int(key)) for key in keys}
        handed = self.handed()
        self.assertEqual(len(handed), len(set(handed)), "an order ran twice")
        for key, result in results.items():
            self.assertTrue(result.is_interrupted or (result.outcome == "succeeded" and key in handed), (key, result))


if __name__ == "__main__":
    unittest.main()
