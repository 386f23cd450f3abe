"""Rolling upgrades, between this release and the imaginary one in next_release/."""

import base64
import hashlib
import json
import os
import random
import shutil
import signal
import sys
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from faults import FaultTest, configure, links_up, read_config, stop, wait_status, wipe
from harness import BIN, PATIENCE_S, is_running, json_lines, run, succeed, wait_until
from manifests import edit_inventory, give_manifest, setting
from test_monitoring import WARNING, wait_for_check

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402

OLD, NEW = BIN / "toruscastd", BIN / "toruscastd-next"
TOO_OLD = "this release is too old: the cluster has risen to level 5"


def level_of(node):
    return node.status()["manifest"]["level"]


def has_heard_level_5(node):
    return "a frame of level 5" in (node.folder / "by-hand.log").read_text()


def files_of_level_5(node):
    return list(node.data.glob("next-segment*"))


def contents(folder):
    return {file: hashlib.sha256(file.read_bytes()).digest() for file in folder.rglob("*") if file.is_file()}


class LevelTest(FaultTest):
    def restart(self, nodes, program):
        stop(nodes, signal.SIGTERM)
        for node in nodes:
            configure(node, log=read_config(node)["log"] | {"segment_bytes": 1 << 18})
            node.start([program])
        for node in nodes:
            wait_until(lambda: node.try_command("check").returncode == 0, f"{node.folder} is well")

    def try_sign(self, **values):
        inventory = edit_inventory(self.dir / "site", setting(**values))
        return run("toruscast-next", "config", "sign", inventory, "--out", self.dir / "change")

    def sign(self, **values):
        done = self.try_sign(**values)
        self.assertEqual(done.returncode, 0, done)

    def try_push(self, *options):
        return run("toruscast-next", "config", "push", self.dir / "change", "--socket", self.nodes[0].socket, *options)

    def push(self, *options):
        done = self.try_push(*options)
        self.assertEqual(done.returncode, 0, done)
        return done.stderr.decode()

    def wait_for_survey(self, **wanted):
        wanted = {"dead": [], "silent": [], "lagging": [], "cables_down": []} | wanted
        wait_until(lambda: wanted.items() <= json.loads(self.nodes[0].command("torus", "--json")).items(), wanted)

    def assert_does_not_start(self, node):
        before = contents(node.data)
        self.assert_fails(run("toruscastd", "--config", node.config), TOO_OLD)
        self.assertEqual(contents(node.data), before)


class Roll(LevelTest):
    def keep_publishing(self, source):
        with toruscast.ReconnectingPublisher(self.nodes[source].socket, give_up_after=PATIENCE_S) as publisher:
            while not self.ending.wait(0.03):
                number = len(self.acknowledged[source])
                topic = ("routes", "launch")[number % 2]
                data = number.to_bytes(4) + os.urandom(random.randrange(1000))
                seq = publisher.publish(topic, f"of-{source}", data)[1]
                self.acknowledged[source].append((source, seq, hashlib.sha256(data).hexdigest()))

    @contextmanager
    def traffic(self):
        self.ending, self.acknowledged = threading.Event(), {source: [] for source in self.CONTROLLERS}
        with ThreadPoolExecutor() as pool:
            publishers = [pool.submit(self.keep_publishing, source) for source in self.CONTROLLERS]
            try:
                yield
            finally:
                self.ending.set()
                for publisher in publishers:
                    publisher.result()

    def roll(self, program):
        self.wait_for_survey()
        batches = json.loads(self.nodes[0].command("batches", "--json"))["batches"]
        self.assertCountEqual(sum(batches, []), range(len(self.nodes)))
        before = {source: len(messages) for source, messages in self.acknowledged.items()}
        for batch in batches:
            self.assert_no_bad_frames(self.at(*batch))
            self.restart(self.at(*batch), program)
        self.wait_for_survey(other_release=[], highest_level=5 if program == NEW else 4)
        self.assertTrue(all(len(self.acknowledged[source]) > count for source, count in before.items()))

    def assert_no_bad_frames(self, nodes):
        self.assertEqual([link for node in nodes for link in node.status()["links"] if link["bad_frames"]], [])

    def test_forward_back_and_forward_under_traffic_and_then_the_level_rises(self):
        with self.traffic():
            for program in NEW, OLD, NEW:
                self.roll(program)
            for node in self.nodes:
                self.assertEqual((level_of(node), has_heard_level_5(node), files_of_level_5(node)), (4, False, []))
            self.sign(level=5)
            self.push()
            for node in self.nodes:
                wait_until(lambda: level_of(node) == 5 and has_heard_level_5(node), "the new frames are in use")
                wait_until(lambda: files_of_level_5(node), "the new files are in use")
            self.assert_no_bad_frames(self.nodes)

            node = self.nodes[13]
            node.stop()
            (node.data / "manifest-00000002").unlink()
            self.assert_does_not_start(node)
            self.assert_fails(run("toruscast", "log", "dump", "--data", node.data), TOO_OLD)
            node.start([NEW])

        wanted = sum(self.acknowledged.values(), [])
        for node in self.nodes:
            node.wait_ready()
            for source, messages in self.acknowledged.items():
                node.wait_delivered(source, messages[-1][1])
                value = node.command("get", "routes", f"of-{source}")
                self.assertEqual(hashlib.sha256(value).hexdigest(), messages[::2][-1][2])
            count = sum(map(node.delivered, self.CONTROLLERS))
            logged = [(row["source"], row["seq"], hashlib.sha256(base64.b64decode(row["data"])).hexdigest())
                      for row in json_lines(node.command("subscribe", "--from-start", "--jsonl", "--count", count))
                      if row["topic"] != "toruscast.manifest"]
            self.assertEqual(sorted(logged, key=lambda row: row[0]), wanted, node.folder)


