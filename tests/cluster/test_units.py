"""Settings of the shipped systemd units that systemd accepts, but that would break what the manual promises."""

import re
import unittest
from pathlib import Path

ROOT = Path(__file__).parents[2]
UNITS = {path.stem: dict(re.findall(r"(?m)^(\w+)=(.*)", path.read_text().replace("\\\n", "")))
         for folder in ("packaging", "examples") for path in (ROOT / folder).rglob("*.service")}


class Units(unittest.TestCase):
    def test_the_sockets_folder_outlasts_the_daemon_so_that_a_containers_mount_of_it_stays_good(self):
        self.assertEqual(UNITS["toruscastd"].get("RuntimeDirectoryPreserve"), "yes")

    def test_slurms_orders_are_not_hidden_in_run_private_as_a_dynamic_users_preserved_folder_is(self):
        self.assertNotIn("DynamicUser", UNITS["toruscast-slurm"])
        self.assertNotIn(UNITS["toruscast-slurm"].get("User"), (None, "root"))

    def test_none_starts_a_daemon_that_an_operator_has_stopped(self):
        pulled_in = [unit.get(key, "") for unit in UNITS.values() for key in ("Wants", "Requires", "BindsTo")]
        self.assertNotIn("toruscastd", " ".join(pulled_in))

    def test_none_runs_old_orders_again_at_each_start(self):
        self.assertEqual([name for name, unit in UNITS.items() if "--from-start" in unit["ExecStart"]], [])


if __name__ == "__main__":
    unittest.main()
