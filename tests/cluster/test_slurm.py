"""examples/slurm, under Debian's slurmctld and a slurmd for each of 27 nodes."""

import os
import signal
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import BIN

sys.path.insert(0, str(Path(__file__).parents[2] / "examples/slurm/trial"))
from cluster import HOSTS, PAUSED, Cluster, isolate, output, wait_until  # noqa: E402
from jobs import HEALTHY, run_checked, some_hosts  # noqa: E402


class Slurm(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        folder = tempfile.TemporaryDirectory(prefix="toruscast-", ignore_cleanup_errors=True)
        cls.cluster = Cluster(Path(cls.enterClassContext(folder)), BIN)

    def check_health(self, host):
        """As slurmd does, without the wait for its interval."""
        output(*self.cluster.on(host, "env", "-i", f"SLURMD_NODENAME={host}",
                                "/etc/slurm/toruscast/hooks/check-health"))
        return self.cluster.out_of_service().get(host)

    def test_a_hundred_jobs_run_beside_two_faults_and_only_the_paused_node_is_taken_out(self):
        self.cluster.pause_relay()
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(run_checked, [some_hosts() for _ in range(99)] + [HEALTHY]))
        warned = [host for host in HEALTHY if "outvoted" in self.cluster.verdict(host)]
        self.assertTrue(warned, "the liar has forged nothing")
        self.assertIsNone(self.check_health(warned[0]))
        wait_until(lambda: PAUSED in self.cluster.out_of_service(), "slurmd has run the health check")
        self.assertEqual(list(self.cluster.out_of_service()), [PAUSED])

        wait_until(lambda: not list(self.cluster.folder.glob("*.run/toruscast-slurm/[0-9]*")), "the orders are gone")
        self.cluster.daemons[PAUSED].send_signal(signal.SIGCONT)
        wait_until(lambda: self.check_health(PAUSED) is None, "the node is resumed")

    def test_a_job_waits_for_its_order(self):
        host = HOSTS[20]
        self.cluster.daemons[host].send_signal(signal.SIGSTOP)
        with ThreadPoolExecutor(1) as pool:
            job = pool.submit(run_checked, [host])
            try:
                wait_until(lambda: host in self.cluster.out_of_service() or prolog_is_waiting(), "the prolog waits")
                self.assertFalse(job.done())
            finally:
                self.cluster.daemons[host].send_signal(signal.SIGCONT)
            wait_until(lambda: self.check_health(host) is None, "the node is in service")
            job.result()

    def test_the_prolog_refuses_an_order_for_another_user(self):
        order = self.cluster.folder / "cn21.run/toruscast-slurm/9999"
        order.write_text("job=9999\nrestarts=0\nuid=1000\n")
        self.addCleanup(order.unlink)
        for uid, code in (1000, 0), (100, 1):
            prolog = self.cluster.on("cn21", "env", "-i", "SLURM_JOB_ID=9999", f"SLURM_JOB_UID={uid}",
                                     "SLURM_JOB_RESTART_COUNT=0", "/etc/slurm/toruscast/hooks/await-order")
            self.assertEqual(subprocess.run(prolog).returncode, code)

    def test_the_prolog_of_a_requeued_job_waits_for_the_new_order(self):
        order = self.cluster.folder / "cn21.run/toruscast-slurm/9998"
        order.write_text("job=9998\nrestarts=0\nuid=0\n")
        self.addCleanup(order.unlink)
        with subprocess.Popen(self.cluster.on(
                "cn21", "env", "-i", "SLURM_JOB_ID=9998", "SLURM_JOB_UID=0", "SLURM_JOB_RESTART_COUNT=1",
                "/etc/slurm/toruscast/hooks/await-order")) as prolog:
            self.assertRaises(subprocess.TimeoutExpired, prolog.wait, 2)
            order.with_name("new").write_text("job=9998\nrestarts=1\nuid=0\n")
            order.with_name("new").rename(order)
            self.assertEqual(prolog.wait(), 0)

    def test_the_order_of_a_cancelled_job_starts_no_other_and_is_removed(self):
        def hook(name: str, *settings: str) -> list[str]:
            return self.cluster.on("cn21", "env", "-i", *settings, f"/etc/slurm/toruscast/hooks/{name}")

        def store(job: int) -> Path:
            subprocess.run(hook("store-order", f"TORUSCAST_KEY={job}"), input=b"restarts=0\nuid=0\n", check=True)
            order = self.cluster.folder / f"cn21.run/toruscast-slurm/{job}"
            self.addCleanup(order.unlink, missing_ok=True)
            return order

        cancelled, reused = store(9996), store(9997)
        os.utime(reused, (0, 0))
        with subprocess.Popen(hook("await-order", "SLURM_JOB_ID=9997", "SLURM_JOB_UID=0",
                                   "SLURM_JOB_RESTART_COUNT=0")) as prolog:
            self.assertRaises(subprocess.TimeoutExpired, prolog.wait, 2)
            running = store(9997)
            self.assertEqual(prolog.wait(), 0)
        for order in (cancelled, running):
            os.utime(order, (0, 0))
        store(9995)
        self.assertEqual((cancelled.exists(), running.exists()), (False, True))

    def test_an_operators_drain_is_left_alone(self):
        host = HOSTS[22]
        output("scontrol", "update", f"NodeName={host}", "State=DRAIN", "Reason=new fan")
        self.addCleanup(output, "scontrol", "update", f"NodeName={host}", "State=UNDRAIN")
        self.cluster.daemons[host].terminate()
        self.cluster.daemons[host].wait()
        self.assertEqual(self.check_health(host), "new fan")
        self.cluster.start_daemon(host)
        wait_until(lambda: "CRITICAL" not in self.cluster.verdict(host), "the node is fit")
        self.assertEqual(self.check_health(host), "new fan")


def prolog_is_waiting():
    return subprocess.run(["pgrep", "--full", "^timeout .*toruscast-slurm"], capture_output=True).returncode == 0


if __name__ == "__main__":
    if subprocess.run(["unshare", "--net", "--pid", "--fork", "--mount-proc", "true"]).returncode != 0:
        print("SKIPPED: Slurm needs root, and namespaces")
        sys.exit(77)
    isolate()
    unittest.main()
