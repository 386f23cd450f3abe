"""How a signed change comes into force on real daemons, and what a node does that lacks it."""

import json
import re
import shutil
import signal
import subprocess
import unittest
from itertools import groupby

from faults import FaultTest, copy_folder, links_up, send_signal, start, stop, wait_status, wipe
from harness import BIN, PATIENCE_S, json_lines, run, succeed, wait_until
from manifests import (change_manifest, controller_setting, edit_inventory, give_manifest, manifest_version, push,
                       setting, sign)
from test_monitoring import WARNING, wait_for_check

TOPICS = ["launch", "routes", "policy"]


def adding(topic, host=0):
    return controller_setting(host, topics=[*TOPICS, topic])


def without_repeats(lines):
    """The source and topic of each. A push that is not in force after 2 s publishes its change again."""
    runs = groupby(lines, lambda line: (line["source"], line["topic"], line["key"], line["sha256"]))
    return [(source, topic) for (source, topic, *_), _ in runs]


class ManifestTest(FaultTest):
    def setUp(self):
        super().setUp()
        self.controller = self.nodes[0]
        self.site = self.dir / "site"

    def try_push(self, change, *options, node=None):
        return run("toruscast", "config", "push", change, "--socket", (node or self.controller).socket, *options)

    def show(self, node):
        return json.loads(succeed("toruscast", "config", "show", "--socket", node.socket, "--json"))

    def sign_in_a_copy(self, name, *edits, first=()):
        """In a copy of the site's folder. With `first`, the copy begins with another first manifest."""
        left_out = shutil.ignore_patterns("hosts", *(["manifests"] if first else []))
        copy = shutil.copytree(self.site, self.dir / name, ignore=left_out)
        if first:
            succeed("toruscast", "init", edit_inventory(copy, *first))
        succeed("toruscast", "config", "sign", edit_inventory(copy, *edits), "--out", copy / "change")
        return copy / "change"

    def add_key(self, number, use):
        """The host makes a secret, and the site lists its public key."""
        line = succeed("toruscast", "key", "make", use, self.nodes[number].folder / f"{use}.key").decode()
        file = self.site / f"keys/{number}.toml"
        kept = [each for each in file.read_text().splitlines() if not each.startswith(use)]
        file.write_text("\n".join([*kept, line]))

    def keep_from_saving(self, nodes):
        for node in nodes:
            (node.data / "draft-of-manifest").mkdir(parents=True)

    def let_save(self, nodes):
        for node in nodes:
            (node.data / "draft-of-manifest").rmdir()

    def assert_versions(self, version, nodes=None):
        self.assertEqual({manifest_version(node) for node in nodes or self.nodes}, {version})


