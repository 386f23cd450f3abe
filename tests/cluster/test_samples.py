"""What releases 0.2.0 to 0.4.0 stored opens whole. make_sample.py says what each sample has been through."""

import base64
import hashlib
import json
import shutil
import unittest
from pathlib import Path

from faults import configure, read_config, start, wait_status, wipe, write_config
from harness import ClusterTest, json_lines, reserve_subnet, run, succeed
from manifests import change_manifest, edit_inventory, manifest_version, setting
from sample_site import ADDRESSES, APPLIER, FIRST_OWNER, STANDBY, Site, payload


def run_of(message):
    return message["key"], hashlib.sha256(payload(message)).hexdigest()


def level_of(node):
    return node.status()["manifest"]["level"]


class SampleTest(ClusterTest):
    def open(self, sample):
        self.dir = self.make_folder()
        shutil.unpack_archive(Path(__file__).parent / f"samples/{sample}.tar.xz", self.dir)
        self.site = Site(self.dir / "site")
        self.nodes, self.controller = self.site.nodes, self.site.nodes[STANDBY]
        self.record = json.loads((self.site.folder / "record.json").read_text())
        own_addresses = "127.{}.{}.".format(*reserve_subnet())
        for file in [self.site.inventory, *(node.config for node in self.nodes)]:
            file.write_text(file.read_text().replace(ADDRESSES, own_addresses))
        # Retention is lifted, so that all which a log held before must still be there afterwards.
        edit_inventory(self.site.folder, lambda inventory: inventory["log"].update(retain_bytes=0))
        for node, log in zip(self.nodes, self.record["logs"], strict=True):
            self.addCleanup(node.reap)
            config = read_config(node)
            config["log"]["retain_bytes"] = 0
            write_config(node, config)
            self.assertEqual(node.dump(), [{"uid": None, "published_unix_ms": None, **row} for row in log])

    def start_all(self):
        start(self.nodes)
        for node in self.nodes:
            node.wait_ready()

    def orders(self, first=0):
        return [message for message in self.record["sent"][first:] if message["topic"] == "launch"]

    def retry(self, order):
        return self.site.publish(STANDBY, order)

    def assert_has_the_state(self, node):
        state = self.record["state"]
        self.assertCountEqual([row["key"] for row in json_lines(node.command("list", "routes", "--jsonl"))], state)
        for key, message in state.items():
            self.assertEqual(node.command("get", "routes", key), payload(message), key)
        self.assertEqual(node.try_command("get", "routes", "forged").stdout, b"")

    def assert_all_is_there(self):
        for node, log in zip(self.nodes, self.record["logs"]):
            first = min(row["seq"] for row in log if row["source"] == STANDBY)
            kept = [order for order in self.orders() if order["seq"] >= first]
            options = ("--topic", "launch", "--after", f"{STANDBY}:{first - 1}", "--jsonl", "--count", len(kept))
            rows = json_lines(node.command("subscribe", *options))
            got = [(row["seq"], base64.b64decode(row["data"])) for row in rows]
            self.assertEqual(got, [(order["seq"], payload(order)) for order in kept])
            self.assert_has_the_state(node)
            found = node.status()["log"]
            self.assertFalse(found["has_holes"] or found["damaged_entries"] or found["lost"], found)
        retries = [self.retry(order) for order in self.orders()]
        self.assertEqual([retry.get("seq", retry) for retry in retries], [order["seq"] for order in self.orders()])
        self.assert_fails(self.nodes[FIRST_OWNER].try_command("publish", "--topic", "routes"), "take-over")

    def assert_cursors_go_on(self):
        waiting = self.orders(self.record["applied"])
        self.assertEqual([each[1:] for each in self.site.apply("launch", len(waiting))], list(map(run_of, waiting)))
        state = self.record["state"]
        runs = self.site.apply("routes", len(state) + 1, "--deletions")
        self.assertEqual([key for kind, key, _ in runs if kind == "deleted"], ["deleted-late"])
        self.assertCountEqual([each[1:] for each in runs if each[0] != "deleted"], map(run_of, state.values()))

    def raise_the_level(self):
        change_manifest(self, setting(level=4), controller=self.controller)
        self.assertEqual({level_of(node) for node in self.nodes}, {4})

    def assert_a_reimaged_node_returns(self):
        node = self.nodes[APPLIER - 1]
        node.stop()
        wipe(node)
        configure(node, skip_gaps=True)
        node.start()
        wait_status(node, lambda status: status["state"] == "ready" and not status["log"]["has_holes"], "it is back")
        self.assertEqual(manifest_version(node), manifest_version(self.controller))
        self.assert_has_the_state(node)
        return node


