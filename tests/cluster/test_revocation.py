"""The procedures of docs/guide/revocation.md: one signed change under traffic, and a revocation that root installs."""

import hashlib
import json
import os
import shutil
import signal
import subprocess
import threading
import unittest

import manifests
from faults import copy_folder, links_up, start_rogue, stop, stream, wait_status, wipe
from harness import PATIENCE_S, json_lines, message_line, run, succeed, wait_until
from rekeying import KeysTest
from test_site import Traffic

NOTHING = "0:" + "00" * 32


class Command(KeysTest):
    def sign(self, *options):
        done = self.try_to_sign(*options)
        self.assertEqual(done.returncode, 0, done)
        return done.stdout.decode()

    def test_it_takes_both_keys_at_once_and_must_be_told_what_a_second_run_means(self):
        self.assert_fails(self.try_to_sign("--revoke", "cn1"), "not a controller")
        self.assert_fails(self.try_to_sign("--unused-seqs", 0), "--revoke HOST")
        self.assert_fails(self.try_to_sign("--revoke", "cn0", "--unused-seqs", 10**9 + 1), "`unused_seqs`")
        self.make_keys(self.nodes[0].folder, "node")  # A rotation was under way.
        self.assert_fails(self.try_to_sign("--revoke", "cn0"), "keys/cn0.toml has a new key")
        self.assert_fails(self.try_to_sign("--revoke", "cn0", "--successor"), "a new node key and a new signing key")

        self.make_successor()
        first = self.sign("--revoke", "cn0", "--successor")
        for words in ("version 2", "REVOKE", "withhold all its state", "use the node key", "use the signing key"):
            self.assertIn(words, first)
        self.assertEqual(self.sign("--revoke", "cn0", "--successor"), first)
        self.assert_fails(self.try_to_sign("--revoke", "cn0", "--unused-seqs", 5), "--again")
        self.assertIn("version 4", self.sign("--revoke", "cn0", "--again"))
        self.assert_fails(self.try_to_sign("--revoke", "cn0", "--again"), "revoked already")

        # The site's folder still names the revoked keys, and no later change brings them back.
        self.edit("shape =", "max_state_keys = 9\nshape =")
        self.assertNotIn("key ", self.sign())

    def test_a_stopped_cluster_needs_its_fence_which_never_falls(self):
        early, late = (f"{index}:" + "ab" * 32 for index in (5, 7))
        self.assert_fails(self.try_to_install("7"), "INDEX:DIGEST")
        self.assert_fails(run("toruscast", "init", self.inventory, "--stopped", "--revoke", "cn0"), "--fence")
        self.install_revocation(late)
        files = self.files()
        self.assertEqual(self.try_to_install(late, "--successor").returncode, 0)
        self.assert_fails(self.try_to_install(early, "--successor"), "--again")
        self.assert_fails(self.try_to_install(early, "--again"), "below an earlier one")
        self.assertEqual(self.files(), files)

    def test_a_fence_is_moved_only_if_there_is_one_and_not_below_an_earlier_one(self):
        early, late, later = (f"{index}:" + "ab" * 32 for index in (5, 7, 9))
        self.assert_fails(self.try_to_install(early, "--move"), "--move goes with")
        self.install_revocation(late)
        self.install_revocation(later, "--again")
        files = self.files()
        self.assert_fails(self.try_to_install(early, "--successor", "--move"), "below an earlier one")
        self.assertEqual(self.files(), files)

    def test_the_next_run_finishes_an_install_that_was_interrupted(self):
        obstacle = self.dir / "site/hosts/cn5/manifest"
        for index, repeats in (5, True), (7, False):
            fence = f"{index}:" + "ab" * 32
            obstacle.unlink()
            (obstacle / "in-the-way").mkdir(parents=True)
            self.make_successor()
            self.assertEqual(self.try_to_install(fence, "--successor", "--again").returncode, 1)
            shutil.rmtree(obstacle)
            done = self.try_to_install(fence, "--successor") if repeats else run("toruscast", "init", self.inventory)
            self.assertEqual((done.returncode, done.stdout), (0, b"cn[0-8]\n"), done)
            self.assertEqual(len({file.read_text() for file in self.dir.glob("site/hosts/*/manifest")}), 1)
        self.boot(self.nodes[5:6])
        self.assertEqual(manifests.manifest_version(self.nodes[5]), 5)
        self.assertEqual(self.controller_in_manifest(self.nodes[5])["fenced_after_entries"], [5, 7])


