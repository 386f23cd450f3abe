"""No remedy of an operator's loses an acknowledged order, or gives its seq to another.

In each test the controller takes one order while all is well, and one that cannot reach a quorum. An early answer would
acknowledge both. The remedy then gives up every disk that has the second.
"""

import hashlib
import json
import time
import unittest

import test_revocation
from faults import FaultTest, copy_folder, start, stop, wait_status, wipe
from harness import run, wait_until
from manifests import manifest_version, push, sign
from rekeying import KeysTest


class RemedyTest(FaultTest):
    def setUp(self):
        super().setUp()
        self.controller, self.far = self.at(0, 26)
        self.acceptors = self.neighbours(self.controller)
        self.holders = self.at(0, 1, 2, 3, 6)
        self.acknowledged = []

    def order(self, data, *options):
        done = self.controller.try_command("publish", "--topic", "launch", "--key", "k", "--json", *options, input=data)
        if done.returncode == 0:
            self.acknowledged.append((json.loads(done.stdout)["seq"], data))
        return done.returncode == 0

    def order_and_lose_its_holders(self):
        """Every node is off afterwards. Only the controller and four of its neighbours have the second order."""
        self.assertTrue(self.order(b"while all is well"))
        seq = self.controller.delivered(0) + 1
        stop(self.others(self.holders))
        self.order(b"on five disks", "--timeout", 3)
        self.controller.wait_delivered(0, seq)
        stop(self.holders)

    def force_until_ready(self, nodes):
        def is_ready():
            for node in nodes:
                node.try_command("force-recovery", "--source", 0, "--accept-risk")
            return self.controller.status()["state"] == "ready"

        wait_until(is_ready, "the controller has recovered")

    def assert_nothing_is_lost(self, nodes):
        seqs = [seq for seq, _ in self.acknowledged]
        self.assertEqual(len(set(seqs)), len(seqs), f"a seq was used twice: {self.acknowledged}")
        self.far.wait_ready()
        for node in nodes:
            node.wait_delivered(0, self.far.delivered(0))
            logged = {line["seq"]: line["sha256"] for line in node.dump() if line["source"] == 0}
            for seq, data in self.acknowledged:
                self.assertEqual(logged.get(seq), hashlib.sha256(data).hexdigest(), f"{node.folder} has lost {data}")

    def assert_it_goes_on(self, nodes):
        self.assertTrue(self.order(b"afterwards"))
        self.far.wait_delivered(0, self.acknowledged[-1][0])
        self.assert_nothing_is_lost(nodes)


class Remedies(RemedyTest):
    def test_force_recovery_beside_two_dead_and_two_restored_neighbours(self):
        dead, restored = self.at(1, 2), self.at(3, 6)
        stop(restored)
        for node in restored:
            copy_folder(node.data, node.folder / "backup")
        start(restored)
        for node in restored:
            node.wait_ready()
        self.order_and_lose_its_holders()
        wipe(self.controller)
        for node in restored:
            copy_folder(node.folder / "backup", node.data)
        start(self.others(dead))
        self.force_until_ready([node for node in (*self.acceptors, self.controller) if node not in dead])
        self.assert_it_goes_on(self.others(dead))

    def test_a_controller_and_its_neighbours_from_one_backup_and_forced(self):
        rack = [self.controller, *self.acceptors]
        stop(rack)
        for node in rack:
            copy_folder(node.data, node.folder / "backup")
        start(rack)
        for node in rack:
            node.wait_ready()
        self.order_and_lose_its_holders()
        for node in self.holders:
            copy_folder(node.folder / "backup", node.data)
        start(self.nodes)
        self.force_until_ready(rack)
        self.assert_it_goes_on(self.nodes)

    def test_a_controller_and_its_neighbours_are_seeded(self):
        self.order_and_lose_its_holders()
        for node in self.holders:
            copy_folder(self.nodes[13].data, node.data)
        start(self.nodes)
        self.controller.wait_ready()
        self.assert_it_goes_on(self.nodes)

    def test_force_fence_gives_up_the_controller_and_four_neighbours(self):
        change, rest = sign(self, options=("--revoke", 0)), self.others(self.holders)
        self.order_and_lose_its_holders()
        start(rest)
        wait_until(lambda: b"force-fence" in run("toruscast", "config", "push", change, "--socket", self.far.socket,
                                                 "--timeout", 1).stderr, "the fence waits")
        for node in rest:
            node.try_command("force-fence", "--accept-risk")  # The last ones may have the fence already.
        push(self.far, change)
        for node in self.holders[1:]:
            wipe(node)
        start(self.holders[1:])
        wait_status(self.far, lambda _: manifest_version(self.far) == 3, "it has the fence")
        self.assert_nothing_is_lost(self.nodes[1:])


