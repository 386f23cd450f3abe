"""One signed change replaces a node key, a signing key or the site keys, under traffic and with no restart."""

import hashlib
import shutil
import signal
import unittest

import manifests
from faults import copy_folder, links_up, start, start_rogue, stop, stream, wait_status, wipe
from harness import run, succeed, wait_until
from rekeying import KeysTest
from test_quorum import states
from test_site import INVENTORY, Traffic


def tag(node):
    return max(node.data.glob("segment*")).read_bytes()[121:125]


def objects_to_a_signature(status):
    return "signature" in stream(status)["alarm"]


class Rotating(KeysTest):
    def setUp(self):
        super().setUp()
        self.boot()
        self.controller = self.nodes[0]
        self.traffic = Traffic(self.controller)
        self.addCleanup(self.traffic.finish)
        self.traffic.flows()

    def wait_well(self, nodes):
        for node in nodes:
            node.wait_delivered(*self.traffic.flows())
            wait_status(node, lambda status: status["state"] == "ready" and links_up(status) == 4 and
                        set(states(status).values()) == {"working"}, "it is well")

    def reimage(self, node):
        node.stop()
        wipe(node)
        node.start()
        self.wait_well([node])

    def assert_nothing_lost(self):
        self.wait_well(self.nodes)
        self.traffic.finish()
        wanted = sorted((seq, hashlib.sha256(data).hexdigest()) for (_, seq), data in self.traffic.acknowledged.items())
        for node in self.nodes:
            node.wait_delivered(0, wanted[-1][0])
            logged = [(line["seq"], line["sha256"]) for line in node.dump() if line["topic"] == "launch"]
            self.assertEqual(logged, wanted, node.folder)
            status = node.status()
            self.assertEqual((stream(status)["alarm"], status["manifest"]["problem"]), ("", ""))
            self.assertEqual([link["bad_frames"] for link in status["links"]], [0] * 4, node.folder)


class NodeKey(Rotating):
    def test_a_thief_of_the_old_key_is_locked_out_and_the_log_has_the_new_keys_tag(self):
        node = self.nodes[1]
        old_key = (node.folder / "node.key").read_text()
        old_tag = tag(node)
        self.make_keys(node.folder, "node")
        self.sign_and_push(self.controller)
        wait_until(lambda: tag(node) != old_tag, "it has begun a segment under the new key")
        self.wait_well(self.nodes)

        node.stop()
        both = (node.folder / "node.key").read_text()
        (node.folder / "node.key").write_text(old_key)
        node.start()
        status = wait_status(node, lambda status: all("key" in link["problem"] for link in status["links"]),
                             "the old key is refused everywhere")
        self.assertEqual(links_up(status), 0)
        self.assertIn(b"lacks the secret", node.command("status"))

        (node.folder / "node.key").write_text(both)  # It finds the key without a restart.
        self.wait_well([node])
        self.reimage(node)
        self.reimage(self.controller)
        self.assert_nothing_lost()

    def test_a_host_that_is_restored_to_the_middle_of_a_replacement_leaves_the_old_tag(self):
        """A note counts only in a segment with the present tag, which the log's own tests show."""
        node, backup = self.nodes[1], self.dir / "backup"
        self.make_keys(node.folder, "node")
        node.stop(signal.SIGTERM)
        old_tag = tag(node)
        shutil.copytree(node.folder, backup, ignore=shutil.ignore_patterns("*.sock"))
        node.start()
        self.sign_and_push(self.controller)

        node.stop()
        copy_folder(backup, node.folder)
        self.assertEqual(tag(node), old_tag)
        node.start()
        self.wait_well([node])
        self.assertNotEqual(tag(node), old_tag)
        self.assert_nothing_lost()

    def test_a_sentinels_word_counts_under_its_new_key_alone(self):
        sentinel, rest = self.nodes[4], self.nodes[:4] + self.nodes[5:]
        self.wait_well(self.nodes)
        self.make_keys(self.dir / "site/hosts/cn4", "node")
        self.sign_and_push(self.controller, nodes=rest)
        for node in rest:
            wait_status(node, lambda status: states(status)[4] == "unheard", "the old key is not heard")

        self.push(sentinel)
        self.wait_well(self.nodes)
        # The six that are left are just a quorum, so nothing settles without the new key.
        stop([self.nodes[n] for n in (2, 5, 8)])
        self.assertEqual(self.controller.status()["quorum"]["needed"], 6)
        self.controller.publish(b"value", "--wait", "settled", topic="policy")

    def test_all_keys_at_once_and_a_node_that_comes_back_with_the_old_manifest(self):
        away = self.nodes[8]
        away.stop(signal.SIGTERM)
        for _ in range(2):
            for node in self.nodes:
                self.make_keys(node.folder, *["node", "signing"][:2 if node is self.controller else 1])
            self.sign_and_push(self.controller, nodes=self.nodes[:8])
        for node in self.nodes:  # The old secrets are of no more use.
            file = node.folder / "node.key"
            file.write_text(file.read_text().splitlines()[-1])
        away.start()
        self.wait_well(self.nodes)
        self.reimage(self.controller)

        def takes_macs():
            before = stream(away.status())["signature_checks"]
            for _ in range(3):
                away.wait_delivered(*self.traffic.flows())
            return stream(away.status())["signature_checks"] == before

        wait_until(takes_macs, "the controller's MACs are good again")
        self.assert_nothing_lost()


