"""examples/slurm on Slurm's default timeouts, while nodes boot, daemons are away and other things fail."""

import shutil
import signal
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import BIN, PATIENCE_S
from test_slurm import Cluster, isolate, output, prolog_is_waiting, run_checked, wait_until
from cluster import CONTROLLER, HOOKS


def job_state(job):
    return output("squeue", "--noheader", "--states=all", f"--jobs={job}", "--format=%T")


def node_state(host):
    """After a change of its settings, Slurm counts a node as not responding until it next hears from it."""
    state = output("sinfo", "--noheader", "--Node", f"--nodes={host}", "--Format=StateComplete:99,Reason:99")
    return " ".join(state.replace("+not_responding", "").split())


def hook_is_pausing():
    hooks = subprocess.run(["pgrep", "--delimiter=,", "publish-order"], capture_output=True, text=True).stdout.strip()
    return bool(hooks) and subprocess.run(["pgrep", "--parent", hooks, "sleep"], capture_output=True).returncode == 0


class Mishaps(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        folder = tempfile.TemporaryDirectory(prefix="toruscast-", ignore_cleanup_errors=True)
        cls.cluster = Cluster(Path(cls.enterClassContext(folder)), BIN)
        # The tests run the health check themselves, at the moments that matter.
        cls.settings = HOOKS.replace("HealthCheck", "#") + "RebootProgram=/bin/true\nResumeTimeout=600\n"
        cls.settings += "SchedulerParameters=bf_interval=1\n"  # Only the backfill starts a heterogeneous job.
        cls.cluster.use_hooks(cls.settings)

    def sbatch(self, script, *options):
        return output("sbatch", "--parsable", f"--chdir={self.cluster.folder}", *options, "--wrap", script)

    def assert_completes(self, job):
        wait_until(lambda: job_state(job) not in ("PENDING", "CONFIGURING", "RUNNING", "COMPLETING"), "it has ended")
        self.assertEqual(job_state(job), "COMPLETED")

    def stop_daemon(self, host):
        self.cluster.daemons[host].terminate()
        self.cluster.daemons[host].wait()

    def start_daemon(self, host):
        self.cluster.start_daemon(host)
        wait_until(lambda: "CRITICAL" not in self.cluster.verdict(host), "the node is fit")

    def check_health(self, host, *wrapper):
        subprocess.run([*wrapper, *self.cluster.on(host, "env", "-i", f"SLURMD_NODENAME={host}",
                                                   "/etc/slurm/toruscast/hooks/check-health")])
        return node_state(host)

    def test_a_batch_script_starts_only_once_every_node_has_its_order(self):
        """Its srun would wait for a late prolog for less time than that waits for the order."""
        self.cluster.daemons["cn12"].send_signal(signal.SIGSTOP)
        try:
            job = self.sbatch("touch begun; [ -k cn12.run/toruscast-slurm/$SLURM_JOB_ID ] && srun true",
                              "--nodelist=cn[11-12]")
            early = self.cluster.folder / f"cn11.run/toruscast-slurm/{job}"
            wait_until(lambda: (self.cluster.folder / "begun").exists() or (early.exists() and prolog_is_waiting()),
                       "one node has its order")
            run_checked(["cn13"])  # Slurm has then had the time to launch a whole job.
        finally:
            self.cluster.daemons["cn12"].send_signal(signal.SIGCONT)
        self.assert_completes(job)

    def test_a_job_that_cannot_be_requeued_outlasts_the_controllers_outage_and_a_cancelled_one_stops_trying(self):
        self.stop_daemon(CONTROLLER)
        try:
            cancelled = self.sbatch("true", "--no-requeue", "--nodelist=cn14")
            wait_until(lambda: hook_is_pausing() or job_state(cancelled) == "CANCELLED", "a try has failed")
            self.assertEqual(job_state(cancelled), "CONFIGURING")
            output("scancel", cancelled)
            wait_until(lambda: subprocess.run(["pgrep", "publish-order"], capture_output=True).returncode == 1,
                       "its hook has ended")
            job = self.sbatch("true", "--no-requeue", "--nodelist=cn14")
            wait_until(hook_is_pausing, "a try has failed")
        finally:
            self.start_daemon(CONTROLLER)
        self.assert_completes(job)

    def publish_order(self, nodes):
        return self.cluster.on(CONTROLLER, "env", "SLURM_JOB_ID=9999", f"SLURM_JOB_NODELIST={nodes}", "SLURM_JOB_UID=0",
                               "SLURM_JOB_RESTART_COUNT=0", "SLURM_JOB_PARTITION=all",
                               "/etc/slurm/toruscast/hooks/publish-order")

    def test_an_order_that_can_never_be_published_fails_its_job(self):
        self.assertEqual(subprocess.run(self.publish_order("cn[14,99]"), timeout=PATIENCE_S).returncode, 1)

    def test_one_that_a_recovering_controller_refuses_does_not(self):
        neighbours = [self.cluster.daemons[host] for host in ("cn02", "cn03", "cn06", "cn09")]
        self.stop_daemon(CONTROLLER)
        for neighbour in neighbours:
            neighbour.send_signal(signal.SIGSTOP)
        self.cluster.start_daemon(CONTROLLER)
        with subprocess.Popen(self.publish_order("cn14"), stderr=subprocess.PIPE, text=True) as hook:
            try:
                self.assertTrue(any(line.startswith("toruscast: refused") for line in hook.stderr))
            finally:
                for neighbour in neighbours:
                    neighbour.send_signal(signal.SIGCONT)
            self.assertEqual(hook.wait(PATIENCE_S), 0)
        wait_until((self.cluster.folder / "cn14.run/toruscast-slurm/9999").exists, "the order has come")

    def test_the_order_is_sent_after_the_boot_however_long_that_takes_even_to_a_reimaged_node(self):
        host, cluster = "cn16", self.cluster
        run_checked([host])
        job = self.sbatch("true", "--reboot", f"--nodelist={host},cn17")
        stored = cluster.folder / f"cn17.run/toruscast-slurm/{job}"
        wait_until(lambda: stored.exists() or hook_is_pausing(), "the hook has looked at the nodes")
        self.assertFalse(stored.exists(), "the order has been sent, and is getting older")
        for each in host, "cn17":
            for programs in cluster.slurmds, cluster.appliers, cluster.daemons:
                programs[each].terminate()
                programs[each].wait()
            shutil.rmtree(cluster.folder / f"{each}.run")
        shutil.rmtree(cluster.folder / "hosts" / host / "data")
        for each in host, "cn17":
            cluster.start_daemon(each)
            cluster.start_units(each, "-b")
        self.assert_completes(job)

    def test_a_boot_holds_slurmd_back_while_the_node_is_catching_up(self):
        """Its cursor would begin only at the end of that, and so after the order of a job that had started."""
        host, cluster = "cn26", self.cluster
        neighbours = [cluster.daemons[each] for each in ("cn08", "cn17", "cn20", "cn23", "cn24", "cn25")]
        cluster.appliers[host].terminate()
        cluster.appliers[host].wait()
        self.stop_daemon(host)
        (cluster.folder / f"{host}.run/toruscast-slurm/cursor").unlink()
        for neighbour in neighbours:
            neighbour.send_signal(signal.SIGSTOP)
        cluster.start_daemon(host)
        with subprocess.Popen(cluster.on(host, "/etc/slurm/toruscast/hooks/begin-cursor"), stderr=subprocess.PIPE,
                              text=True) as hook:
            try:
                self.assertTrue(any("has not reached the present" in line for line in hook.stderr))
            finally:
                for neighbour in neighbours:
                    neighbour.send_signal(signal.SIGCONT)
            self.assertEqual(hook.wait(PATIENCE_S), 0)
        with ThreadPoolExecutor(1) as pool:
            job = pool.submit(run_checked, [host])
            wait_until(prolog_is_waiting, "the order has been sent before `apply` runs")
            cluster.start_apply(host)
            job.result()

    def test_a_node_whose_epilog_fails_while_it_is_unfit_stays_drained(self):
        host = "cn19"
        self.cluster.use_hooks(self.settings.replace("/etc/slurm/toruscast/hooks/remove-order", "/bin/false"))
        self.addCleanup(self.cluster.use_hooks, self.settings)
        job = self.sbatch("touch running; until [ -e end ]; do sleep 0.1; done", f"--nodelist={host}")
        wait_until((self.cluster.folder / "running").exists, "the job runs")
        self.stop_daemon(host)
        self.assertIn("TORUSCAST", self.check_health(host))
        (self.cluster.folder / "end").touch()
        self.assert_completes(job)
        self.start_daemon(host)
        for _ in range(2):
            self.assertRegex(self.check_health(host), r"^idle\+drain Slurm drained it")

    def test_an_unfit_node_gets_no_job_and_is_resumed_though_the_request_that_took_it_out_has_timed_out(self):
        host, real, timing_out = "cn23", self.cluster.folder / "scontrol", self.cluster.folder / "timing-out"
        shutil.copy("/usr/bin/scontrol", real)
        timing_out.write_text(f'#!/bin/sh\n{real} "$@"\nexit 1\n')
        timing_out.chmod(0o755)
        self.assertEqual(self.check_health(host), "idle none")
        self.stop_daemon(host)
        self.assertIn("TORUSCAST", self.check_health(
            host, "unshare", "--mount", "sh", "-ec", 'mount -n --bind "$0" /usr/bin/scontrol; exec "$@"', timing_out))
        refused = subprocess.run(["srun", "--immediate", f"--nodelist={host}", "true"], capture_output=True, text=True)
        self.assertIn("Unable to allocate", refused.stderr)
        self.start_daemon(host)
        self.assertRegex(self.check_health(host), "^idle.* none$")
        run_checked([host])

    def test_each_task_of_a_heterogeneous_job_finds_its_parts_order(self):
        task = ["sh", "-c", "echo $SLURMD_NODENAME $(grep nodes= /run/toruscast-slurm/$SLURM_JOB_ID)"]
        found = output("srun", "--chdir=/", "--nodelist=cn24", *task, ":", "--nodelist=cn[25-26]", *task)
        self.assertEqual(sorted(found.splitlines()),
                         ["cn24 nodes=cn24", "cn25 nodes=cn[25-26]", "cn26 nodes=cn[25-26]"])
        wait_until(lambda: not list(self.cluster.folder.glob("cn2[4-6].run/toruscast-slurm/[0-9]*")), "all are gone")


if __name__ == "__main__":
    if subprocess.run(["unshare", "--net", "--pid", "--fork", "--mount-proc", "true"]).returncode != 0:
        print("SKIPPED: Slurm needs root, and namespaces")
        sys.exit(77)
    isolate()
    unittest.main()
