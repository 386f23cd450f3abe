"""Real daemons acknowledge a publish only with a quorum of the sentinels, but for an order with `--wait early`."""

import json
import os
import signal
import subprocess
import sys
import unittest
from pathlib import Path

from faults import FaultTest, configure, send_signal, start, start_rogue, stop, stream, wait_status, wipe
from harness import PATIENCE_S, json_lines, message_line, wait_until

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402


def states(status):
    return {each["node"]: each["state"] for each in status["quorum"]["sentinels"]}


class QuorumTest(FaultTest):
    SHAPE = "4x4x4"
    CONTROLLERS = (0,)

    def setUp(self):
        super().setUp()
        self.controller = self.nodes[0]
        self.sentinels = self.at(*states(self.wait_working(16)))
        near = [self.controller, *self.neighbours(self.controller)]
        self.far = [node for node in self.sentinels if node not in near]

    def wait_working(self, count, node=None):
        return wait_status(node or self.controller, lambda status: status["quorum"]["working"] == count,
                           f"{count} sentinels work")

    def begin_publish(self, *arguments):
        return self.spawn("publish", "--socket", self.controller.socket, "--key", "k", "--json", *arguments,
                          stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def test_what_is_acknowledged_as_settled_is_on_the_disks_of_a_quorum(self):
        def assert_settled(seq):
            stop_at = [node for node in self.sentinels if node is not self.controller]
            send_signal(stop_at, signal.SIGSTOP)
            try:
                self.assertGreaterEqual(stream(self.controller.status())["settled"], seq)
                holders = sum(any(line["seq"] == seq for line in node.dump()) for node in self.sentinels)
                self.assertGreaterEqual(holders, 11)
            finally:
                send_signal(stop_at, signal.SIGCONT)

        assert_settled(self.controller.publish(b"state", topic="routes")["seq"])
        assert_settled(self.controller.publish(b"order", "--wait", "settled")["seq"])
        answers = self.controller.command("publish", "--jsonl", "--wait", "settled", input=message_line(b"") * 50)
        self.assertEqual([answer["seq"] for answer in json_lines(answers)], list(range(3, 53)))
        assert_settled(52)
        with toruscast.Publisher(str(self.controller.socket), wait="settled") as publisher:
            assert_settled(publisher.publish("launch", "k", b"python")[1])
        for node in self.nodes:
            wait_status(node, lambda status: stream(status)["settled"] == 53, "every node knows it")

    def test_ten_sentinels_settle_nothing_and_eleven_do(self):
        stop(self.far[:6])
        self.assertEqual(self.controller.publish(b"order", "--wait", "early")["seq"], 1)
        for arguments in (["--topic", "routes"], ["--topic", "launch", "--wait", "settled"]):
            output, errors = self.begin_publish(*arguments).communicate()
            self.assertEqual(json.loads(output)["outcome"], "unknown", errors)
            self.assertIn("no quorum", json.loads(output)["error"])
        with toruscast.Publisher(str(self.controller.socket), wait="settled") as publisher:
            self.assertRaisesRegex(toruscast.Unknown, "no quorum", publisher.publish, "launch", "k", b"")
        self.assertEqual(stream(self.controller.status())["settled"], 0)
        self.assertIn("10 of 16 sentinels work", self.controller.command("status").decode())
        self.assertIn("toruscast_sentinels_working 10\n", self.controller.command("metrics").decode())
        self.assertNotEqual(self.controller.try_command("check").returncode, 0)
        self.assertEqual(self.controller.try_command("check", "--torus").returncode, 2)

        start(self.far[:1])
        self.wait_working(11)
        self.assertEqual(self.controller.publish(b"state", topic="routes")["seq"], 5)
        self.assertIn("11 of 16 sentinels work", self.controller.try_command("check").stderr.decode())
        self.assertIn("11 of 16 sentinels work", self.controller.try_command("check", "--torus").stdout.decode())

    def test_answers_keep_their_order_when_orders_follow_a_state_message_that_cannot_settle(self):
        stop(self.far[:6])
        lines = message_line(b"1") + message_line(b"2", "routes") + message_line(b"3")
        answers = json_lines(self.controller.try_command("publish", "--jsonl", "--wait", "early", input=lines).stdout)
        self.assertEqual([answer.get("seq", answer.get("outcome")) for answer in answers], [1, "unknown", 3])

    def test_half_a_torus_goes_on_with_orders_and_with_state_once_it_is_forced(self):
        self.assert_fails(self.controller.try_command("force-quorum", "--accept-risk"), "nothing to force")
        # The controller lies at the edge of the half that is left, so it keeps five of its neighbours.
        gone, left = self.nodes[32:], self.nodes[:32]
        stop(gone)
        self.publish(20, early=True)
        for node in left:
            node.wait_delivered(0, 20)
        self.assert_fails(self.controller.try_command("force-quorum"), "--accept-risk")
        for node in left:
            self.wait_working(8, node)
            node.command("force-quorum", "--accept-risk")
        publish = ("publish", "--topic", "routes", "--key", "k", "--id", "forced", "--json")
        wait_status(self.controller, lambda status: status["quorum"]["forced"], "it is forced")
        self.assert_fails(self.controller.try_command(*publish, input=b"value"), "quorum is forced")
        for node in left:
            wait_until(lambda: node.try_command("get", "routes", "k").stdout == b"value", "it has the value")
        self.assertIn("force-quorum", self.controller.try_command("check").stdout.decode())

        start(gone)
        for node in left:
            wait_status(node, lambda status: not status["quorum"]["forced"], "the force has ended")
        self.wait_working(16)
        self.controller.wait_ready()
        self.assertEqual(json.loads(self.controller.command(*publish, input=b"value"))["seq"], 21)

    def test_a_publish_is_answered_while_too_many_sentinels_are_behind_retention(self):
        stop(self.nodes)
        for node in self.nodes:
            configure(node, skip_gaps=False, log={"segment_bytes": 1 << 19, "retain_bytes": 6 << 20})
        start(self.nodes)
        self.controller.wait_ready()
        # Two planes, which leave the controller its six neighbours.
        away = [node for id, node in enumerate(self.nodes) if id // 16 == 2 or id // 4 % 4 == 2]
        stop(away)
        for _ in range(200):
            self.controller.publish(os.urandom(60_000), "--wait", "early")
        start(away)
        wait_status(self.controller, lambda status: status["quorum"]["heard"] == 16 and
                    list(states(status).values()).count("behind") >= 6, "it names those that are behind")
        answer = json.loads(self.begin_publish("--topic", "routes").communicate(timeout=PATIENCE_S)[0])
        self.assertEqual(answer["outcome"], "unknown")
        self.assertIn("does not reach a quorum", answer["error"])

    def test_two_lying_sentinels_and_three_dead_ones_stop_nothing(self):
        stop(self.far[:5])
        for liar in self.far[:2]:
            start_rogue(liar, {"kind": "false-statements"})
        for seq in range(1, 31):
            self.assertEqual(self.controller.publish(b"value", topic="routes")["seq"], seq)

    def test_a_reimaged_sentinel_stays_in_doubt_across_a_restart_until_it_has_caught_up(self):
        self.controller.publish(b"value", topic="routes")
        lost = self.far[0]
        around = self.neighbours(lost)
        stop([lost, *around])
        wipe(lost)
        for _ in range(2):
            lost.start()
            status = lost.status()
            self.assertEqual(states(status)[status["node"]], "lost-disk")
            stop([lost])
        start([lost, *around])
        self.wait_working(16)
        wait_until(lambda: not (lost.data / "catching-up").exists(), "its mark has gone")


if __name__ == "__main__":
    unittest.main()
