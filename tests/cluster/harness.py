"""Real clusters for the tests in this folder. TORUSCAST_BIN names the folder with the programs."""

import base64
import errno
import functools
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

BIN = Path(os.environ.get("TORUSCAST_BIN", Path(__file__).parents[2] / "build/bin")).resolve()
# Only a hang should reach this. How fast things are is for the benchmarks.
PATIENCE_S = int(os.environ.get("TORUSCAST_PATIENCE_S", 120))
# With the daemon's default, `check` would warn wherever the tests' disk has less than 8 GiB free.
RETAIN_MIB = 1024


def run(program, *arguments, input=b""):
    command = [BIN / program, *map(str, arguments)]
    return subprocess.run(command, input=input, capture_output=True, timeout=PATIENCE_S)


def succeed(program, *arguments, input=b""):
    done = run(program, *arguments, input=input)
    if done.returncode != 0:
        raise AssertionError(f"{program} {arguments} failed with {done.returncode}: {done.stderr.decode()}")
    return done.stdout


def json_lines(output):
    return [json.loads(line) for line in output.splitlines()]


def without_waits(said):
    """What `apply` has said, except that it waits, as it may for a moment on any node that is a little late."""
    return "".join(line for line in said.splitlines(keepends=True)
                   if not re.match(r"toruscast: (waiting until this node|\S+ waits: )", line))


def message_line(data, topic="launch", key="k", **more):
    fields = {"topic": topic, "key": key, "data": base64.b64encode(data).decode(), **more}
    return json.dumps(fields).encode() + b"\n"


def wait_until(condition, what, every_s=0.05):
    deadline = time.monotonic() + PATIENCE_S
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise AssertionError(f"gave up waiting until {what}")
        time.sleep(every_s)
    return result


def reserve_subnet():
    """Returns the A and B of 127.A.B.0/24, which no other test takes while this process lives."""
    while True:
        subnet, reservation = (random.randrange(64, 250), random.randrange(250)), socket.socket(socket.AF_UNIX)
        try:
            reservation.bind(f"\0toruscast-test-subnet-{subnet}")
        except OSError as error:
            reservation.close()
            if error.errno != errno.EADDRINUSE:
                raise
        else:
            reservation.detach()
            return subnet


def known_issue(symptom):
    """Marks a test of a bug in docs/known-issues.md. It passes only while an assertion fails with
    `symptom` in its message, so it turns red if it fails for another reason, and once the bug is fixed."""
    def mark(test):
        @functools.wraps(test)
        def expect_failure(self):
            with self.assertRaisesRegex(AssertionError, symptom, msg="a known issue no longer shows"):
                test(self)
        return expect_failure
    return mark


def has_thread_outside(pid, states):
    """The states are the kernel's letters."""
    try:
        threads = list(Path(f"/proc/{pid}/task").iterdir())
        return any((thread / "status").read_text().partition("State:\t")[2][0] not in states for thread in threads)
    except (FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}").exists()


def is_running(pid):
    return has_thread_outside(pid, "Z")


def signal_all(pids, number):
    """One thread takes a SIGSTOP and stops the others, which go on while it waits for a core. This awaits them all."""
    for pid in pids:
        os.kill(pid, number)
    if number == signal.SIGSTOP:
        wait_until(lambda: not any(has_thread_outside(pid, "TtDZ") for pid in pids), "they have stopped", 0.002)


