"""The Debian package: what it installs, and that each piece works from there."""

import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from harness import BIN, PATIENCE_S, ClusterTest

os.environ["PATH"] += ":/usr/sbin:/sbin"


def shell(*command, **options):
    done = subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                          text=True, timeout=2 * PATIENCE_S, **options)
    if done.returncode != 0:
        raise AssertionError(f"{command} failed:\n{done.stdout}")
    return done.stdout


def package_of_this_build():
    shell(Path(__file__).parents[2] / "packaging/build-deb", WORK,
          env=os.environ | {"PREBUILT": str(BIN.parent), "DEB_BUILD_OPTIONS": "noautodbgsym"})
    (deb,) = WORK.glob("*.deb")
    return deb


def setUpModule():
    global WORK, DEB, USR, EXAMPLES, toruscast
    WORK = Path(unittest.enterModuleContext(tempfile.TemporaryDirectory(prefix="toruscast-")))
    DEB = os.environ.get("TORUSCAST_DEB") or package_of_this_build()
    shell("dpkg-deb", "--extract", DEB, WORK / "unpacked")
    USR = WORK / "unpacked/usr"
    EXAMPLES = USR / "share/doc/toruscast/examples"
    sys.path.insert(0, str(USR / "lib/python3/dist-packages"))
    import toruscast


class Contents(unittest.TestCase):
    def test_lintian_finds_no_error(self):
        self.assertNotIn("E: ", shell("lintian", "--allow-root", "--fail-on", "error", DEB))

    def test_it_has_the_version_of_its_programs(self):
        self.assertIn(shell("dpkg-deb", "--field", DEB, "Version"), shell(USR / "bin/toruscastd", "--version"))

    def test_every_link_in_its_documents_leads_to_one_of_its_files(self):
        links = [(page, target) for page in USR.rglob("*.md")
                 for target in re.findall(r"\]\(([^):#]+)[)#]", page.read_text())]
        self.assertGreater(len(links), 100)
        self.assertEqual([(page.name, target) for page, target in links if not (page.parent / target).exists()], [])

    def test_its_daemon_does_the_main_job(self):
        programs = shutil.copytree(USR / "bin", WORK / "programs")
        lab = shutil.copy(BIN / "toruscast-lab", programs)  # it starts the daemon that lies beside it
        tests = Path(__file__).parents[1]
        shell(sys.executable, tests / "cluster/run_scenario.py", lab, tests / "scenarios/lie.toml")

    @unittest.skipUnless(os.geteuid() == 0, "only root can install a package, even into a folder")
    def test_it_installs_twice_and_is_purged_in_a_scratch_root(self):
        root = WORK / "root"
        for folder in ("etc", "var/lib/dpkg"):
            (root / folder).mkdir(parents=True)
        for file in ("passwd", "group", "shadow"):
            (root / "etc" / file).touch()
        dpkg = ["dpkg", f"--root={root}", "--log=/dev/null", "--force-script-chrootless", "--force-depends"]
        for _ in range(2):
            shell(*dpkg, "--install", DEB)
        (account,) = (root / "etc/passwd").read_text().splitlines()
        log = (root / "var/lib/toruscast").stat()
        self.assertEqual(account.split(":")[:3:2], ["toruscast", str(log.st_uid)])
        self.assertEqual(log.st_mode & 0o777, 0o700)
        self.assertIn("usage", shell(root / "usr/bin/toruscastd", "--help"))
        self.assertIn("libssl3", shell("dpkg-deb", "--field", DEB, "Depends"))
        shell(*dpkg, "--purge", "toruscast")
        self.assertFalse((root / "usr/bin/toruscastd").exists())
        self.assertTrue((root / "var/lib/toruscast").exists())

    @unittest.skipUnless(shutil.which("systemd-analyze"), "systemd-analyze is not installed")
    def test_systemd_finds_the_units_valid_and_the_daemons_hardened(self):
        units = []
        for unit in USR.rglob("*.service"):
            units.append(WORK / unit.name)
            units[-1].write_text(unit.read_text().replace("/usr/", f"{USR}/"))
        self.assertNotIn("toruscast", shell("systemd-analyze", "verify", "--man=no", *units))
        shell("systemd-analyze", "security", "--offline=yes", "--threshold=15", WORK / "toruscastd.service")

    def test_the_packaged_clients_run_as_users_that_can_only_read(self):
        """test_rights.py shows what such a user can do, and what a user namespace does to grants."""
        def identity(name):
            (unit,) = USR.rglob(f"{name}.service")
            return re.findall(r"^(?:\w*Users?|Group|SupplementaryGroups)=.*", unit.read_text(), re.MULTILINE)

        for client in ("toruscast-metrics", "toruscast-routes"):
            self.assertEqual(identity(client), ["DynamicUser=yes", "SupplementaryGroups=toruscast"])
        self.assertEqual(identity("toruscastd"), ["User=toruscast", "Group=toruscast"])

    def test_the_man_page_has_every_command_and_the_runbook_every_alert(self):
        listing = shell(USR / "bin/toruscast", "--help").split("Subcommands:")[1]
        page = shell("zcat", USR / "share/man/man1/toruscast.1.gz").replace("\\-", "-")
        for command in re.findall(r"^  (\S+)", listing, re.MULTILINE):
            self.assertRegex(page, rf"\.TP\n(\.B |\\fB){command}\b")
        docs = USR / "share/doc/toruscast"
        self.assertEqual(set(re.findall(r"alert: (\w+)", (docs / "prometheus/alerts.yml").read_text())),
                         set(re.findall(r"### (Toruscast\w+)", (docs / "docs/guide/runbook.md").read_text())))


