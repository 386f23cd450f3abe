"""An `apply` of state converges although a quiet controller has become a standby while it was away."""

import json
import os
import signal
import unittest

from faults import configure
from harness import PATIENCE_S, ClusterTest, wait_until
from manifests import change_manifest, controller_setting
from test_missed_deletions import KEEPS, STANDS_BY
from test_standby import TOPIC, WithApply


class QuietStandby(WithApply, ClusterTest):
    def test_its_stream_need_not_be_proven(self):
        owner, standby, self.reader = self.nodes[0], self.nodes[4], self.nodes[8]
        self.reader.stop()
        configure(self.reader, log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 20})
        self.reader.start()
        change_manifest(self, KEEPS, controller_setting(4, topics=["launch"], state_topics=[]))
        standby.publish(b"")
        owner.publish(b"old", topic=TOPIC)
        apply = self.start_apply()
        self.wait_applied(k="old")
        wait_until(lambda: 4 in [each["source"] for each in json.loads((self.dir / "cursor").read_text())["after"]],
                   "the cursor has a place in the quiet stream")
        apply.terminate()
        apply.wait(PATIENCE_S)
        change_manifest(self, STANDS_BY)
        for _ in range(2):  # Each start adds an entry without messages.
            standby.stop(signal.SIGTERM)
            standby.start()
            standby.wait_ready()
        seq = owner.publish(b"new", topic=TOPIC)["seq"]

        def has_trimmed():
            self.reader.wait_delivered(0, owner.publish(os.urandom(60000))["seq"])
            return min(each["seq"] for each in self.reader.dump() if each["source"] == 0) > seq
        wait_until(has_trimmed, "the log has turned over")
        apply = self.start_apply()
        wait_until(lambda: apply.poll() is not None or (self.folder / "k").read_text() == "new", "it has decided")
        self.assertIsNone(apply.poll())


if __name__ == "__main__":
    unittest.main()