class Rise(LevelTest):
    def upgrade_all_but(self, *ids):
        self.restart(self.others(self.at(*ids)), NEW)
        self.wait_for_survey(other_release=list(ids))
        self.sign(level=5)

    def test_it_is_refused_while_nodes_lack_it_and_those_that_are_left_behind_stop(self):
        self.upgrade_all_but(13, 14)
        wait_for_check(self.nodes[0], WARNING, r"another release: \[13-14\]$", "--torus")
        self.assert_fails(self.try_push(), "level 5 needs a newer release on [13-14].")
        self.assert_fails(self.try_push("--leave-behind", "13"), "a newer release on [14].")
        self.assertEqual(self.nodes[0].delivered(0), 0)

        pids = [node.pid() for node in self.at(13, 14)]
        self.push("--leave-behind", "13-14")
        wait_until(lambda: not any(map(is_running, pids)), "they have stopped")
        for node in self.at(13, 14):
            self.assert_does_not_start(node)
        self.push()

    def test_nodes_that_have_missed_it_return_only_with_the_new_release(self):
        self.upgrade_all_but(13)
        old, new = self.at(13, 5)
        self.nodes[26].publish(b"before", "--wait", "all", topic="routes")
        stop([old, new])
        self.wait_for_survey(dead=[5, 13])
        self.assertIn("[5,13] did not answer", self.push())
        self.nodes[26].publish(b"after", topic="routes")

        with ThreadPoolExecutor() as pool:
            daemon = pool.submit(run, "toruscastd", "--config", old.config)
            while not daemon.done():
                self.assertEqual(old.try_command("get", "routes", "k").stdout, b"")
        self.assert_fails(daemon.result(), TOO_OLD)
        refusal = "runs " + succeed("toruscastd", "--version").decode().split()[-1] + ", whose highest level is 4"
        self.assertTrue(any(refusal in (node.folder / "by-hand.log").read_text() for node in self.others([old])))
        self.assert_does_not_start(old)

        def returns(node):
            node.start([NEW])
            wait_status(node, lambda status: links_up(status) == 6 and status["state"] == "ready", "it is back")
            self.assertEqual((level_of(node), node.command("get", "routes", "k")), (5, b"after"))

        returns(old)
        returns(new)
        new.stop()
        wipe(new)
        self.assert_fails(run("toruscastd", "--config", new.config), TOO_OLD)
        returns(new)

    def test_one_that_was_cut_short_is_named_and_waits_for_another_push(self):
        self.upgrade_all_but()
        blocked = [node.data / "draft-of-manifest/in-the-way" for node in self.nodes[15:]]
        for folder in blocked:
            folder.mkdir(parents=True)
        self.assert_fails(self.try_push("--timeout", "4"), "roll no node back, even if this command fails")
        wait_for_check(self.nodes[0], WARNING, "have chosen a change that is not in force", "--torus")
        self.assertIn(b"roll no node back", self.nodes[0].try_command("batches").stderr)
        stop(self.nodes)
        for folder in blocked:
            shutil.rmtree(folder.parent)
        for node in self.nodes:
            node.start([OLD if node is self.nodes[13] else NEW])
        self.wait_for_survey(other_release=[13])
        self.nodes[0].publish(b"after the restart", "--wait", "all")
        self.assert_fails(self.try_push(), "needs a newer release on [13]")
        self.restart(self.at(13), NEW)
        self.push()
        self.assertEqual(level_of(self.nodes[0]), 5)

    def test_it_comes_only_when_asked_for_and_alone_and_the_level_never_falls(self):
        self.restart(self.nodes, NEW)
        self.sign(max_state_keys=5000)
        self.push()
        self.assertEqual(level_of(self.nodes[0]), 4)
        self.assert_fails(self.try_sign(level=5, max_state_keys=6000), "in a change of its own")
        self.assert_fails(run("toruscast", "config", "sign", self.dir / "site/inventory.toml", "--dry-run"),
                          "can be at most 4 with release")
        self.sign(max_state_keys=5000)
        self.wait_for_survey()
        self.assertIn(b"every node that answers supports level 5", self.nodes[0].command("torus"))
        self.push()
        self.assert_fails(self.try_sign(level=4), "the level cannot fall from 5 to 4")
        self.sign(level=None, max_state_keys=6000)
        self.push()
        self.assertEqual(level_of(self.nodes[0]), 5)

    def test_one_that_root_installs_shuts_the_old_release_out_too(self):
        stop(self.nodes)
        succeed("toruscast-next", "init", edit_inventory(self.dir / "site", setting(level=5)), "--stopped")
        node = self.nodes[13]
        give_manifest(node, (self.dir / "site/manifests/installed").read_text())
        self.assert_fails(run("toruscastd", "--config", node.config), "level 5 needs a newer release")
        node.start([NEW])
        self.assertTrue((node.data / "level-5").exists())


class Batches(LevelTest):
    def test_none_is_printed_if_a_restart_would_stall_a_stream(self):
        controller = self.nodes[0]
        self.wait_for_survey()
        self.assertCountEqual(controller.command("batches", "3-4,26").split(), [b"[3]", b"[4]", b"[26]"])
        stop(self.at(24, 25))
        self.wait_for_survey(dead=[24, 25])
        done = controller.try_command("batches")
        self.assert_fails(done, "would stall a stream")
        self.assertRegex(done.stderr.decode(), r"a restart of \[8,17,20,23,26\].*dead: \[24-25\]")
        self.assertEqual(done.stdout, b"")
        done = controller.try_command("batches", "13,24")
        self.assertEqual((done.returncode, done.stdout), (0, b"[13]\n"))
        self.assertIn(b"not well: [24]", done.stderr)


if __name__ == "__main__":
    unittest.main()