class Libraries(ClusterTest):
    def test_the_examples(self):
        sockets = self.nodes[0].socket, self.nodes[8].socket
        shell("cmake", "-G", "Ninja", "-S", EXAMPLES / "cpp", "-B", self.dir / "hello", f"-DCMAKE_PREFIX_PATH={USR}")
        shell("cmake", "--build", self.dir / "hello")
        self.assertEqual(shell(self.dir / "hello/hello", *sockets), "0:1 hello\n")
        environment = os.environ | {"PYTHONPATH": sys.path[0]}
        self.assertEqual(shell(sys.executable, EXAMPLES / "python/hello.py", *sockets, env=environment), "0:2 hello\n")

    def test_python_carries_every_field_and_tells_refused_from_unknown(self):
        publisher = self.enterContext(toruscast.Publisher(self.nodes[4].socket))
        data = os.urandom(65536)
        self.assertEqual(publisher.publish("launch", "", b""), (4, 1))
        for _ in range(2):
            self.assertEqual(publisher.publish("routes", "\udcffé", data, id="a", expires_unix_ms=5), (4, 2))
        self.assertRaises(toruscast.Refused, publisher.publish, "other", "k", b"")
        self.assertRaises(toruscast.Refused, publisher.publish, "launch", "k", bytes(1 << 20))
        self.assertRaises(toruscast.Refused, publisher.publish_large, "launch", "k", bytes((1 << 30) + 1))

        subscriber = self.enterContext(toruscast.Subscriber(self.nodes[8].socket, after={4: 1}))
        self.assertEqual(next(iter(subscriber))._replace(durable_unix_ns=0), (4, 2, 0, 0, "routes", "\udcffé", "a", 5, data))
        self.assertIsNone(subscriber.next(timeout=0.05))
        table = b"10.0.0.0/8 via 10.1.0.1\n" * 2000
        publisher.publish("routes", "table", table)
        self.assertEqual(subscriber.next().data, table)
        self.assertEqual(toruscast.status(self.nodes[8].socket)["node"], 8)
        self.nodes[8].stop()
        self.assertRaises(toruscast.Error, subscriber.next)
        self.assertRaises(toruscast.Error, toruscast.status, self.nodes[8].socket)

        self.nodes[4].send_signal(signal.SIGSTOP)
        self.assertRaises(toruscast.Unknown, publisher.publish, "launch", "k", b"late", timeout=0.1)
        self.nodes[4].send_signal(signal.SIGCONT)
        self.assertRaises(toruscast.Unknown, publisher.publish, "launch", "k", b"not given its answer")


if __name__ == "__main__":
    if not shutil.which("dpkg-shlibdeps"):
        print("SKIPPED: building the package needs dpkg-dev")
        sys.exit(77)
    unittest.main()