class Node:
    def __init__(self, folder):
        self.folder = folder
        self.config = folder / "config.toml"
        self.socket = folder / "client.sock"
        self.data = folder / "data"
        self.by_hand = None

    def pid(self):
        return int((self.folder / "pid").read_text())

    def send_signal(self, number):
        signal_all([self.pid()], number)

    def stop(self, number=signal.SIGKILL):
        pid = self.pid()
        os.kill(pid, number)
        wait_until(lambda: not is_running(pid), "the daemon has gone")

    def start(self, program=None, **popen):
        """Returns once it answers, ready or not."""
        self.reap()
        with open(self.folder / "by-hand.log", "ab") as log:
            command = [*(program or [BIN / "toruscastd"]), "--config", self.config]
            self.by_hand = subprocess.Popen(command, stderr=log, **popen)
        wait_until(lambda: self.try_command("status").returncode == 0, "the daemon answers")

    def reap(self):
        if self.by_hand:
            self.by_hand.kill()
            self.by_hand.wait()

    def try_command(self, name, *arguments, input=b""):
        return run("toruscast", name, "--socket", self.socket, *arguments, input=input)

    def command(self, name, *arguments, input=b""):
        return succeed("toruscast", name, "--socket", self.socket, *arguments, input=input)

    def status(self):
        return json.loads(self.command("status", "--json"))

    def delivered(self, source):
        return next(s["delivered"] for s in self.status()["sources"] if s["source"] == source)

    def wait_ready(self):
        wait_until(lambda: self.status()["state"] == "ready", f"{self.folder} is ready")

    def wait_delivered(self, source, seq):
        wait_until(lambda: self.delivered(source) >= seq, f"{self.folder} has {source}:{seq}")

    def publish(self, data, *arguments, topic="launch", key="k"):
        options = ["--topic", topic, "--key", key, "--json", *arguments]
        return json.loads(self.command("publish", *options, input=data))

    def publish_lines(self, lines, *arguments):
        return json_lines(self.command("publish", "--jsonl", *arguments, input=b"".join(lines)))

    def publish_in_step(self, lines, nodes):
        """Returns once these nodes have the lines. An acknowledgement alone lets a late node fall past retention."""
        last = self.publish_lines(lines)[-1]
        for node in nodes:
            node.wait_delivered(last["source"], last["seq"])

    def dump(self):
        return json_lines(succeed("toruscast", "log", "dump", "--data", self.data, "--jsonl"))

    def peak_memory_mib(self):
        lines = Path(f"/proc/{self.pid()}/status").read_text().splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) / 1024


class FolderTest(unittest.TestCase):
    """A test whose folders stay if it fails, since the daemons' logs may be the only trace of a rare failure."""

    def make_folder(self):
        self._folders.append(Path(tempfile.mkdtemp(prefix="toruscast-")))
        return self._folders[-1]

    def run(self, result):
        self._folders = []
        failed_before = len(result.failures) + len(result.errors)
        super().run(result)
        for folder in self._folders:
            if len(result.failures) + len(result.errors) > failed_before:
                print(f"The folder of {self.id()} is kept in {folder}", file=sys.stderr)
            else:
                shutil.rmtree(folder, ignore_errors=True)
        return result


class ClusterTest(FolderTest):
    """Each test gets a new cluster, as `self.nodes`."""

    SHAPE = "3x3"
    CONTROLLERS = (0, 4)
    CARRIERS = ()  # further controllers, which push changes of the manifest so that those take no seq of the others

    def setUp(self):
        self.dir = self.make_folder()
        controllers = ",".join(map(str, (*self.CONTROLLERS, *self.CARRIERS)))
        succeed("toruscast-lab", "up", "--shape", self.SHAPE, "--controllers", controllers,
                "--dir", self.dir, "--retain-mib", RETAIN_MIB)
        self.addCleanup(succeed, "toruscast-lab", "down", "--dir", self.dir)
        count = len(list((self.dir / "nodes").iterdir()))
        self.nodes = [Node(self.dir / "nodes" / str(node)) for node in range(count)]
        for node in self.nodes:
            self.addCleanup(node.reap)

    def spawn(self, *arguments, **popen):
        """A toruscast command that runs beside the test, and does not outlive it."""
        process = self.enterContext(subprocess.Popen([BIN / "toruscast", *arguments], **popen))
        self.addCleanup(process.kill)
        return process

    def assert_fails(self, done, advice):
        self.assertEqual(done.returncode, 1, done)
        self.assertIn(advice, done.stderr.decode())
