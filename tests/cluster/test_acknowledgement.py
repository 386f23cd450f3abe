"""An acknowledgement means that a quorum of the sentinels have the message, unless the early one is asked for."""

import json
import os
import signal
import struct
import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import raw_client as raw
from faults import FaultTest, configure, send_signal, start, stop, stream, wait_status
from harness import BIN, PATIENCE_S, ClusterTest
from raw_client import RawClient
from test_resending import VALUE, VALUE_PROGRESS


class BesideACutOffPlane(FaultTest):
    CONTROLLERS = (0,)

    def test_no_node_is_ready_without_an_acknowledged_order(self):
        plane, others = self.nodes[:9], self.nodes[9:]
        stop(others)
        is_acknowledged = plane[0].try_command("publish", "--topic", "launch", "--key", "k", input=b"x").returncode == 0
        stop(plane)
        start(others)
        others[0].wait_ready()
        self.assertGreaterEqual(others[0].delivered(0), is_acknowledged, "it is ready without an acknowledged order")


class BesideSlowSentinels(ClusterTest):
    CONTROLLERS = (0,)

    def test_no_order_waits_behind_the_answer_to_a_large_one(self):
        size = 1 << 20
        # These sentinels keep each value for at least 20 s, and take none while five have them far past their limit.
        for node in (self.nodes[each] for each in (4, 5, 7, 8)):
            node.stop(signal.SIGTERM)
            configure(node, retain_value_bytes=size)
            node.start()
            node.wait_ready()
        with ThreadPoolExecutor(5) as pool:
            list(pool.map(lambda _: self.nodes[0].publish(os.urandom(size), "--wait", "all"), range(5)))
        with RawClient(self.nodes[0]) as client:
            fields = raw.publish_frame(b"")[5:] + b"\4" + raw.string(struct.pack("<Q", size))
            client.send(raw.frame(raw.PUBLISH, fields) + raw.frame(VALUE, os.urandom(size)))
            client.send(raw.publish_frame(b"", topic=b"forbidden") + raw.publish_frame(b""))
            self.assertEqual(next(kind for kind, _ in iter(client.reply, None) if kind != VALUE_PROGRESS), raw.UNKNOWN)
            client.expect(raw.REFUSED)
            self.assertEqual(client.acknowledged_seq(), 7)


class WithoutAQuorum(ClusterTest):
    """Only the controller's plane runs, which is enough to deliver."""
    SHAPE = "3x3x3"
    CONTROLLERS = (0,)

    def setUp(self):
        super().setUp()
        self.controller, self.neighbour = self.nodes[:2]
        self.far = self.nodes[9:]
        send_signal(self.far, signal.SIGSTOP)
        self.addCleanup(send_signal, self.far, signal.SIGCONT)

    def test_orders_are_delivered_and_unknown_until_a_retry_finds_them_settled(self):
        orders = {"small": b"x", "large": os.urandom(1 << 20)}
        for id in (*orders, *orders):
            done = self.controller.try_command("publish", "--topic", "launch", "--key", "k", "--id", id,
                                               input=orders[id])
            self.assert_fails(done, "is sent, but is not settled")
        with RawClient(self.controller) as client:  # it asks for nothing, like a client of release 0.2.0
            client.send(raw.publish_frame(b""))
            client.expect(raw.UNKNOWN)
        self.neighbour.wait_delivered(0, 3)
        done = self.controller.try_command("publish", "--topic", "launch", "--wait", "[1]", "--json",
                                           "--timeout", PATIENCE_S // 2)
        self.assert_fails(done, "is sent, but is not settled")
        arrival, answer = map(json.loads, done.stdout.splitlines())
        self.assertEqual(arrival, {"source": 0, "seq": 4, "arrived": 1, "missing": ""})
        self.assertEqual(answer["outcome"], "unknown")

        send_signal(self.far, signal.SIGCONT)
        for node in (*self.far, self.controller):
            node.wait_delivered(0, 4)
            node.wait_ready()
        self.assertEqual([self.controller.publish(data, "--id", id)["seq"] for id, data in orders.items()], [1, 2])

    def test_the_early_answer_is_for_orders_alone(self):
        for seq, data in enumerate((b"x", os.urandom(1 << 20)), 1):
            self.assertEqual(self.controller.publish(data, "--wait", "early")["seq"], seq)
        done = self.controller.try_command("publish", "--topic", "routes", "--key", "k", "--wait", "early")
        self.assertEqual(done.returncode, 1, done)

    def test_the_retry_of_an_early_order_has_an_entry_hurry_the_sentinels(self):
        self.controller.publish(b"", "--id", "job", "--wait", "early")
        first = stream(self.controller.status())["last_entry"]
        with RawClient(self.controller) as client:
            client.send(raw.publish_frame(b"", id=b"job"))
            status = wait_status(self.controller, lambda status: stream(status)["last_entry"] != first, "one follows")
        self.assertEqual(stream(status)["delivered"], 1)

    def test_a_publisher_that_loses_its_connection_is_told_that_its_order_is_sent(self):
        with RawClient(self.controller) as client:
            client.send(raw.publish_frame(b""))
            self.neighbour.wait_delivered(0, 1)
            self.controller.publish(b"", "--wait", "early")
            self.controller.stop(signal.SIGTERM)
            self.assertIn(b"is sent, but is not settled", client.expect(raw.UNKNOWN))

    def test_the_slurm_example_starts_a_job_whose_order_is_sent(self):
        hook = (Path(__file__).parents[2] / "examples/slurm/hooks/publish-order").read_text()
        job = {f"SLURM_JOB_{name}": "1" for name in ("ID", "NODELIST", "RESTART_COUNT", "UID", "PARTITION")}
        (self.dir / "sinfo").write_text("#!/bin/sh\necho allocated\n")  # the hook asks whether its nodes are up
        (self.dir / "sinfo").chmod(0o755)
        (self.dir / "submit-time").symlink_to("/bin/true")
        hook = hook.replace("PATH=", f"PATH={self.dir}:{BIN}:")
        for node, status in ((self.controller, 0), (self.neighbour, 1)):
            done = subprocess.run(["/bin/sh", "-c", hook], capture_output=True,
                                  env=job | {"TORUSCAST_SOCKET": node.socket}, timeout=PATIENCE_S)
            self.assertEqual(done.returncode, status, done)

    def test_a_large_order_goes_ahead_of_its_receipts_and_its_answer_waits_for_them(self):
        value = self.dir / "value"
        value.write_bytes(os.urandom(1 << 20))
        publish = self.spawn("publish", "--socket", self.controller.socket, "--topic", "launch", "--json", value,
                             stdout=subprocess.PIPE)
        self.neighbour.wait_delivered(0, 1)
        self.assertIsNone(publish.poll())
        send_signal(self.far, signal.SIGCONT)
        self.assertEqual(json.loads(publish.communicate(timeout=PATIENCE_S)[0]), {"source": 0, "seq": 1})


if __name__ == "__main__":
    unittest.main()
