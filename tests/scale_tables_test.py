"""bench/scale makes true tables from the stored reports, and those of bench/SCALE.md are up to date."""

import json
import pathlib
import subprocess
import sys
import tempfile
import unittest

SCALE = pathlib.Path(__file__).resolve().parents[1] / "bench" / "scale"


def scale(*words):
    return subprocess.run([sys.executable, SCALE, *words], capture_output=True, text=True)


class ScaleTables(unittest.TestCase):
    def setUp(self):
        self.bench = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.page = self.bench / "SCALE.md"

    def add(self, name, p50, p99):
        """A report as the oldest lab wrote it."""
        latency = {"p50": p50, "p99": p99, "max": p99, "messages": 6000}
        file = self.bench / "report.json"
        file.write_text(json.dumps({
            "ok": p99 is not None, "published": 6000, "wrong": 0, "missing": 0, "last_node_ms": latency,
            "most_nodes_ms": latency, "cpu_cores": {"mean": 0.1}, "rss_mib": {"max": 20}, "wire_ratio": 1.5}))
        added = scale("--bench", self.bench, "add", name, file, "--commit", "abc", "--machines", "two",
                      "--command", "run", "--load-s", "2")
        self.assertEqual(added.stderr, "")

    def tables(self, *options):
        return scale("--bench", self.bench, "tables", *options)

    def test_the_published_tables_are_up_to_date(self):
        checked = scale("tables", "--check")
        self.assertEqual(checked.returncode, 0, checked.stderr)

    def test_a_new_report_makes_the_page_stale_until_it_is_rewritten(self):
        self.page.write_text("Before.\n<!-- table: runs a-* -->\n<!-- end -->\nAfter.\n")
        for name in "a-10", "a-9":
            self.add(name, 12, 34)
            self.assertIn("stale", self.tables("--check").stderr)
            self.tables()
            self.assertEqual(self.tables("--check").returncode, 0)
        self.assertRegex(self.page.read_text(), r"(?s)^Before.*a-9.*a-10.*After")
        self.assertIn("| abc | 3,000 | 12 / 34 / 34 |  |  | 0.1 | 20 | 1.5 |", self.page.read_text())

    def test_a_run_that_never_delivered_counts_in_a_ratio(self):
        for name, times in {"a-1": (10, 40), "a-2": (30, None), "a-3": (12, 60), "b": (8, 20)}.items():
            self.add(name, *times)
        self.page.write_text("<!-- table: ratio a-* b -->\n<!-- end -->\n")
        self.tables()
        self.assertIn("| 12 / 8 = **1.5** | 30 / 8 = **3.75** | 60 / 20 = **3** | ∞ / 20 = **∞** |",
                      self.page.read_text())

    def test_a_marker_without_its_end_or_its_reports_changes_nothing(self):
        self.add("a", 1, 2)
        for text, complaint in {
            "<!-- table: runs a -->\nProse.\n<!-- table: runs a -->\n<!-- end -->\n": "lacks its",
            "<!-- table: runs b -->\n<!-- end -->\n": "no report",
        }.items():
            self.page.write_text(text)
            self.assertIn(complaint, self.tables().stderr)
            self.assertEqual(self.page.read_text(), text)


if __name__ == "__main__":
    unittest.main()
