#!/usr/bin/env python3
"""The lab's own promises. Usage: lab_test.py FOLDER_OF_THE_PROGRAMS [TEST]"""
import json
import os
import pathlib
import resource
import signal
import subprocess
import sys
import time
import unittest

from harness import FolderTest

BIN = pathlib.Path(sys.argv.pop(1))
LAB = BIN / "toruscast-lab"


def scenario(seconds, rest=""):
    return f'shape = "3x3"\ncontrollers = [0]\ntraffic = {{ per_s = 50, duration_s = {seconds} }}\n{rest}'


def eventually(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.05)


class Lab(FolderTest):
    def setUp(self):
        self.root = self.make_folder()
        self.dir = self.root / "a"

    def lab(self, *arguments, **options):
        return subprocess.run([LAB, *arguments], capture_output=True, text=True, **options)

    def command(self, text, verb="run", folder="a"):
        file = self.root / f"{folder}.toml"
        file.write_text(text)
        return [verb, file, "--dir", self.root / folder, "--json"]

    def up(self):
        self.addCleanup(self.lab, "down", "--dir", self.dir)
        started = self.lab("up", "--shape", "3x3", "--controllers", "0", "--dir", self.dir)
        self.assertEqual(started.returncode, 0, started.stderr)

    def publish(self):
        socket = self.dir / "nodes/0/client.sock"
        command = [BIN / "toruscast", "publish", "--socket", socket, "--topic", "launch", "--key", "k"]
        return json.loads(subprocess.check_output([*command, "--json"], input=b"job"))["seq"]

    def pid(self, node):
        return int((self.dir / f"nodes/{node}/pid").read_text())

    def processes(self):
        """Those with one of this test's configs on their command line."""
        found = []
        for file in pathlib.Path("/proc").glob("[0-9]*/cmdline"):
            try:
                if f"{self.dir}/nodes".encode() in file.read_bytes():
                    found.append(file.parent.name)
            except OSError:
                pass
        return found

    def interrupt(self, how):
        faults = 'fault = [{ kind = "pause", nodes = [4] }, { kind = "lie", nodes = [5] },\n'
        faults += '  { kind = "kill", nodes = [8], for_s = 0.1 }]'
        command = [LAB, *self.command(scenario(120, faults))]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as run:
            next(line for line in run.stderr if "due" in line)
            running = self.processes()
            run.send_signal(how)
        self.assertEqual(len(running), 9)
        self.assertNotEqual(run.returncode, 0)

    def test_interrupted_run_leaves_no_process(self):
        for how in (signal.SIGINT, signal.SIGTERM):
            self.interrupt(how)
            self.assertEqual(self.processes(), [])
        self.interrupt(signal.SIGKILL)
        eventually(lambda: not self.processes())

    def test_two_clusters_at_once(self):
        commands = [[LAB, *self.command(scenario(2), folder=folder)] for folder in "ab"]
        for run in [subprocess.Popen(command, stdout=subprocess.PIPE) for command in commands]:
            self.assertTrue(json.loads(run.communicate()[0])["ok"])

    def test_up_goes_on_from_the_data_that_is_there(self):
        cut = 'fault = [{ kind = "cut", links = [[0, 1]], for_s = 0.2 }]'
        report = json.loads(self.lab(*self.command(scenario(1, cut))).stdout)
        for restarts in (1, 2):
            self.up()
            self.assertEqual(self.publish(), report["published"] + restarts)
            self.lab("down", "--dir", self.dir, check=True)
        other = self.lab("up", "--shape", "4x4", "--controllers", "0", "--dir", self.dir)
        self.assertIn("holds a 3x3 cluster", other.stderr)

    def test_down_stops_its_nodes_and_nobody_else(self):
        self.up()
        os.kill(self.pid(1), signal.SIGSTOP)
        for node in (2, 3):
            os.kill(self.pid(node), signal.SIGKILL)
        eventually(lambda: len(self.processes()) == 7)
        by_hand = subprocess.Popen([BIN / "toruscastd", "--config", "config.toml"], cwd=self.dir / "nodes/2")
        bystander = subprocess.Popen(["sleep", "100"])
        for process in (by_hand, bystander):
            self.addCleanup(process.wait)
            self.addCleanup(process.kill)
        (self.dir / "nodes/3/pid").write_text(f"{bystander.pid}\n")
        eventually(lambda: (self.dir / "nodes/2/pid").read_text().strip() == str(by_hand.pid))

        self.lab("down", "--dir", self.dir, check=True)
        self.assertEqual(self.processes(), [])
        self.assertIsNotNone(by_hand.poll())
        self.assertIsNone(bystander.poll())

    def test_run_fails_when_a_promise_is_broken(self):
        cut = 'drain_s = 2\nfault = [{ kind = "cut", links = [[4, 1], [4, 3]] }]'
        run = self.lab(*self.command(scenario(1, cut)))
        report = json.loads(run.stdout)
        self.assertEqual((run.returncode, report["ok"]), (1, False))
        self.assertGreaterEqual(report["missing"], report["acknowledged"])
        self.assertIsNone(report["last_node_ms"]["p50"])

    def test_run_reports_a_fork(self):
        """Far past the budget: three of node 10's four neighbours vote for an equivocator's rival value."""
        faults = """expect = "safe-only"
            fault = [{ kind = "lie", nodes = [6, 9, 11], stolen_key = true }, { kind = "equivocate", nodes = [0] }]"""
        run = self.lab(*self.command(scenario(1, faults).replace("3x3", "4x4")))
        report = json.loads(run.stdout)
        self.assertEqual((run.returncode, report["ok"]), (1, False))
        self.assertGreater(report["wrong_by_kind"]["two_contents"], 0)

    def test_run_removes_only_what_the_lab_made(self):
        precious = self.dir / "nodes/precious"
        precious.mkdir(parents=True)
        self.assertIn("will not touch it", self.lab(*self.command(scenario(1))).stderr)
        self.assertTrue(precious.exists())

    def test_run_says_what_the_machine_lacks(self):
        def few_descriptors():
            resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))

        run = self.lab(*self.command(scenario(1)), preexec_fn=few_descriptors)
        self.assertIn("file descriptors", run.stderr)
        self.assertFalse((self.dir / "nodes").exists())

    def test_floor_writes_every_message(self):
        pause = 'fault = [{ kind = "pause", nodes = [4], at_s = 0.5 }]'
        report = json.loads(self.lab(*self.command(scenario(1, pause), "floor"), check=True).stdout)
        self.assertEqual((report["wrong"], report["missing"], report["logs_checked"]), (0, 0, 9))
        self.assertEqual(report["last_node_ms"]["messages"], report["published"])
        self.assertGreater(report["last_node_ms"]["max"], 0)

    def test_demo(self):
        demo = self.lab("demo", "--dir", self.dir, check=True)
        self.assertRegex(demo.stdout, r"outvoted [1-9]\d* forged copies, and delivered 0 wrong")
        self.assertRegex(demo.stdout, r"caught up on [1-9]")
        self.assertIn("all hold the same orders", demo.stdout)


if __name__ == "__main__":
    unittest.main()
