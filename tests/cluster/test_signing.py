"""`config sign`, `config cosign` and `key make`, as docs/guide/install.md and docs/guide/signing.md have them."""

import os
import shutil
import subprocess
import unittest

from faults import start, stop
from harness import BIN, run, succeed
from manifests import (change_manifest, controller_setting, edit_inventory, manifest_version, push, setting, sign,
                       without_controller)
from test_site import SiteTest, receipt_line


def topics(*more):
    return controller_setting("cn0", topics=["launch", "policy", *more])


class SigningTest(SiteTest):
    def setUp(self):
        super().setUp()
        self.site, self.out = self.inventory.parent, self.dir / "out.change"

    def try_sign(self, *edits, options=(), site=None):
        inventory = edit_inventory(site or self.site, *edits)
        return run("toruscast", "config", "sign", inventory, "--out", self.out, *options)

    def shown(self, *edits, **named):
        """What it says that the change does."""
        done = self.try_sign(*edits, **named)
        self.assertEqual(done.returncode, 0, done)
        return [line.strip() for line in done.stdout.decode().splitlines() if line.startswith(("version", " "))]

    def start_over(self):
        for folder in ("hosts", "keys", "manifests", "site-keys"):
            shutil.rmtree(self.site / folder)

    def bring_up(self):
        for node in self.nodes:
            self.push(node)
            succeed("toruscast", "first-boot", "--config", node.config)
        start(self.nodes)
        for node in self.nodes:
            node.wait_ready()

    def try_push(self, change):
        return run("toruscast", "config", "push", change, "--socket", self.nodes[0].socket)

    def two_of_three(self):
        keys = [self.dir / f"{holder}/site.key" for holder in "abc"]
        public = [succeed("toruscast", "key", "make", "site", key).decode().strip() for key in keys]
        return keys, setting(site_keys=public, signatures_needed=2)