class Revocation(KeysTest):
    NODES = 27
    INVENTORY = """
cluster = "halvard"
shape = "3x3x3"
hosts = "cn[0-26]"
addresses = "127.{}.{}.[1-27]"
data_dir = "data"
allow_volatile_log = true
socket = "client.sock"
pid_file = "pid"

[log]
retain_bytes = 536870912  # far more than is written. `check` warns on a disk with less room than this

[[controller]]
host = "cn0"
topics = ["routes", "policy"]
state_topics = ["routes", "policy"]

[[controller]]
host = "cn13"
topics = ["launch"]
"""

    def setUp(self):
        super().setUp()
        self.controller, *self.rest = self.nodes
        self.acceptors = [self.nodes[n] for n in (1, 2, 3, 6, 9, 18)]
        self.boot(self.rest)
        start_rogue(self.controller)
        self.traffic = Traffic(self.nodes[13])
        self.addCleanup(self.traffic.finish)
        self.controller.wait_ready()
        self.controller.publish(b"honest", topic="routes", key="table")
        self.wait_all_have(1)

    def wait_all_have(self, seq):
        for node in self.rest:
            node.wait_delivered(0, seq)

    def attack(self, kind):
        (self.controller.folder / "plan.json").write_text(json.dumps({"acts": [{"kind": kind}]}))
        self.controller.send_signal(signal.SIGUSR1)

    def poison(self):
        """Every node delivers a message with a false state stamp, and an id that is yet to be used."""
        self.attack("poison")
        seq = 1
        while self.controller.try_command("publish", "--topic", "routes", "--timeout", "1").returncode == 0:
            seq += 1  # the rogue has not yet read its plan
        self.wait_all_have(seq + 1)
        self.assert_fails(self.nodes[26].try_command("get", "routes", "table"), "lacks part")

    def revoke(self, *options):
        self.sign_and_push(self.nodes[13], "--revoke", "cn0", "--unused-seqs", 0, *options, nodes=self.rest)
        self.assert_all_stop_at_the_fence(self.rest)

    def assert_all_stop_at_the_fence(self, nodes):
        fences = {wait_status(node, lambda status: status["kept"][0].get("fence") == stream(status)["last_entry"],
                              "its last entry is the fence")["kept"][0]["fence"] for node in nodes}
        self.assertEqual(len(fences), 1)
        return fences.pop()

    def finish_and_expect_a_clean_controller(self):
        if self.controller_in_manifest(self.nodes[13])["state"] == "revoked":
            self.make_successor()
            self.sign_and_push(self.nodes[13], nodes=self.rest)
        self.assertEqual([node for node in self.rest if node.status()["state"] == "forked"], [])
        before = [line for line in self.nodes[26].dump() if line["source"] == 0]
        self.controller.reap()
        shutil.rmtree(self.controller.folder)
        self.push(self.controller)
        self.controller.start()
        self.controller.wait_ready()

        seq = len(before)
        self.assertEqual(self.controller.publish(b"clean", "--id", "next-job", topic="routes", key="table"),
                         {"source": 0, "seq": seq + 1})
        self.assertEqual(self.controller.publish(b"deny", topic="policy")["seq"], seq + 2)
        self.assert_fails(self.controller.try_command("publish", "--topic", "routes", "--id", "after:1:job"),
                          "cannot tell whether this is a retry")

        # The new generation's state and ids outlast a restart, and a new disk takes both generations.
        for node in (self.controller, self.nodes[26]):
            node.stop()
            wipe(node)
            node.start()
            node.wait_ready()
        self.assertEqual(self.controller.publish(b"clean", "--id", "next-job", topic="routes", key="table"),
                         {"source": 0, "seq": seq + 1})
        self.assertEqual(self.controller.publish(b"more", topic="routes", key="other")["seq"], seq + 3)

        self.traffic.finish()
        wanted = [(0, line["seq"], line["sha256"]) for line in before]
        sent = {(0, seq + 1): b"clean", (0, seq + 2): b"deny", (0, seq + 3): b"more"} | self.traffic.acknowledged
        wanted += sorted((*place, hashlib.sha256(data).hexdigest()) for place, data in sent.items())
        for node in self.nodes:
            node.wait_delivered(0, seq + 3)
            node.wait_delivered(*max(sent))
            self.assertEqual(sorted((line["source"], line["seq"], line["sha256"]) for line in node.dump()
                                    if line["topic"] != "toruscast.manifest"), wanted)
            wait_status(node, lambda status: status["state"] == "ready" and links_up(status) == 6, "it is well")
            self.assertEqual(node.command("get", "routes", "table"), b"clean")
            self.assertEqual(node.command("get", "policy", "k"), b"deny")
            forged = node.try_command("get", "routes", "forged", "--json")
            self.assert_fails(forged, "has not been published since source 0 began to keep the topic")
            self.assertEqual(forged.stdout, b"")
            self.assertEqual(node.try_command("check").stdout, b"TORUSCAST OK: ready, with all 6 links up\n")
        wait_until(lambda: self.controller.try_command("check", "--torus").returncode == 0, "the torus is well")

    def test_what_it_planted_is_not_delivered_and_blocks_nothing(self):
        self.poison()
        self.attack("plant")
        for node in self.acceptors:
            wait_until(lambda: any(b"into a loop" in file.read_bytes() for file in node.data.glob("segment*")),
                       "the planted entry is on its disk")
            self.assertIn(b"generation 65535", node.try_command("check").stdout)

        self.make_successor()
        self.revoke("--successor")
        wait_status(self.controller, lambda status: links_up(status) == 0, "the attacker is locked out")
        self.finish_and_expect_a_clean_controller()

    def test_an_attacker_that_goes_on_publishing_is_stopped_at_one_entry(self):
        done = threading.Event()

        def flood():
            lines = message_line(b"x" * 2000, topic="routes", key="forged") * 200
            while not done.is_set():
                self.controller.try_command("publish", "--jsonl", input=lines)

        attacker = threading.Thread(target=flood)
        attacker.start()
        self.addCleanup(attacker.join)
        self.addCleanup(done.set)
        self.wait_all_have(200)
        self.revoke()
        done.set()
        self.controller.stop()
        attacker.join()
        self.finish_and_expect_a_clean_controller()

    def test_the_sentinels_finish_it_if_the_carrier_dies_between_its_steps(self):
        carrier, others = self.nodes[13], [node for node in self.rest if node is not self.nodes[13]]
        self.controller.publish(b"evil", topic="routes", key="table")
        change = manifests.sign(self, options=["--revoke", "cn0", "--unused-seqs", 0])
        self.spawn("config", "push", change, "--socket", carrier.socket, stderr=subprocess.DEVNULL)
        wait_until(lambda: manifests.manifest_version(self.nodes[26]) >= 2, "the first step is adopted")
        carrier.stop()
        self.assert_all_stop_at_the_fence(others)
        carrier.start()
        carrier.wait_ready()
        self.finish_and_expect_a_clean_controller()

    def test_one_that_has_jammed_its_stream_and_is_switched_off(self):
        self.poison()
        self.attack("jam")
        for node in self.acceptors:
            wait_status(node, lambda status: "topic" in stream(status)["alarm"], "it objects")
        for node in self.rest:
            self.assertNotIn("not its own", [line["topic"] for line in node.dump()])
        self.controller.stop()

        self.revoke()
        witness, highest = self.acceptors[0], self.assert_all_stop_at_the_fence(self.rest)
        witness.stop()
        for source, entry in [(0, highest), (5, NOTHING)]:
            self.assertEqual(succeed("toruscast", "last-entry", "--source", source, "--data", witness.data),
                             entry.encode() + b"\n")
        witness.start()
        self.assert_fails(witness.try_command("last-entry", "--source", 5), "no source 5")
        self.finish_and_expect_a_clean_controller()


