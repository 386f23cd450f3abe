"""After a revocation, `apply --deletions` hears of the successor's deletions, and of none of the attacker's."""

import os
import signal
import unittest

from faults import configure, wait_status, wipe
from harness import PATIENCE_S, json_lines, succeed, wait_until
from rekeying import KeysTest
from scripted_client import toruscast
from test_site import INVENTORY
from test_standby import TOPIC, WithApply


class FenceTest(WithApply, KeysTest):
    def setUp(self):
        super().setUp()
        self.revoked, *self.rest = self.nodes
        self.other, self.reader = self.nodes[5], self.nodes[8]
        self.boot()
        for node in self.nodes:
            node.wait_ready()

    def put(self, controller, key, topic=TOPIC):
        sent = controller.publish(b"1", topic=topic, key=key)
        for node in self.nodes:
            node.wait_delivered(sent["source"], sent["seq"])
        return sent["seq"]

    def revoke(self, good):
        self.revoked.stop()
        wipe(self.revoked)
        self.make_successor()
        self.sign_and_push(self.other, "--revoke", "cn0", "--successor", "--good-state-until", good, nodes=self.rest)
        self.push(self.revoked)
        self.revoked.start()
        self.revoked.wait_ready()

    def forget_up_to(self, last):
        """The reader's log is made small, so that a few messages turn it over."""
        self.reader.stop(signal.SIGTERM)
        configure(self.reader, log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 20})
        self.reader.start()

        def has_trimmed():
            self.reader.wait_delivered(0, self.revoked.publish(os.urandom(60000))["seq"])
            return min(each["seq"] for each in self.reader.dump() if each["source"] == 0) > last
        wait_until(has_trimmed, "the log has lost the deletions")
        self.reader.stop(signal.SIGTERM)
        self.reader.start()

    def set_good_seq(self, seq: int) -> None:
        self.reader.wait_ready()
        fence, base = self.reader.status()["kept"][0]["fence"], self.dir / "base"
        ask = ("good-state", "--source", 0, "--until", seq, fence)
        receipt = wait_until(lambda: self.reader.try_command(*ask).stdout, "it vouches").decode().strip()
        succeed("toruscast", "config", "show", "--save", base, "--socket", self.reader.socket)
        self.sign_and_push(self.other, "--base", base, "--state-of", "cn0", "--good-state-until", receipt,
                           nodes=self.nodes)

    def end(self, apply):
        apply.terminate()
        apply.wait(PATIENCE_S)

    def assert_deletion_is_handed_over(self, key):
        self.start_apply()
        wait_until((self.folder / "last").exists, "it has started")
        file = self.folder / key
        wait_until(lambda: not file.exists() or self.reader.status()["appliers"][0]["state"] == "failing",
                   "it has judged the key")
        self.assertFalse(file.exists(), "the program keeps a deleted value")


class RevokedOwnerTest(FenceTest):
    INVENTORY = (INVENTORY.replace('"policy"]', f'"{TOPIC}"]') + f'state_topics = ["{TOPIC}"]\n'
                 '[[controller]]\nhost = "cn5"\ntopics = ["other"]\n')

    def setUp(self):
        super().setUp()
        self.good = [self.put(self.revoked, key) for key in ("untouched", "replaced", "removed")][-1]
        apply = self.start_apply()
        self.wait_applied(untouched="1", replaced="1", removed="1")
        self.end(apply)
        self.revoked.command("delete", TOPIC, "removed")
        self.put(self.revoked, "replaced")
        self.revoke(self.good)

    def delete_and_forget(self):
        self.revoked.command("delete", TOPIC, "untouched", "replaced")
        self.forget_up_to(self.put(self.revoked, "last"))


