"""What log format 14's release stored opens whole, after the steps in CHANGELOG.md."""

import base64
import json
import random
import shutil
import sys
import tempfile
import unittest
from pathlib import Path

from faults import start
from harness import ClusterTest, json_lines, message_line, run, succeed
from make_sample import APPLIER, PRINT_SEQ, hosts_of, line_of, payload

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402


class FromLogFormat14(ClusterTest):
    def setUp(self):
        self.dir = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="toruscast-")))
        shutil.unpack_archive(Path(__file__).parent / "samples/log-format-14.tar.xz", self.dir)
        self.site = self.dir / "site"
        self.record = json.loads((self.site / "record.json").read_text())
        self.nodes = hosts_of(self.site)
        for node in self.nodes:
            self.addCleanup(node.reap)

    def upgrade(self):
        inventory = self.site / "inventory.toml"
        own_addresses = f"127.{random.randrange(64, 250)}.{random.randrange(250)}."
        # Retention is lifted, so that all which a log held before must still be there afterwards.
        text = inventory.read_text().replace("127.63.1.", own_addresses).replace("524288", "0")
        inventory.write_text("allow_volatile_log = true\n" + text)  # the temporary folder may be in memory
        succeed("toruscast", "init", inventory)
        start(self.nodes)
        for node in self.nodes:
            node.wait_ready()
            node.wait_delivered(0, len(self.record["sent"]))

    def apply(self, topic, count):
        options = ["--topic", topic, "--cursor", self.site / f"{topic}.cursor", "--count", count]
        return [int(seq) for seq in self.nodes[APPLIER].command("apply", *options, *PRINT_SEQ).split()]

    def test_an_old_config_is_refused_with_the_command_that_migrates_it(self):
        self.assert_fails(run("toruscastd", "--config", self.nodes[8].config), "`toruscast init`")

    def test_the_logs_are_read_without_a_daemon(self):
        for node, log in zip(self.nodes, self.record["logs"]):
            self.assertEqual([{key: row[key] for key in log[0]} for row in node.dump()], log)

    def test_messages_state_ids_and_cursors_are_all_there(self):
        self.upgrade()
        sent = self.record["sent"]
        state = {message["key"]: message for message in sent if message["topic"] == "routes"}
        orders = [message for message in sent[self.record["applied"]:] if message["topic"] == "launch"]
        self.assertEqual(self.apply("launch", len(orders)), [message["seq"] for message in orders])
        self.assertCountEqual(self.apply("routes", len(state)), [message["seq"] for message in state.values()])

        for node, log in zip(self.nodes, self.record["logs"]):
            kept = sent[log[0]["seq"] - 1:]
            got = json_lines(node.command("subscribe", "--from-start", "--jsonl", "--count", len(kept)))
            self.assertEqual([(each["seq"], each["key"], base64.b64decode(each["data"])) for each in got],
                             [(each["seq"], each["key"], payload(each["id"], each["kind"])) for each in kept])
            for key, message in state.items():
                self.assertEqual(node.command("get", "routes", key), payload(message["id"], message["kind"]))

        retries = self.nodes[0].publish_lines(map(line_of, sent))
        self.assertEqual([answer.get("seq", answer) for answer in retries], [message["seq"] for message in sent])
        self.assertEqual(self.nodes[0].publish(b"new")["seq"], len(sent) + 1)

    def test_an_old_id_with_other_bytes_is_refused_or_if_its_message_is_gone_answered_with_a_warning(self):
        self.upgrade()
        controller, sent = self.nodes[0], self.record["sent"]
        state = {message["key"]: message["seq"] for message in sent if message["topic"] == "routes"}
        logged = {row["seq"] for row in controller.dump()}
        gone = [message for message in sent if message["seq"] not in logged | set(state.values())]
        self.assertTrue(gone and logged and set(state.values()) - logged, "the sample has each kind")

        lines = [message_line(b"other", message["topic"], message["key"], id=message["id"]) for message in sent]
        others = json_lines(controller.try_command("publish", "--jsonl", input=b"".join(lines)).stdout)
        for message, retry, other in zip(sent, controller.publish_lines(map(line_of, sent)), others, strict=True):
            names_seq = f"used for seq {message['seq']},"
            if message in gone:
                self.assertIn(names_seq, retry["warning"])
                self.assertEqual(other, retry)
            else:
                self.assertEqual(retry, {"source": 0, "seq": message["seq"]})
                self.assertEqual((other["outcome"], names_seq in other["error"]), ("refused", True))

        topic, name = gone[0]["topic"], gone[0]["id"]
        for wait in ([], ["--wait", "all", "--timeout", "2s"], ["--json"]):
            done = controller.try_command("publish", "--topic", topic, "--id", name, *wait)
            self.assertIn(b"that message is gone", done.stderr)
        with toruscast.Publisher(controller.socket) as publisher, self.assertWarnsRegex(RuntimeWarning, "is gone"):
            self.assertEqual(publisher.publish(topic, "", b"", id=name), (0, gone[0]["seq"]))
        self.assertEqual(controller.publish(b"new")["seq"], len(sent) + 1)


if __name__ == "__main__":
    unittest.main()
