"""Real jobs, on random sets of nodes."""

import random
import time

from cluster import HOSTS, LIAR, PAUSED, output

HEALTHY = [host for host in HOSTS if host not in (LIAR, PAUSED)]


def some_hosts() -> list[str]:
    """Most jobs are small, and a few take nearly the whole machine."""
    return sorted(random.sample(HEALTHY, min(len(HEALTHY), int(random.paretovariate(0.8)))))


def run_checked(hosts: list[str]) -> None:
    """Runs a job whose every task shows the order on its node, which must be the one that was sent."""
    show = 'echo "$SLURMD_NODENAME $SLURM_JOB_ID" $(cat /run/toruscast-slurm/$SLURM_JOB_ID)'
    lines = output("srun", "--chdir=/", f"--nodelist={','.join(hosts)}", "sh", "-fc", show).splitlines()
    job, folded = lines[0].split()[1], output("scontrol", "show", "hostlist", ",".join(hosts))
    submitted = output("env", "SLURM_TIME_FORMAT=%s", "squeue", "--states=all", "--noheader", f"--jobs={job}",
                       "--format=%V")
    order = f"job={job} leader={job} restarts=0 submitted={submitted} uid=0 partition=all nodes={folded}"
    if sorted(lines) != [f"{host} {job} {order}" for host in hosts]:
        raise RuntimeError(f"job {job} on {folded} found these orders: {lines}")


def launch_ms(hosts: list[str]) -> float:
    """From the call of srun until the last task runs."""
    began = time.time()
    started = output("srun", "--chdir=/", f"--nodelist={','.join(hosts)}", "date", "+%s.%N")
    return 1000 * (max(map(float, started.split())) - began)