class RevokedOwnerWithALaterGoodSeq(RevokedOwnerTest):
    """Here `--state-of` has discarded the fence's list of the attacker's deletions."""

    def setUp(self):
        super().setUp()
        self.set_good_seq(self.good)

    def test_an_apply_that_has_run_since_the_fence_tells_them_apart(self):
        self.put(self.revoked, "first")
        apply = self.start_apply()
        self.wait_applied(untouched="1", replaced="1", removed="1", first="1")
        wait_until(lambda: len((self.dir / "cursor.fences").read_text().split()) >= 3, "it has seen the table")
        self.end(apply)
        self.delete_and_forget()
        self.start_apply()
        self.wait_applied(removed="1", first="1", last="1")

    def test_one_that_has_not_is_told_of_the_successors_deletion(self):
        self.delete_and_forget()
        self.assert_deletion_is_handed_over("untouched")

    def test_one_that_has_not_reports_the_attackers_until_it_is_deleted_again(self):
        self.delete_and_forget()
        self.start_apply()
        self.wait_applied(removed="1", last="1")
        wait_status(self.reader, lambda status: status["appliers"][0]["state"] == "failing", "it reports it")
        self.revoked.command("delete", TOPIC, "removed")
        self.wait_applied(last="1")
        wait_status(self.reader, lambda status: status["appliers"][0]["state"] == "well", "it is well again")


class RevokedOwner(RevokedOwnerTest):
    def test_an_apply_that_was_away_throughout_tells_them_apart_by_the_fence(self):
        self.delete_and_forget()
        self.start_apply()
        self.wait_applied(removed="1", last="1")

    def test_a_subscriber_that_has_not_asked_for_withheld_changes_gets_gaps_in_their_place(self):
        self.put(self.revoked, "clean")
        gaps = []
        with toruscast.Subscriber(self.reader.socket, from_start=True, topics=TOPIC, with_deletions=True,
                                  on_gap=gaps.append) as subscriber:
            seqs = [subscriber.next(PATIENCE_S).seq for _ in range(4)]
        self.assertEqual(seqs, [1, 2, 3, 100_006])
        self.assertEqual(gaps, [(0, 4, 4), (0, 5, 5), (0, 6, 100_005)])
        done = self.reader.try_command("subscribe", "--from-start", "--topic", TOPIC, "--jsonl", "--count", 4)
        self.assertEqual([line["seq"] for line in json_lines(done.stdout)], seqs)
        self.assertIn(b"gap: 0:5: source 0 was revoked", done.stderr)

    def test_subscribers_are_told_which_changes_are_withheld_and_cannot_replay_them(self):
        self.put(self.revoked, "clean")
        withheld = [False, False, False, True, True, False]
        with toruscast.Subscriber(self.reader.socket, from_start=True, topics=TOPIC, with_deletions=True,
                                  with_withheld=True) as subscriber:
            self.assertEqual([subscriber.next(PATIENCE_S).is_withheld for _ in withheld], withheld)
        lines = self.reader.command("subscribe", "--from-start", "--topic", TOPIC, "--deletions", "--jsonl",
                                    "--withheld", "--count", len(withheld))
        self.assertEqual([line.get("withheld", False) for line in json_lines(lines)], withheld)
        answers = json_lines(self.revoked.try_command("publish", "--jsonl", input=lines).stdout)
        self.assertEqual([answer.get("outcome") == "refused" for answer in answers], withheld)


class TakeoverFromARevokedOwner(FenceTest):
    INVENTORY = RevokedOwnerTest.INVENTORY + f'[[controller]]\nhost = "cn8"\nstandby_topics = ["{TOPIC}"]\n'

    def test_a_standby_that_has_forgotten_the_deletions_leaves_out_only_the_attackers(self):
        good = [self.put(self.revoked, key) for key in ("untouched", "removed")][-1]
        apply = self.start_apply()
        self.wait_applied(untouched="1", removed="1")
        self.end(apply)
        self.revoked.command("delete", TOPIC, "removed")
        self.revoke(good)
        self.revoked.command("delete", TOPIC, "untouched")
        self.forget_up_to(self.put(self.revoked, "last"))
        self.reader.wait_ready()
        self.reader.command("take-over", TOPIC)
        self.start_apply()
        self.wait_applied(removed="1", last="1")