class SigningKey(Rotating):
    ALGORITHMS = ["ed25519", "rsa"]

    def test_the_old_key_vouches_for_what_it_signed_and_for_nothing_more(self):
        signing_key, backup = self.controller.folder / "signing.key", self.dir / "backup"
        old_key = signing_key.read_text()
        self.controller.stop(signal.SIGTERM)
        copy_folder(self.controller.data, backup)
        self.controller.start()
        self.traffic.flows()

        self.make_keys(self.controller.folder, "signing", options=["--algorithm", self.ALGORITHMS[1]])
        both = signing_key.read_text()
        self.assertEqual([key.split(":")[0] for key in both.split()], self.ALGORITHMS)
        self.sign_and_push(self.controller)
        self.reimage(self.nodes[8])  # It needs the old key's messages too.

        # The host comes back as it was before, with the old key and the old manifest.
        self.controller.stop()
        copy_folder(backup, self.controller.data)
        signing_key.write_text(old_key)
        self.controller.start()
        status = wait_status(self.controller, lambda status: "lacks the signing key" in status["manifest"]["problem"],
                             "it says what it lacks")
        self.assertEqual(status["state"], "recovering")
        wait_until(lambda: b"says what it waits for" in self.controller.try_command("check", "--torus").stdout,
                   "the advice is not to force it")
        signing_key.write_text(both)
        self.assert_nothing_lost()

    def steal_and_replace_the_key(self):
        stolen = {"0": str(shutil.copy(self.controller.folder / "signing.key", self.dir / "old.key"))}
        self.make_keys(self.controller.folder, "signing", options=["--algorithm", self.ALGORITHMS[1]])
        self.sign_and_push(self.controller)
        self.assert_nothing_lost()
        return stolen

    def test_the_acceptors_object_to_an_entry_under_the_old_key(self):
        stolen = self.steal_and_replace_the_key()
        self.controller.stop()
        before = stream(self.nodes[8].status())["last_entry"]
        start_rogue(self.controller, {"kind": "missign", "stolen_keys": stolen})
        for n in (1, 2, 3, 6):
            wait_status(self.nodes[n], objects_to_a_signature, "it objects")
        for node in self.nodes[1:]:
            self.assertEqual(stream(node.status())["last_entry"], before)
        for n in (4, 5, 7, 8):
            self.assertEqual(stream(self.nodes[n].status())["alarm"], "")

    def test_a_node_objects_to_an_entry_under_the_old_key_that_all_its_trees_carry(self):
        stolen = self.steal_and_replace_the_key()
        victim = self.nodes[4]
        for n in (1, 3, 5, 7):
            self.nodes[n].stop()
            start_rogue(self.nodes[n], {"kind": "lie", "stolen_keys": stolen})
        for _ in range(2):  # The liars spoil only the shards of every fourth entry, and forge the others whole.
            self.controller.publish(b"order", "--wait", "early", topic="launch")
        wait_status(victim, objects_to_a_signature, "it objects")
        logged, sent = ([line["sha256"] for line in node.dump()] for node in (victim, self.controller))
        self.assertIn(logged, (sent[:-2], sent[:-1]))


class FromRsa(SigningKey):
    INVENTORY = 'signing_algorithm = "rsa"' + INVENTORY
    ALGORITHMS = ["rsa", "ed25519"]


class SiteKeys(Rotating):
    def test_the_old_ones_can_sign_nothing_afterwards(self):
        [old] = (self.dir / "site/site-keys").glob("*.key")
        new = [self.dir / "alice.key", self.dir / "bob.key"]
        public = [succeed("toruscast", "key", "make", "site", file).decode().strip() for file in new]
        manifests.edit_inventory(self.inventory.parent, manifests.setting(site_keys=public, signatures_needed=2))
        self.sign_and_push(self.controller, "--key", old, "--key", new[0], "--key", new[1])

        manifests.edit_inventory(self.inventory.parent, manifests.setting(max_state_keys=99))
        self.assertEqual(self.try_to_sign("--key", old, "--key", new[0]).returncode, 0)
        self.assert_fails(run("toruscast", "config", "push", self.dir / "change", "--socket", self.controller.socket),
                          "too few signatures")
        self.sign_and_push(self.controller, "--key", new[0], "--key", new[1])
        stop(self.nodes[1:], signal.SIGTERM)
        wipe(self.nodes[8])  # Its file has only the old site key.
        start(self.nodes[1:])
        self.assert_nothing_lost()
        self.assertEqual(manifests.manifest_version(self.nodes[8]), 3)


if __name__ == "__main__":
    unittest.main()
