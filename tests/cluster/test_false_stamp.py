"""A compromised controller leaves a false stamp, and is revoked with a good seq, which so cannot hold."""

import signal
import unittest

from faults import start, start_rogue, stop, stream, wait_status, wipe
from harness import run, wait_until
from manifests import sign
from rekeying import KeysTest
from test_site import INVENTORY

UNUSED_SEQS = 100_000


def blames_source(status):
    return "false hash" in stream(status)["stall"]


class FalseStamp(KeysTest):
    INVENTORY = (INVENTORY + 'state_topics = ["policy"]\n'
                 '[[controller]]\nhost = "cn5"\ntopics = ["other"]\nstate_topics = ["other"]\n')
    RESTARTS = False

    def setUp(self):
        super().setUp()
        self.controller, *rest = self.nodes
        self.boot(rest)
        start_rogue(self.controller)
        for node in self.nodes:
            node.wait_ready()
        self.nodes[5].publish(b"untouched", topic="other")
        good = self.controller.publish(b"good", "--wait", "all", topic="policy")["seq"]
        (self.controller.folder / "plan.json").write_text('{"acts": [{"kind": "poison"}]}')
        self.controller.by_hand.send_signal(signal.SIGUSR1)

        def has_a_false_stamp(status):
            self.controller.try_command("publish", "--topic", "launch", "--timeout", 2)
            return blames_source(status)

        for node in rest:
            wait_status(node, has_a_false_stamp, "it has a false stamp")
        if self.RESTARTS:
            wait_until(lambda: all((node.data / "false-stamps").exists() for node in rest), "the finding is saved")
            stop(rest, signal.SIGTERM)
            start(rest)
        for node in rest:
            wait_status(node, lambda status: status["state"] == "ready" and blames_source(status), "it is ready")
        self.assertEqual(self.nodes[8].command("get", "other", "k"), b"untouched")
        self.controller.stop()
        wipe(self.controller)
        self.make_successor()
        change = sign(self, options=["--revoke", "cn0", "--successor", "--good-state-until", good])
        self.assert_fails(run("toruscast", "config", "push", change, "--socket", self.nodes[5].socket),
                          "could not vouch")
        self.push(self.controller)
        self.controller.start()
        for node in self.nodes:
            wait_status(node, lambda status: stream(status)["delivered"] > UNUSED_SEQS, "the successor has begun")

    def test_every_node_is_ready_once_the_successor_runs(self):
        for node in self.nodes:
            node.wait_ready()
            self.assert_fails(node.try_command("get", "policy", "k"), "source 0 was revoked")

    def test_the_successor_publishes_state(self):
        self.controller.publish(b"clean", "--wait", "all", topic="policy")
        self.assertEqual(self.nodes[8].command("get", "policy", "k"), b"clean")


class FalseStampBeforeARestart(FalseStamp):
    RESTARTS = True


if __name__ == "__main__":
    unittest.main()