class ValueAfterTheGoodSeq(FenceTest):
    INVENTORY = RevokedOwnerTest.INVENTORY

    def test_the_attackers_deletion_of_it_is_not_handed_over(self) -> None:
        good, _ = (self.put(self.revoked, key) for key in ("untouched", "removed"))
        apply = self.start_apply()
        self.wait_applied(untouched="1", removed="1")
        self.end(apply)
        self.revoked.command("delete", TOPIC, "removed")
        self.revoke(good)
        self.forget_up_to(self.put(self.revoked, "last"))
        self.start_apply()
        removed = self.folder / "removed"
        wait_status(self.reader, lambda status: not removed.exists() or
                    any(each["state"] == "failing" for each in status["appliers"]), "it has dealt with the key")
        self.assertTrue(removed.exists(), "the attacker's deletion was handed over")

    def test_the_successors_deletion_of_its_own_value_is(self) -> None:
        good, _ = (self.put(self.revoked, key) for key in ("untouched", "again"))
        self.revoked.command("delete", TOPIC, "again")
        self.revoke(good)
        apply = self.start_apply()
        self.put(self.revoked, "again")
        self.put(self.revoked, "new")
        self.wait_applied(untouched="1", again="1", new="1")
        self.end(apply)
        self.revoked.command("delete", TOPIC, "again", "new")
        self.forget_up_to(self.put(self.revoked, "last"))
        self.start_apply()
        self.wait_applied(untouched="1", last="1")


class LeftOutKey(FenceTest):
    INVENTORY = (RevokedOwnerTest.INVENTORY + f'standby_topics = ["{TOPIC}"]\n'
                 f'[[controller]]\nhost = "cn8"\nstandby_topics = ["{TOPIC}"]\n')

    def setUp(self):
        super().setUp()
        good = [self.put(self.revoked, key) for key in ("untouched", "replaced", "left")][-1]
        apply = self.start_apply()
        self.wait_applied(untouched="1", replaced="1", left="1")
        self.end(apply)
        self.put(self.revoked, "replaced")
        self.put(self.revoked, "left")
        self.revoke(good)
        self.other.command("take-over", TOPIC)
        self.other.command("delete", TOPIC, "replaced")
        self.put(self.other, "last")
        self.forget_up_to(self.put(self.revoked, "", topic="launch"))

    def test_apply_is_told_of_the_new_owners_deletion_and_reports_its_doubt_of_the_other_key(self):
        self.start_apply()
        self.wait_applied(untouched="1", left="1", last="1")
        wait_status(self.reader, lambda status: status["appliers"][0]["state"] == "failing", "it reports the key")
        self.other.command("delete", TOPIC, "left")
        self.wait_applied(untouched="1", last="1")
        wait_status(self.reader, lambda status: status["appliers"][0]["state"] == "well", "it is well again")

    def test_so_it_is_after_a_takeover_by_a_controller_that_has_forgotten_the_deletion(self):
        self.reader.wait_ready()
        self.reader.command("take-over", TOPIC)
        self.start_apply()
        self.wait_applied(untouched="1", left="1", last="1")


class RevokedStandby(FenceTest):
    INVENTORY = (INVENTORY.replace('"policy"]', '"spare"]') + f'standby_topics = ["{TOPIC}"]\n'
                 f'[[controller]]\nhost = "cn5"\ntopics = ["{TOPIC}"]\nstate_topics = ["{TOPIC}"]\n')

    def test_its_attacker_cannot_have_deleted_what_it_has_taken_over_since(self):
        good = self.put(self.revoked, "", topic="launch")
        self.revoke(good)
        self.put(self.revoked, "", topic="launch")
        self.put(self.other, "guest")
        apply = self.start_apply()
        self.wait_applied(guest="1")
        self.end(apply)
        self.other.command("delete", TOPIC, "guest")
        self.revoked.command("take-over", TOPIC)
        self.forget_up_to(self.put(self.revoked, "last"))
        self.start_apply()
        self.wait_applied(last="1")


if __name__ == "__main__":
    unittest.main()
