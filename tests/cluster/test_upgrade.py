"""What release 0.1.0 stored opens whole, after the steps in CHANGELOG.md. See samples/README.md."""

import base64
import json
import shutil
import sys
import tomllib
import unittest
from pathlib import Path

from faults import start, stop, wait_status, wipe
from harness import ClusterTest, Node, json_lines, message_line, reserve_subnet, run, succeed
from manifests import change_manifest, controller_setting, edit_inventory, setting, without_controller
from sample_site import APPLIER, line_of, payload

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402

PRINT_SEQ = ["--", "sh", "-c", "echo $TORUSCAST_SEQ"]
YEAR_2100_MS = 4_102_444_800_000


class UpgradeTest(ClusterTest):
    SAMPLE = "log-format-14"
    HOSTS = 9

    def setUp(self):
        self.dir = self.make_folder()
        shutil.unpack_archive(Path(__file__).parent / f"samples/{self.SAMPLE}.tar.xz", self.dir)
        self.site = self.dir / "site"
        self.record = json.loads((self.site / "record.json").read_text())
        self.nodes = [Node(self.site / f"hosts/cn{number}") for number in range(self.HOSTS)]
        for node in self.nodes:
            self.addCleanup(node.reap)

    def upgrade(self):
        inventory = self.site / "inventory.toml"
        own_addresses = "127.{}.{}.".format(*reserve_subnet())
        # Retention is lifted, so that all which a log held before must still be there afterwards.
        text = inventory.read_text().replace("127.63.1.", own_addresses).replace("524288", "0")
        inventory.write_text("allow_volatile_log = true\n" + text)  # the temporary folder may be in memory
        succeed("toruscast", "init", inventory)
        start(self.nodes)
        for node in self.nodes:
            node.wait_ready()
            for source, seq in {sent.get("source", 0): sent["seq"] for sent in self.record["sent"]}.items():
                node.wait_delivered(source, seq)


class FromLogFormat14(UpgradeTest):
    """Nine hosts after a power cut. Retention has trimmed the first messages, so some state values and publish ids
    are no longer in any log. The last orders were acknowledged while only the controller and its neighbours ran."""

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
                             [(each["seq"], each["key"], payload(each)) for each in kept])
            for key, message in state.items():
                self.assertEqual(node.command("get", "routes", key), payload(message))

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


class AfterAPowerCutUnderLoad(UpgradeTest):
    """Two controllers were publishing, so the logs end in different places, and some publishes have had no answer."""

    SAMPLE = "log-format-14-busy"
    HOSTS = 27
    STATE_TOPICS = {0: "routes", 26: "policy"}
    MESSAGES = 600  # of each controller

    def message(self, source, number):
        """Its topic, key, data and expiry. The longest key and the largest payload are among them."""
        data = f"{source}:{number} ".encode() * (number % 40)
        topic, key = ("launch", f"job-{number}")
        if number % 3 == 0:
            topic, key = self.STATE_TOPICS[source], "x" * (number % 5 * 256)
        return topic, key, data.ljust(65536) if number == 10 else data, YEAR_2100_MS if number % 4 == 1 else None

    def lines_of(self, source):
        for number in range(1, self.MESSAGES + 1):
            topic, key, data, expiry = self.message(source, number)
            yield message_line(data, topic, key, id=f"id-{number}", **({"expires_unix_ms": expiry} if expiry else {}))

    def test_each_retry_lands_once_and_every_node_has_every_message_and_value(self):
        for node, ends in zip(self.nodes, self.record["ends"], strict=True):
            self.assertEqual({str(row["source"]): row["seq"] for row in node.dump()}, ends)
        self.upgrade()
        seqs = range(1, self.MESSAGES + 1)
        for source in self.STATE_TOPICS:
            self.assertEqual(self.nodes[source].publish_lines(self.lines_of(source)),
                             [{"source": source, "seq": seq} for seq in seqs])
        wanted = [(source, seq, *self.message(source, seq)) for source in self.STATE_TOPICS for seq in seqs]
        state = {(topic, key): data for _, _, topic, key, data, _ in wanted if topic != "launch"}
        for node in self.nodes:
            rows = json_lines(node.command("subscribe", "--from-start", "--jsonl", "--count", len(wanted)))
            got = [(row["source"], row["seq"], row["topic"], row["key"], base64.b64decode(row["data"]),
                    row.get("expires_unix_ms")) for row in rows]
            self.assertEqual(sorted(got, key=lambda row: row[0]), wanted)
            self.assertEqual({place: node.command("get", *place) for place in state}, state)
            log = node.status()["log"]
            self.assertFalse(log["has_holes"] or log["damaged_entries"] or log["lost"], log)


