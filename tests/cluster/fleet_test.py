#!/usr/bin/env python3
"""The lab on several machines, played by several processes on loopback."""
import json
import os
import pathlib
import random
import re
import select
import shutil
import signal
import subprocess
import sys
import time
import unittest

from harness import FolderTest

LAB = None
SCENARIO = """
shape = "3x3x3"
controllers = [0, 13, 26]
[traffic]
per_s = 100
mean_kb = 3
duration_s = {seconds}
"""
LIAR_AND_CUT = """
[[fault]]
kind = "lie"
at_s = 0.5
nodes = [9]
stolen_key = true
[[fault]]
kind = "cut"
at_s = 0.5
for_s = 1.0
links = [[0, 18]]
"""
# About 10 MB for each node, so that its log wraps twice.
MORE_THAN_THE_LOGS_HOLD = """
shape = "3x3x3"
controllers = [0, 13, 26]
[traffic]
per_s = 300
mean_kb = 33
duration_s = 1
[log]
retain_mib = 4
segment_mib = 1
"""
SITE = """
[traffic.state]
percent = 50
keys = 16
hot_keys = 2
hot_percent = 50
[readers]
get_one_in = 9
apply_one_in = 9
"""
WATCHED = "compare_deliveries = true\nwatch_readiness = true\n"
HOSTS = 3  # each has one plane of nine nodes, and one controller