class AtADroppedLevel(SampleTest):
    def serves_and_then_rises(self, sample, level):
        self.open(sample)
        self.start_all()
        self.assertEqual(level_of(self.controller), level)
        self.assert_all_is_there()
        self.assert_cursors_go_on()
        for node in self.nodes:
            self.assertTrue((node.data / "level-3").exists(), "release 0.3.0 must not open its data again")
        seq = self.controller.publish(b"new", "--wait", "all", topic="launch")["seq"]
        waiting = ("publish", "--topic", "launch", "--after", f"{STANDBY}:{seq}")
        self.assert_fails(self.controller.try_command(*waiting), "level 3")
        self.assert_a_reimaged_node_returns()
        self.raise_the_level()
        self.controller.command(*waiting)
        self.assert_a_reimaged_node_returns()
        self.assert_all_is_there()
        copied = json.loads(self.controller.command("history", "routes", "table", "--json"))["versions"][0]
        self.assertIsNone(copied["uid"], "no origin was recorded for it")

    def test_of_0_2_0(self):
        self.serves_and_then_rises("0.2.0", 1)

    def test_of_0_3_0_at_level_1(self):
        self.serves_and_then_rises("0.3.0-level-1", 1)

    def test_of_0_3_0_at_level_2(self):
        self.serves_and_then_rises("0.3.0-level-2", 2)


class RiseInAStop(SampleTest):
    def test_the_only_change_from_level_1_is_the_rise_to_a_supported_level(self):
        self.open("0.2.0")
        install = ("init", self.site.inventory, "--stopped", "--after", 3)
        for edit in (setting(max_state_keys=5000), setting(max_state_keys=None, level=2)):
            edit_inventory(self.site.folder, edit)
            self.assert_fails(run("toruscast", *install), "Put `level = 4` at the top of the inventory")
        edit_inventory(self.site.folder, setting(level=3))
        succeed("toruscast", "config", "show", "--save", self.dir / "base", "--config", self.controller.config)
        succeed("toruscast", *install, "--base", self.dir / "base")
        self.start_all()
        self.assertEqual({level_of(node) for node in self.nodes}, {3})
        self.assert_all_is_there()
        self.assert_cursors_go_on()

    def test_no_cluster_begins_at_level_1(self):
        self.open("0.3.0-level-1")
        inventory = Path(shutil.copy(self.site.inventory, self.dir))
        self.assert_fails(run("toruscast", "init", inventory), "take `level` out of the inventory")


class AtLevelThree(SampleTest):
    def retry(self, order):
        """Once all have restarted, nobody knows that a quorum had a trimmed large value. 0.4.0 says the same."""
        is_trimmed = all(row["seq"] > order["seq"] for row in self.record["logs"][STANDBY] if row["source"] == STANDBY)
        if order["kind"] != "large" or not is_trimmed:
            return super().retry(order)
        with self.assertRaisesRegex(AssertionError, "is sent, but is not settled"):
            super().retry(order)
        return order

    def retry_what_had_no_answer(self):
        for message in self.record["unanswered"]:
            self.record["sent"].append(message | {"seq": self.site.publish(STANDBY, message)["seq"]})
            if message["topic"] == "routes":
                self.record["state"][message["key"]] = message
        self.controller.command("publish", "--topic", "launch", "--wait", "all")

    def assert_policy_is(self, name):
        approved = self.record["approved"]
        for node in self.nodes:
            self.assertEqual(node.command("get", "policy", "rules"), payload(approved[name]))
        self.assert_fails(self.controller.try_command(*self.site.approved("rules", approved["replaced"])), "since had")

    def serves_and_then_rises(self, sample):
        self.open(sample)
        self.start_all()
        self.assertEqual(level_of(self.controller), 3)
        self.retry_what_had_no_answer()
        self.assert_all_is_there()
        self.assert_cursors_go_on()
        self.assert_policy_is("in-force")
        self.assert_a_reimaged_node_returns()
        for node in self.nodes:
            self.assertFalse((node.data / "level-4").exists(), "it can still go back to 0.4.0")
        self.raise_the_level()
        self.assert_a_reimaged_node_returns()
        self.assert_all_is_there()
        self.assert_policy_is("in-force")
        self.controller.command(*self.site.approved("rules", self.record["approved"]["unused"]))
        self.assert_policy_is("unused")

    def test_of_a_cluster_that_has_risen_from_level_2(self):
        self.serves_and_then_rises("0.4.0")

    def test_of_a_power_cut_in_traffic(self):
        self.serves_and_then_rises("0.4.0-busy")


if __name__ == "__main__":
    unittest.main()
