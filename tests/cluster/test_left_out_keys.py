"""After a revocation, `apply --deletions` tells the keys that were deleted from those that a takeover has left out."""

import unittest

from faults import wipe
from harness import PATIENCE_S
from rekeying import KeysTest
from test_site import INVENTORY
from test_standby import TOPIC, WithApply


class LeftOutKeys(WithApply, KeysTest):
    INVENTORY = INVENTORY.replace('"policy"', f'"{TOPIC}"') + (
        f'state_topics = ["{TOPIC}"]\n[[controller]]\nhost = "cn5"\ntopics = ["other"]\nstandby_topics = ["{TOPIC}"]\n'
    )

    def setUp(self):
        super().setUp()
        self.controller, *self.rest = self.nodes
        self.standby, self.reader = self.nodes[5], self.nodes[8]
        self.boot()
        for node in self.nodes:
            node.wait_ready()
        self.put(self.controller, "allow", "good")
        good = self.put(self.controller, "deny", "good")
        self.apply_until(allow="good", deny="good")
        self.put(self.controller, "deny", "evil")
        self.put(self.controller, "guest", "evil")
        self.controller.command("delete", TOPIC, "guest")
        self.controller.stop()
        wipe(self.controller)
        self.make_successor()
        self.sign_and_push(self.standby, "--revoke", "cn0", "--successor", "--good-state-until", good, nodes=self.rest)
        self.push(self.controller)
        self.controller.start()
        for node in self.nodes:
            node.wait_ready()

    def put(self, owner, key, value):
        return owner.publish(value.encode(), topic=TOPIC, key=key)["seq"]

    def apply_until(self, **held):
        apply = self.start_apply()
        self.wait_applied(**held)
        apply.terminate()
        apply.wait(PATIENCE_S)

    def assert_program_ends_with(self, owner, **held):
        self.start_apply()
        for mark in "12":
            self.put(owner, "mark", mark)
            self.wait_applied(mark=mark, **held)

    def test_one_that_was_left_out_is_not_deleted_when_the_successor_takes_the_topic_back(self):
        for owner in (self.standby, self.controller):
            owner.command("take-over", TOPIC)
        self.assert_program_ends_with(self.controller, allow="good", deny="good")

    def test_those_that_the_successor_has_deleted_are(self):
        self.put(self.controller, "guest", "new")
        self.apply_until(allow="good", deny="good", guest="new")
        for key in ("allow", "guest"):
            self.controller.command("delete", TOPIC, key)
        self.standby.command("take-over", TOPIC)
        self.assert_program_ends_with(self.standby, deny="good")

    def test_so_are_those_that_a_later_owner_has_deleted(self):
        self.standby.command("take-over", TOPIC)
        self.put(self.standby, "deny", "again")
        for key in ("allow", "deny"):
            self.standby.command("delete", TOPIC, key)
        self.controller.command("take-over", TOPIC)
        self.assert_program_ends_with(self.controller)

    def test_so_is_one_that_the_attacker_had_deleted_in_an_earlier_term(self):
        self.standby.command("take-over", TOPIC)
        self.put(self.standby, "guest", "new")
        self.apply_until(allow="good", deny="good", guest="new")
        self.standby.command("delete", TOPIC, "guest")
        for owner in (self.controller, self.standby):
            owner.command("take-over", TOPIC)
        self.assert_program_ends_with(self.standby, allow="good", deny="good")


if __name__ == "__main__":
    unittest.main()
