"""Answers and counts stay right across the seqs that a forced start leaves out."""

import os
import struct
import unittest

import raw_client as raw
from faults import FaultTest, start, stop, wait_status
from harness import PATIENCE_S, run, wait_until

CALL_ROLL, ROLL = 5, 8  # the types of the request and its reply


def force_a_start(test):
    """Restarts controller 0 beside two dead neighbours, which come back once it has been forced."""
    controller = test.nodes[0]
    neighbours = [test.nodes[link["neighbour"]] for link in controller.status()["links"]]
    dead = neighbours[:2]
    stop([controller, *dead])
    start([controller])
    wait_status(controller, lambda _: controller.try_command("force-recovery", "--accept-risk").returncode == 0,
                "it is forced")
    controller.wait_ready()
    start(dead)


class ForcedJump(FaultTest):
    CONTROLLERS = (0,)

    def order(self, name, data=b"x"):
        return self.nodes[0].publish(data, "--id", name, "--wait", "all", "--timeout", PATIENCE_S)["seq"]

    def holders(self, seq):
        with raw.RawClient(self.nodes[0]) as client:
            client.send(raw.frame(CALL_ROLL, struct.pack("<Q", seq)))
            return sum(client.expect(ROLL)[-len(self.nodes):])

    def test_the_retry_of_an_earlier_large_order_gets_its_seq(self):
        data = os.urandom(200_000)
        self.assertEqual(self.order("large", data), 1)
        force_a_start(self)
        self.assertGreater(self.order("later"), 1 << 40)
        self.assertEqual(self.nodes[0].publish(data, "--id", "large")["seq"], 1)

    def test_a_wait_counts_every_node_for_an_earlier_order(self):
        self.assertEqual(self.order("earlier"), 1)
        force_a_start(self)
        self.assertEqual(self.order("earlier"), 1)
        self.assertGreater(self.order("later"), 1 << 40)
        self.assertEqual(self.order("earlier"), 1)

    def test_no_seq_that_was_left_out_is_taken_for_a_message(self):
        self.order("earlier")
        force_a_start(self)
        later = self.order("later")
        wait_until(lambda: self.holders(later) == len(self.nodes), "one roll call hears every node")
        for seq in (2, 1 << 39, later - 1):
            self.assertEqual(self.holders(seq), 0, seq)
        stop([self.nodes[13]])
        dumped = run("toruscast", "log", "dump", "--data", self.nodes[13].data, "--jsonl")
        self.assertIn(f"goes on at seq {later} after a forced start", dumped.stderr.decode())


if __name__ == "__main__":
    unittest.main()
