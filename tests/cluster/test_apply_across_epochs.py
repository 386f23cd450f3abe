"""`apply` and its results, while the torus is renumbered under them."""

import json
import shutil
import signal
import unittest

from faults import copy_folder, start, stop, wait_status
from harness import PATIENCE_S, wait_until
from test_renumbering import RenumberingTest, with_other_neighbours


class AcrossEpochs(RenumberingTest):
    def setUp(self):
        super().setUp()
        self.host, self.notes, self.said = self.nodes[13], self.dir / "notes", self.dir / "said"
        self.notes.touch()

    def start_apply(self):
        return self.spawn("apply", "--socket", self.host.socket, "--topic", "launch", "--cursor", self.dir / "cursor",
                          "--", "sh", "-c", f"echo $TORUSCAST_KEY >>{self.notes}",
                          stderr=self.enterContext(self.said.open("w")))

    def run_order(self, key):
        seq = self.nodes[0].publish(b"", key=key)["seq"]
        wait_until(lambda: key in self.notes.read_text(), f"{key} has run")
        return seq

    def renumber_and_start(self, nodes):
        self.end_epoch("--wait", len(nodes))
        stop(nodes, signal.SIGTERM)
        self.renumber(with_other_neighbours(), nodes)
        start(nodes)
        for node in nodes:
            node.wait_ready()

    def test_a_restored_host_that_boots_on_its_old_config_runs_no_order_again(self):
        stop([self.host])
        copy_folder(self.host.data, self.dir / "backup")
        start([self.host])
        apply = self.start_apply()
        self.run_order("once")
        apply.terminate()
        apply.wait(PATIENCE_S)
        stop([self.host])
        self.renumber_and_start(self.others([self.host]))

        copy_folder(self.dir / "backup", self.host.data)
        (self.dir / "cursor").unlink()
        start([self.host])
        self.start_apply()
        wait_status(self.host, lambda status: status["appliers"], "apply runs")
        stop([self.host])
        self.push(self.host)
        start([self.host])
        wait_until(lambda: "in doubt" in self.said.read_text() or self.notes.read_text() != "once\n", "it has decided")
        self.assertEqual(self.notes.read_text(), "once\n")

    def test_one_that_keeps_running_goes_on_in_the_new_epoch(self):
        self.start_apply()
        self.run_order("before")
        self.renumber_and_start(self.nodes)
        self.run_order("after")
        wait_until(lambda: json.loads((self.dir / "cursor").read_text())["epoch"] == 2, "it saves the new epoch")
        self.assertEqual(self.notes.read_text().split(), ["before", "after"])

    def send_job(self, source, key, *options):
        """Its host is one that the renumbering gives another id."""
        return self.nodes[source].try_command("publish", "--topic", "launch", "--key", key, "--to", "cn13",
                                              "--wait", "applied", "--timeout", PATIENCE_S, *options)

    def test_a_job_does_not_run_again_through_another_controller(self):
        self.start_apply()
        self.run_order("before")
        self.assertEqual(self.send_job(0, "job", "--id", "7").returncode, 0)
        self.renumber_and_start(self.nodes)
        copy = self.send_job(26, "job", "--id", "7")
        self.assertIn(b"may have run here", copy.stdout + copy.stderr)
        self.assertEqual(self.send_job(26, "job", "--id", "8").returncode, 0)
        self.assertEqual(self.notes.read_text().split(), ["before", "job", "job"])

    def test_nor_on_a_host_that_has_lost_its_cursor_in_the_stop(self):
        apply = self.start_apply()
        self.run_order("before")
        self.assertEqual(self.send_job(0, "job", "--id", "7").returncode, 0)
        apply.terminate()
        apply.wait(PATIENCE_S)
        for file in self.dir.glob("cursor*"):
            shutil.rmtree(file) if file.is_dir() else file.unlink()
        self.renumber_and_start(self.nodes)
        self.start_apply()
        wait_until(lambda: "are not run" in self.said.read_text(), "the cursor has begun at the present")
        self.run_order("after")
        copy = self.send_job(26, "job", "--id", "7")
        self.assertIn(b"may have run here", copy.stdout + copy.stderr)
        self.assertEqual(self.notes.read_text().split(), ["before", "job", "after"])

    def test_a_job_can_wait_for_one_of_the_earlier_epoch(self):
        self.start_apply()
        self.run_order("before")
        here = json.loads(self.send_job(0, "here", "--json").stdout)["seq"]
        elsewhere = self.nodes[0].publish(b"", "--to", "cn3", key="elsewhere")["seq"]
        self.renumber_and_start(self.nodes)
        self.assertEqual(self.send_job(0, "second", "--after", f"0:{here}").returncode, 0)
        self.assertEqual(self.send_job(0, "never", "--after", f"0:{elsewhere}").returncode, 1)
        self.assertEqual(self.notes.read_text().split(), ["before", "here", "second"])

    def test_one_that_is_dead_stays_so(self):
        def states(status):
            return [each["state"] for each in status["appliers"]]

        apply = self.start_apply()
        self.run_order("before")
        wait_until((self.host.data / "results").exists, "the node has saved that it runs")
        apply.kill()
        self.renumber_and_start(self.nodes)
        self.assertEqual(states(wait_status(self.host, lambda status: states(status) != ["starting"], "it knows")),
                         ["dead"])


if __name__ == "__main__":
    unittest.main()