class LostNodeKey(KeysTest):
    NODES = Revocation.NODES
    INVENTORY = Revocation.INVENTORY.replace('\ntopics = [', '\ntopics = ["launch", ', 1)

    def test_what_it_acknowledged_is_recovered_with_the_public_key_alone(self):
        controller, acceptors = self.nodes[0], [self.nodes[n] for n in (1, 2, 3, 6, 9, 18)]
        self.boot()
        for node in self.nodes:
            node.wait_ready()
        stop([node for node in self.nodes if node not in (controller, *acceptors[:4])])
        # Five nodes can acknowledge an order early, but no state.
        self.assertEqual(controller.publish(b"acknowledged", "--wait", "early", topic="launch")["seq"], 1)
        stop([controller, *acceptors[:4]])

        # The controller's machine is stolen, and a neighbour loses its disk. Three hold the entry.
        stolen = (controller.folder / "node.key").read_text()
        wipe(controller)
        wipe(acceptors[0])
        (self.dir / "site/hosts/cn0/node.key").unlink()
        self.make_keys(self.dir / "site/hosts/cn0", "node")
        for node in self.change("init", self.inventory, "--stopped"):
            self.push(node)
        for node in self.nodes[1:]:
            node.start()

        (controller.folder / "node.key").write_text(stolen)
        controller.start()
        status = wait_status(controller, lambda status: all("key" in link["problem"] for link in status["links"]),
                             "the thief is refused everywhere")
        self.assertEqual(links_up(status), 0)
        controller.stop()

        self.push(controller)
        controller.start()
        controller.wait_ready()
        self.assertEqual(controller.publish(b"next", topic="policy")["seq"], 2)
        for node in self.nodes:
            node.wait_delivered(0, 2)
            self.assertEqual([line["sha256"] for line in node.dump()],
                             [hashlib.sha256(data).hexdigest() for data in (b"acknowledged", b"next")])


