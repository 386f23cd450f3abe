"""What nodes hand over of a revoked controller's state, before and after its clean successor starts."""

import base64
import hashlib
import os
import signal
import subprocess
import sys
import unittest
from pathlib import Path

from faults import configure, copy_folder, send_signal, start_rogue, stop, wipe
from harness import message_line, run, succeed, wait_until
from manifests import sign
from rekeying import KeysTest
from test_site import INVENTORY

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402


class RevokedState(KeysTest):
    INVENTORY = INVENTORY + 'state_topics = ["policy"]\n[[controller]]\nhost = "cn5"\ntopics = ["other"]\n'

    def setUp(self):
        super().setUp()
        self.controller, *self.rest = self.nodes
        self.node = self.nodes[8]
        self.carrier = self.nodes[5]
        self.boot()
        self.carrier.wait_ready()
        self.controller.wait_ready()
        for key, data in [("untouched", b"good"), ("replaced", b"good"), ("replaced", b"evil")]:
            self.controller.publish(data, topic="policy", key=key)
        for node in self.nodes:
            node.wait_delivered(0, 3)
        self.fence = None

    def switch_the_attacker_off(self):
        self.controller.stop()
        wipe(self.controller)
        self.fence = self.node.command("last-entry", "--source", 0).decode().strip()

    def revoke(self, *options):
        if not self.fence:
            self.switch_the_attacker_off()
        self.make_successor()
        self.sign_and_push(self.carrier, "--revoke", "cn0", "--successor", *options, nodes=self.rest)
        for node in self.rest:
            node.wait_ready()
            self.assertEqual(node.status()["kept"][0]["fence"], self.fence)

    def make_believe_the_last_stamp(self, node):
        """Gives the node the checkpoint that it would have after a gap."""
        wait_until((node.data / "checkpoint-0-1").exists, "it has a checkpoint")
        node.stop(signal.SIGTERM)
        (node.data / "checkpoint-0-1").rename(node.data / "checkpoint-0-3")
        node.start()
        node.wait_ready()

    def ask(self, node, until):
        return node.try_command("good-state", "--source", 0, "--until", until, self.fence)

    def receipt(self, node, until):
        done = self.ask(node, until)
        self.assertEqual(done.returncode, 0, done)
        return done.stdout.decode().strip()

    def start_successor(self):
        self.push(self.controller)
        self.controller.start()
        self.controller.wait_ready()
        self.node.wait_delivered(0, self.controller.publish(b"clean", topic="policy", key="new")["seq"])

    def assert_check_says(self, code, words):
        def says_so():
            done = self.node.try_command("check")
            return done.returncode == code and words in done.stdout.decode()
        wait_until(says_so, f"check says {words}")

    def apply(self, *options):
        """Returns what the handler has got, and what `apply` has said."""
        output, errors = self.dir / "applied", self.dir / "errors"
        self.spawn("apply", "--socket", self.node.socket, "--topic", "policy", "--cursor", self.dir / "cursor",
                   *options, "--", "sh", "-c", "cat; echo", stdin=subprocess.DEVNULL,
                   stdout=self.enterContext(output.open("w")), stderr=self.enterContext(errors.open("w")))
        return output, errors

    def test_none_of_it_is_handed_over_and_every_command_says_why(self):
        self.revoke()
        self.assert_fails(self.node.try_command("get", "policy", "untouched"), "--good-state-until")
        for key in ("untouched", "replaced", "absent"):
            done = self.node.try_command("get", "policy", key, "--json")
            self.assert_fails(done, "source 0 was revoked")
            self.assertEqual(done.stdout, b"")
        self.assert_check_says(1, "source 0 was revoked, so this node withholds 2 of its keys of policy")
        self.assertIn(b"source 0 was revoked", self.node.command("status"))
        output, errors = self.apply()
        wait_until(lambda: "source 0 was revoked" in errors.read_text(), "apply says why it waits")

        self.start_successor()
        wait_until(lambda: "clean" in output.read_text(), "apply goes on")
        self.assertEqual(output.read_text().split(), ["clean"])
        self.assertNotIn("withheld", self.node.status()["kept"][0])

    def test_a_node_with_a_disk_from_before_the_revocation_gives_its_subscriber_none_of_it(self) -> None:
        away = self.node
        away.stop()
        copy_folder(away.data, self.dir / "older")
        away.start()
        self.revoke()
        away.stop()
        copy_folder(self.dir / "older", away.data)
        self.rest.remove(away)
        send_signal(self.rest, signal.SIGSTOP)
        self.addCleanup(send_signal, self.rest, signal.SIGCONT)
        away.start()
        gaps = []
        with toruscast.Subscriber(away.socket, from_start=True, topics=["policy"], on_gap=gaps.append) as subscriber:
            self.assertIsNone(subscriber.next(1))
            send_signal(self.rest, signal.SIGCONT)

            def has_passed_all() -> bool:
                self.assertIsNone(subscriber.next(0.1))
                return bool(gaps) and gaps[-1].last_seq == 3

            wait_until(has_passed_all, "the subscriber has a gap for each value")

    def test_a_value_that_the_attacker_has_passed_off_as_an_order_is_not_run(self):
        self.controller.stop(signal.SIGTERM)
        start_rogue(self.controller, {"kind": "disguise"})  # It sends a message on policy, and then one on launch.
        for node in self.rest:
            node.wait_delivered(0, 5)

        self.revoke()
        self.assert_fails(self.node.try_command("get", "policy", "k"), "source 0 was revoked")
        output, errors = self.apply("--topic", "launch", "--from-start", "--accept-gaps")
        wait_until(lambda: "the order 0:5 is withheld" in errors.read_text(), "apply has reached the next order")
        self.assertNotIn("the order 0:4 is withheld", errors.read_text(), "the value is never taken for an order")
        self.assertEqual(output.read_text().split(), [])
        self.assert_check_says(1, "source 0 was revoked, and its last stamp does not keep policy")
        wait_until(lambda: "does not keep policy" in errors.read_text(), "apply says why it has passed over one")

        self.start_successor()
        wait_until(lambda: "clean" in output.read_text(), "apply goes on")
        self.assertEqual(output.read_text().split(), ["clean"])

    def test_the_push_fails_if_an_entry_without_a_stamp_has_taken_the_good_keys(self):
        self.controller.stop(signal.SIGTERM)
        start_rogue(self.controller, {"kind": "disguise"})
        for node in self.rest:
            node.wait_delivered(0, 5)
        self.switch_the_attacker_off()
        change = sign(self, options=["--revoke", "cn0", "--good-state-until", 2])
        self.assert_fails(run("toruscast", "config", "push", change, "--socket", self.carrier.socket),
                          'dropped all keys of the topics ["policy"]')

    def drop_the_topic_and_begin_it_again(self) -> None:
        self.controller.stop(signal.SIGTERM)
        start_rogue(self.controller, {"kind": "disguise"})
        for node in self.rest:
            node.wait_delivered(0, 5)
        self.controller.stop()
        wipe(self.controller)
        self.controller.start()
        self.controller.wait_ready()
        self.controller.publish(b"", "--wait", "all")

    def test_so_does_that_of_a_good_seq_that_is_set_afterwards(self) -> None:
        self.drop_the_topic_and_begin_it_again()
        self.revoke()
        receipt, base = self.receipt(self.node, 2), self.dir / "base"
        succeed("toruscast", "config", "show", "--save", base, "--socket", self.node.socket)
        change = sign(self, options=["--base", base, "--state-of", "cn0", "--good-state-until", receipt])
        self.assert_fails(run("toruscast", "config", "push", change, "--socket", self.carrier.socket),
                          'dropped all keys of the topics ["policy"]')

    def test_also_if_a_later_stamp_keeps_that_topic_again(self) -> None:
        self.drop_the_topic_and_begin_it_again()
        self.switch_the_attacker_off()
        change = sign(self, options=["--revoke", "cn0", "--good-state-until", 2])
        self.assert_fails(run("toruscast", "config", "push", change, "--socket", self.carrier.socket),
                          'dropped all keys of the topics ["policy"]')

    def test_also_if_retention_has_taken_the_entry_before_that_stamp(self) -> None:
        self.carrier.stop(signal.SIGTERM)
        configure(self.carrier, log={"retain_bytes": 512 * 1024})
        self.carrier.start()
        self.carrier.wait_ready()
        self.drop_the_topic_and_begin_it_again()
        last = self.carrier.status()["sources"][0]["delivered"]

        def is_trimmed() -> bool:
            self.controller.publish(os.urandom(60_000), "--wait", "all")
            return min(line["seq"] for line in self.carrier.dump() if line["source"] == 0) > last

        wait_until(is_trimmed, "retention has taken the attacker's entries")
        self.switch_the_attacker_off()
        change = sign(self, options=["--revoke", "cn0", "--good-state-until", 2])
        self.assert_fails(run("toruscast", "config", "push", change, "--socket", self.carrier.socket),
                          'dropped all keys of the topics ["policy"]')

    def test_the_good_seq_needs_the_word_of_a_node_that_has_believed_no_later_stamp(self):
        unsure = self.nodes[4]
        self.make_believe_the_last_stamp(unsure)
        self.switch_the_attacker_off()
        self.assert_fails(self.ask(unsure, 2), "rests on what source 0 stamped at seq 3")

        receipt = self.receipt(self.node, 2)
        later = "9" + self.fence
        for entry, word in [(self.fence, 2), (self.fence, "3" + receipt[1:]), (later, receipt)]:
            self.assert_fails(self.try_to_install(entry, "--good-state-until", word), "may have stamped an older table")
        self.install_revocation(self.fence, "--good-state-until", receipt)
        self.assert_fails(self.try_to_install(later, "--move"), "--move goes with")
        self.assert_fails(self.try_to_install(later, "--move", "--good-state-until", receipt), "for that fence")
        self.restart_with_new_files(self.rest)
        self.assertEqual(self.node.command("get", "policy", "untouched"), b"good")

        self.start_successor()
        self.assertEqual(self.receipt(self.node, 2), receipt)
        self.fence = later
        self.assert_fails(self.ask(self.node, 2), "this node's last entry of source 0 is")

    def test_a_controller_without_state_can_be_given_a_good_seq_for_its_orders(self):
        good = self.carrier.publish(b"good", topic="other")["seq"]
        self.carrier.publish(b"evil", "--wait", "all", topic="other")
        fence = self.node.command("last-entry", "--source", 5).decode().strip()
        ask = ("good-state", "--source", 5, "--until", good)
        self.assert_fails(self.node.try_command(*ask, "9" + fence), "this node's last entry of source 5 is")
        receipt = self.node.command(*ask, fence).decode().strip()
        stop(self.nodes, signal.SIGTERM)
        succeed("toruscast", "init", self.inventory, "--stopped", "--revoke", "cn5", "--fence", fence,
                "--good-state-until", receipt)

    def test_nor_can_a_node_vouch_that_has_neither_a_checkpoint_nor_its_whole_log(self):
        unsure = self.nodes[4]
        unsure.stop(signal.SIGTERM)
        configure(unsure, log={"retain_bytes": 10 << 20})  # so that it soon turns over
        unsure.start()

        def has_turned_over():
            answers = self.controller.publish_lines(message_line(os.urandom(60_000)) for _ in range(40))
            unsure.wait_delivered(0, answers[-1]["seq"])
            return all(line["source"] != 0 or line["seq"] > 3 for line in unsure.dump())

        wait_until(has_turned_over, "its log has lost the first entries")
        unsure.stop(signal.SIGTERM)
        for checkpoint in unsure.data.glob("checkpoint-*"):
            checkpoint.unlink()
        unsure.start()
        unsure.wait_ready()
        self.fence = unsure.command("last-entry", "--source", 0).decode().strip()
        self.assert_fails(self.ask(unsure, 2), "rests on what source 0 stamped at seq")

    def test_a_key_that_was_deleted_before_the_attack_stays_so_and_a_withheld_one_can_be_deleted(self):
        self.controller.command("delete", "policy", "replaced")
        self.controller.publish(b"evil", topic="policy", key="invented")
        for node in self.nodes:
            node.wait_delivered(0, 5)
        self.switch_the_attacker_off()
        self.receipt(self.node, 3)
        self.revoke("--good-state-until", 4)
        self.start_successor()
        listing = self.node.try_command("list", "policy")
        self.assertEqual(listing.stdout, b"new\nuntouched\n", listing)
        self.assertIn(b"withholds the key `invented`", listing.stderr)
        self.assert_fails(self.node.try_command("get", "policy", "--prefix", ""), "withholds the key `invented`")
        self.controller.command("delete", "policy", "invented")
        self.assertEqual(self.node.command("get", "policy", "--prefix", ""), b"new\nclean\nuntouched\ngood\n")

    def test_the_sentinels_keep_no_state_that_rests_on_a_stamp_after_the_good_seq(self):
        for node in self.rest:
            self.make_believe_the_last_stamp(node)
        self.switch_the_attacker_off()
        self.make_successor()
        change = sign(self, options=["--revoke", "cn0", "--successor", "--good-state-until", 2])
        self.assert_fails(run("toruscast", "config", "push", change, "--socket", self.carrier.socket),
                          "could not vouch for its state up to seq 2")
        self.assert_check_says(1, "could not vouch")
        self.assert_fails(self.node.try_command("get", "policy", "untouched"), "source 0 was revoked, so")

        # The successor deletes none of it, so another seq can still put it in force.
        self.start_successor()
        self.assert_fails(self.node.try_command("get", "policy", "untouched"), "source 0 was revoked, so")
        succeed("toruscast", "config", "show", "--save", self.dir / "base", "--socket", self.node.socket)
        wait_until(lambda: self.ask(self.node, 3).returncode == 0, "it gives a receipt")
        self.sign_and_push(self.carrier, "--state-of", "cn0", "--good-state-until", self.receipt(self.node, 3),
                           "--base", self.dir / "base")
        self.assertEqual(self.node.command("get", "policy", "untouched"), b"good")

    def test_the_node_that_saves_the_history_cannot_move_its_fence(self):
        self.revoke()
        base = self.dir / "base"
        succeed("toruscast", "config", "show", "--save", base, "--socket", self.node.socket)
        _, history, votes = base.read_text().split("toruscast-")
        content = base64.b64decode(history.partition(":")[2])[:-32]
        moved = content.replace(bytes.fromhex(self.fence.split(":")[1]), b"x" * 32)
        block = base64.b64encode(moved + hashlib.sha256(moved).digest()).decode()
        base.write_text(f"toruscast-manifest:\n{block}\ntoruscast-{votes}")
        self.assert_fails(run("toruscast", "init", self.inventory, "--stopped", "--base", base), "not certified")

    def test_a_good_table_stays_in_force_and_the_attackers_value_does_not_come_back(self):
        self.revoke()
        later = ["--state-of", "cn0", "--good-state-until"]
        self.assert_fails(self.try_to_sign(*later, self.receipt(self.node, 2)), "--base")
        succeed("toruscast", "config", "show", "--save", self.dir / "base", "--socket", self.node.socket)
        self.assert_fails(self.try_to_sign(*later, 2, "--base", self.dir / "base"), "may have stamped an older table")
        self.sign_and_push(self.carrier, *later, self.receipt(self.node, 2), "--base", self.dir / "base",
                           nodes=self.rest)
        self.assertEqual(self.node.command("get", "policy", "untouched"), b"good")
        self.assert_fails(self.node.try_command("get", "policy", "replaced"), "trusted only up to seq 2")

        self.start_successor()
        for node in (self.controller, self.node):
            node.stop()
            wipe(node)
            node.start()
            node.wait_ready()
        for node in self.nodes:
            node.wait_ready()
            self.assertEqual(node.command("get", "policy", "untouched"), b"good")
            self.assert_fails(node.try_command("get", "policy", "replaced"), "trusted only up to seq 2")
        self.assert_check_says(1, "withholds 1 of its keys of policy, such as `replaced`")

        output, _ = self.apply()
        wait_until(lambda: len(output.read_text().split()) >= 2, "apply has the keys that are in force")
        self.controller.publish(b"mended", topic="policy", key="replaced")
        wait_until(lambda: "mended" in output.read_text(), "apply has the new value")
        self.assertCountEqual(output.read_text().split(), ["good", "clean", "mended"])
        self.assertNotIn("withheld", self.node.status()["kept"][0])


if __name__ == "__main__":
    unittest.main()