class Offline(SigningTest):
    def test_it_shows_each_difference_and_a_dry_run_writes_nothing(self):
        edit_inventory(self.site, setting(max_state_keys=9), controller_setting("cn0", topics=["launch", "kö\x1b[2J"]))
        before = self.files()
        lines = self.shown(options=["--dry-run"])
        self.assertEqual((self.files(), self.out.exists()), (before, False))
        self.assertEqual(self.shown(), lines)
        ends = ["version 2 of halvard:", "max_state_keys from 4096 to 9", r"add the topic kö\x1b[2J", "topic policy"]
        for line, end in zip(lines, ends, strict=True):
            self.assertTrue(line.endswith(end), line)
        self.assertEqual(lines[-1], "source 0 on cn0: retire the topic policy")

    def test_a_secret_in_the_place_of_a_public_key_is_refused_and_not_shown(self):
        def make(use):
            public = succeed("toruscast", "key", "make", use, self.dir / f"{use}.key").decode().strip()
            return public, (self.dir / f"{use}.key").read_text().strip()

        def approved_by(key):
            return setting(approval=[{"topic": "policy", "approvers": [key], "needed": 1}])

        def assert_refused(where):
            for done in (self.try_sign(), run("toruscast", "init", self.inventory)):
                self.assert_fails(done, f"{where} is not a public key")
                self.assertNotIn(b"ed25519:", done.stdout + done.stderr)

        edit_inventory(self.site, controller_setting("cn0", state_topics=["policy"]))
        for use, where, edit in (("approver", "`approvers` of policy", approved_by),
                                 ("site", "key 1 of `site_keys`", lambda key: setting(site_keys=[key]))):
            public, secret = make(use)
            edit_inventory(self.site, edit(secret))
            assert_refused(where)
            edit_inventory(self.site, edit(public))
        for use in ("node", "signing"):
            record = self.site / "keys/cn0.toml"
            before = record.read_text()
            record.write_text(f'{use} = "{make(use)[1]}"\n')
            assert_refused(f"`{use}` in keys/cn0.toml")
            record.write_text(before)
        self.start_over()
        edit_inventory(self.site, setting(site_keys=[(self.dir / "site.key").read_text().strip()]))
        self.assert_fails(run("toruscast", "init", self.inventory), "is not a public key")

    def test_it_says_when_the_other_keepers_of_an_approved_topic_must_publish_again(self):
        def warns(*edits):
            return any("WITHHOLD the other keepers' values" in line for line in self.shown(*edits))

        key = succeed("toruscast", "key", "make", "approver", self.dir / "approver.key").decode().strip()
        second = controller_setting("cn4", topics=["jobs", "policy"], state_topics=["policy"])
        self.assertFalse(warns(controller_setting("cn0", state_topics=["policy"]), second,
                               setting(approval=[{"topic": "policy", "approvers": [key], "needed": 1}])))
        self.assertTrue(warns(controller_setting("cn4", topics=["jobs"], state_topics=[])))
        self.assertFalse(warns(second))
        self.assertFalse(warns(without_controller("cn4")))
        self.assertTrue(warns(controller_setting("cn4", topics=["jobs"])))

    def test_it_changes_no_file_of_a_host_and_neither_does_init_afterwards(self):
        before = {file: text for file, text in self.files().items() if "hosts" in file.parts}
        sign(self, topics("jobs"))
        self.assertEqual(self.change("init", self.inventory), [])
        self.assertLessEqual(before.items(), self.files().items())

    def test_a_repeat_gives_the_same_change_also_if_it_has_made_a_key(self):
        self.assert_fails(self.try_sign(), "nothing to sign")
        done = self.try_sign(controller_setting("cn4", topics=["jobs"]))
        self.assertIn(b"give cn4 its new key first", done.stderr)
        self.assertEqual(sign(self).read_text(), self.out.read_text())
        (self.site / "manifests/2.change").unlink()  # as if it had died just after it signed
        self.assertEqual(sign(self).read_text(), self.out.read_text())
        self.assertEqual((self.site / "hosts/cn4/signing.key").stat().st_mode & 0o777, 0o600)

    def test_a_new_secret_is_synced_before_any_file_names_its_public_key(self):
        snapshots = self.dir / "snapshots"
        snapshots.mkdir()
        inventory = edit_inventory(self.site, controller_setting("cn4", topics=["jobs"]))
        subprocess.run([BIN / "toruscast", "config", "sign", inventory, "--out", self.out], capture_output=True,
                       env=os.environ | {"LD_PRELOAD": BIN / "libsync_snapshots.so", "SYNC_SNAPSHOTS": snapshots})
        first = min(snapshots.iterdir())
        self.assertTrue((first / "hosts/cn4/signing.key").exists())
        self.assertNotIn("signing", (first / "keys/cn4.toml").read_text())
        self.assertFalse((first / "manifests/2.change").exists())

    def test_a_key_signs_no_second_draft_of_a_version_until_the_first_is_given_up(self):
        other = shutil.copytree(self.site, self.dir / "other")
        key = ["--key", self.site / "site-keys/site.key"]
        sign(self, topics("jobs"))
        self.assert_fails(self.try_sign(topics("other"), site=other, options=key), "add --after 1")
        self.assertFalse(self.out.exists() or (other / "manifests/2.change").exists())
        self.assertEqual(self.shown(site=other, options=[*key, "--after", 1])[0], "version 2 of halvard:")
        self.assert_fails(self.try_sign(), "another draft of version 2")

    def test_a_stale_record_brings_back_no_replaced_key(self):
        record = self.site / "keys/cn0.toml"
        old = record.read_text()
        record.write_bytes(b"".join(succeed("toruscast", "key", "make", use, self.dir / f"{use}.key")
                                    for use in ("node", "signing")))
        self.assertEqual(len(self.shown()), 3)
        record.write_text(old)
        self.assertEqual(len(self.shown(topics("jobs"))), 2)

    def test_a_renamed_host_keeps_the_keys_that_its_record_names(self):
        def rename(inventory):
            inventory.update(epoch=2, hosts="login,cn[1-8]")
            inventory["controller"][0].update(host="login", receipt=receipt_line(0).split('"')[1])

        (self.site / "keys/cn0.toml").rename(self.site / "keys/login.toml")
        record = (self.site / "keys/login.toml").read_text()
        succeed("toruscast", "init", edit_inventory(self.site, rename), "--stopped")
        self.assertEqual(list(self.site.glob("hosts/login/*.key")), [])
        self.assertEqual((self.site / "keys/login.toml").read_text(), record)

    def test_a_new_source_does_not_inherit_the_signing_key_of_its_hosts_last_one(self):
        def key_in(lines):
            return next(line.split()[-1] for line in lines if "signing key" in line)

        first = key_in(self.shown(controller_setting("cn4", topics=["jobs"])))
        sign(self, without_controller("cn4"))
        self.assertNotEqual(key_in(self.shown(controller_setting("cn4", source=1004, topics=["jobs"]))), first)

    def test_it_names_the_hosts_whose_grants_must_change_too(self):
        done = self.try_sign(topics("jobs"), setting(grant=[{"users": ["slurm"], "publish": ["jobs"]}]))
        self.assertIn(b"For those of cn0, run `toruscast init`", done.stderr)
        self.assertEqual(self.change("init", self.inventory), [self.nodes[0]])

    def test_it_refuses_what_cannot_work_and_signs_nothing(self):
        inventory = edit_inventory(self.site, topics("jobs"))
        stranger = self.dir / "stranger.key"
        succeed("toruscast", "key", "make", "site", stranger)
        link = self.dir / "link"
        link.symlink_to("nowhere")
        before = self.files()
        for options, advice in [(["--out", inventory], "is not a change"),
                                (["--out", link], "is a link"),
                                (["--out", self.dir / "no/change"], "there is no folder"),
                                ([], "give --out FILE"),
                                (["--out", self.out, "--key", stranger], "is not a site key"),
                                (["--out", self.out, "--after", 2], "has no version past 1"),
                                (["--out", self.out, "--base", inventory], str(inventory))]:
            self.assert_fails(run("toruscast", "config", "sign", inventory, *options), advice)
        self.assertEqual(self.files(), before)
        self.assert_fails(run("toruscast", "key", "make", "site", stranger), "exists")
        self.assert_fails(self.try_sign(setting(fault_budget=0)), "`toruscast init --stopped`")
        shutil.copy(self.site / "keys/cn1.toml", self.site / "keys/cn2.toml")
        self.assert_fails(self.try_sign(), "have the same node key")
        (self.site / "keys/cn2.toml").write_text("")
        self.assert_fails(self.try_sign(), "cn2.toml: `node` is missing")
        self.assertFalse(self.out.exists())


