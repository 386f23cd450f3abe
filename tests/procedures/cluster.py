"""A site's folder and its 27 hosts, each of which is a folder with a real daemon."""

import json
import shutil
import signal
import subprocess
import time

from approvers import Approvers
from harness import BIN, PATIENCE_S, Node, reserve_subnet, run, succeed
from manifests import to_toml
from model import LOG_MIB, SEGMENT_MIB

HOSTS = [f"cn{number}" for number in range(27)]


class NotYet(Exception):
    """The cluster has refused or is late. That breaks a promise only if it lasts."""


def eventually(attempt, *arguments):
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return attempt(*arguments)
        except NotYet as reason:
            if time.monotonic() > deadline:
                raise AssertionError(f"for {PATIENCE_S} s: {reason}") from None
        time.sleep(0.05)


def complaint(done):
    words = " ".join(map(str, done.args[1:]))
    return f"`{words}` exits {done.returncode}: {done.stderr.decode().strip()}"


class Cluster:
    def __init__(self, folder, level, has_approvers):
        self.folder = folder
        self.site = folder / "site"
        self.site.mkdir()
        self.nodes = {host: Node(folder / host) for host in HOSTS}
        self.running = set()
        # The hosts in the order of their node ids.
        self.numbering = list(HOSTS)
        # The addresses do not follow from the seed, so that one seed can run twice at a time.
        self.subnet = "127.{}.{}".format(*reserve_subnet())
        # The logs are small so that they turn over, and a node that was away for that long skips by itself.
        self.settings = {"cluster": "halvard", "shape": "3x3x3", "epoch": 1, "data_dir": "data",
                         "socket": "client.sock", "allow_volatile_log": True,
                         "log": {"retain_bytes": LOG_MIB << 20, "segment_bytes": SEGMENT_MIB << 20}}
        self.approvers = Approvers(folder / "approvers" if has_approvers else None, self.settings["cluster"])
        if level:
            self.settings["level"] = level

    def up(self):
        return [host for host in HOSTS if host in self.running]

    def start(self, *hosts):
        for host in hosts:
            node = self.nodes[host]
            with open(node.folder / "daemon.log", "ab") as log:
                node.by_hand = subprocess.Popen([BIN / "toruscastd", "--config", node.config], stderr=log)
            self.running.add(host)
        for host in hosts:
            eventually(self.status, host)

    def stop(self, *hosts, number=signal.SIGKILL):
        for host in hosts:
            self.nodes[host].by_hand.send_signal(number)
        for host in hosts:
            code = self.nodes[host].by_hand.wait(PATIENCE_S)
            self.running.remove(host)
            assert number != signal.SIGTERM or code == 0, f"{host} exits {code} at SIGTERM"

    def status(self, host):
        node = self.nodes[host]
        assert node.by_hand.poll() is None, f"{host} has died: {(node.folder / 'daemon.log').read_text()[-1000:]}"
        done = node.try_command("status", "--json")
        if done.returncode != 0:
            raise NotYet(complaint(done))
        return json.loads(done.stdout)

    def wait_ready(self):
        def require_ready(host):
            if self.status(host)["state"] != "ready":
                raise NotYet(f"{host} is not ready:\n{self.nodes[host].command('status').decode()}")

        for host in self.up():
            eventually(require_ready, host)

    def replace_data(self, host, copy_of=None):
        shutil.rmtree(self.nodes[host].data)
        if copy_of:
            shutil.copytree(copy_of, self.nodes[host].data)

    def make_keys(self, host):
        """A reinstalled host makes both its keys, and the site's folder gets the public ones."""
        lines = b""
        for use in ("node", "signing"):
            secret = self.folder / host / f"{use}.key"
            secret.unlink(missing_ok=True)
            lines += succeed("toruscast", "key", "make", use, secret)
        (self.site / f"keys/{host}.toml").write_bytes(lines)

    def write_inventory(self, controllers):
        addresses = [f"{self.subnet}.{HOSTS.index(host) + 1}" for host in self.numbering]
        hosts = {"hosts": ",".join(self.numbering), "addresses": ",".join(addresses)}
        file = self.site / "inventory.toml"
        file.write_text(to_toml({**self.settings, **hosts, "controller": controllers,
                                 **self.approvers.inventory(controllers)}))
        return file

    def init(self, controllers, *options):
        """Runs `init`, and gives every host its files."""
        succeed("toruscast", "init", self.write_inventory(controllers), *options)
        for host in HOSTS:
            shutil.copytree(self.site / "hosts" / host, self.folder / host, dirs_exist_ok=True)

    def install(self, controllers):
        self.init(controllers)
        for node in self.nodes.values():
            succeed("toruscast", "first-boot", "--config", node.config)
        self.start(*HOSTS)
        self.wait_ready()

    def save_base(self):
        """Returns a file for the option --base."""
        base = self.folder / "base"
        base.unlink(missing_ok=True)
        succeed("toruscast", "config", "show", "--save", base, "--socket", self.nodes[self.up()[0]].socket)
        return base

    def try_to_sign(self, controllers, *options):
        inventory = self.write_inventory(controllers)
        return run("toruscast", "config", "sign", inventory, "--out", self.folder / "change", *options)

    def push(self, carrier):
        """Pushes the change that was signed last, and returns once every running node has it."""
        succeed("toruscast", "config", "push", self.folder / "change", "--socket", self.nodes[carrier].socket,
                "--timeout", PATIENCE_S - 1)
        version = self.status(carrier)["manifest"]["version"]

        def require_version(host):
            if self.status(host)["manifest"]["version"] < version:
                raise NotYet(f"{host} lacks version {version} of the manifest")

        for host in self.up():
            eventually(require_version, host)
