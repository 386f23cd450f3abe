"""Topics that need approvals, at the limits of a transaction, a table and a stamp, and their reserved keys."""

import unittest

from faults import begin_again
from harness import PATIENCE_S
from manifests import change_manifest, controller_setting, setting
from test_approvals import TOPIC, ApprovalTest, toruscast


class Limits(ApprovalTest):
    def test_deleting_by_prefix_takes_any_number_of_approved_keys(self) -> None:
        change_manifest(self, self.policy("abcde", needed=5))
        for length, count in ((8, 150), (1024, 40)):
            keys = [f"old-{number}".ljust(length, "x") for number in range(count)]
            with toruscast.Publisher(self.owner.socket) as publisher:
                value = self.file_with(b"x")
                files = self.approve(*(word for key in keys for word in ("--put", f"{key}={value}")), by="abcde")[1::2]
                lines = [[line for line in file.read_text().splitlines() if not line.startswith("#")] for file in files]
                for key, texts in zip(keys, zip(*lines), strict=True):
                    publisher.send(TOPIC, key, b"x", approvals=texts)
            self.assertEqual(self.read().keys(), set(keys))
            approvals = self.approve(*(word for key in keys for word in ("--delete", key)), by="abcde")
            self.owner.command("delete", TOPIC, "--prefix", "old-", *approvals)
            self.assertEqual(self.read(), {})

    def test_a_withheld_key_without_approvals_fails_that_command_but_holds_up_no_other(self) -> None:
        self.owner.publish(b"from before", topic=TOPIC, key="old-a")
        change_manifest(self, self.policy())
        self.put("old-b", b"approved")
        delete = ("delete", TOPIC, "--prefix", "old-")
        self.assert_fails(self.owner.try_command(*delete, *self.approve("--delete", "old-b")), "old-a")
        self.assertEqual(self.owner.command("list", TOPIC), b"")
        self.owner.command(*delete, *self.approve("--delete", "old-a"))
        self.assertEqual(self.read(), {})

    def test_a_take_back_counts_the_records_with_which_it_clears_its_old_keys(self) -> None:
        begin_again(self, setting(max_state_keys=8))
        for key in "abcdef":
            self.owner.publish(b"first", topic=TOPIC, key=f"old-{key}")
        self.standby.command("take-over", TOPIC)
        self.standby.command("delete", TOPIC, "--prefix", "old-")
        change_manifest(self, self.policy())
        self.put("new", b"v1", node=self.standby)
        self.assert_fails(self.owner.try_command("take-over", TOPIC), "would keep 9 keys, with one for its term")
        self.put("new", b"v2", node=self.standby)
        change_manifest(self, setting(max_state_keys=9))
        self.owner.command("take-over", TOPIC, "--timeout", PATIENCE_S - 1)
        self.assertEqual(self.read(), {"new": b"v2"})

    def test_a_controller_that_has_handed_topics_on_refuses_what_its_stamp_has_no_room_for(self) -> None:
        old, new = ([f"{age}-{number}-".ljust(20, "x") for number in range(6)] for age in ("old", "new"))

        def require(topics: list):
            return setting(approval=[{"topic": each, "approvers": [self.keys["a"]], "needed": 1} for each in topics])

        def try_put(topic: str):
            return self.owner.try_command("publish", "--topic", topic, "--key", "table",
                                          *self.approve("table", b"v1", by="a", topic=topic), input=b"v1")

        def hand_on(inventory: dict) -> None:
            inventory["controller"] = [{"host": "0", "topics": ["launch", *new], "state_topics": new},
                                       {"host": "4", "topics": old, "state_topics": old}]

        change_manifest(self, controller_setting(0, topics=["launch", *old], state_topics=old),
                        controller_setting(4, state_topics=[], standby_topics=old), require(old))
        for topic in old:
            self.assertEqual(try_put(topic).returncode, 0)
            self.standby.command("take-over", topic)
        change_manifest(self, hand_on, require(old + new))
        *accepted, last = map(try_put, new)
        self.assertEqual(accepted[0].returncode, 0)
        self.assert_fails(last, "no room for another topic")
        self.assertEqual(try_put(new[0]).returncode, 0)
        self.owner.publish(b"an order")

    def test_a_client_can_write_no_reserved_key_but_those_of_rollouts(self) -> None:
        change_manifest(self, self.policy())
        with toruscast.Publisher(self.owner.socket) as publisher:
            for tag in '!"@^~':
                with self.assertRaisesRegex(toruscast.Refused, "that key is reserved"):
                    publisher.publish(TOPIC, "\0rollout\0" + tag + "x" * 32 * (tag != "@"), b"")


if __name__ == "__main__":
    unittest.main()
