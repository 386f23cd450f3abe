"""Who has published each message and when, and who has asked for each takeover and forcing."""

import json
import os
import sys
import time
import unittest
from datetime import datetime, timezone
from pathlib import Path
from unittest import mock

from faults import start, stop, wipe
from harness import BIN, PATIENCE_S, ClusterTest, Node, json_lines, message_line, succeed, wait_until
from manifests import change_manifest, controller_setting

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402

TOPIC = "tables"


def now_ms() -> int:
    return time.time_ns() // 1_000_000


def origin(line: dict) -> tuple:
    return line["uid"], line["published_unix_ms"]


class Origins(ClusterTest):
    def share_the_topic(self) -> None:
        self.enterContext(mock.patch.dict(os.environ, PATH=f"{BIN}:{os.environ['PATH']}"))
        self.owner, self.standby, self.reader = self.nodes[0], self.nodes[4], self.nodes[8]
        change_manifest(self, controller_setting(0, topics=["launch", TOPIC], state_topics=[TOPIC]),
                        controller_setting(4, standby_topics=[TOPIC]))

    def current(self, node: Node, key: str) -> dict:
        shown = wait_until(lambda: node.try_command("history", TOPIC, key, "--json").stdout, "it has the key")
        return json.loads(shown)["versions"][0]

    def test_every_reader_gives_the_same_for_every_kind_of_message(self) -> None:
        began = now_ms()
        self.share_the_topic()
        self.owner.publish(b"order", "--id", "once")
        with toruscast.Publisher(self.owner.socket) as publisher:
            publisher.transact(TOPIC, {"a": b"1", "b": b"2"})
            publisher.delete(TOPIC, "b")
        self.owner.publish(os.urandom(200_000), topic=TOPIC, key="large")
        last = self.owner.publish(os.urandom(64 << 10), "--id", "i" * 64, key="k" * 1024)["seq"]
        ended = now_ms()
        self.owner.publish(b"order", "--id", "once")

        self.reader.wait_delivered(0, last)
        logged = {line["seq"]: origin(line) for line in self.reader.dump() if line["source"] == 0}
        self.assertEqual(list(logged), list(range(1, last + 1)))
        for uid, unix_ms in logged.values():
            self.assertEqual(uid, os.getuid())
            self.assertTrue(began <= unix_ms <= ended)

        subscribe = ["subscribe", "--from-start", "--deletions", "--count", last]
        lines = json_lines(self.reader.command(*subscribe, "--jsonl"))
        self.assertEqual({line["seq"]: origin(line) for line in lines}, logged)
        with toruscast.Subscriber(self.reader.socket, from_start=True, with_deletions=True) as subscriber:
            deliveries = [subscriber.next(PATIENCE_S) for _ in logged]
        self.assertEqual({each.seq: (each.uid, each.published_unix_ms) for each in deliveries}, logged)
        value = toruscast.get(TOPIC, "a", self.reader.socket)
        [version] = toruscast.history(TOPIC, "a", self.reader.socket)
        for each in (value, version):
            self.assertEqual((each.uid, each.published_unix_ms), logged[value.seq])

        seconds, ms = divmod(logged[1][1], 1000)
        prefix = f"{datetime.fromtimestamp(seconds, timezone.utc):%FT%T}.{ms:03}Z uid {os.getuid()} 0:1 ".encode()
        self.assertTrue(self.reader.command(*subscribe, "--who").startswith(prefix))
        self.assertTrue(succeed("toruscast", "log", "dump", "--data", self.reader.data, "--who").startswith(prefix))

        # A line that is published again is a new message, whatever it says of itself.
        [answer] = self.owner.publish_lines([message_line(b"v", TOPIC, "a", uid=12345, published_unix_ms=1)])
        again = self.current(self.owner, "a")
        self.assertEqual((again["seq"], again["uid"]), (answer["seq"], os.getuid()))
        self.assertGreaterEqual(again["published_unix_ms"], ended)

    def test_a_value_keeps_them_through_a_takeover(self) -> None:
        self.share_the_topic()
        self.owner.publish(b"new", topic=TOPIC, key="new")
        self.owner.publish(os.urandom(200_000), topic=TOPIC, key="large")
        before = {key: origin(self.current(self.owner, key)) for key in ("new", "large")}

        stop([self.standby])
        self.standby.start()
        self.standby.wait_ready()
        self.standby.command("take-over", TOPIC)
        said = f'take-over "{TOPIC}": asked by uid {os.getuid()}, pid '
        wait_until(lambda: said in (self.standby.folder / "by-hand.log").read_text(), "the daemon has logged it")
        stop([self.reader])
        wipe(self.reader)
        start([self.reader])
        self.reader.wait_ready()
        self.assertEqual({key: origin(self.current(self.reader, key)) for key in before}, before)
        self.assertEqual({uid for uid, _ in before.values()}, {os.getuid()})
        term_records = [line for line in self.standby.dump() if line["source"] == 4 and line["key"].endswith("@")]
        self.assertEqual({line["uid"] for line in term_records}, {os.getuid()})


if __name__ == "__main__":
    unittest.main()