class StolenNodeKey(KeysTest):
    def test_it_is_replaced_while_the_node_is_stopped(self):
        self.boot()
        self.nodes[0].wait_ready()
        self.nodes[0].publish(b"before")
        victim, neighbours = self.nodes[1], [self.nodes[n] for n in (0, 2, 4, 7)]
        for node in self.nodes:
            node.wait_delivered(0, 1)
            node.wait_ready()
        victim.stop()

        self.make_keys(victim.folder, "node")
        rest = [node for node in self.nodes if node is not victim]
        self.sign_and_push(self.nodes[0], nodes=rest)
        for node in rest:
            links = 3 if node in neighbours else 4
            wait_status(node, lambda status: links_up(status) == links and status["state"] == "ready", "it is well")
        victim.start()
        wait_status(victim, lambda status: links_up(status) == 4 and status["state"] == "ready", "it is back")
        victim.wait_delivered(0, self.nodes[0].publish(b"after")["seq"])


class AfterAnEnd(KeysTest):
    """The controller has ended epoch 1, and is revoked at that end."""

    def setUp(self):
        super().setUp()
        self.controller, self.node = self.nodes[0], self.nodes[4]
        self.boot([])
        self.receipt = self.run_until_the_end()
        self.end = succeed("toruscast", "last-entry", "--source", 0, "--data", self.node.data).decode().strip()
        wipe(self.controller)

    def start_all(self):
        for node in self.nodes:
            self.push(node)
            node.start()

    def run_until_the_end(self):
        self.start_all()
        self.controller.wait_ready()
        receipt = self.controller.command("end-epoch", "--timeout", PATIENCE_S).decode().splitlines()[-1]
        stop(self.nodes)
        return receipt

    def renumber(self, receipt):
        self.edit("shape =", "epoch = 2\nshape =")
        self.edit("topics =", receipt + "\ntopics =")
        self.change("init", self.inventory)

    def assert_goes_on_with(self, *seqs):
        self.controller.wait_ready()
        seq = self.controller.publish(b"clean")["seq"]
        self.assertIn(seq, seqs)
        self.node.stop()
        wipe(self.node)
        self.node.start()
        for node in self.nodes:
            node.wait_delivered(0, seq)

    def test_a_successor_that_could_run_in_that_epoch_needs_a_receipt_of_its_own(self):
        site, copy = self.inventory.parent, self.dir / "copy"
        self.install_revocation(self.end)
        copy_folder(site, copy)
        self.renumber(self.receipt)
        self.push(self.node)
        self.assert_fails(run("toruscastd", "--config", self.node.config), "is from before its revocation")

        copy_folder(copy, site)
        self.renumber(self.run_until_the_end())
        self.start_all()
        self.assert_goes_on_with(100_003)

    def test_a_successor_whose_keys_are_of_the_next_epoch_keeps_that_receipt(self):
        self.renumber(self.receipt)
        self.install_revocation(self.end)
        self.start_all()
        wait_until(lambda: b"from before its revocation" in self.controller.command("status"), "it says why")
        self.controller.command("force-recovery", "--accept-risk")
        self.assert_goes_on_with(*range(100_002 + (1 << 40), 1 << 44, 1 << 32))


