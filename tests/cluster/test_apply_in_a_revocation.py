"""`apply` ends on all that its node serves, whichever steps of a revocation it has run through."""

import os
import re
import unittest

import manifests
from faults import start, stop, wait_status, wipe
from harness import PATIENCE_S, message_line, run, succeed, wait_until
from manifests import sign
from rekeying import KeysTest
from test_orders import OrdersTest, until_there_is
from test_site import INVENTORY


class RevocationTest(KeysTest):
    INVENTORY = INVENTORY + 'state_topics = ["policy"]\n[[controller]]\nhost = "cn5"\ntopics = ["other"]\n'

    def setUp(self):
        super().setUp()
        self.controller, *self.rest = self.nodes
        self.other, self.node = self.nodes[5], self.nodes[8]
        self.notes = self.dir / "notes"
        self.notes.touch()
        self.boot()
        for node in self.nodes:
            node.wait_ready()

    def put(self, key: str, script: bytes = b":") -> int:
        return self.controller.publish(script, "--wait", "all", topic="policy", key=key)["seq"]

    def start_apply(self):
        return self.spawn("apply", "--socket", self.node.socket, "--topic", "policy", "--cursor", self.dir / "cursor",
                          "--deletions", "--", "sh", "-c", f'echo "$TORUSCAST_KIND $TORUSCAST_KEY" >>{self.notes}; sh')

    def wait_for(self, run: str) -> None:
        wait_until(lambda: run in self.notes.read_text().splitlines(), f"it has run {run}")

    def revoke(self, good: int) -> None:
        self.controller.stop()
        wipe(self.controller)
        self.make_successor()
        self.sign_and_push(self.other, "--revoke", "cn0", "--successor", "--good-state-until", good, nodes=self.rest)

    def start_successor(self) -> None:
        self.push(self.controller)
        self.controller.start()
        self.controller.wait_ready()
        self.put("later")


class Steps(RevocationTest):
    def test_a_deletion_that_came_before_the_good_seq(self):
        self.put("gone")
        apply = self.start_apply()
        self.wait_for("state gone")
        apply.terminate()
        apply.wait(PATIENCE_S)
        self.controller.command("delete", "policy", "gone")
        self.revoke(self.put("mark"))
        self.start_apply()
        self.wait_for("state mark")
        self.start_successor()
        self.wait_for("deleted gone")

    def raise_the_good_seq_to(self, seq: int, fence: str) -> None:
        receipt = self.node.command("good-state", "--source", 0, "--until", seq, fence).decode().strip()
        succeed("toruscast", "config", "show", "--save", self.dir / "base", "--socket", self.node.socket)
        self.sign_and_push(self.other, "--state-of", "cn0", "--good-state-until", receipt, "--base", self.dir / "base")

    def test_a_key_that_was_withheld_at_its_turn(self):
        low, high = self.put("slow", until_there_is(self.dir / "go")), self.put("waiting")
        self.start_apply()
        self.wait_for("state slow")
        self.revoke(low)
        fence = self.node.command("last-entry", "--source", 0).decode().strip()
        self.start_successor()
        (self.dir / "go").touch()
        self.wait_for("state later")
        self.raise_the_good_seq_to(high, fence)
        self.wait_for("state waiting")


class Orders(RevocationTest):
    def order(self, key: str, script: bytes = b":") -> int:
        return self.controller.publish(script, "--wait", "all", topic="launch", key=key)["seq"]

    def test_those_after_the_good_seq_do_not_start(self):
        self.order("slow", until_there_is(self.dir / "go"))
        good, planted = self.order("good"), self.order("planted")
        self.spawn("apply", "--socket", self.node.socket, "--topic", "launch", "--cursor", self.dir / "cursor",
                   "--", "sh", "-c", f'echo "$TORUSCAST_KEY" >>{self.notes}; sh')
        self.wait_for("slow")
        self.revoke(good)
        self.start_successor()
        self.order("successor")
        (self.dir / "go").touch()
        self.wait_for("successor")
        self.assertEqual(self.notes.read_text().split(), ["slow", "good", "successor"])
        self.assertIn(b"exit code 77", self.controller.try_command("applied", planted, "--nodes", 8).stdout)