class Push(ManifestTest):
    def test_a_new_topic_works_at_once_on_every_controller_and_nothing_restarts(self):
        connects = [[link["connects"] for link in node.status()["links"]] for node in self.nodes]
        for version, topic in enumerate(("one", "two", "three"), 2):
            self.assert_fails(self.nodes[26].try_command("publish", "--topic", topic, "--key", "k"), "only these")
            change = sign(self, adding(topic), adding(topic, 26))
            self.assertEqual(self.try_push(change).stdout, f"version {version} is in force\n".encode())
            for source in (26, 0):
                self.nodes[13].wait_delivered(source, self.nodes[source].publish(b"new", topic=topic)["seq"])
        self.assertEqual([[link["connects"] for link in node.status()["links"]] for node in self.nodes], connects)
        self.assertEqual([line["topic"] for line in self.nodes[13].dump() if line["source"] == 26],
                         ["one", "two", "three"])
        self.assertEqual(without_repeats(line for line in self.nodes[13].dump() if line["source"] == 0),
                         [(0, topic) for each in ("one", "two", "three") for topic in ("toruscast.manifest", each)])
        last = self.nodes[13].delivered(0)
        lines = json_lines(self.nodes[13].command("subscribe", "--from-start", "--jsonl", "--count", last + 3))
        self.assertEqual([line["seq"] for line in lines if line["source"] == 0], list(range(1, last + 1)))
        shown = self.show(self.nodes[13])
        self.assertEqual((shown["version"], sorted(shown["controllers"][1]["topics"])), (4, sorted([*TOPICS, "three"])))

    def test_each_refusal_gives_its_reason_and_publishes_nothing(self):
        foreign = self.sign_in_a_copy("foreign", adding("one"), first=[setting(cluster="another")])
        stranger = self.sign_in_a_copy("stranger", adding("two"), first=[adding("one")])
        rival = self.sign_in_a_copy("rival", adding("rival"))
        second, third = sign(self, adding("one")), sign(self, adding("two"))
        self.assert_fails(self.try_push(foreign), "for another cluster")
        self.assert_fails(self.try_push(stranger), "follows another version 1")
        self.assert_fails(self.try_push(third), "push the earlier changes first")
        self.assert_fails(self.try_push(second, node=self.nodes[13]), "node 13 is not a controller")
        self.assert_fails(self.try_push(self.controller.config), str(self.controller.config))
        self.assert_fails(self.controller.try_command("publish", "--topic", "toruscast.manifest", "--key", "1"),
                          "kept for `toruscast config push`")
        self.assertEqual(self.controller.dump(), [])
        self.assert_versions(1)

        push(self.controller, second)
        self.assertEqual(json.loads(self.try_push(second, "--json").stdout)["changed"], False)
        self.assert_fails(self.try_push(rival), "second draft of version 2")
        wait_until(lambda: manifest_version(self.nodes[26]) == 2, "the other controller has the second version")
        push(self.nodes[26], third)
        wait_until(lambda: manifest_version(self.controller) == 3, "it has the third version")
        self.assert_fails(self.try_push(second), "it is old")
        self.assertEqual(without_repeats(self.controller.dump()),
                         [(0, "toruscast.manifest"), (26, "toruscast.manifest")])

    def test_one_of_two_site_keys_is_not_enough(self):
        other = self.dir / "other.key"
        added = re.search(r"ed25519:[\w+/=]+", succeed("toruscast", "key", "make", "site", other).decode())[0]
        both = setting(site_keys=[*self.show(self.controller)["site_keys"], added], signatures_needed=2)
        own = next((self.site / "site-keys").glob("*.key"))
        push(self.controller, sign(self, both, options=("--key", own, "--key", other)))
        change = sign(self, adding("one"))
        self.assert_fails(self.try_push(change), "too few signatures: 1 of")
        succeed("toruscast", "config", "cosign", change, "--key", other)
        push(self.controller, change)

    def test_of_two_drafts_that_are_pushed_together_exactly_one_comes_into_force(self):
        drafts = {0: self.sign_in_a_copy("rival", adding("rival")), 26: sign(self, adding("one"))}
        pushes = [self.spawn("config", "push", change, "--socket", self.nodes[source].socket, "--timeout",
                             str(PATIENCE_S), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
                  for source, change in drafts.items()]
        winner, loser = sorted(pushes, key=lambda each: each.wait())
        self.assertEqual((winner.returncode, loser.returncode), (0, 1))
        self.assertIn(b"second draft of version 2", loser.stderr.read())
        wait_until(lambda: all(manifest_version(node) == 2 for node in self.nodes), "all have adopted one")
        self.assertEqual(len({node.status()["manifest"]["digest"] for node in self.nodes}), 1)

    def test_without_a_quorum_nothing_changes_and_the_push_can_be_repeated(self):
        away = [node for node in self.at(*(each["node"] for each in self.controller.status()["quorum"]["sentinels"]))
                if node not in [self.controller, *self.neighbours(self.controller)]][-10:]
        change = sign(self, adding("one"))
        send_signal(away, signal.SIGSTOP)
        try:
            self.assert_fails(self.try_push(change, "--timeout", 3), "may still come into force")
            self.assert_versions(1, self.others(away))
        finally:
            send_signal(away, signal.SIGCONT)
        push(self.controller, change)


class Returning(ManifestTest):
    def change_and_publish(self):
        change_manifest(self, controller_setting(26, topics=[*TOPICS, "acl"], state_topics=["routes", "policy", "acl"]),
                        nodes=self.at(26))
        self.nodes[26].publish(b"deny", topic="acl")

    def assert_gives_only_the_value(self, node):
        def gives_it():
            done = node.try_command("get", "acl", "k")
            self.assertNotRegex(done.stderr.decode(), "has not been published|no such controller")
            return done.stdout == b"deny"

        wait_until(gives_it, f"{node.folder} gives the value")
        node.wait_ready()

    def test_nodes_that_were_away_reimaged_or_restored_answer_only_on_the_newest_version(self):
        away, reimaged, restored = self.at(13, 14, 16)
        stop([away, restored])
        copy_folder(restored.data, self.dir / "backup")
        restored.start()
        change_manifest(self, adding("one"), nodes=[reimaged, restored])
        self.change_and_publish()
        stop([reimaged, restored])
        wipe(reimaged)
        copy_folder(self.dir / "backup", restored.data)
        for node in (away, reimaged, restored):
            node.start()
            self.assert_gives_only_the_value(node)

    def test_a_reimaged_node_gets_it_from_neighbours_whose_keys_have_all_changed(self):
        node = self.nodes[13]
        for link in node.status()["links"]:
            self.add_key(link["neighbour"], "node")
        self.add_key(13, "node")
        stop([node])
        wipe(node)
        self.change_and_publish()
        node.start()
        self.assert_gives_only_the_value(node)
        wait_status(node, lambda status: links_up(status) == 6, "all its links are up")

    def test_a_version_outlasts_a_power_cut_and_can_be_read_from_a_stopped_node(self):
        change_manifest(self, adding("one"))
        stop(self.nodes)
        shown = succeed("toruscast", "config", "show", "--config", self.controller.config).decode()
        self.assertRegex(shown, r"(?m)^version +2$")
        self.controller.start()
        self.assertEqual(manifest_version(self.controller), 2)
        self.assertFalse(self.show(self.controller)["confirmed"])

    def test_a_forced_install_from_a_backup_of_the_sites_folder_undoes_no_revocation(self):
        node, saved = self.nodes[13], self.dir / "saved"
        backup = shutil.copytree(self.site, self.dir / "backup", ignore=shutil.ignore_patterns("hosts"))
        push(self.controller, sign(self, options=("--revoke", 26)))
        wait_until(lambda: manifest_version(node) == 3, "it has the fence")
        stop(self.nodes)
        inventory = edit_inventory(backup, adding("one"))
        succeed("toruscast", "init", inventory, "--stopped")
        give_manifest(node, (backup / "manifests/installed").read_text())
        self.assert_fails(run("toruscastd", "--config", node.config), "would replace version 2")

        succeed("toruscast", "config", "show", "--config", node.config, "--save", saved)
        (backup / "manifests/installed").unlink()
        shutil.copy(saved, backup / "manifests/installed")
        succeed("toruscast", "init", inventory, "--stopped", "--base", saved)
        give_manifest(node, (backup / "manifests/installed").read_text())
        node.start()
        kept, revoked = self.show(node)["controllers"]
        self.assertEqual((manifest_version(node), revoked["state"]), (4, "revoked"))
        self.assertIn("one", kept["topics"])

    def test_a_node_that_missed_a_forced_install_says_so_until_it_gets_the_file(self):
        missed = self.nodes[13]
        first = (missed.folder / "manifest").read_text()
        stop(self.nodes)
        succeed("toruscast", "init", edit_inventory(self.site, adding("one")), "--stopped")
        for node in self.nodes:
            give_manifest(node, first if node is missed else (self.site / "manifests/installed").read_text())
        start(self.nodes)
        self.controller.wait_ready()
        self.nodes[26].wait_ready()
        self.change_and_publish()
        wait_status(missed, lambda status: "version 3 of the manifest, and this node has version 1" in status["reason"],
                    "it says what it lacks")
        stop([missed])
        give_manifest(missed, (self.controller.folder / "manifest").read_text())
        missed.start()
        self.assert_gives_only_the_value(missed)


class Lacking(ManifestTest):
    """Version 2 adds a controller on node 26, which publishes a key. Some nodes cannot save that version."""

    CONTROLLERS = (0,)

    def add_controller(self, nodes):
        self.controller.publish(b"old", topic="routes", key="known")
        self.add_key(26, "signing")
        change_manifest(self, controller_setting(26, topics=["routes"], state_topics=["routes"]), nodes=nodes)
        self.nodes[26].wait_ready()
        self.nodes[26].publish(b"new", topic="routes", key="added")

    def assert_answers_nothing(self, node):
        wait_status(node, lambda status: "version 2 of the manifest" in status["reason"], "it knows that it lacks it")
        for question in (["added"], ["known"], ["known", "--source", 0]):
            self.assert_fails(node.try_command("get", "routes", *question), "version 2 of the manifest")

    def test_a_node_that_cannot_save_a_version_is_named_answers_nothing_and_blames_nobody(self):
        node = self.nodes[25]
        self.keep_from_saving([node])
        self.add_controller(self.others([node]))
        self.assert_answers_nothing(node)
        self.assertIn("cannot be written", node.status()["manifest"]["problem"])
        wait_for_check(self.controller, WARNING, r"another version of the manifest: \[25\]", "--torus")
        self.assertEqual([link["bad_frames"] for each in self.nodes for link in each.status()["links"]], [0] * 162)
        self.let_save([node])
        wait_until(lambda: node.try_command("get", "routes", "added").stdout == b"new", "it has caught up")

    def test_nor_does_a_reimaged_plane_that_holds_the_new_controller(self):
        self.add_controller(self.nodes)
        plane = self.nodes[18:]
        stop(plane)
        for node in self.at(18, 22):
            wipe(node)
        for node in set(plane) - set(self.at(18, 22)):
            (node.data / "manifest-00000002").unlink()
        self.keep_from_saving(plane)
        start(plane)
        for node in self.at(18, 19, 26):
            self.assert_answers_nothing(node)
        applying = self.spawn("apply", "--topic", "routes", "--cursor", self.dir / "cursor", "--count", "2", "--socket",
                              self.nodes[22].socket, "--", "cat", stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        self.assertIn(b"waiting until this node has caught up", applying.stderr.readline())
        self.let_save(plane)
        self.assertIn(applying.communicate(timeout=PATIENCE_S)[0], (b"oldnew", b"newold"))
        for node in plane:
            wait_until(lambda: node.try_command("get", "routes", "added").stdout == b"new", "it has caught up")

    def test_sentinels_that_are_reimaged_in_turn_do_not_forget_the_version_together(self):
        self.add_controller(self.nodes)
        relays = self.others(self.at(0, 26))
        for node in relays:
            stop([node])
            wipe(node)
            self.keep_from_saving([node])
            node.start()
        stop(self.nodes)
        start(relays)
        wait_status(relays[0], lambda status: status["quorum"]["heard"] >= 22, "it hears the others")
        self.assertEqual(relays[0].status()["quorum"]["working"], 0)
        self.assert_fails(relays[0].try_command("get", "routes", "added"), "catching-up")

    def test_nodes_that_lose_the_version_together_deny_no_key_while_the_one_that_has_it_is_off(self):
        self.add_controller(self.nodes)
        for node in self.nodes:
            node.wait_delivered(26, 1)
        old, asked = self.nodes[:26], self.at(0, 4, 13)
        stop(self.nodes)
        for node in old:
            (node.data / "manifest-00000002").unlink()
        wipe(self.nodes[13])
        start(old)
        for node in asked:
            wait_status(node, lambda status: status["quorum"]["heard"] >= 23, "it hears the others")
        for node in asked * 100:
            self.assertNotIn(b'"found":false', node.try_command("get", "routes", "added", "--json").stdout)
        start(self.at(26))
        for node in asked:
            wait_until(lambda: node.try_command("get", "routes", "added").stdout == b"new", "it has caught up")

    def test_a_node_of_another_release_is_named(self):
        node, program = self.nodes[13], self.dir / "toruscastd"
        release = node.status()["release"]
        other = release[:-1] + str((int(release[-1]) + 1) % 10)
        shutil.copy(BIN / "toruscastd", program)
        program.write_bytes(program.read_bytes().replace(f"{release}\0".encode(), f"{other}\0".encode()))
        stop([node])
        node.start([program])
        self.assertIn(f"release {other}, manifest version 1".encode(), node.command("status"))
        wait_for_check(self.controller, WARNING, r"another release: \[13\]$", "--torus")


if __name__ == "__main__":
    unittest.main()