class PastTheFence(KeysTest):
    """Node 4 has delivered seqs 2 to 4 of the attacker, and no other node has. An accomplice can bring that
    about. Here the others are put back on copies of their disks."""

    def setUp(self):
        super().setUp()
        self.edit("[[controller]]", "skip_gaps = true\n[log]\nsegment_bytes = 131072\nretain_bytes = 1048576\n[[controller]]")
        self.change("init", self.inventory)
        self.controller, self.forked = self.nodes[0], self.nodes[4]
        self.rest = [node for node in self.nodes if node is not self.forked]
        self.boot([])
        self.run_until_all_have([b"good"])
        self.fence = succeed("toruscast", "last-entry", "--source", 0, "--data", self.forked.data).decode().strip()
        for node in self.rest:
            copy_folder(node.data, node.folder / "copy")
        self.run_until_all_have([b"evil"] * 3)
        for node in self.rest:
            copy_folder(node.folder / "copy", node.data)

    def run_until_all_have(self, messages):
        for node in self.nodes:
            node.start()
        self.controller.wait_ready()
        last = [self.controller.publish(data)["seq"] for data in messages][-1]
        for node in self.nodes:
            node.wait_delivered(0, last)
        for node in self.nodes:
            node.stop(signal.SIGTERM)

    def revoke(self, without=None, leave_a_gap=True):
        self.install_revocation(self.fence, *([] if leave_a_gap else ["--unused-seqs", 0]))
        wipe(self.controller)
        for node in self.nodes:
            if node is not without:
                self.push(node)
            node.start()
        self.controller.wait_ready()

    def give_the_fence_late(self):
        self.forked.stop(signal.SIGTERM)
        self.push(self.forked)
        self.forked.start()

    def assert_wait_leaves_it_out(self):
        done = self.controller.try_command("publish", "--topic", "launch", "--wait", "all", "--timeout", "3s")
        self.assertNotEqual(done.returncode, 0, done)
        self.assertRegex(done.stdout + done.stderr, rb"[1-8] of 9")

    def test_wait_does_not_count_its_other_message_of_the_same_seq(self):
        self.revoke(without=self.forked, leave_a_gap=False)
        self.assert_wait_leaves_it_out()
        self.give_the_fence_late()
        wait_status(self.forked, lambda status: status["state"] == "forked", "it says so")
        check = self.forked.try_command("check")
        self.assertEqual((check.returncode, b"forked" in check.stdout), (2, True), check)
        self.assert_wait_leaves_it_out()

    def test_a_fence_that_is_too_low_is_reported_and_can_be_moved(self):
        others = self.rest[1:]
        self.install_revocation(NOTHING)
        self.push(others[0])
        others[0].start()
        wait_status(others[0], lambda status: status["state"] == "forked", "it says so")
        others[0].stop()

        self.assert_fails(self.try_to_install(self.fence, "--move", "--unused-seqs", 0), "--move goes with")
        self.assertEqual(self.try_to_install(self.fence, "--successor", "--move").returncode, 0)
        wipe(self.controller)
        for node in self.rest:
            self.push(node)
            node.start()
        self.controller.wait_ready()
        self.assertEqual(self.controller.publish(b"clean")["seq"], 100_002)
        for node in others:
            node.wait_delivered(0, 100_002)

    def test_it_stays_forked_when_retention_has_passed_it(self):
        self.revoke()
        for _ in range(60):
            seq = self.controller.publish(os.urandom(60_000))["seq"]
            for node in self.rest:
                node.wait_delivered(0, seq)
        # It would skip after a second or less.
        wait_status(self.forked, lambda status: status["state"] != "forked" or (stream(status)["waiting_for"] or {}).get("age_ms", 0) > 3000,
                    "it has waited for long")
        self.assertEqual((self.forked.status()["state"], self.forked.delivered(0)), ("forked", 4))

    def test_a_second_revocation_at_the_same_entry_leaves_out_the_first_successors_seqs_too(self):
        self.install_revocation(self.fence)
        self.install_revocation(self.fence, "--again")
        wipe(self.controller)
        for node in self.nodes:
            self.push(node)
            node.start()
        self.controller.wait_ready()
        self.assertEqual(self.controller.publish(b"clean")["seq"], 200_002)

    def test_the_clean_controller_leaves_those_seqs_unused(self):
        self.revoke()
        self.assertEqual(self.controller.publish(b"clean", "--id", "a")["seq"], 100_002)

        # The stream goes on from there, also on empty disks.
        for node in (self.controller, self.nodes[8]):
            node.stop()
            wipe(node)
            node.start()
            node.wait_ready()
        self.assertEqual(self.controller.publish(b"clean", "--id", "a")["seq"], 100_002)
        self.assertEqual(self.controller.publish(b"more")["seq"], 100_003)
        for node in self.rest:
            node.wait_delivered(0, 100_003)
            lines = json_lines(node.command("subscribe", "--from-start", "--count", 3, "--jsonl"))
            self.assertEqual([(line["seq"], line.get("gap", 0)) for line in lines if "topic" in line],
                             [(1, 0), (100_002, 100_000), (100_003, 0)])
            self.assertEqual(stream(node.status())["alarm"], "")


if __name__ == "__main__":
    unittest.main()
