"""The runbook's procedure for a compromised controller, while another controller's traffic flows."""

import collections
import hashlib
import json
import os
import shutil
import signal
import tomllib
import unittest

from faults import copy_folder, links_up, read_config, start_rogue, stop, stream, wait_status, wipe
from harness import PATIENCE_S, json_lines, run, succeed, wait_until
from test_site import SiteTest, Traffic

NOTHING = "0:" + "00" * 32
NO_GAP = 'host = "cn0"\nunused_seqs_after_fence = 0'


class Command(SiteTest):
    def keys(self):
        """The controller's signing keys and node keys, as its neighbour on +x is told them."""
        self.push(self.nodes[1])
        config = read_config(self.nodes[1])
        return config["controller"][0]["keys"], config["neighbour"][1]["public_keys"]

    def fence(self, *arguments):
        return run("toruscast", "key", "fence", self.inventory, *arguments)

    def test_it_replaces_both_keys_at_once_and_must_be_told_what_a_second_run_means(self):
        early, late, later = (f"{index}:" + "ab" * 32 for index in (5, 7, 9))
        self.assert_fails(self.fence("cn0", "7"), "INDEX:DIGEST")
        self.assert_fails(self.fence("cn1", early), "not a controller")
        self.assert_fails(self.fence("cn0", early, "--move"), "no fence to move")
        self.edit('host = "cn0"', NO_GAP)
        self.assert_fails(self.fence("cn0", early), "remove `unused_seqs_after_fence`")
        self.edit(NO_GAP, 'host = "cn0"')

        self.key("add", "cn0")  # a rotation that was under way is given up
        _, old_node_keys = self.keys()
        self.assertEqual(self.key("fence", "cn0", early), self.nodes)
        signing, node_keys = self.keys()
        self.assertEqual([key.get("starts_after") for key in signing], [None, early])
        self.assertEqual([key in old_node_keys for key in node_keys], [False])
        self.assert_fails(run("toruscast", "key", "switch", self.inventory, "cn0"), "`add` one first")

        self.assert_fails(self.fence("cn0", late), "--move")
        self.assertIn(b"roll cn[1-3,6] first", self.fence("cn0", late, "--move").stderr)
        self.assertEqual(self.keys(), ([signing[0], signing[1] | {"starts_after": late}], node_keys))

        self.assert_fails(self.fence("cn0", early, "--again"), "earlier fence")
        self.key("fence", "cn0", later, "--again")
        self.assert_fails(self.fence("cn0", early, "--move"), "earlier fence")
        self.key("add", "cn0", "--signing")  # ordinary rotations still work
        self.assertEqual([key.get("starts_after") for key in self.keys()[0]], [None, late, later, None])


class Revocation(SiteTest):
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
        for node in self.nodes:
            self.push(node)
            succeed("toruscast", "first-boot", "--config", node.config)
            start_rogue(node) if node is self.controller else node.start()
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

    def highest_entry(self):
        """The highest that more than two nodes name, so that no liar chooses it."""
        counts = collections.Counter(node.command("last-entry", "--source", 0).decode().strip()
                                     for node in self.rest)
        return max((entry for entry, count in counts.items() if count > 2),
                   key=lambda entry: int(entry.split(":")[0]))

    def roll(self, nodes):
        for node in nodes:
            self.push(node)
            node.stop(signal.SIGTERM)
            node.start()
            links = 5 if node in self.acceptors else 6
            wait_status(node, lambda status: links_up(status) == links, "it is linked")
            node.wait_delivered(*self.traffic.flows())

    def finish_and_expect_a_clean_controller(self):
        self.roll(node for node in self.rest if node not in self.acceptors)
        self.assertEqual([node for node in self.rest if node.status()["state"] == "forked"], [])
        before = [line for line in self.nodes[26].dump() if line["source"] == 0]
        self.edit('host = "cn0"', NO_GAP)  # as the runbook allows, since every node has answered
        self.change("init", self.inventory)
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
            self.assertEqual(sorted((line["source"], line["seq"], line["sha256"]) for line in node.dump()), wanted)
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

        # The attacker's machine stays on, and loses each link as that neighbour is rolled.
        self.assertEqual(self.key("fence", "cn0", self.highest_entry()), self.nodes)
        self.roll(self.acceptors)
        wait_status(self.controller, lambda status: links_up(status) == 0, "the attacker is locked out")
        self.finish_and_expect_a_clean_controller()

    def test_a_fence_that_is_too_low_is_reported_and_can_be_moved(self):
        too_low = self.highest_entry()
        self.poison()
        self.attack("jam")
        for node in self.acceptors:
            wait_status(node, lambda status: "topic" in stream(status)["alarm"], "it objects")
        for node in self.rest:
            self.assertNotIn("not its own", [line["topic"] for line in node.dump()])
        self.controller.stop()

        self.key("fence", "cn0", too_low)
        witness = self.acceptors[0]
        self.roll([witness])
        check = witness.try_command("check")
        self.assertEqual((check.returncode, b"forked" in check.stdout), (2, True), check)

        highest = self.highest_entry()
        witness.stop()
        for source, entry in [(0, highest), (5, NOTHING)]:
            self.assertEqual(succeed("toruscast", "last-entry", "--source", source, "--data", witness.data),
                             entry.encode() + b"\n")
        witness.start()
        self.assert_fails(witness.try_command("last-entry", "--source", 5), "no source 5")

        self.key("fence", "cn0", highest, "--move")
        self.roll(self.acceptors)
        self.finish_and_expect_a_clean_controller()


