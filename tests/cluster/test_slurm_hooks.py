"""The Slurm example's hooks by themselves, with a /run of their own."""

import subprocess
import unittest
from pathlib import Path

from harness import PATIENCE_S

HOOKS = Path(__file__).parents[2] / "examples/slurm/hooks"


class ReusedJobId(unittest.TestCase):
    def prolog(self, squeue_says, meanwhile):
        """Slurm has lost its state, and gives the same user the id of a job that was cancelled a moment ago."""
        shell = ["unshare", "--map-root-user", "--mount", "sh", "-ec"]
        mount = "mount -n -t tmpfs none /run; mkdir /run/toruscast-slurm; mount -n -t tmpfs none /usr/local/bin"
        if subprocess.run([*shell, mount], capture_output=True).returncode != 0:
            self.skipTest("this user may not mount a tmpfs")
        script = f"""{mount}
            printf '#!/bin/sh\\necho {squeue_says}\\n' >/usr/local/bin/squeue; chmod +x /usr/local/bin/squeue
            store() {{ printf 'restarts=0\\nsubmitted=%s\\nuid=0\\n' $1 | TORUSCAST_KEY=7 {HOOKS}/store-order; }}
            store 1000
            (SLURM_JOB_ID=7 SLURM_JOB_UID=0 SLURM_JOB_RESTART_COUNT=0 {HOOKS}/await-order; echo started) &
            {meanwhile}; wait"""
        return subprocess.check_output([*shell, script], text=True, timeout=PATIENCE_S).split()

    def test_a_job_waits_for_its_own_order(self):
        self.assertEqual(self.prolog("7 0 1001", "sleep 2; echo storing; store 1001"), ["storing", "started"])

    def test_the_prolog_of_a_run_that_has_been_requeued_meanwhile_does_not_drain_its_node(self):
        self.assertEqual(self.prolog("7 1 1001", ":"), ["started"])


if __name__ == "__main__":
    unittest.main()
