"""What a renumbering does with a controller that has been removed, which here is cn26."""

import base64
import hashlib
import json
import signal
import unittest

from faults import start, stop, wipe
from harness import json_lines, run, succeed
from manifests import change_manifest, controller_setting, edit_inventory, without_controller
from test_renumbering import RenumberingTest, with_other_neighbours

ORDERS = [b"first", b"second", b"third"]


def without_epoch(cursor):
    """The release before the manifest wrote none."""
    members = {name: value for name, value in json.loads(cursor).items() if name not in ("epoch", "checksum")}
    checksum = hashlib.sha256(json.dumps(members, sort_keys=True, separators=(",", ":")).encode()).hexdigest()
    return json.dumps(members | {"checksum": checksum})


class RetiredSourceTest(RenumberingTest):
    def remove(self, nodes):
        change_manifest(self, without_controller("cn26"), nodes=nodes)

    def stop_for_renumbering(self, nodes, new_id, sources=(0,)):
        self.end_epoch("--wait", ",".join(node.folder.name for node in nodes), sources=sources)
        (self.dir / "saved").unlink(missing_ok=True)
        succeed("toruscast", "config", "show", "--save", self.dir / "saved", "--socket", self.nodes[0].socket)
        stop(nodes, signal.SIGTERM)
        edit_inventory(self.inventory.parent, self.renumbering(new_id))

    def init(self):
        return run("toruscast", "init", self.inventory, "--base", self.dir / "saved")

    def start_next_epoch(self, nodes):
        done = self.init()
        self.assertEqual(done.returncode, 0, done)
        for node in nodes:
            self.push(node)
        start(nodes)
        for node in nodes:
            node.wait_ready()

    def publish_orders(self):
        for order in ORDERS:
            self.nodes[26].publish(order, "--wait", "settled")

    def assert_has_the_orders(self, node):
        self.assertIn(26, [each["source"] for each in node.status()["sources"]])
        lines = json_lines(node.command("subscribe", "--from-start", "--jsonl", "--topic", "launch", "--count", 3))
        self.assertEqual([base64.b64decode(line["data"]) for line in lines], ORDERS)


class NewCluster(RetiredSourceTest):
    def test_a_node_that_was_down_through_two_renumberings_gets_its_orders(self):
        away = self.nodes[5]
        rest = self.others([away])
        away.stop()
        self.publish_orders()
        self.stop_for_renumbering(rest, list(range(27)), sources=(0, 26))
        self.start_next_epoch(rest)
        self.remove(rest)
        self.stop_for_renumbering(rest, with_other_neighbours())
        self.start_next_epoch(self.nodes)
        self.assert_has_the_orders(away)

        # The stream's trees now begin at cn0, and cn4 lies beside it.
        for node in self.at(0, 4):
            node.stop()
            wipe(node)
            node.start()
            node.wait_ready()
            self.assert_has_the_orders(node)
        self.nodes[0].publish(b"last", "--wait", "all")

    def test_the_controller_that_roots_its_stream_still_rolls_back_its_own_keys(self):
        host = self.nodes[26]
        for value in b"retired", b"retired too":
            self.nodes[0].publish(value, topic="routes")
        change_manifest(self, without_controller("cn0"), controller=host)
        self.stop_for_renumbering(self.nodes, list(range(27)), sources=(26,))
        self.start_next_epoch(self.nodes)
        for value in b"good", b"bad":
            host.publish(value, topic="routes")
        self.assert_fails(host.try_command("rollback", "routes", "k"), "the rollback is published")  # no apply runs
        self.assertEqual(host.command("get", "routes", "k"), b"good")

    def test_its_number_is_never_used_again_and_its_keys_stay_dropped(self):
        host, reader = self.at(26, 5)
        host.publish(b"old", "--wait", "all", topic="routes")
        self.remove(self.nodes)
        self.stop_for_renumbering(self.nodes, list(range(27)))
        self.start_next_epoch(self.nodes)
        edit_inventory(self.inventory.parent, controller_setting("cn26", topics=["routes"], state_topics=["routes"]))
        self.assert_fails(run("toruscast", "config", "sign", self.inventory, "--dry-run"), "`source = 27`")
        key = succeed("toruscast", "key", "make", "signing", host.folder / "signing.key")
        (self.dir / "site/keys/cn26.toml").write_bytes(key)
        change_manifest(self, controller_setting("cn26", source=27))
        host.wait_ready()
        host.publish(b"new", "--wait", "all", topic="routes", key="other")
        self.assertEqual(reader.try_command("get", "routes", "k").stdout, b"")

    def test_an_old_copy_of_a_cursor_runs_no_order_of_an_earlier_epoch_again(self):
        node, ran = self.nodes[5], self.dir / "ran"

        def apply(source):
            return node.try_command("apply", "--topic", "launch", "--cursor", self.dir / f"cursor-{source}",
                                    "--count", 1, "--", "sh", "-c", f"cat >> {ran}")

        for source in (0, 26):
            cursor = self.dir / f"cursor-{source}"
            node.command("apply", "--topic", "launch", "--cursor", cursor, "--from-now", "--count", 0, "--", "true")
            copy = cursor.read_text()
            self.nodes[source].publish(b"once ", "--wait", "all")
            self.assertEqual(apply(source).returncode, 0)
            cursor.write_text(without_epoch(copy) if source == 0 else copy)
        self.remove(self.nodes)
        self.stop_for_renumbering(self.nodes, list(range(27)))
        self.start_next_epoch(self.nodes)
        for source in (0, 26):
            with self.subTest(source):
                self.assert_fails(apply(source), "orders are in doubt")
        self.assertEqual(ran.read_text(), "once once ")


if __name__ == "__main__":
    unittest.main()