class EmptiedTorus(RemedyTest):
    CONTROLLERS = (0,)

    def empty_all_but_the_controller(self):
        self.assertTrue(self.order(b"while all is well"))
        emptied = self.others([self.controller])
        stop(emptied)
        for node in emptied:
            wipe(node)
        return emptied

    def force_the_quorum(self):
        for node in self.nodes:
            wait_status(node, lambda status: status["quorum"]["heard"] >= status["quorum"]["needed"], "it hears them")
            node.try_command("force-quorum", "--accept-risk")  # the last ones may hear a quorum by then
        self.controller.wait_ready()

    def test_all_but_a_running_controller_are_emptied_and_check_does_not_deny_that_publishes_settle(self):
        start(self.empty_all_but_the_controller())
        self.assertTrue(self.order(b"with no node ready"))
        wait_until(lambda: b"Publishes may still settle" in self.controller.try_command("check", "--torus").stdout,
                   "check says what is so")
        self.force_the_quorum()
        self.assert_it_goes_on(self.nodes)

    def test_all_but_a_stopped_controller_are_emptied_and_four_neighbours_are_seeded(self):
        self.empty_all_but_the_controller()
        stop([self.controller])
        for node in self.acceptors[:4]:
            copy_folder(self.controller.data, node.data)
        start(self.nodes)
        self.force_the_quorum()
        self.assert_it_goes_on(self.nodes)


class Successor(KeysTest):
    NODES, INVENTORY = test_revocation.Revocation.NODES, test_revocation.Revocation.INVENTORY

    def test_from_a_backup_it_cannot_be_forced_past_sentinels_that_have_more(self):
        controller, rack = self.nodes[0], [self.nodes[node] for node in (0, 1, 2, 3, 6)]
        self.boot(self.nodes[1:])
        self.make_successor()
        self.nodes[13].wait_ready()
        self.sign_and_push(self.nodes[13], "--revoke", "cn0", "--successor", nodes=self.nodes[1:])
        wipe(controller)
        self.push(controller)
        controller.start()
        controller.wait_ready()
        stop(rack)
        for node in rack:
            copy_folder(node.data, node.folder / "backup")
        start(rack)
        controller.wait_ready()
        seq = controller.publish(b"acknowledged", topic="routes")["seq"]
        for node in self.nodes:
            node.wait_delivered(0, seq)
        stop(self.nodes)
        for node in rack:
            copy_folder(node.folder / "backup", node.data)
        # One plane is no quorum, and its four corners are too few for the restored nodes to catch up.
        start(self.nodes[:9])
        wait_status(controller, lambda status: all(each["state"] != "unheard" for each in status["quorum"]["sentinels"]
                                                   if each["node"] < 9), "it hears the plane")

        def force():
            for node in rack:
                node.try_command("force-recovery", "--source", 0, "--accept-risk")
            status = controller.status()
            self.assertEqual(status["state"], "recovering")
            self.assertNotIn("ends its recovery", status["reason"], "it has sealed a rival of the acknowledged entry")
            return status["reason"]

        wait_until(lambda: "the sentinels have this controller's stream" in force(), "it says why it waits")
        time.sleep(3)  # It offers no consent before 2.5 s have passed.
        self.assertIn("come back from a backup", force())


if __name__ == "__main__":
    unittest.main()
