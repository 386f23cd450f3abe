"""A command in the site's folder does all that it was asked, and an old folder takes nothing from the cluster."""

import shutil
import signal
import unittest

import manifests
from faults import copy_folder, start, stop, wipe
from harness import run, succeed, wait_until
from manifests import controller_setting, edit_inventory, setting
from rekeying import KeysTest
from test_site import INVENTORY


class FolderTest(KeysTest):
    INVENTORY = INVENTORY + 'state_topics = ["policy"]\n[[controller]]\nhost = "cn4"\ntopics = ["jobs"]\n'

    def setUp(self):
        super().setUp()
        self.site, self.rest, self.reader = self.dir / "site", self.nodes[1:], self.nodes[8]
        copy_folder(self.site, self.dir / "backup")

    def restore_folder(self):
        copy_folder(self.dir / "backup", self.site)

    def boot_until_ready(self):
        self.boot()
        for node in self.nodes:
            node.wait_ready()

    def forge(self):
        """Returns the fence for the controller that has done it."""
        self.boot_until_ready()
        self.nodes[0].publish(b"forged", "--wait", "all", topic="policy")
        self.nodes[0].stop()
        return self.reader.command("last-entry", "--source", 0).decode().strip()

    def assert_withheld(self):
        self.assert_fails(self.reader.try_command("get", "policy", "k"), "source 0 was revoked")

    def save(self, *where):
        (self.dir / "saved").unlink(missing_ok=True)
        succeed("toruscast", "config", "show", "--save", self.dir / "saved", *where)
        return self.dir / "saved"


class RevokedInAStop(FolderTest):
    def setUp(self):
        super().setUp()
        self.assertEqual(self.try_to_install(self.forge()).returncode, 0)
        self.restart_with_new_files(self.rest)
        self.restore_folder()

    def test_no_daemon_starts_on_a_rival_version_and_the_folder_can_be_mended(self):
        stop(self.rest, signal.SIGTERM)
        succeed("toruscast", "init", edit_inventory(self.site, setting(max_state_keys=8192)), "--stopped")
        for node in self.rest:
            self.push(node)
            self.assert_fails(run("toruscastd", "--config", node.config), "would replace version 2")
        saved = self.save("--config", self.reader.config)
        install = "toruscast", "init", self.inventory, "--stopped", "--base", saved
        (self.site / "manifests/installed").unlink()
        shutil.copy(saved, self.site / "manifests/installed")
        succeed(*install)
        for node in self.rest:
            self.push(node)
        start(self.rest)
        self.reader.wait_ready()
        self.assertEqual(manifests.manifest_version(self.reader), 4)
        self.assert_withheld()

    def test_a_file_from_before_the_revocation_does_not_undo_it(self):
        self.restart_with_new_files(self.rest)
        self.assert_withheld()

    def test_the_old_folder_signs_on_a_saved_history_but_installs_no_fence_on_one_nodes_word(self):
        saved = self.save("--socket", self.reader.socket)
        manifests.push(self.nodes[4], manifests.sign(self, setting(max_state_keys=8192), options=["--base", saved]))
        self.assertEqual(manifests.manifest_version(self.nodes[4]), 4)
        self.assert_fails(run("toruscast", "init", self.inventory, "--stopped", "--base", saved),
                          "copy one to manifests/installed")


