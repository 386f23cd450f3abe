"""The package, its units and the runbook under a real systemd. One node of nine runs in a container."""

import json
import os
import re
import shutil
import subprocess
import sys
import time
import unittest
import urllib.request
from pathlib import Path

from container import Container, Unavailable
from harness import BIN, FolderTest, Node, succeed, wait_until

ROOT = Path(__file__).resolve().parents[2]
EXAMPLES = "/usr/share/doc/toruscast/examples"
INVENTORY = """
cluster = "halvard"
shape = "3x3"
hosts = "cn[0-8]"
addresses = "127.0.1.[1-9]"
allow_volatile_log = true

[log]
segment_bytes = 8388608
retain_bytes = 134217728

[[controller]]
host = "cn0"
topics = ["launch", "routes"]
state_topics = ["routes"]

[[grant]]
users = ["launcher"]
apply = ["launch"]

[[grant]]
groups = ["route-installers"]
apply = ["routes"]
"""
# A job ends once the file that it names exists.
JOB = """#!/bin/sh
cd /var/lib/toruscast-orders
echo "$TORUSCAST_KEY" >> begun
awaited=$(cat)
until [ -e "$awaited" ]; do sleep 0.1; done
"""


class UnderSystemd(FolderTest):
    def setUp(self):
        self.dir = self.make_folder()
        (self.dir / "container").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", self.dir / "container"], check=True)
        self.addCleanup(subprocess.run, ["umount", self.dir / "container"])
        try:
            self.host = self.enterContext(Container(self.dir / "container"))
            self.host.boot()
        except Unavailable as error:
            self.skipTest(f"this machine cannot boot systemd in a container: {error}")
        self.addCleanup(self.keep_journal)
        (self.dir / "inventory.toml").write_text(INVENTORY)
        succeed("toruscast", "init", self.dir / "inventory.toml")
        self.nodes = [self.start_beside(Node(self.dir / f"hosts/cn{number}")) for number in range(8)]
        self.install()

    def keep_journal(self):
        (self.dir / "journal").write_text(self.host.try_run("journalctl").stdout)

    def start_beside(self, node):
        config = re.sub(r"\[\[grant]]\n(\w.*\n)*", "", node.config.read_text())  # Only the container has their users.
        node.config.write_text(config.replace("/var/lib/toruscast", "data").replace("/run/toruscast/", ""))
        succeed("toruscast", "first-boot", "--config", node.config)
        self.addCleanup(node.reap)
        node.start()
        return node

    def install(self):
        """As install.md and examples/README.md say."""
        subprocess.run([ROOT / "packaging/build-deb", self.dir], check=True, capture_output=True,
                       env=os.environ | {"PREBUILT": str(BIN.parent), "DEB_BUILD_OPTIONS": "noautodbgsym"})
        shutil.copy(*self.dir.glob("*.deb"), self.host.path("/srv/toruscast.deb"))
        self.host.run("dpkg -i /srv/toruscast.deb")
        shutil.copytree(self.dir / "hosts/cn8", self.host.path("/etc/toruscast"), dirs_exist_ok=True)
        self.host.run("cat > /usr/local/bin/launch-job; chmod +x /usr/local/bin/launch-job", JOB)
        self.host.run(f"""
            chown -R toruscast: /etc/toruscast
            useradd --system launcher
            groupadd route-installers
            cp {EXAMPLES}/orders/*.service {EXAMPLES}/routes/*.service /etc/systemd/system
            sed -i 's/^SupplementaryGroups=.*/& route-installers/' /etc/systemd/system/toruscast-routes.service
            ip link add fabric type veth peer name switch
            ip link set fabric up
            ip link set switch up
            runuser -u toruscast -- toruscast first-boot --config /etc/toruscast/config.toml
            systemctl enable --now toruscastd toruscast-metrics toruscast-routes toruscast-orders""")

    def show(self, unit, name):
        return self.host.run(f"systemctl show --value --property {name} {unit}")

    def wait_for_both_applies(self):
        def states():
            status = json.loads(self.host.try_run("toruscast status --json").stdout or "{}")
            return [applier["state"] for applier in status.get("appliers", [])]
        wait_until(lambda: states() == ["well", "well"], "both `apply` are well")

    def publish_job(self, key, awaited="/"):
        return self.nodes[0].publish(awaited.encode(), "--to", "cn8", key=key)["seq"]

    def wait_begun(self, *keys):
        wait_until(lambda: self.host.try_run("cat /var/lib/toruscast-orders/begun").stdout.split() == list(keys),
                   f"just {keys} have begun")

    def assert_succeeds(self, seq):
        self.nodes[0].command("applied", seq, "--nodes", "cn8", "--wait")

    def wait_for_routes(self):
        wait_until(lambda: "10.8.0.0/16" in self.host.run("ip route"), "the routes are installed")

    def test_the_units_go_through_the_runbook(self):
        self.wait_for_both_applies()
        self.assert_succeeds(self.nodes[0].publish(b"10.8.0.0/16 dev fabric\n", topic="routes", key="table")["seq"])
        self.wait_for_routes()
        for step in (self.have_a_share_beside_jobs, self.reload, self.restart_beside_a_job, self.run_apply_as_root,
                     self.seed, self.reboot, self.move_the_socket):
            step()

    def have_a_share_beside_jobs(self):
        """systemd only records these where the cgroup has no controllers."""
        for unit, name, value in (("toruscastd", "CPUWeight", 1000), ("toruscastd", "IOWeight", 1000),
                                  ("toruscastd", "MemoryMin", 128 << 20), ("system.slice", "MemoryMin", 128 << 20),
                                  ("toruscastd", "OOMScoreAdjust", -900)):
            self.assertEqual(self.show(unit, name), str(value), name)

    def reload(self):
        daemon = self.show("toruscastd", "MainPID")
        self.host.run("systemctl reload toruscastd; echo '[[grant' >> /etc/toruscast/config.toml")
        self.assertNotEqual(self.host.try_run("systemctl reload toruscastd").returncode, 0, "a broken config passed")
        self.host.run("sed -i '$d' /etc/toruscast/config.toml; systemctl reload toruscastd")
        self.assertEqual(self.show("toruscastd", "MainPID"), daemon)

    def restart_beside_a_job(self):
        """The job outlasts systemd's default time for a stop, which is cut from 90 s to 1 s."""
        self.host.run("echo DefaultTimeoutStopSec=1 >> /etc/systemd/system.conf; systemctl daemon-reload")
        self.assertEqual(self.show("toruscastd", "TimeoutStopUSec"), "1s")
        seq = self.publish_job("long", "/run/go")
        self.wait_begun("long")
        self.host.run("dpkg -i /srv/toruscast.deb; systemctl restart --no-block toruscast-orders")
        wait_until(lambda: self.show("toruscast-orders", "SubState") == "stop-sigterm", "it is stopping")
        time.sleep(3)
        self.assertEqual(self.show("toruscast-orders", "SubState"), "stop-sigterm", "the job was killed")
        self.host.run("touch /run/go; sed -i '$d' /etc/systemd/system.conf; systemctl daemon-reload")
        self.assert_succeeds(seq)
        self.assert_succeeds(self.publish_job("next"))

    def run_apply_as_root(self):
        self.host.run("systemctl stop toruscast-orders")
        done = self.host.try_run("toruscast apply --topic launch --cursor /var/lib/toruscast-orders/cursor "
                                 "--accept-gaps --count 0 -- true")
        self.assertIn("run `apply` as that user", done.stderr)
        self.host.run("systemctl start toruscast-orders")
        self.assert_succeeds(self.publish_job("after-root"))

    def seed(self):
        """Meanwhile the routes' unit restarts, which must not start the daemon."""
        self.host.run("""systemctl stop toruscastd
                         find /var/lib/toruscast -mindepth 1 -maxdepth 1 ! -name results ! -name 'publish-ids-*' \
                           -exec rm -r {} +
                         ip link set fabric down; ip link set fabric up""")
        wait_until(lambda: self.show("toruscast-routes", "NRestarts") != "0", "the routes' unit has restarted")
        self.assertEqual(self.show("toruscastd", "ActiveState"), "inactive")
        giver = self.nodes[4]
        giver.reap()
        shutil.copytree(giver.data, self.host.path("/var/lib/toruscast"), dirs_exist_ok=True,
                        ignore=shutil.ignore_patterns("results", "publish-ids-*"))
        giver.start()
        self.host.run("chown -R toruscast: /var/lib/toruscast; systemctl start toruscastd")
        self.wait_for_routes()
        self.assert_succeeds(self.publish_job("seeded"))

    def reboot(self):
        """An order comes meanwhile, and the routes' unit does not come back."""
        self.host.run("systemctl disable toruscast-routes")
        self.host.shut_down()
        seq = self.publish_job("meanwhile")
        self.host.boot()
        self.assert_succeeds(seq)
        self.wait_begun("long", "next", "after-root", "seeded", "meanwhile")
        wait_until(lambda: "routes/cursor is dead" in self.host.try_run("toruscast check").stdout, "it is missed")

    def move_the_socket(self):
        self.host.run("""sed -i s,/run/toruscast/,/run/other/, /etc/toruscast/config.toml
                         cd /etc/systemd/system
                         mkdir toruscastd.service.d toruscast-metrics.service.d
                         printf '[Service]\\nRuntimeDirectory=other\\n' > toruscastd.service.d/socket.conf
                         printf '[Service]\\nEnvironment=TORUSCAST_SOCKET=/run/other/client.sock\\n' \
                           > toruscast-metrics.service.d/socket.conf
                         systemctl daemon-reload
                         systemctl restart toruscastd toruscast-metrics""")
        wait_until(lambda: b"\ntoruscast_up 1" in scrape(), "the exporter reaches the daemon")


def scrape():
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:9740/metrics") as page:
            return page.read()
    except OSError:
        return b""


if __name__ == "__main__":
    ISOLATED = ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]
    if "TORUSCAST_ISOLATED" not in os.environ:
        if not shutil.which("dpkg-shlibdeps") or subprocess.run([*ISOLATED, "true"]).returncode != 0:
            print("SKIPPED: this needs dpkg-dev, and root with namespaces")
            sys.exit(77)
        os.execvpe("unshare", [*ISOLATED, sys.executable, "-B", *sys.argv], os.environ | {"TORUSCAST_ISOLATED": "1"})
    result = unittest.main(exit=False).result
    sys.exit(77 if result.skipped else not result.wasSuccessful())
