"""What a takeover from a revoked owner copies, and what a later good seq can still do."""

import os
import subprocess
import unittest

from harness import run, succeed, wait_until
from manifests import change_manifest, manifest_version, setting, sign
from test_deletions_after_a_fence import FenceTest, RevokedOwnerTest
from test_site import INVENTORY
from test_standby import TOPIC


class LaterGoodSeqTest(FenceTest):
    def try_to_set_good_seq(self, seq: int) -> subprocess.CompletedProcess:
        wait_until(lambda: manifest_version(self.reader) == manifest_version(self.other), "it has the last change")
        fence, base = self.reader.status()["kept"][0]["fence"], self.dir / "base"
        ask = ("good-state", "--source", 0, "--until", seq, fence)
        receipt = wait_until(lambda: self.reader.try_command(*ask).stdout, "it vouches").decode().strip()
        succeed("toruscast", "config", "show", "--save", base, "--socket", self.reader.socket)
        change = sign(self, options=["--base", base, "--state-of", "cn0", "--good-state-until", receipt])
        return run("toruscast", "config", "push", change, "--socket", self.other.socket)


class RevokedOwner(LaterGoodSeqTest):
    INVENTORY = RevokedOwnerTest.INVENTORY + f'state_topics = ["other"]\nstandby_topics = ["{TOPIC}"]\n'

    def test_withheld_keys_and_large_values_take_no_room_on_the_standby(self) -> None:
        change_manifest(self, setting(max_state_keys=4, max_state_value_bytes=3 << 20), controller=self.other)
        self.other.publish(os.urandom(2 << 20), topic="other")
        good = self.put(self.revoked, "good")
        self.revoked.publish(os.urandom(2 << 20), "--wait", "all", topic=TOPIC, key="large")
        for key in ("evil", "worse"):
            self.put(self.revoked, key)
        self.revoke(good)
        self.other.command("take-over", TOPIC)
        self.assertEqual(self.other.command("list", TOPIC).split(), [b"good"])

    def test_a_good_seq_fails_once_the_topic_has_been_taken_over(self) -> None:
        first, second, third = (self.put(self.revoked, key) for key in "abc")
        self.revoke(first)
        self.assertEqual(self.try_to_set_good_seq(second).returncode, 0)
        self.other.command("take-over", TOPIC)
        self.assert_fails(self.try_to_set_good_seq(third), f'no key of the topics ["{TOPIC}"]')
        self.assertEqual(self.other.command("list", TOPIC).split(), [b"a", b"b"])

    def test_also_once_the_successor_has_taken_it_back(self) -> None:
        first, second = (self.put(self.revoked, key) for key in "ab")
        self.revoke(first)
        for owner in (self.other, self.revoked):
            owner.command("take-over", TOPIC)
        self.put(self.revoked, "c")
        self.assert_fails(self.try_to_set_good_seq(second), f'no key of the topics ["{TOPIC}"]')

    def test_so_does_a_lower_one_though_no_key_was_left_out(self) -> None:
        good, evil = (self.put(self.revoked, key) for key in ("good", "evil"))
        self.revoke(evil)
        for owner in (self.other, self.revoked):
            owner.command("take-over", TOPIC)
        self.put(self.revoked, "later")
        self.assert_fails(self.try_to_set_good_seq(good), f'no key of the topics ["{TOPIC}"]')

    def test_a_good_seq_fails_once_the_successor_has_begun_empty(self) -> None:
        good = self.put(self.revoked, "a")
        self.revoke(0)
        self.put(self.revoked, "", topic="launch")
        self.assert_fails(self.try_to_set_good_seq(good), "it restores nothing")


class FormerOwner(LaterGoodSeqTest):
    INVENTORY = (INVENTORY.replace('"policy"]', f'"{TOPIC}", "mine"]') + f'state_topics = ["{TOPIC}", "mine"]\n'
                 f'[[controller]]\nhost = "cn5"\ntopics = ["other"]\nstandby_topics = ["{TOPIC}"]\n'
                 f'[[controller]]\nhost = "cn8"\nstandby_topics = ["{TOPIC}"]\n')

    def test_a_good_seq_passes_though_a_topic_that_it_had_lost_has_changed_hands(self) -> None:
        first = self.put(self.revoked, "a")
        self.other.command("take-over", TOPIC)
        second = self.put(self.revoked, "b", topic="mine")
        self.revoke(first)
        self.reader.command("take-over", TOPIC)
        wait_until(lambda: self.other.try_command("get", TOPIC, "a", "--source", 8).returncode == 0, "it has the copy")
        done = self.try_to_set_good_seq(second)
        self.assertEqual(done.returncode, 0, done.stderr)


if __name__ == "__main__":
    unittest.main()