class OnDaemons(SigningTest):
    def test_a_site_whose_folder_holds_no_secret_runs_and_changes_on_two_signatures_of_three(self):
        self.start_over()
        (self.site / "keys").mkdir()
        for node in self.nodes:
            uses = ["node", "signing"] if node is self.nodes[0] else ["node"]
            lines = [succeed("toruscast", "key", "make", use, node.folder / f"{use}.key") for use in uses]
            (self.site / f"keys/{node.folder.name}.toml").write_bytes(b"".join(lines))
        keys, listing = self.two_of_three()
        succeed("toruscast", "init", edit_inventory(self.site, listing))
        self.bring_up()

        change = sign(self, topics("jobs"), options=["--key", keys[0]])
        self.assertEqual(list(self.site.rglob("*.key")), [])
        away = self.site.rename(self.dir / "away")  # The other holders have only the file.
        succeed("toruscast", "config", "cosign", change, "--key", keys[0])
        self.assert_fails(self.try_push(change), "too few signatures")
        self.assertIn(b"add the topic jobs", succeed("toruscast", "config", "cosign", change, "--key", keys[2]))
        push(self.nodes[0], change)
        self.nodes[0].publish(b"", "--wait", "all", topic="jobs")

        away.rename(self.site)
        first = sign(self, topics("jobs", "first"), options=["--key", keys[0]])
        second = sign(self, topics("jobs", "second"), options=["--key", keys[0], "--after", 2])
        succeed("toruscast", "config", "cosign", first, "--key", keys[1])
        self.assert_fails(run("toruscast", "config", "cosign", second, "--key", keys[1]), "another draft of version 3")
        succeed("toruscast", "config", "cosign", second, "--key", keys[1], "--after", 2)
        push(self.nodes[0], second)
        self.assertEqual(self.try_push(first).returncode, 1)
        self.nodes[0].publish(b"", "--wait", "all", topic="second")

    def test_a_change_that_was_never_pushed_is_not_applied_by_the_next(self):
        self.bring_up()
        sign(self, topics("mistake"))
        self.assert_fails(self.try_push(sign(self, topics("jobs"))), "--after")
        self.assertEqual(manifest_version(self.nodes[0]), 1)
        push(self.nodes[0], sign(self, options=["--after", 1]))
        self.assertEqual(len(list((self.site / "manifests/discarded").iterdir())), 2)
        change_manifest(self, topics("jobs", "more"))
        self.assertEqual(manifest_version(self.nodes[0]), 3)

    def test_a_folder_from_a_backup_learns_the_versions_from_a_node(self):
        self.bring_up()
        backup, saved = shutil.copytree(self.site, self.dir / "backup"), self.dir / "saved"
        change_manifest(self, topics("jobs"))
        self.shown(topics("jobs", "more"), site=backup)
        self.assert_fails(self.try_push(self.out), "--base")
        succeed("toruscast", "config", "show", "--save", saved, "--socket", self.nodes[5].socket)
        heading, line = self.shown(site=backup, options=["--base", saved])
        self.assertEqual((heading, line.split(": ")[-1]), ("version 3 of halvard:", "add the topic more"))
        push(self.nodes[0], self.out)

    def test_the_controller_can_be_moved_before_the_first_start(self):
        self.edit('"cn0"', '"cn4"')
        self.assertEqual(self.change("init", self.inventory, "--stopped"), self.nodes)
        self.bring_up()
        self.assertEqual(self.nodes[4].publish(b"", "--wait", "all")["seq"], 1)

    def test_a_site_moves_to_two_signatures_of_three_and_renumbers_with_them(self):
        self.bring_up()
        keys, listing = self.two_of_three()
        change, saved = sign(self, listing), self.dir / "saved"
        for key in keys[:2]:
            self.assert_fails(self.try_push(change), "too few signatures")
            succeed("toruscast", "config", "cosign", change, "--key", key)
        push(self.nodes[0], change)
        self.assert_fails(self.try_sign(topics("jobs")), "is not a site key")

        receipt = self.nodes[0].command("end-epoch").decode().split('"')[-2]
        succeed("toruscast", "config", "show", "--save", saved, "--socket", self.nodes[5].socket)
        stop(self.nodes)
        edit_inventory(self.site, setting(epoch=2, hosts="cn[1-8,0]"),
                       controller_setting("cn0", source=0, receipt=receipt))
        init = ("toruscast", "init", self.inventory, "--key", keys[0])
        self.assert_fails(run(*init), "cannot tell which of those after 1 were pushed")
        self.assert_fails(run(*init, "--after", 2), "lacks the other signatures of version 2")
        self.assert_fails(run(*init, "--base", saved), "too few signatures")
        change = sign(self, options=["--stopped", "--key", keys[0]])
        succeed("toruscast", "config", "cosign", change, "--key", keys[2])
        for node in self.change("init", self.inventory, "--base", saved, "--signed", change):
            self.push(node)
        start(self.nodes)
        self.nodes[0].wait_ready()
        answer = self.nodes[0].publish(b"", "--wait", "all", topic="jobs")
        self.assertEqual(answer["seq"], int(receipt.split(":")[1]) + 1)


if __name__ == "__main__":
    unittest.main()
