"""A controller of real daemons is held back by nodes that it has no link to."""

import os
import signal
import sys
import unittest
from pathlib import Path

import faults
from harness import ClusterTest, json_lines, message_line, wait_until
from manifests import change_manifest, controller_setting, setting

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402

TABLE = os.urandom(60_000)  # Only what does not compress fills the logs.


class BackPressure(ClusterTest):
    """On a ring, the controller needs only its two neighbours to give the early answer."""

    SHAPE = "9"
    CONTROLLERS = (0,)

    def test_a_client_that_will_not_wait_is_refused_and_loses_nothing(self):
        controller, far = self.nodes[0], self.nodes[3:7]
        faults.begin_again(self, controller_setting(0, guaranteed_bytes_per_s=1))
        faults.stop([controller], signal.SIGTERM)
        # So small a share of retention runs out before the silent nodes are given up.
        faults.configure(controller, log={"retain_bytes": 1 << 20})
        controller.start()
        controller.wait_ready()
        faults.send_signal(far, signal.SIGSTOP)
        self.addCleanup(faults.send_signal, far, signal.SIGCONT)

        lines = b"".join(message_line(TABLE, **({"id": f"m{n}"} if n % 2 else {})) for n in range(200))
        done = controller.try_command("publish", "--jsonl", "--max-wait", "0", "--wait", "early", input=lines)
        answers = json_lines(done.stdout)
        seqs = [answer["seq"] for answer in answers if "seq" in answer]
        self.assertEqual(len(answers), 200)
        self.assertEqual(seqs, list(range(1, len(seqs) + 1)))
        self.assertEqual({(n % 2, answer["outcome"]) for n, answer in enumerate(answers) if "seq" not in answer},
                         {(0, "refused"), (1, "unknown")})
        self.assertTrue(any("held back" in answer.get("error", "") for answer in answers))

        faults.send_signal(far, signal.SIGCONT)
        with toruscast.Publisher(controller.socket, max_wait=100) as publisher:
            self.assertEqual(publisher.publish("launch", "k", TABLE), (0, len(seqs) + 1))
        for node in self.nodes:
            node.wait_delivered(0, len(seqs) + 1)
        self.assertGreater(controller.status()["back_pressure"]["held_back_ms"], 0)
        self.assertIn(b"toruscast_held_back_seconds_total ", controller.command("metrics"))
        self.assertIsNone(self.nodes[1].status()["back_pressure"])


class SlowNode(faults.FaultTest):
    """One node claims to stand still, and lacks more than the controller's share of retention."""

    CONTROLLERS = (0,)

    def restart_controller(self):
        controller, liar = self.at(0, 13)
        faults.stop([controller, liar], signal.SIGTERM)
        faults.configure(controller, log={"retain_bytes": 64 << 20})
        # It creeps on however slowly the test publishes, since a node that stands still for 10 s is given up.
        faults.start_rogue(liar, {"kind": "claim-slow", "percent": 1, "per_s": 1})
        controller.start()
        controller.wait_ready()
        return controller

    def test_below_the_declared_rate_it_is_left_behind_and_named(self):
        controller = self.restart_controller()

        def is_named():
            self.publish(20, size=len(TABLE))
            return controller.status()["back_pressure"]["falling_behind"] == [13]

        wait_until(is_named, "the controller has gone on without it")
        self.assertIn("not waiting for [13], which cannot take", controller.command("status").decode())
        self.assertEqual(controller.status()["back_pressure"]["site_bytes_per_s"], 64_000_000)

    def test_above_it_check_says_that_the_controller_is_held_back_and_by_whom(self):
        controller = self.restart_controller()
        change_manifest(self, setting(site_bytes_per_s=100_000))

        def is_named():
            lines = b"".join(message_line(TABLE) for _ in range(20))
            controller.try_command("publish", "--jsonl", "--max-wait", "0", input=lines)
            done = controller.try_command("check")
            return (done.returncode, done.stdout) == (
                1, b"TORUSCAST WARNING: publishers are held back to the pace of [13]\n")

        wait_until(is_named, "check names the node")


if __name__ == "__main__":
    unittest.main()