class ReturningNode(OrdersTest):
    SHAPE = "3x3x3"
    CONTROLLERS = (0, 26)

    def test_it_runs_no_revoked_order_once_it_has_withheld_one(self):
        self.start_apply()
        self.send(message_line(b":", key="first"))
        self.wait_for("first")
        stop([self.node])
        for _ in range(24):
            lines = [message_line(os.urandom(60_000), to="1") for _ in range(8)]
            last = self.nodes[0].publish_lines([*lines, message_line(b'echo "ran $TORUSCAST_SEQ" >&2')])[-1]["seq"]
        stop([self.nodes[0]])
        manifests.push(self.nodes[26], sign(self, options=("--revoke", 0)))
        start([self.node])
        wait_until(lambda: re.search(f"ran {last}|0:{last} is withheld", self.said.read_text()), "it is through")
        self.assertNotRegex(self.said.read_text(), r"(?s)is withheld.*ran \d")


class OrdersOfAControllerWithoutState(Orders):
    INVENTORY = RevocationTest.INVENTORY.replace('state_topics = ["policy"]\n', "")


class OrdersAndValuesTest(RevocationTest):
    INVENTORY = INVENTORY + 'state_topics = ["policy"]\n[[controller]]\nhost = "cn5"\ntopics = ["launch"]\n'

    def start_apply(self):
        return self.spawn("apply", "--socket", self.node.socket, "--topic", "policy", "--topic", "launch",
                          "--cursor", self.dir / "cursor",
                          "--", "sh", "-c", f'echo "$TORUSCAST_KEY" >>{self.notes}; sh')


class OrdersAndValues(OrdersAndValuesTest):
    def test_a_good_order_waits_for_its_table_until_the_fence(self):
        self.start_apply()
        self.controller.publish(until_there_is(self.dir / "go"), key="slow")
        self.wait_for("slow")
        self.put("table")
        good = self.controller.publish(b":", "--wait", "all", key="needs-it")["seq"]
        neighbours = [self.nodes[1], self.nodes[2]]
        stop([self.controller, *neighbours])
        change = sign(self, options=("--revoke", "cn0", "--good-state-until", good))
        push = ("toruscast", "config", "push", change, "--timeout", 1, "--socket", self.other.socket)
        wait_until(lambda: b"its fence waits" in run(*push).stderr, "it is stopping")
        wait_until(lambda: b"withholds all" in self.node.try_command("get", "policy", "table").stderr, "the node knows")
        (self.dir / "go").touch()
        self.other.publish(b":", "--wait", "early", key="theirs")
        self.wait_for("theirs")
        start(neighbours)
        self.wait_for("needs-it")
        self.assertEqual(self.notes.read_text().split(), ["slow", "theirs", "table", "needs-it"])

    def test_a_successors_order_does_not_wait_for_a_topic_whose_keys_are_all_withheld(self):
        good = self.controller.publish(b":", key="good")["seq"]
        self.put("planted")
        self.revoke(good)
        self.push(self.controller)
        self.controller.start()
        self.controller.wait_ready()
        self.controller.publish(b":", key="successor")
        self.start_apply()
        self.wait_for("successor")
        self.assertEqual(self.notes.read_text().split(), ["good", "successor"])


class StandbysOrders(OrdersAndValuesTest):
    INVENTORY = OrdersAndValuesTest.INVENTORY + 'standby_topics = ["policy"]\n'

    def test_they_run_while_the_topic_has_no_owner(self):
        self.put("table")
        self.revoke(0)
        self.other.publish(b":", key="theirs")
        self.start_apply()
        self.wait_for("theirs")


class Takeover(RevocationTest):
    INVENTORY = "max_state_keys = 5000" + RevocationTest.INVENTORY + 'standby_topics = ["policy"]\n'

    def test_a_key_for_which_the_new_owner_cannot_account_is_reported(self):
        self.put("gone")
        apply = self.start_apply()
        self.wait_for("state gone")
        apply.terminate()
        apply.wait(PATIENCE_S)
        good = self.put("mark")
        # These are more than a takeover can list as left out.
        self.controller.publish_lines(message_line(b":", "policy", str(key)) for key in ("gone", *range(4096)))
        self.revoke(good)
        self.other.command("take-over", "policy")
        self.start_apply()
        wait_status(self.node, lambda status: "a key has gone" in str(status["appliers"]), "it has told of its doubt")


if __name__ == "__main__":
    unittest.main()
