"""A successor owns its topic by a term record of its own, and not just for as long as it has keys."""

import unittest

from harness import succeed
from test_deletions_after_a_fence import FenceTest
from test_site import INVENTORY
from test_standby import TOPIC


class SuccessorsTerm(FenceTest):
    INVENTORY = (INVENTORY.replace('"policy"]', '"spare"]') + f'standby_topics = ["{TOPIC}"]\n'
                 f'[[controller]]\nhost = "cn5"\ntopics = ["{TOPIC}"]\nstate_topics = ["{TOPIC}"]\n')

    def test_it_can_delete_its_last_key_after_the_good_seq_was_withdrawn(self) -> None:
        self.revoked.command("take-over", TOPIC)
        self.revoke(self.put(self.revoked, "old"))
        self.put(self.revoked, "lock")
        base = self.dir / "base"
        succeed("toruscast", "config", "show", "--save", base, "--socket", self.reader.socket)
        self.sign_and_push(self.other, "--base", base, "--state-of", "cn0", "--good-state-until", 0, nodes=self.nodes)
        self.revoked.command("delete", TOPIC, "lock")
        self.put(self.revoked, "next")
        self.assertEqual(self.reader.command("list", TOPIC).split(), [b"next"])


if __name__ == "__main__":
    unittest.main()