class Fleet(FolderTest):
    def setUp(self):
        self.root = self.make_folder()
        net = f"127.{random.randint(230, 250)}.{random.randint(0, 255)}"
        port = random.randint(10_000, 30_000)
        self.hosts = ",".join(f"{net}.{place + 1}:{port}" for place in range(HOSTS))
        self.scenario = self.root / "scenario.toml"
        self.running = {}

    def begin(self, scenario, *options):
        self.scenario.write_text(scenario)
        subprocess.run([LAB, "keys", self.scenario, "--out", self.root / "keys"], check=True)
        for place in range(HOSTS):
            self.start(place, *options)

    def start(self, place, *options):
        host = subprocess.Popen(
            [LAB, "host", self.scenario, "--hosts", self.hosts, "--index", str(place),
             "--keys", self.root / "keys", "--dir", self.root / str(place),
             "--summary", self.summary(place), "--checkpoint", self.root / f"{place}.checkpoint", *options],
            stderr=subprocess.PIPE, text=True)
        self.addCleanup(host.stderr.close)
        self.addCleanup(host.wait)
        self.addCleanup(host.kill)
        self.running[place] = host

    def summary(self, place):
        return self.root / f"{place}.json"

    def await_acknowledgements(self, place, count):
        for line in self.running[place].stderr:
            if (seen := re.search(r"(\d+) acknowledged", line)) and int(seen[1]) >= count:
                return
        self.fail("the host ended early")

    def switch_off(self, place):
        """Its nodes die with it. They are waited for, because they hold its ports."""
        pids = [int(file.read_text()) for file in (self.root / str(place)).glob("nodes/*/pid")]
        nodes = [os.pidfd_open(pid) for pid in pids]
        self.running[place].send_signal(signal.SIGKILL)
        self.running[place].wait()
        for node in nodes:
            select.select([node], [], [], 60)
            os.close(node)

    def finish(self):
        for host in self.running.values():
            said = host.stderr.read()
            self.assertEqual(host.wait(), 0, said)

    def merge(self, places=range(HOSTS)):
        merged = subprocess.run([LAB, "merge", self.scenario, "--json", *map(self.summary, places)],
                                capture_output=True, text=True)
        report = json.loads(merged.stdout)
        self.assertEqual(merged.returncode == 0, report["ok"])
        return report

    def merge_altered(self, place, alter):
        true = self.summary(place).read_text()
        summary = json.loads(true)
        alter(summary)
        self.summary(place).write_text(json.dumps(summary))
        report = self.merge()
        self.summary(place).write_text(true)
        return report

    def delivered(self, node, source):
        socket = next((self.root / str(node // 9)).glob(f"nodes/{node}/*.sock"))
        status = subprocess.run([pathlib.Path(LAB).with_name("toruscast"), "status", "--json", "--socket", socket],
                                capture_output=True, timeout=60)
        return next(each["delivered"] for each in json.loads(status.stdout)["sources"] if each["source"] == source)

    def assert_whole(self, report):
        facts = [report[name] for name in ("ok", "wrong", "missing", "logs_checked", "distinct_logs")]
        self.assertEqual(facts, [True, 0, 0, 27, 1], report)

    def test_faults_cross_machines_and_the_merge_sees_disagreement(self):
        self.begin(SCENARIO.format(seconds=3) + LIAR_AND_CUT)
        self.finish()
        report = self.merge()
        self.assert_whole(report)
        self.assertEqual(report["acknowledged"], report["published"])
        self.assertEqual(report["last_node_ms"]["messages"], report["published"])
        self.assertGreater(report["evidence"]["bad_copies"], 0)
        self.assertEqual(report["evidence"]["cables_cut"], 1)
        self.assertGreater(report["hosts"]["clock_error_ms"]["max"], 0)
        self.assertIn("host 1 left no summary", self.merge([0, 2])["problems"])

        def shorten_logs(summary):
            summary["report"]["endings"][0]["heads"][0][1] -= 2
        def shift_seqs(summary):
            summary["records"][0][1] += 1
        def see_another_attempt(summary):
            summary["records"][0][2] += 1
        self.assertEqual(self.merge_altered(2, shorten_logs)["missing"], 2 * 9)
        self.assertIn("two_contents", self.merge_altered(2, shift_seqs)["wrong_by_kind"])
        self.assertIn("refused_but_delivered", self.merge_altered(2, see_another_attempt)["wrong_by_kind"])

    def test_every_delivery_is_compared(self):
        self.begin(WATCHED + SCENARIO.format(seconds=2))
        self.finish()
        report = self.merge()
        self.assert_whole(report)
        self.assertEqual(report["evidence"]["deliveries_compared"], 27 * report["published"])

    def test_the_merge_sees_a_wrong_table_and_an_old_value(self):
        self.begin(SCENARIO.format(seconds=4) + SITE)
        self.finish()
        report = self.merge()
        self.assert_whole(report)
        self.assertEqual(report["site"]["tables_checked"], 2 * 27)
        self.assertGreater(report["site"]["value_installed_ms"]["messages"], 0)

        def lose_keys(summary):
            summary["report"]["readings"]["tables"][0]["sources"][0][2] = 0
        def answer_a_minute_later(summary):
            for answer in summary["report"]["readings"]["gets"]:
                answer["asked_us"] += 60_000_000
                answer["given"] = answer["about"]
        self.assertEqual(self.merge_altered(2, lose_keys)["wrong_by_kind"], {"other_table": 1})
        self.assertIn("stale_value", self.merge_altered(2, answer_a_minute_later)["wrong_by_kind"])

    def test_a_site_has_its_tables_after_all_machines_are_switched_off(self):
        self.begin(SCENARIO.format(seconds=8) + SITE)
        self.await_acknowledgements(0, 100)
        for place in range(HOSTS):
            self.switch_off(place)
        for place in range(HOSTS):
            self.start(place)
        self.finish()
        report = self.merge()
        self.assert_whole(report)
        self.assertEqual(report["site"]["tables_checked"], 2 * 27)

    def test_a_node_whose_links_are_cut_is_reported_as_unready(self):
        self.begin(WATCHED + SCENARIO.format(seconds=8) + '''
            [[fault]]
            kind = "cut"
            at_s = 0.0
            for_s = 8.0
            links = [[10, 1], [10, 19], [10, 9], [10, 11], [10, 13], [10, 16]]''')
        self.finish()
        self.assertIn(10, [each["node"] for each in json.loads(self.summary(1).read_text())["report"]["unready"]])
        unready = self.merge()["unready"]
        self.assertGreater(unready["by_host"][1], 0)
        self.assertEqual(sum(unready["by_host"]), unready["nodes"])

    def test_the_floor_carries_one_copy_to_every_log_and_is_not_merged_with_a_run(self):
        self.begin(MORE_THAN_THE_LOGS_HOLD + LIAR_AND_CUT, "--floor")
        self.finish()
        report = self.merge()
        self.assert_whole(report)
        self.assertTrue(report["floor"])
        self.assertEqual(report["acknowledged"], report["published"])
        self.assertEqual(report["last_node_ms"]["messages"], report["published"])
        self.assertIsNotNone(report["last_node_ms"]["max"])
        self.assertAlmostEqual(report["wire_ratio"], 26 / 27, places=2)
        self.assertGreater(report["cpu_cores"]["mean"], 0)

        summary = json.loads(self.summary(1).read_text())
        summary["report"]["floor"] = False
        self.summary(1).write_text(json.dumps(summary))
        mixed = subprocess.run([LAB, "merge", self.scenario, *map(self.summary, range(HOSTS))],
                               capture_output=True, text=True)
        self.assertIn("a floor and a run cannot be merged", mixed.stderr)

    def pause_floor(self, place, drain_s):
        """From before the load, which is more than the sockets to that machine can hold."""
        self.begin(f"drain_s = {drain_s}" + MORE_THAN_THE_LOGS_HOLD.replace("300", "1000"), "--floor")
        next(line for line in self.running[place].stderr if "relaying" in line)
        self.running[place].send_signal(signal.SIGSTOP)

    def test_the_floor_loses_nothing_to_full_sockets(self):
        self.pause_floor(1, drain_s=60)
        time.sleep(3.5)  # the countdown and the load
        self.running[1].send_signal(signal.SIGCONT)
        self.finish()
        self.assert_whole(self.merge())

    def test_the_floor_counts_what_a_machine_has_missed(self):
        self.pause_floor(1, drain_s=1)
        self.running[0].wait()
        self.running[1].send_signal(signal.SIGCONT)
        self.finish()
        self.assertGreater(self.merge()["missing"], 0)

    def lose_and_rejoin(self, place, scenario, keep_disk):
        self.begin(scenario.format(seconds=8))
        self.await_acknowledgements(place, 100)
        return self.switch_off_and_on(place, keep_disk)

    def switch_off_and_on(self, place, keep_disk):
        self.switch_off(place)
        if not keep_disk:
            shutil.rmtree(self.root / str(place))
        self.start(place)
        self.finish()
        return self.merge()

    def assert_caught_up(self, place, report):
        self.assert_whole(report)
        caught_up = {entry["node"] for entry in report["catch_up"] if entry["ms"] is not None}
        self.assertEqual(caught_up, set(range(9 * place, 9 * place + 9)))

    def assert_first_publisher_is_remembered(self, place):
        records = json.loads(self.summary(place).read_text())["records"]
        self.assertTrue(any(acknowledged and not owned for *_, owned, acknowledged in records))

    def test_the_machine_that_keeps_the_time_is_switched_off(self):
        self.assert_caught_up(0, self.lose_and_rejoin(0, SCENARIO, keep_disk=True))
        self.assert_first_publisher_is_remembered(0)

    def test_all_machines_are_switched_off_and_their_acknowledgements_are_still_owed(self):
        self.begin(SCENARIO.format(seconds=8))
        self.await_acknowledgements(0, 100)
        for place in range(HOSTS):
            self.switch_off(place)
        for place in range(HOSTS):
            self.start(place)
        self.finish()
        report = self.merge()
        self.assert_whole(report)
        self.assertEqual(sum(entry["ms"] is not None for entry in report["catch_up"]), 27)
        for place in range(HOSTS):
            self.assert_first_publisher_is_remembered(place)
        self.assertEqual(list(self.root.glob("*.checkpoint")), [])

    def test_a_machine_is_replaced_by_an_empty_one(self):
        report = self.lose_and_rejoin(1, SCENARIO.replace("13, ", ""), keep_disk=False)
        self.assert_caught_up(1, report)
        self.assertEqual(report["evidence"]["log_findings"], 9)

    def test_a_controller_that_loses_its_disk_with_four_neighbours_stalls_and_is_never_wrong(self):
        self.begin('expect = "safe-only"' + SCENARIO.format(seconds=8))
        self.await_acknowledgements(1, 100)
        safe = self.delivered(13, source=13)
        while min(self.delivered(node, source=13) for node in (4, 22)) < safe:
            pass
        report = self.switch_off_and_on(1, keep_disk=False)
        self.assertEqual((report["ok"], report["wrong"], report["logs_checked"]), (True, 0, 27))
        self.assertLess(report["acknowledged"], report["published"])
        self.assertIsNone(next(each["ms"] for each in report["catch_up"] if each["node"] == 13))

        # The four that are lost can have had the last messages acknowledged by themselves. What had
        # reached the other two must reach every node, and so must all of the other sources.
        for place in range(HOSTS):
            summary = json.loads(self.summary(place).read_text())
            for ending in summary["report"]["endings"]:
                heads = dict(ending["heads"])
                self.assertGreaterEqual(heads.get(13, 0), safe)
                ending["heads"] = list({**heads, 13: 10**6}.items())
            self.summary(place).write_text(json.dumps(summary))
        report = self.merge()
        self.assertEqual((report["missing"], report["distinct_logs"]), (0, 1))

        def lose_its_stream(summary):
            for head in summary["report"]["endings"][0]["heads"]:
                head[1] *= head[0] != 13
        self.assertGreater(self.merge_altered(2, lose_its_stream)["missing"], 0,
                           "what it acknowledged before is still owed")


if __name__ == "__main__":
    LAB = sys.argv.pop(1)
    unittest.main()
