"""A cluster of the last release's own programs, with a past, is rolled to this build under traffic.

`make upgrade-test` runs it. TORUSCAST_BIN names the folder with the last release's programs.
"""

import hashlib
import json
import os
import signal
import subprocess
import unittest
from pathlib import Path

from faults import configure, stop, wait_status, wipe
from harness import BIN, PATIENCE_S, json_lines, message_line, run, succeed, wait_until
from manifests import controller_setting, edit_inventory, setting, sign
from rekeying import KeysTest
from test_apply_reports import ReportsTest
from test_orders import order
from test_site import INVENTORY, Traffic
from test_standby import PROGRAM, TOPIC, WithApply

NEW = Path(__file__).resolve().parents[2] / "build/bin"
RETAIN_BYTES = 24 << 20


class Roll(WithApply, KeysTest):
    NODES = 27
    # The logs are short, so that they can turn over. The hosts keep a manifest file of level 2.
    INVENTORY = f"""
        level = 2
        cluster = "halvard"
        shape = "3x3x3"
        hosts = "cn[0-26]"
        addresses = "127.{{}}.{{}}.[1-27]"
        data_dir = "data"
        allow_volatile_log = true
        socket = "client.sock"
        pid_file = "pid"
        log.retain_bytes = {RETAIN_BYTES}

        [[controller]]
        host = "cn0"
        topics = ["{TOPIC}"]
        state_topics = ["{TOPIC}"]

        [[controller]]
        host = "cn13"
        topics = ["launch", "fill", "jobs"]
        standby_topics = ["{TOPIC}"]
        """

    def put(self, key, value, owner=None):
        seq = (owner or self.owner).publish(value.encode(), topic=TOPIC, key=key)["seq"]
        self.state[key] = value
        return seq

    def delete(self, key):
        self.owner.command("delete", TOPIC, key)
        del self.state[key]

    def order(self):
        """Each order is retried too, with its id."""
        self.jobs.append(None)
        for number, seq in enumerate(self.jobs):
            self.jobs[number] = self.owner.publish(b"%d\n" % number, "--id", f"job-{number}", topic="jobs")["seq"]
            self.assertIn(seq, (None, self.jobs[number]))

    def change_policy(self, folder):
        """Approves a new value with that release's command, and publishes it."""
        value, approval = self.dir / "policy", self.dir / "approval"
        self.policy = os.urandom(100)
        value.write_bytes(self.policy)
        approval.unlink(missing_ok=True)
        succeed(folder / "toruscast", "approve", "policy", "rules", value, "--cluster", "halvard",
                "--key", self.dir / "approver", "--out", approval)
        succeed(folder / "toruscast", "publish", "--socket", self.owner.socket, "--topic", "policy", "--key", "rules",
                value, "--approval", approval)

    def fill(self, megabytes):
        for _ in range(megabytes):
            self.owner.publish_lines(message_line(os.urandom(50_000), topic="fill") for _ in range(20))
            self.owner.publish(b"", "--wait", "all", topic="fill")

    def restart_appliers(self, folder, *of_jobs):
        for applier in self.appliers:
            applier.terminate()
            applier.wait(PATIENCE_S)
        apply = [folder / "toruscast", "apply", "--socket", self.reader.socket, "--topic"]
        self.appliers = [self.enterContext(subprocess.Popen([*apply, *options])) for options in (
            [TOPIC, "--deletions", "--cursor", self.dir / "cursor", "--", "sh", "-c", PROGRAM, self.folder],
            ["jobs", *of_jobs, "--cursor", self.dir / "jobs", "--", "sh", "-c", 'cat >>"$0"', self.runs],
            ["launch", *of_jobs, "--cursor", self.dir / "launch", "--", "sh", "-c", 'sha256sum >>"$0"', self.launches],
        )]
        for applier in self.appliers:
            self.addCleanup(applier.kill)

    def make_a_past(self):
        first, self.owner, self.reader = self.nodes[0], self.nodes[13], self.nodes[8]
        self.state, self.jobs, self.runs = {}, [], self.dir / "runs"
        self.boot()
        for node in self.nodes:
            node.wait_ready()
        self.raise_the_level(BIN)
        self.launches = self.dir / "launches"
        self.runs.touch()
        self.launches.touch()
        self.folder, self.appliers = self.dir / "applied", []
        self.folder.mkdir()
        self.restart_appliers(BIN, "--from-start")
        self.order()
        for key in ("kept", "deleted"):
            self.put(key, "good", first)
        good = self.put("large", os.urandom(500_000).hex(), first)
        first.stop()
        wipe(first)
        self.make_successor()
        self.sign_and_push(
            self.owner, "--revoke", "cn0", "--successor", "--good-state-until", good, nodes=self.nodes[1:]
        )
        self.push(first)
        first.start()
        first.wait_ready()
        self.owner.command("take-over", TOPIC)
        self.delete("deleted")
        approver = succeed("toruscast", "key", "make", "approver", self.dir / "approver").decode().strip()
        edit_inventory(self.dir / "site", setting(approval=[{"topic": "policy", "approvers": [approver], "needed": 1}]),
                       controller_setting("cn13", topics=["launch", "fill", "jobs", "policy"], state_topics=["policy"]))
        self.sign_and_push(self.owner)
        self.change_policy(BIN)
        self.fill(2 * RETAIN_BYTES // 1_000_000)
        self.assertGreater(min(row["seq"] for row in self.reader.dump() if row["topic"] == "fill"), 100)

    def assert_all_is_there(self):
        self.order()
        wanted = "".join(f"{number}\n" for number in range(len(self.jobs)))
        wait_until(lambda: len(self.runs.read_text()) >= len(wanted), "every order has run")
        self.assertEqual(self.runs.read_text(), wanted)
        self.wait_applied(**self.state)
        for node in self.nodes:
            node.wait_delivered(13, self.jobs[-1])
            node.wait_ready()
            for key, value in self.state.items():
                self.assertEqual(node.command("get", TOPIC, key), value.encode())
            keys = [row["key"] for row in json_lines(node.command("list", TOPIC, "--jsonl"))]
            self.assertCountEqual(keys, self.state)
            self.assertEqual(node.command("get", "policy", "rules"), self.policy)

    def roll(self, folder):
        def find_batches():
            done = self.owner.try_command("batches", "--json")
            batches = json.loads(done.stdout)["batches"] if done.returncode == 0 else []
            return sum(map(len, batches)) == self.NODES and batches

        for number, batch in enumerate(wait_until(find_batches, "all are well")):
            nodes = [self.nodes[each] for each in batch]
            self.assertEqual([link for node in nodes for link in node.status()["links"] if link["bad_frames"]], [])
            stop(nodes, signal.SIGTERM)
            for node in nodes:
                node.start([folder / "toruscastd"])
            for node in nodes:
                node.wait_ready()
            if self.reader in nodes:
                self.restart_appliers(folder)
            self.order()
            self.put(f"batch-{number}", os.urandom(8).hex())
            self.change_policy(folder)
            self.fill(2)
            self.traffic.flows()
        self.delete("batch-0")
        self.assert_all_is_there()

    def reimage(self, node, folder):
        """Its neighbours run this build, which has dropped the level of the node's manifest file."""
        node.stop()
        wipe(node)
        configure(node, skip_gaps=True)
        node.start([folder / "toruscastd"])
        node.wait_ready()
        self.assertEqual(node.status()["manifest"]["level"], 3)
        self.assertEqual(node.command("get", TOPIC, "kept"), b"good")

    def raise_the_level(self, folder):
        level = self.owner.status()["manifest"]["level"] + 1
        inventory = edit_inventory(self.dir / "site", setting(level=level))
        succeed(folder / "toruscast", "config", "sign", inventory, "--out", self.dir / "rise")
        succeed(folder / "toruscast", "config", "push", self.dir / "rise", "--socket", self.owner.socket)
        for node in self.nodes:
            wait_until(lambda node=node: node.status()["manifest"]["level"] == level, "it has risen")

    def test_forward_back_and_forward_and_then_the_level_rises(self):
        self.assertNotEqual(BIN, NEW)
        self.make_a_past()
        self.traffic = Traffic(self.owner)
        self.addCleanup(self.traffic.finish)
        self.roll(NEW)
        for folder in (BIN, NEW):
            self.reimage(self.nodes[20], folder)
        for folder in (BIN, NEW):
            self.roll(folder)
        self.raise_the_level(NEW)
        self.put("last", "at the new level")
        self.change_policy(NEW)
        self.traffic.flows()
        self.traffic.finish()
        self.assert_all_is_there()
        sent = {seq: hashlib.sha256(data).hexdigest() for (_, seq), data in self.traffic.acknowledged.items()}
        for node in self.nodes:
            rows = json_lines(succeed(NEW / "toruscast", "log", "dump", "--data", node.data, "--jsonl"))
            kept = {row["seq"]: row["sha256"] for row in rows if row["topic"] == "launch"}
            self.assertGreater(min(kept), min(sent), "the logs have trimmed during the rolls")
            self.assertEqual(kept, {seq: digest for seq, digest in sent.items() if seq >= min(kept)})
        wait_until(lambda: self.launches.read_text().count("\n") >= len(sent), "every order has run")
        for node in self.nodes[:20] + self.nodes[21:]:  # The other has been reimaged.
            self.assertEqual(node.status()["log"]["lost"], [], node.folder)
        self.assertEqual(self.launches.read_text().split()[::2], [sent[seq] for seq in sorted(sent)])

        self.reader.stop(signal.SIGTERM)
        self.assert_fails(run("toruscastd", "--config", self.reader.config), "this release is too old")


class AtLevelTwo(KeysTest):
    INVENTORY = "level = 2" + INVENTORY

    def restart(self, nodes, folder):
        stop(nodes, signal.SIGTERM)
        for node in nodes:
            node.start([folder / "toruscastd"])

    def test_a_roll_is_refused_and_can_be_undone_and_a_stop_works(self):
        self.boot()
        controller, node = self.nodes[0], self.nodes[8]
        controller.wait_ready()
        controller.publish(b"old", "--wait", "all")
        self.restart([node], NEW)
        wait_status(node, lambda status: "raise the level under an earlier release" in str(status), "it is refused")
        self.restart([node], BIN)
        node.wait_ready()

        self.restart(self.nodes, NEW)
        for each in self.nodes:
            each.wait_ready()
        self.assertEqual(controller.publish(b"new", "--wait", "all")["seq"], 2)
        change = sign(self, setting(max_state_keys=5000))
        self.assert_fails(run("toruscast", "config", "push", change, "--socket", controller.socket), "`level = 4`")
        self.restart(self.nodes, BIN)
        for each in self.nodes:
            each.wait_ready()
        self.assertEqual(controller.publish(b"back", "--wait", "all")["seq"], 3)


class NewApply(ReportsTest):
    def test_it_goes_on_and_is_heard_when_its_daemon_goes_back(self):
        self.node.stop(signal.SIGTERM)
        self.node.start([NEW / "toruscastd"])
        command = [NEW / "toruscast", "apply", "--socket", self.node.socket, *self.arguments()]
        self.addCleanup(self.enterContext(subprocess.Popen(command)).kill)
        self.send(order("first"))
        wait_until(lambda: self.cursor.exists() and json.loads(self.cursor.read_text())["witnessed_as"], "it has saved")
        self.node.stop(signal.SIGTERM)
        self.node.start()
        self.send(order("second"))
        self.wait_result(2, "succeeded on 1")


if __name__ == "__main__":
    unittest.main()
