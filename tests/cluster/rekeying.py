"""The steps of docs/guide/keys.md and docs/guide/revocation.md, for the tests of both."""

import json
import signal

import manifests
from faults import start, stop
from harness import run, succeed, wait_until
from test_site import SiteTest


class KeysTest(SiteTest):
    def boot(self, nodes=None):
        for node in self.nodes:
            self.push(node)
            succeed("toruscast", "first-boot", "--config", node.config)
        start(self.nodes if nodes is None else nodes)

    def make_keys(self, folder, *uses, options=()):
        """The host of that folder makes new secrets, and the site gets their public keys."""
        lines = [succeed("toruscast", "key", "make", use, folder / f"{use}.key", *options) for use in uses]
        (self.dir / f"site/keys/{folder.name}.toml").write_bytes(b"".join(lines))

    def make_successor(self):
        """In the site's folder, from where `push` takes a host's files."""
        folder = self.dir / "site/hosts/cn0"
        for use in ("node", "signing"):
            (folder / f"{use}.key").unlink()
        self.make_keys(folder, "node", "signing")

    def try_to_sign(self, *options):
        return run("toruscast", "config", "sign", self.inventory, "--out", self.dir / "change", *options)

    def sign_and_push(self, carrier, *options, nodes=None):
        manifests.push(carrier, manifests.sign(self, options=options))
        version = manifests.manifest_version(carrier)
        for node in self.nodes if nodes is None else nodes:
            wait_until(lambda: manifests.manifest_version(node) == version, f"{node.folder} has version {version}")

    def try_to_install(self, fence, *options):
        return run("toruscast", "init", self.inventory, "--stopped", "--revoke", "cn0", "--fence", fence, *options)

    def install_revocation(self, fence, *options):
        """For a cluster that is stopped. The hosts have yet to get their files."""
        self.make_successor()
        done = self.try_to_install(fence, "--successor", *options)
        self.assertEqual(done.returncode, 0, done)

    def restart_with_new_files(self, nodes):
        stop(nodes, signal.SIGTERM)
        for node in self.nodes:
            self.push(node)
        start(nodes)
        for node in nodes:
            node.wait_ready()

    def controller_in_manifest(self, node):
        return json.loads(succeed("toruscast", "config", "show", "--json", "--socket", node.socket))["controllers"][0]