class WithAPast(UpgradeTest):
    """This site has replaced keys of both kinds, retired a topic, dropped one's state, forgotten a source, fenced a
    controller and renumbered. Three replacements of keys are unfinished. The logs keep everything, so a node with an
    empty disk needs the rules of all that past."""

    SAMPLE = "log-format-14-history"

    def assert_has_everything(self, node):
        node.wait_ready()
        wait_status(node, lambda status: not status["log"]["has_holes"], "its log is whole")
        old = self.record["logs"][0]
        rows = [{key: row[key] for key in old[0]} for row in node.dump()]
        self.assertEqual([row for row in old if row not in rows], [])
        self.assertEqual([each["alarm"] for each in node.status()["sources"] if each["alarm"]], [])
        sent = {(each["topic"], each["key"]): payload(each) for each in self.record["sent"]}
        for kept in [("routes", "early"), ("routes", "late"), ("policy", "late")]:
            self.assertEqual(node.command("get", *kept), sent[kept])
        for gone in [("flags", "early"), ("quota", "early"), ("policy", "early")]:
            done = node.try_command("get", *gone)
            self.assertEqual((done.returncode, done.stdout), (1, b""), gone)

    def replace(self, node):
        node.stop()
        wipe(node)
        node.start()
        self.assert_has_everything(node)

    def test_every_node_keeps_all_and_an_empty_disk_accepts_the_entries_of_former_keys_and_topics(self):
        self.upgrade()
        for node in self.nodes:
            self.assert_has_everything(node)
        for number in (8, 3, 0, 4):
            self.replace(self.nodes[number])

    def test_a_site_that_wrote_its_configs_by_hand_needs_only_an_inventory_and_its_public_keys(self):
        for node in self.nodes:
            node.config.unlink()
            record = self.site / f"keys/{node.folder.name}.toml"
            listed = [key["public_key"] for key in tomllib.loads(record.read_text())["node"]]
            in_use = listed[0 if record.with_suffix(".node.key.next").exists() else -1]
            record.write_text(f'node = "{in_use}"\n' + "".join(record.read_text().partition("signing =")[1:]))
        self.upgrade()
        self.replace(self.nodes[8])

    def test_the_lines_about_the_past_may_go_and_the_cluster_then_changes_and_renumbers(self):
        self.upgrade()
        tidy = [controller_setting(host, receipt=None, retired_topics=None, drop_state_topics=None)
                for host in ("cn0", "cn4")]
        self.assertEqual(succeed("toruscast", "init", edit_inventory(self.site, *tidy)), b"")
        change_manifest(self, controller_setting("cn4", topics=["launch", "policy", "jobs"]))
        self.nodes[4].publish(b"new", "--wait", "all", topic="jobs")

        receipts = [self.nodes[source].command("end-epoch", "--epoch", 2).split(b'"')[-2] for source in (0, 4)]
        stop(self.nodes)
        inventory = edit_inventory(self.site, setting(epoch=3, hosts="cn[0-8]"),
                                   controller_setting("cn0", receipt=receipts[0].decode()),
                                   controller_setting("cn4", receipt=receipts[1].decode()))
        succeed("toruscast", "init", inventory, "--after", 2)
        start(self.nodes)
        for node in self.nodes:
            self.assert_has_everything(node)
        self.replace(self.nodes[8])
        self.assertIn("jobs", [row["topic"] for row in self.nodes[8].dump()])

    def test_an_inventory_that_has_changed_since_is_refused_and_nothing_is_written(self):
        inventory = self.site / "inventory.toml"
        text, files = inventory.read_text(), sorted(self.site.rglob("*"))
        for edit, advice in [(controller_setting("cn0", retired_topics=None), "would lose its topic quota"),
                             (without_controller("cn4"), "have source 4 on node 3"),
                             (setting(hosts="cn[2,1,3-8,0]"), "have other `hosts`"),
                             (controller_setting("cn8", source=8, topics=["launch"]), "source 8 was forgotten")]:
            self.assert_fails(run("toruscast", "init", edit_inventory(self.site, edit)), advice)
            self.assertEqual(sorted(self.site.rglob("*")), files)
            inventory.write_text(text)
        (self.site / "keys/cn4.fencing").touch()
        self.assert_fails(run("toruscast", "init", inventory), "`key fence` was interrupted")
        (self.site / "keys/cn5.toml").unlink()
        self.assert_fails(run("toruscast", "init", inventory), "restore it")
        self.assert_fails(run("toruscast", "config", "sign", inventory, "--dry-run"), "run `toruscast init`")


if __name__ == "__main__":
    unittest.main()
