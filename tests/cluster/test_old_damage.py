"""Damage to old history, which the neighbours have trimmed, costs only the damaged messages."""

import concurrent.futures
import contextlib
import os
import select
import signal
import threading
import unittest

import raw_client as raw
from faults import FaultTest, configure, flip_a_bit_in, start, stop, wait_status
from harness import wait_until
from raw_client import RawClient
from manifests import refound, without_controller
from test_state import StateCluster


class OldDamageTest(StateCluster):
    def test_on_a_controller_on_its_neighbour_and_further_away(self):
        victims = self.at(0, 1, 13)
        stop(victims, signal.SIGTERM)
        for node in victims:
            configure(node, skip_gaps=False, log={"retain_bytes": 0})
        start(victims)
        for node in victims:
            node.wait_ready()

        self.put(["table"])
        self.put(["table"])
        lost, data = self.newest["routes", "table"]
        self.put(["other"])
        self.outlast_retention(self.others(victims))
        self.settle(victims)
        stop(victims, signal.SIGTERM)
        for node in victims:
            flip_a_bit_in(node, data)
            for value in node.data.glob("state-*"):
                value.unlink()

        start(self.at(0))
        wait_until(lambda: self.nodes[0].try_command(
            "publish", "--topic", "launch", "--key", "k", input=b"x").returncode == 0,
            "the controller takes a message")
        self.seq += 1
        with self.traffic():
            start(self.at(1, 13))
            for node in victims:
                status = wait_status(node, lambda status: status["state"] == "ready", "it is ready")
                self.assertEqual(status["log"]["lost"],
                                 [{"source": 0, "first_seq": lost, "last_seq": lost}])

        self.assert_has_state(victims)
        for node in victims:
            with RawClient(node) as subscriber:
                subscriber.subscribe(with_data=False)
                wanted = [(seq, int(seq == lost + 1)) for seq in range(1, self.seq + 1)
                          if seq != lost]
                got = [subscriber.delivery() for _ in wanted]
            self.assertEqual([(each.seq, each.gap) for each in got], wanted)
            for command in ("status", "check"):
                self.assertIn(f"source 0 seq {lost} to {lost}",
                              node.try_command(command).stdout.decode())

    @contextlib.contextmanager
    def traffic(self):
        """Publishes small messages, slowly enough that retention outlasts a restart."""
        done = threading.Event()

        def publish():
            for _ in range(20):
                self.put(["job"] * 5, "launch", size=50)
                if done.wait(0.1):
                    return

        with concurrent.futures.ThreadPoolExecutor() as pool:
            publishing = pool.submit(publish)
            try:
                yield
            finally:
                done.set()
            publishing.result()


class ControllerWithoutItsState(StateCluster):
    def test_a_publish_that_is_held_for_that_holds_up_no_other_topic(self):
        self.put(["table"])
        self.outlast_retention(self.nodes)
        stop(self.nodes, signal.SIGTERM)
        for node in self.nodes:
            for value in node.data.glob("state-*"):
                value.unlink()
        start(self.nodes)
        controller = self.nodes[0]
        wait_until(lambda: controller.try_command("publish", "--topic", "launch").returncode == 0, "it leads")

        def passes_a_held_publish():
            with RawClient(controller) as held, RawClient(controller) as other:
                held.send(raw.frame(raw.STATUS) + raw.publish_frame(b"", topic=b"routes"))
                held.expect(raw.REPORT)
                other.send(raw.publish_frame(bytes(4000)))
                other.acknowledged_seq()
                return not select.select([held.socket], [], [], 0)[0]

        # Only a stall of the whole hold, five seconds, can spoil an attempt.
        self.assertTrue(any(passes_a_held_publish() for _ in range(5)))


class RotAtAController(FaultTest):
    def test_it_keeps_its_lead_beside_two_dead_neighbours(self):
        controller = self.nodes[0]
        self.publish(20)
        controller.stop(signal.SIGTERM)
        controller.start()  # so that nothing is read from memory
        controller.wait_ready()
        self.publish(1)
        stop(self.at(1, 3))  # too many for a new recovery
        flip_a_bit_in(controller, self.sent[0][0])
        with RawClient(controller) as subscriber:
            subscriber.subscribe()
            self.assertEqual([subscriber.delivery().data for _ in self.sent[0]], self.sent[0])
        self.publish(1)
        self.assertEqual(controller.status()["log"]["damaged_entries"], 1)

    def test_rot_in_the_last_entry_of_a_forgotten_controller_awaits_no_repair(self):
        forgotten = self.CONTROLLERS[-1]
        node, data = self.nodes[13], os.urandom(300)
        node.wait_delivered(forgotten, self.nodes[forgotten].publish(data)["seq"])
        for _ in range(2):  # so that a checkpoint names the entry
            node.stop(signal.SIGTERM)
            node.start()
        node.stop(signal.SIGTERM)
        flip_a_bit_in(node, data)
        stop(self.others([node]))
        node.start()
        self.assertTrue(node.status()["log"]["has_holes"])
        node.stop(signal.SIGTERM)
        refound(self, without_controller(forgotten))
        node.start()
        self.assertFalse(node.status()["log"]["has_holes"])


if __name__ == "__main__":
    unittest.main()
