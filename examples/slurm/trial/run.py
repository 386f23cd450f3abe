#!/usr/bin/env python3
"""Runs real Slurm jobs through the example's hooks, on 27 nodes of which one lies and one is paused."""

import argparse
import os
import re
import shutil
import statistics
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import HOOKS, HOSTS, LIAR, PAUSED, Cluster, isolate, output, wait_until
from jobs import launch_ms, run_checked, some_hosts

ROUNDS = 3
# Slurm treats a job with any prolog differently, so the cost of toruscast is the last less the second.
SETUPS = {
    "no prologs": re.sub(r"(?m)^(Prolog|PrologSlurmctld|Epilog)=.*", "", HOOKS),
    "empty prologs": re.sub(r"/\S+-order", "/bin/true", HOOKS),
    "toruscast": HOOKS,
}


def compare(cluster: Cluster, jobs: int) -> None:
    times: dict[str, list[float]] = {name: [] for name in SETUPS}
    for _ in range(ROUNDS):
        batch = [some_hosts() for _ in range(-(-jobs // ROUNDS))]
        for name, settings in SETUPS.items():
            cluster.use_hooks(settings)
            for hosts in batch:
                wait_until(lambda: not output("squeue", "--noheader"), "the last job has ended")
                times[name].append(launch_ms(hosts))
    print(f"\n{'a launch, ms':15} {'median':>8} {'mean':>8} {'worst':>8}")
    for name, took in times.items():
        print(f"{name:15} {statistics.median(took):8.0f} {statistics.mean(took):8.0f} {max(took):8.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=Path, required=True, help="the folder with toruscast-lab, as build/bin")
    parser.add_argument("--jobs", type=int, default=100)
    parser.add_argument("--compare", action="store_true", help="also time as many launches with and without the hooks")
    options = parser.parse_args()
    if options.jobs < 1:
        parser.error("--jobs must be at least 1")
    if not (options.programs / "toruscast-lab").exists():
        parser.error(f"{options.programs} has no toruscast-lab")
    if os.geteuid() != 0 or not shutil.which("slurmd", path="/usr/sbin"):
        sys.exit("This needs root, and Debian's slurmctld, slurmd and slurm-client.")
    isolate()

    with tempfile.TemporaryDirectory(prefix="toruscast-", ignore_cleanup_errors=True) as folder:
        cluster = Cluster(Path(folder), options.programs.resolve())
        cluster.pause_relay()
        print(f"{len(HOSTS)} nodes are up. {LIAR} forges orders with the controller's key, and {PAUSED} is paused.")
        with ThreadPoolExecutor(4) as pool:
            done = list(pool.map(run_checked, [some_hosts() for _ in range(options.jobs)]))
        print(f"{len(done)} jobs ran, and each found its exact order on each of its nodes.")
        wait_until(lambda: PAUSED in cluster.out_of_service(), "the health check has run")
        for host, reason in cluster.out_of_service().items():
            print(f"{host} is out of service: {reason}")
        if options.compare:
            compare(cluster, options.jobs)


if __name__ == "__main__":
    main()
