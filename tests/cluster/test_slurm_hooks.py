"""The Slurm example's hooks by themselves, with a /run of their own."""

import subprocess
import unittest
from pathlib import Path

from harness import known_issue

HOOKS = Path(__file__).parents[2] / "examples/slurm/hooks"


class ReusedJobId(unittest.TestCase):
    @known_issue("starts on the former job's order")
    def test_a_job_waits_for_its_own_order(self):
        shell = ["unshare", "--map-root-user", "--mount", "sh", "-ec"]
        mount = "mount -n -t tmpfs none /run; mkdir /run/toruscast-slurm"
        if subprocess.run([*shell, mount], capture_output=True).returncode != 0:
            self.skipTest("this user may not mount a tmpfs")
        # Slurm has lost its state, and gives the same user the id of a job that was cancelled a moment ago.
        hooks = (f"TORUSCAST_KEY=7 {HOOKS}/store-order; echo stored; "
                 f"SLURM_JOB_ID=7 SLURM_JOB_UID=0 SLURM_JOB_RESTART_COUNT=0 {HOOKS}/await-order")
        done = subprocess.run([*shell, f"{mount}; {hooks}"], input=b"restarts=0\nuid=0\n", capture_output=True)
        self.assertEqual(done.stdout, b"stored\n", done.stderr)
        self.assertNotEqual(done.returncode, 0, "it starts on the former job's order")


if __name__ == "__main__":
    unittest.main()