class LostNodeKey(SiteTest):
    NODES = Revocation.NODES
    INVENTORY = Revocation.INVENTORY.replace('\ntopics = [', '\ntopics = ["launch", ', 1)

    def test_what_it_acknowledged_is_recovered_with_the_public_key_alone(self):
        controller, acceptors = self.nodes[0], [self.nodes[n] for n in (1, 2, 3, 6, 9, 18)]
        for node in self.nodes:
            self.push(node)
            succeed("toruscast", "first-boot", "--config", node.config)
            node.start()
        for node in self.nodes:
            node.wait_ready()
        stop([node for node in self.nodes if node not in (controller, *acceptors[:4])])
        # Five nodes can acknowledge an order, but no state.
        self.assertEqual(controller.publish(b"acknowledged", topic="launch")["seq"], 1)
        stop([controller, *acceptors[:4]])

        # The controller's machine is stolen, and a neighbour loses its disk. Three hold the entry.
        stolen = (controller.folder / "node.key").read_text()
        wipe(controller)
        wipe(acceptors[0])
        for step in ("add", "switch", "revoke"):
            self.key(step, "cn0")
        for node in self.nodes:
            self.push(node)
            node.start()
        wait_status(acceptors[5], lambda status: "former_node_keys" in status["reason"], "it names the way out")

        former = tomllib.loads((self.dir / "site/keys/cn0.toml").read_text())["former_node"]
        self.edit('host = "cn0"', f'host = "cn0"\nformer_node_keys = {json.dumps(former)}')
        self.assertEqual(self.change("init", self.inventory), [controller, *acceptors])
        controller.stop(signal.SIGTERM)
        for node in acceptors:
            node.stop(signal.SIGTERM)
            self.push(node)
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


class StolenNodeKey(SiteTest):
    def test_the_roll_beside_the_stopped_node_comes_to_an_end(self):
        for node in self.nodes:
            self.push(node)
            succeed("toruscast", "first-boot", "--config", node.config)
            node.start()
        self.nodes[0].wait_ready()
        self.nodes[0].publish(b"before")
        victim, neighbours = self.nodes[1], [self.nodes[n] for n in (0, 2, 4, 7)]
        for node in self.nodes:
            node.wait_delivered(0, 1)
            node.wait_ready()
        victim.stop()

        named = {node for step in ("add", "switch", "revoke", "finish") for node in self.key(step, "cn1")}
        for node in (node for node in self.nodes if node in named - {victim}):
            self.push(node)
            node.stop(signal.SIGTERM)
            node.start()
            links = 3 if node in neighbours else 4
            wait_status(node, lambda status: links_up(status) == links and status["state"] == "ready", "it is back")
        self.push(victim)
        victim.start()
        wait_status(victim, lambda status: links_up(status) == 4 and status["state"] == "ready", "it is back")
        victim.wait_delivered(0, self.nodes[0].publish(b"after")["seq"])


class AfterAnEnd(SiteTest):
    """The controller has ended epoch 1, and is revoked at that end."""

    def setUp(self):
        super().setUp()
        self.controller, self.node = self.nodes[0], self.nodes[4]
        for node in self.nodes:
            self.push(node)
            succeed("toruscast", "first-boot", "--config", node.config)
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

    def assert_goes_on_with(self, seq):
        self.controller.wait_ready()
        self.assertEqual(self.controller.publish(b"clean")["seq"], seq)
        self.node.stop()
        wipe(self.node)
        self.node.start()
        for node in self.nodes:
            node.wait_delivered(0, seq)

    def test_a_successor_that_could_run_in_that_epoch_needs_a_receipt_of_its_own(self):
        site, copy = self.inventory.parent, self.dir / "copy"
        self.key("fence", "cn0", self.end)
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
        self.key("fence", "cn0", self.end)
        self.start_all()
        wait_until(lambda: b"from before its revocation" in self.controller.command("status"), "it says why")
        self.controller.command("force-recovery", "--accept-risk")
        self.assert_goes_on_with(100_002)


class PastTheFence(SiteTest):
    """Node 4 has delivered seqs 2 to 4 of the attacker, and no other node has. An accomplice can bring that
    about. Here the others are put back on copies of their disks."""

    def setUp(self):
        super().setUp()
        self.edit("[[controller]]", "skip_gaps = true\n[log]\nsegment_bytes = 131072\nretain_bytes = 1048576\n[[controller]]")
        self.change("init", self.inventory)
        self.controller, self.forked = self.nodes[0], self.nodes[4]
        self.rest = [node for node in self.nodes if node is not self.forked]
        for node in self.nodes:
            self.push(node)
            succeed("toruscast", "first-boot", "--config", node.config)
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
        self.key("fence", "cn0", self.fence)
        if not leave_a_gap:
            self.edit('host = "cn0"', NO_GAP)
            self.change("init", self.inventory)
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
        self.assert_wait_leaves_it_out()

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
        self.key("fence", "cn0", self.fence)
        self.key("fence", "cn0", self.fence, "--again")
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
