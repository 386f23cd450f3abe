"""`apply --deletions` hears of a deletion, whatever else has changed while it was away."""

import json
import unittest

from harness import PATIENCE_S, ClusterTest
from manifests import change_manifest, controller_setting
from test_standby import TOPIC, WithApply

KEEPS = controller_setting(0, topics=["launch", TOPIC], state_topics=[TOPIC])
LOSES = controller_setting(0, topics=["launch", "policy"], state_topics=["policy"])
STANDS_BY = controller_setting(4, standby_topics=[TOPIC])


class MissedDeletions(WithApply, ClusterTest):
    def hand_over_a_key(self, *edits):
        self.first, self.second, self.reader = self.nodes[0], self.nodes[4], self.nodes[8]
        change_manifest(self, KEEPS, *edits)
        self.first.publish(b"1", topic=TOPIC, key="guest")
        apply = self.start_apply()
        self.wait_applied(guest="1")
        apply.terminate()
        apply.wait(PATIENCE_S)

    def test_its_owner_has_deleted_it_and_lost_the_topic(self):
        self.hand_over_a_key(STANDS_BY)
        self.first.command("delete", TOPIC, "guest")
        change_manifest(self, LOSES)
        self.second.command("take-over", TOPIC)
        self.start_apply()
        self.wait_applied()

    def test_a_key_that_went_with_its_topic_before_there_were_standbys_is_not_deleted(self):
        self.hand_over_a_key()
        change_manifest(self, LOSES)
        change_manifest(self, KEEPS, STANDS_BY)
        self.second.command("take-over", TOPIC)
        self.start_apply()
        for data in "12":
            self.second.publish(data.encode(), topic=TOPIC, key="mark")
            self.wait_applied(guest="1", mark=data)

    def test_the_first_release_had_handed_it_over(self):
        self.hand_over_a_key()
        cursor = self.dir / "cursor"
        fields = json.loads(cursor.read_text())
        fields = {name: fields[name] for name in ("cluster", "topics", "after", "anchors", "no_orders_at")}
        for file in self.dir.glob("cursor.*"):
            file.unlink()
        cursor.write_text(json.dumps(fields | {"sources": [0, 4], "ordered": []}))
        self.first.command("delete", TOPIC, "guest")
        self.start_apply()
        self.wait_applied()


if __name__ == "__main__":
    unittest.main()
