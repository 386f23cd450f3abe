"""The Python client as a package, and its pipelining."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import unittest
from pathlib import Path
from unittest import mock

from harness import PATIENCE_S, ClusterTest, succeed

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "python"))
import toruscast  # noqa: E402


class Pip(ClusterTest):
    def shell(self, *command):
        done = subprocess.run(command, cwd=self.dir, capture_output=True, text=True, timeout=2 * PATIENCE_S)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        return done.stdout

    def test_it_installs_from_a_git_url_and_from_a_folder(self):
        checkout, venv = self.dir / "checkout", self.dir / "venv"
        shutil.copytree(ROOT / "python", checkout / "python", ignore=shutil.ignore_patterns("__pycache__"))
        shutil.copy(ROOT / "pyproject.toml", checkout)
        for words in ["init"], ["add", "."], ["commit", "--message=all"]:
            self.shell("git", "-C", checkout, "-c", "user.name=test", "-c", "user.email=test@example.org", *words)
        # Debian's setuptools builds it, so the test needs no network.
        self.shell("/usr/bin/python3", "-m", "venv", "--system-site-packages", "--without-pip", venv)
        python = [venv / "bin/python", "-I"]
        version = succeed("toruscast", "--version").decode().split()[-1]
        for seq, origin in enumerate([f"git+file://{checkout}", checkout], 1):
            self.shell(*python, "-m", "pip", "install", "--no-index", "--no-build-isolation", "--no-cache-dir", origin)
            (package,) = venv.glob("lib/*/site-packages/toruscast")
            self.assertTrue((package / "py.typed").exists())
            self.assertTrue(package.with_name(f"toruscast-{version}.dist-info").exists())
            hello = self.shell(*python, ROOT / "examples/python/hello.py", self.nodes[0].socket, self.nodes[8].socket)
            self.assertEqual(hello, f"0:{seq} hello\n")
            self.shell(*python, "-m", "pip", "uninstall", "--yes", "toruscast")


class Pipelining(ClusterTest):
    def test_each_message_gets_its_own_answer_though_none_is_read_before_all_are_sent(self):
        with toruscast.Publisher(self.nodes[0].socket) as publisher:
            sent = [publisher.send("launch" if number % 200 else "forbidden", "k", b"") for number in range(20_000)]
            self.assertEqual(publisher.publish("launch", "k", b""), (0, 19_901))
            for each in sent[::200]:
                self.assertRaises(toruscast.Refused, each.result)
            del sent[::200]
            self.assertEqual([each.result()[1] for each in reversed(sent)], list(range(19_900, 0, -1)))

    def test_a_failure_that_nobody_has_looked_at_ends_the_block(self):
        with self.assertRaisesRegex(toruscast.Refused, "at most 65536.*publish_large"):
            with toruscast.Publisher(self.nodes[0].socket) as publisher:
                publisher.send("launch", "k", bytes(65537))
                last = publisher.send("launch", "k", bytes(65536))
        self.assertEqual(last.result(), (0, 1))

    def test_a_lost_connection_keeps_the_answers_that_had_come(self):
        with contextlib.closing(toruscast.Publisher(self.nodes[0].socket)) as publisher:
            first = publisher.send("launch", "k", b"")
            self.nodes[0].wait_delivered(0, 1)
            for _ in range(2):
                self.nodes[0].publish(b"")
            self.nodes[0].send_signal(signal.SIGSTOP)
            unread = publisher.send("routes", "k", b"")
            self.nodes[0].stop()
            for lost in unread, publisher.send("launch", "k", b""):
                self.assertRaises(toruscast.Unknown, lost.result)
            self.assertEqual(first.result(), (0, 1))


class WithoutTheCommand(unittest.TestCase):
    def test_rollouts_say_what_is_missing(self):
        with mock.patch.dict(os.environ, PATH="/none"), self.assertRaisesRegex(toruscast.Error, "PATH"):
            toruscast.history("routes", "table", "/none/socket")


if __name__ == "__main__":
    unittest.main()
