#!/usr/bin/env python3
"""A known cost shows in its own stage. Usage: stages_test.py FOLDER_OF_THE_PROGRAMS SLOW_DISK [TEST]

The stages add up to the whole, so a cost that is in the right one is in no other. The bounds are
from below, and hold on a slow machine too.
"""
import json
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import unittest

BIN, SLOW_DISK = pathlib.Path(sys.argv.pop(1)), sys.argv.pop(1)
LAB = [BIN / "toruscast-lab", "run", "--stages"]
PROFILER = [pathlib.Path(__file__).resolve().parents[2] / "bench/stages", "--bin", BIN]


def play(command, shape, per_s, faults="", **environment):
    with tempfile.TemporaryDirectory(prefix="toruscast-") as folder:
        file = pathlib.Path(folder, "scenario.toml")
        file.write_text(f'shape = "{shape}"\ncontrollers = [0]\n'
                        f"traffic = {{ per_s = {per_s}, duration_s = 2 }}\nfault = [{faults}]")
        run = subprocess.run([*command, file, "--dir", folder, "--json", "--from-s", "0.3"],
                             env=os.environ | environment, stdout=subprocess.PIPE, check=True)
    return json.loads(run.stdout)


def delay(links):
    return f'{{ kind = "delay", at_s = 0.0, links = {links}, ms = 100 }}'


class Time(unittest.TestCase):
    def check(self, report, at_least):
        stages = report["stages"]
        print(stages["table"])
        self.assertEqual(stages["messages"], report["last_node_ms"]["messages"])
        # The subscribers' figure does not come from the traces.
        self.assertAlmostEqual(stages["total_ms"]["p50"], report["last_node_ms"]["p50"], delta=5)
        for figure in "mean", "slowest", "least":
            self.assertAlmostEqual(sum(row[figure] for row in stages["ms"].values()),
                                   stages["total_ms"][figure], delta=0.02)
        for stage, ms in at_least.items():
            self.assertGreater(stages["ms"][stage]["p50"], ms, stage)
        return stages

    def test_slow_links_of_the_controller_delay_the_proposal_its_answer_and_the_certificate(self):
        report = play(LAB, "3x3", 20, delay([[0, 1], [0, 2], [0, 3], [0, 6]]))
        self.check(report, {"proposal_read": 90, "certificate": 90, "vote": 90})

    def test_slow_links_far_away_delay_the_trees(self):
        # Node 12 is (2, 2), which is three hops from the nearest acceptor.
        report = play(LAB, "5x5", 20, delay([[12, 7], [12, 11], [12, 13], [12, 17]]))
        stages = self.check(report, {"trees": 90})
        self.assertGreaterEqual(stages["hops"], 3)
        self.assertGreater(stages["hop_ms"]["in_link"]["mean"] * stages["hops"], 90)

    def test_a_slow_disk_delays_the_acceptors_and_the_last_commit(self):
        self.check(play(LAB, "3x3", 20, LD_PRELOAD=SLOW_DISK), {"staged": 45, "on_disk": 50})


class Cpu(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        probe = ["perf", "record", "-q", "-N", "-e", "cpu-clock:k", "-o", "-", "true"]
        if not shutil.which("perf") or subprocess.run(probe, capture_output=True).returncode != 0:
            print("skipped: perf is missing, or may not sample the kernel here", flush=True)
            os._exit(77)

    def test_the_samples_add_up_and_fall_in_the_stages(self):
        cpu = play(PROFILER, "3x3", 600)["stages"]["cpu"]
        print(json.dumps(cpu))
        relay, controller = ({stage: row["cores"] / cpu[group]["stages"]["process clock"]["cores"]
                              for stage, row in cpu[group]["stages"].items()}
                             for group in ("relays", "busiest controller"))
        self.assertLess(abs(relay["remainder"]), 0.2)
        self.assertLess(relay["other"], 0.1)
        self.assertEqual(relay["signing"], 0)
        self.assertGreater(controller["signing"], 0)
        # A function that is renamed leaves its stage empty.
        for stage in ("socket reads", "decrypting", "decoding and tallying", "rebuilding and hashing",
                      "signature checks", "log append", "the disk's thread", "cutting and encoding",
                      "encrypting", "socket writes", "waiting and waking", "protocol steps", "clients"):
            self.assertGreater(relay[stage], 0, stage)


if __name__ == "__main__":
    unittest.main()
