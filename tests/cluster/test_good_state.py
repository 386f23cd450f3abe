"""A revoked controller's good state outlasts deletions, changes of its topics, and its successor."""

import json
import unittest

from faults import wipe
from harness import run, succeed, wait_until
from manifests import controller_setting, edit_inventory, sign
from rekeying import KeysTest
from test_site import INVENTORY


class GoodState(KeysTest):
    INVENTORY = (INVENTORY.replace('"policy"]', '"policy", "routes"]') +
                 'state_topics = ["policy", "routes"]\n'
                 '[[controller]]\nhost = "cn5"\ntopics = ["other"]\nstandby_topics = ["routes"]\n')

    def setUp(self):
        super().setUp()
        self.controller, *self.rest = self.nodes
        self.standby, self.node = self.nodes[5], self.nodes[8]
        self.boot()
        for node in self.nodes:
            node.wait_ready()
        self.put("routes", b"good")
        self.good = self.put("policy", b"good")

    def put(self, topic, data, key="k"):
        seq = self.controller.publish(data, topic=topic, key=key)["seq"]
        for node in self.nodes:
            node.wait_delivered(0, seq)
        return seq

    def revoke(self):
        self.controller.stop()
        wipe(self.controller)
        self.make_successor()
        self.sign_and_push(self.standby, "--revoke", "cn0", "--successor", "--good-state-until", self.good,
                           nodes=self.rest)
        self.push(self.controller)
        self.controller.start()
        self.controller.wait_ready()
        self.put("launch", b"the successor has begun")

    def withdraw_the_good_seq(self):
        succeed("toruscast", "config", "show", "--save", self.dir / "base", "--socket", self.node.socket)
        self.sign_and_push(self.standby, "--state-of", "cn0", "--good-state-until", 0, "--base", self.dir / "base")

    def assert_serves(self, topic, data, key="k"):
        self.assertEqual(wait_until(lambda: self.node.try_command("get", topic, key).stdout, "it has a value"), data)

    def test_a_deletion_after_the_good_seq_costs_no_other_key(self):
        self.controller.command("delete", "routes", "k")
        self.put("launch", b"every node has the deletion")
        self.revoke()
        self.assert_serves("policy", b"good")
        wait_until(lambda: b"may have removed keys" in self.node.try_command("list", "routes").stderr, "list warns")

    def test_nor_does_a_start_on_whole_logs_that_have_no_checkpoint(self):
        self.put("routes", b"evil")
        for node in self.rest:
            node.stop()
            for checkpoint in node.data.glob("checkpoint-*"):
                checkpoint.unlink()
            node.start()
            node.wait_ready()
        self.revoke()
        self.assert_serves("policy", b"good")

    def test_nor_does_a_topic_that_is_left_to_its_standby(self):
        edit_inventory(self.inventory.parent,
                       controller_setting("cn0", topics=["launch", "policy"], state_topics=["policy"]))
        self.sign_and_push(self.standby)
        self.put("launch", b"its stamp is of the new version")
        self.revoke()
        self.assert_serves("policy", b"good")
        self.standby.command("take-over", "routes")
        self.assert_serves("routes", b"good")

    def test_withdrawing_the_good_seq_leaves_the_successors_keys(self):
        self.revoke()
        self.put("routes", b"clean", "new")
        self.withdraw_the_good_seq()
        self.assert_serves("routes", b"clean", "new")
        self.standby.command("take-over", "routes")
        self.assert_serves("routes", b"clean", "new")
        self.assertEqual(self.node.try_command("get", "routes", "k").stdout, b"")

    def test_the_successor_then_writes_a_term_record(self):
        self.revoke()
        seq = self.put("routes", b"clean", "new")
        self.withdraw_the_good_seq()
        self.assertEqual(self.put("routes", b"newer", "new"), seq + 3, "a claim and its beginning come between")

    def test_a_successor_publishes_although_the_good_seq_has_failed(self):
        late = self.put("policy", b"evil")
        for node in self.rest:
            wait_until((node.data / "checkpoint-0-1").exists, "it has a checkpoint")
            node.stop()
            (node.data / "checkpoint-0-1").rename(node.data / f"checkpoint-0-{late}")
            node.start()
            node.wait_ready()
        self.controller.stop()
        wipe(self.controller)
        self.make_successor()
        change = sign(self, options=["--revoke", "cn0", "--successor", "--good-state-until", self.good])
        self.assert_fails(run("toruscast", "config", "push", change, "--socket", self.standby.socket),
                          "could not vouch")
        self.push(self.controller)
        self.controller.start()
        self.controller.wait_ready()
        self.put("routes", b"clean", "new")
        self.assert_serves("routes", b"clean", "new")
        self.assert_fails(self.node.try_command("get", "routes", "k"), "withholds its value for that key")

    def test_also_if_the_topic_has_changed_hands(self):
        for owner in (self.standby, self.controller):
            owner.command("take-over", "routes")
        self.good = self.put("routes", b"good")
        self.test_withdrawing_the_good_seq_leaves_the_successors_keys()

    def test_the_seqs_that_the_successor_leaves_out_do_not_stop_a_rollback(self):
        self.revoke()
        self.put("policy", b"clean")
        self.assert_fails(self.controller.try_command("rollback", "policy", "k"), "the rollback is published")
        self.assert_serves("policy", b"good")

    def test_history_does_not_deny_a_key_whose_only_value_is_withheld(self):
        self.put("policy", b"evil", key="new")
        self.revoke()
        self.assert_serves("policy", b"good")
        self.assert_fails(self.node.try_command("history", "policy", "new"), "withholds its value for that key")

    def test_history_and_rollback_hand_over_no_withheld_value(self):
        evil = self.put("policy", b"evil")
        self.revoke()
        clean = self.put("policy", b"clean")
        versions = json.loads(self.node.command("history", "policy", "k", "--json"))["versions"]
        self.assertEqual([each["seq"] for each in versions], [clean, self.good])
        self.assert_fails(self.node.try_command("history", "policy", "k", "--show", evil), "is no value")
        self.assert_fails(self.controller.try_command("rollback", "policy", "k", evil), "is no value")
        self.assert_fails(self.controller.try_command("rollback", "policy", "k"), f"is seq {self.good}")
        self.assert_serves("policy", b"clean")


if __name__ == "__main__":
    unittest.main()
