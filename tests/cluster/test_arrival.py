"""publish --wait: has it arrived?"""

import json
import os
import signal
import subprocess
import unittest

from faults import (FaultTest, configure, links_up, read_config, send_signal, start, start_rogue,
                    stop, wait_status)
from harness import PATIENCE_S, ClusterTest, message_line, wait_until
from manifests import name_hosts


def publish(node, whom, timeout=PATIENCE_S // 2, id="order"):
    """With one id it is one message, however often it is waited for."""
    done = node.try_command("publish", "--topic", "launch", "--id", id, "--json", "--wait", whom,
                            "--timeout", timeout, input=b"go")
    return done, json.loads(done.stdout or "{}")


def wait_until_only_these_lack_it(test, node, hostlist, of="all"):
    def look():
        done, answer = publish(node, of, "500ms")
        test.assertEqual(done.returncode, 1, done)
        return answer.get("missing") == hostlist and done

    test.assert_fails(wait_until(look, f"only {hostlist} lack it"), f"not confirmed by {hostlist}")


def wait_until_torus_misses_only(node, hostlist):
    def look():
        view = node.try_command("torus", "--timeout", 2).stdout.decode()
        return f"dead: {hostlist}" in view and "silent: " not in view

    wait_until(look, "`torus` hears every running node")


class Waiting(ClusterTest):
    def test_returns_only_once_it_is_in_every_log(self):
        for seq in range(1, 4):
            done, answer = publish(self.nodes[0], "all", id=str(seq))
            self.assertEqual(answer, {"source": 0, "seq": seq, "arrived": 9, "missing": ""}, done)
        stop(self.nodes)
        self.assertEqual([len(node.dump()) for node in self.nodes], [3] * 9)

    def test_names_the_missing_and_waits_through_their_restart(self):
        controller, late = self.nodes[0], self.nodes[8]
        stop(self.nodes)
        name_hosts(self, [f"cn{n:02}" for n in range(1, 10)])
        start(self.nodes)
        controller.wait_ready()
        stop([late])
        for whom, arrived in (("8", 8), ("cn[02-04]", 3), ("[7]", 1), ("0-2,7", 4)):
            done, answer = publish(controller, whom)
            self.assertEqual((done.returncode, answer["seq"], answer["arrived"]), (0, 1, arrived))
        wait_until_only_these_lack_it(self, controller, "cn09")

        waiters = [self.spawn("publish", "--socket", controller.socket, "--topic", "launch",
                              "--wait", "all", "--timeout", "2m", stdin=subprocess.DEVNULL,
                              stdout=subprocess.PIPE) for _ in range(8)]
        controller.wait_delivered(0, 9)
        self.assertEqual([waiter.poll() for waiter in waiters], [None] * 8)
        start([late])
        for waiter in waiters:
            self.assertIn(b"on the disks of 9 of 9 nodes", waiter.communicate()[0])
        self.assertEqual(late.delivered(0), 9)

    def test_a_mistake_publishes_nothing(self):
        for whom, advice in (("10", "from 1 to 9"), ("0", "write [0]"), ("[9]", "not in this"),
                             ("cn1", "set `hosts`"), ("[1-", "not closed")):
            self.assert_fails(publish(self.nodes[0], whom)[0], advice)
        self.assert_fails(publish(self.nodes[1], "all")[0], "not a controller")
        self.assertEqual(self.nodes[0].publish(b"first")["seq"], 1)

    def test_the_timeout_covers_the_acknowledgement_too(self):
        stop([self.nodes[1], self.nodes[3]])
        done, answer = publish(self.nodes[0], "all", "200ms")
        self.assert_fails(done, "may still be delivered")
        self.assertEqual(answer["outcome"], "unknown")

    def skip_from_the_order_on(self):
        """Node 8 skips the message with the id "order", and has the one with the id "later"."""
        late, others = self.nodes[8], self.nodes[1:8]
        stop(self.nodes[1:])
        for node in others:
            trimmed = {"segment_bytes": 1 << 18, "retain_bytes": 1 << 20}
            configure(node, log=read_config(node)["log"] | trimmed)
        start(others)
        self.assertEqual(publish(self.nodes[0], "8")[0].returncode, 0)
        for step in range(20):  # so that nobody else falls behind
            self.nodes[0].publish_lines([message_line(os.urandom(60_000))] * 4)
            self.assertEqual(publish(self.nodes[0], "0-7", id=f"step {step}")[0].returncode, 0)
        start([late])
        wait_status(late, lambda status: status["log"]["skips"], "it has skipped")
        self.assertEqual(publish(self.nodes[0], "[8]", id="later")[0].returncode, 0)

    def test_a_node_that_skipped_the_message_does_not_have_it(self):
        self.skip_from_the_order_on()
        wait_until_only_these_lack_it(self, self.nodes[0], "[8]", of="[8]")

    def test_a_later_gap_does_not_hide_what_a_node_has(self):
        self.assertEqual(publish(self.nodes[0], "all", id="earlier")[0].returncode, 0)
        self.skip_from_the_order_on()
        (self.dir / "data").write_bytes(b"go")
        waiters = {id: self.spawn("publish", "--socket", self.nodes[0].socket, "--topic", "launch", "--id", id,
                                  "--wait", "[8]", "--timeout", str(PATIENCE_S // 2), self.dir / "data",
                                  stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
                   for id in ("order", "earlier", "later")}
        self.assertEqual((waiters["earlier"].wait(), waiters["later"].wait()), (0, 0))
        self.assertNotEqual(waiters["order"].poll(), 0)


class Liars(FaultTest):
    """They vouch for whoever lacks a message, and hide whoever has it."""

    def surround_node_13(self, *liars):
        stop(self.at(*liars))
        for liar in self.at(*liars):
            start_rogue(liar, {"kind": "lie"})
        for node in self.nodes:
            wait_status(node, lambda status: links_up(status) == 6, "the liars are linked")
        send_signal(self.at(13), signal.SIGSTOP)
        self.addCleanup(send_signal, self.at(13), signal.SIGCONT)

    def test_two_can_neither_vouch_for_a_node_nor_hide_one(self):
        self.surround_node_13(12, 14)
        wait_until_only_these_lack_it(self, self.nodes[0], "[13]")
        self.assert_fails(publish(self.nodes[0], "[13]", 1)[0], "not confirmed by [13]")
        self.assertEqual(self.nodes[13].dump(), [])
        send_signal(self.at(13), signal.SIGCONT)
        self.assertEqual(publish(self.nodes[0], "all")[1]["arrived"], 27)
        self.assertEqual(len(self.nodes[13].dump()), 1)

    def test_three_cannot_vouch_for_a_node(self):
        self.surround_node_13(12, 10, 4)
        done, answer = publish(self.nodes[0], "[13]", 3)
        self.assert_fails(done, "not confirmed by [13]")
        self.assertEqual(answer["seq"], 1)

    def test_four_can_so_the_lies_are_real(self):
        self.surround_node_13(12, 10, 4, 14)
        self.assertEqual(publish(self.nodes[0], "[13]")[0].returncode, 0)
        self.assertEqual(self.nodes[13].dump(), [])


class BesideADeadPlane(FaultTest):
    SHAPE = "4x4x4"
    CONTROLLERS = (0,)

    def test_every_other_node_is_heard_but_one_that_is_paused(self):
        stop(self.nodes[16:32])
        done, answer = publish(self.nodes[0], "[0-15,32-63]")
        self.assertEqual((done.returncode, answer["arrived"]), (0, 48), done)
        wait_until_torus_misses_only(self.nodes[0], "[16-31]")
        send_signal(self.at(40), signal.SIGSTOP)
        self.addCleanup(send_signal, self.at(40), signal.SIGCONT)
        self.assert_fails(publish(self.nodes[0], "[40]", 2)[0], "not confirmed by [40]")


class BesideFiveDeadNodes(FaultTest):
    def test_a_node_with_one_neighbour_left_is_heard_and_confirms_only_what_it_has(self):
        self.assertEqual(publish(self.nodes[0], "all")[0].returncode, 0)
        stop(self.at(4, 10, 12, 14, 16))
        self.assertEqual(publish(self.nodes[0], "[13]")[0].returncode, 0)
        self.assert_fails(publish(self.nodes[0], "[13]", 3, id="later")[0], "not confirmed by [13]")
        self.assertEqual(self.nodes[13].delivered(0), 1)
        wait_until_torus_misses_only(self.nodes[0], "[4,10,12,14,16]")


if __name__ == "__main__":
    unittest.main()