class OneHolder(FolderTest):
    def test_revoking_the_successor_takes_again(self):
        revoke = "--revoke", "cn0", "--successor"
        self.make_successor()
        for _ in range(2):
            self.assertIn(b"version 2 of", self.try_to_sign(*revoke).stdout)
        self.assert_fails(self.try_to_sign("--revoke", "cn0"), "--again")
        self.make_successor()
        self.assert_fails(self.try_to_sign(*revoke), "--again")
        self.assertIn(b"REVOKE", self.try_to_sign(*revoke, "--again").stdout)

    def test_init_passes_over_no_revocation(self):
        first, second = "1:" + "ab" * 32, "2:" + "cd" * 32
        self.assertEqual(self.try_to_install(first).returncode, 0)
        move = "--revoke", "cn0", "--fence", second, "--move"
        self.assert_fails(run("toruscast", "init", self.inventory, *move), "--stopped")
        (self.dir / "elsewhere").mkdir()
        self.inventory = shutil.copy(self.inventory, self.dir / "elsewhere")
        self.assert_fails(self.try_to_install(first), "no manifest to change")

    def test_an_old_folder_hands_out_no_secret_that_its_host_has_replaced(self):
        self.boot_until_ready()
        host = self.nodes[0]
        self.make_keys(host.folder, "node", "signing")
        secrets = {file: file.read_text() for file in host.folder.glob("*.key")}
        self.sign_and_push(self.nodes[4])
        saved = self.save("--socket", self.reader.socket)
        for command in (["init", self.inventory, "--stopped"],
                        ["config", "sign", self.inventory, "--out", self.dir / "change"]):
            self.restore_folder()
            edit_inventory(self.site, setting(max_state_keys=8192))
            succeed("toruscast", *command, "--base", saved)
            self.push(host)
            self.assertEqual({file: file.read_text() for file in secrets}, secrets)

    def test_no_daemon_starts_on_another_first_version_once_that_has_been_changed(self):
        self.forge()
        self.sign_and_push(self.nodes[4], "--revoke", "cn0", nodes=self.rest)
        stop(self.rest, signal.SIGTERM)
        manifests.refound(self, setting(max_state_keys=8192))
        self.assert_fails(run("toruscastd", "--config", self.reader.config), "would replace version 1")
        manifests.give_manifest(self.reader, self.save("--config", self.reader.config).read_text())
        self.reader.start()
        self.assertEqual(manifests.manifest_version(self.reader), 3)

    def test_a_wiped_node_tries_each_of_its_keys(self):
        self.boot_until_ready()
        file = self.reader.folder / "node.key"
        self.make_keys(self.reader.folder, "node")
        succeed("toruscast", "key", "make", "node", file)
        self.sign_and_push(self.nodes[4])
        self.reader.stop()
        file.write_text("".join(file.read_text().splitlines(keepends=True)[1:]))
        wipe(self.reader)
        self.reader.start()
        self.reader.wait_ready()


class WaitingFence(FolderTest):
    INVENTORY = FolderTest.INVENTORY.replace("3x3", "3x3x3").replace("0-8", "0-26").replace("1-9", "1-27")
    NODES = 27

    def test_it_can_be_set_in_a_stop(self):
        fence = self.forge()
        away = [self.nodes[n] for n in (2, 6, 9)]
        stop(away)
        change = manifests.sign(self, options=["--revoke", "cn0"])
        push = "toruscast", "config", "push", change, "--timeout", 1, "--socket", self.nodes[4].socket
        wait_until(lambda: run(*push).returncode and manifests.manifest_version(self.nodes[4]) == 2, "it is revoked")
        saved = self.save("--socket", self.nodes[4].socket)
        stop([node for node in self.rest if node not in away])
        self.assert_fails(run("toruscast", "init", self.inventory, "--stopped", "--base", saved), "with --fence")
        self.install_revocation(fence, "--base", saved)
        wipe(self.nodes[0])
        for node in self.nodes:
            self.push(node)
        start([*self.rest, self.nodes[0]])
        self.nodes[0].wait_ready()
        self.nodes[0].publish(b"clean", "--wait", "all")


class TwoHolders(FolderTest):
    def setUp(self):
        super().setUp()
        self.holders = [self.dir / "first.key", self.dir / "second.key"]
        keys = [succeed("toruscast", "key", "make", "site", file).decode().strip() for file in self.holders]
        for made in ("hosts", "keys", "manifests"):
            shutil.rmtree(self.site / made)
        succeed("toruscast", "init", edit_inventory(self.site, setting(site_keys=keys, signatures_needed=2)))

    def sign(self, *options):
        done = self.try_to_sign("--key", self.holders[0], *options)
        self.assertEqual(done.returncode, 0, done)

    def cosign(self, file):
        succeed("toruscast", "config", "cosign", file, "--key", self.holders[1])

    def test_a_signed_revocation_is_installed_or_refused_and_never_discarded(self):
        fence = self.forge()
        self.sign("--stopped", "--revoke", "cn0")
        self.cosign(self.dir / "change")
        install, before = ("toruscast", "init", self.inventory, "--signed", self.dir / "change"), self.files()
        self.assert_fails(run(*install), "--revoke")
        self.assertEqual(self.files(), before)
        for _ in range(2):
            succeed(*install, "--revoke", "cn0", "--fence", fence)
        self.restart_with_new_files(self.rest)
        self.assert_withheld()

    def test_the_folders_copy_of_a_draft_can_be_cosigned_and_pushed(self):
        self.boot_until_ready()
        for weight in (2, 3):
            edit_inventory(self.site, controller_setting("cn0", weight=weight))
            self.sign()
        for version in (2, 3):
            self.cosign(self.site / f"manifests/{version}.change")
            manifests.push(self.nodes[0], self.site / f"manifests/{version}.change")
        self.assertEqual(manifests.manifest_version(self.nodes[0]), 3)


if __name__ == "__main__":
    unittest.main()
