"""A transaction is judged as a whole, and by all that `get` would judge its keys by."""

import json
import os
import signal
import sys
import unittest
from pathlib import Path

from faults import begin_again, configure, send_signal, stream, wait_status, wipe
from harness import PATIENCE_S, ClusterTest, message_line, wait_until
from manifests import change_manifest, controller_setting, setting

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402

KEEPER = {"topics": ["launch", "locks"], "state_topics": ["locks"]}


def is_acknowledged(pending):
    try:
        pending.result(PATIENCE_S)
    except toruscast.Refused:
        return False
    return True


class Conditions(ClusterTest):
    def setUp(self):
        super().setUp()
        self.first, self.second = self.nodes[0], self.nodes[4]

    def test_a_transaction_that_adds_no_key_fits_a_lowered_limit(self):
        self.first.publish_lines(message_line(b"v", "routes", key) for key in "abcd")
        change_manifest(self, setting(max_state_keys=2))
        self.first.command("txn", "routes", "--delete", "a", "--put", "e=-", input=b"v")
        self.assert_fails(self.first.try_command("txn", "routes", "--put", "f=-"), "max_state_keys")
        self.assertEqual(self.first.command("list", "routes", "--source", 0).split(), [b"b", b"c", b"d", b"e"])

    def test_so_does_a_takeover(self):
        change_manifest(self, controller_setting(0, **KEEPER), controller_setting(4, standby_topics=["locks"]))
        self.first.publish_lines(message_line(b"v", "locks", key) for key in "abcd")
        self.first.publish(os.urandom(2 << 20), "--wait", "all", topic="locks", key="a")
        change_manifest(self, setting(max_state_keys=2, max_state_value_bytes=1 << 20))
        self.second.command("take-over", "locks", "--timeout", PATIENCE_S // 2)
        self.assertEqual(self.second.command("list", "locks").split(), [b"a", b"b", b"c", b"d"])
        self.assert_fails(self.second.try_command("publish", "--topic", "locks", "--key", "e"), "max_state_keys")

    def test_an_owner_without_keys_still_answers_once_it_has_lost_the_topic(self):
        change_manifest(self, controller_setting(0, **KEEPER), controller_setting(4, standby_topics=["locks"]))
        self.first.publish(b"held", topic="locks")
        self.first.command("delete", "locks", "k")
        change_manifest(self, controller_setting(0, topics=["launch"], state_topics=[]))
        self.first.publish(b"", "--wait", "all")
        wait_until(lambda: b'"found":false' in self.second.try_command("get", "locks", "k", "--json").stdout,
                   "it says that the key has no value")

    def test_a_key_that_another_controller_keeps_is_not_absent(self):
        change_manifest(self, controller_setting(0, **KEEPER), controller_setting(4, **KEEPER))
        self.first.wait_delivered(0, self.second.publish(b"held", topic="locks")["seq"])
        self.assert_fails(self.first.try_command("txn", "locks", "--put", "k=-", "--if", "k=0"), "under source 4")
        self.first.command("txn", "locks", "--put", "other=-", "--if", "other=0")
        self.first.command("txn", "locks", "--put", "k=-", "--if", "k=0:0")

    def test_nor_is_it_for_a_controller_that_was_paused_meanwhile(self):
        change_manifest(self, controller_setting(0, **KEEPER), controller_setting(4, **KEEPER))
        publisher = self.enterContext(toruscast.Publisher(self.first.socket))
        for key in map(str, range(8)):
            publisher.publish("launch", "k", b"")
            send_signal([self.first], signal.SIGSTOP)
            try:
                self.second.publish(b"held", topic="locks", key=key)
                pending = publisher.send("locks", key, b"mine", only_if={key: 0})
            finally:
                send_signal([self.first], signal.SIGCONT)
            self.assertFalse(is_acknowledged(pending))

    def test_two_controllers_do_not_take_one_lock_at_the_same_moment(self):
        change_manifest(self, controller_setting(0, **KEEPER), controller_setting(4, **KEEPER))
        keepers = (self.first, self.second)
        # A condition may wait a second for the sentinels, so 30 pairs of connections share the 300 races.
        pairs = [[self.enterContext(toruscast.Publisher(node.socket)) for node in keepers] for _ in range(30)]
        for first_key in range(0, 300, len(pairs)):
            races = [[publisher.send("locks", str(key), b"mine", only_if={str(key): 0}) for publisher in pair]
                     for key, pair in enumerate(pairs, first_key)]
            for pending in races:
                self.assertEqual(sum(map(is_acknowledged, pending)), 1, "both have taken the lock, or neither")

    def test_only_the_controller_that_has_kept_the_topic_longest_finds_a_key_absent_everywhere(self):
        change_manifest(self, controller_setting(4, **KEEPER))
        change_manifest(self, controller_setting(0, **KEEPER))
        self.assert_fails(self.first.try_command("txn", "locks", "--put", "k=-", "--if", "k=0"), "only source 4")
        self.second.command("txn", "locks", "--put", "k=-", "--if", "k=0")
        seq = json.loads(self.first.command("txn", "locks", "--put", "own=-", "--if", "own=0:0", "--json"))["seq"]
        self.first.command("txn", "locks", "--put", "own=-", "--if", f"own={seq}")

    def test_a_reimaged_owner_does_not_take_an_earlier_owners_seq_for_its_own(self):
        begin_again(self, controller_setting(0, **KEEPER), controller_setting(4, standby_topics=["locks"]),
                    log={"retain_bytes": 10 << 20})
        old = self.first.publish_lines([message_line(b"old", "locks")] * 5)[-1]["seq"]
        self.second.command("take-over", "locks")
        self.assertEqual(self.second.publish(b"new", topic="locks")["seq"], old)

        def logs_have_turned_over():
            self.first.publish_in_step((message_line(os.urandom(60_000)) for _ in range(100)), self.nodes)
            return all(line["source"] != 0 or line["seq"] > old for node in self.nodes for line in node.dump())

        wait_until(logs_have_turned_over, "no log has the first owner's values")
        self.second.stop()
        wipe(self.second)
        configure(self.second, skip_gaps=False)  # so that it stays behind
        self.second.start()
        wait_until(lambda: self.second.try_command("publish", "--topic", "launch").returncode == 0, "it has recovered")
        status = wait_status(self.second, lambda status: status["owners"][0]["source"] == 4, "it has its own keys")
        self.assertEqual(stream(status)["delivered"], 0)
        line = message_line(b"stale", "locks", **{"if": {"k": old}})
        self.assertEqual(json.loads(self.second.try_command("publish", "--jsonl", input=line).stdout).get("outcome"),
                         "refused")


if __name__ == "__main__":
    unittest.main()
