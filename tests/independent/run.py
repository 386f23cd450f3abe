#!/usr/bin/env python3
"""Runs a cluster on this machine through seeded faults, under load, and checks the record."""

import argparse
import os
import pathlib
import random
import shutil
import signal
import sys
import tempfile
import time

import check
import cluster as clusters
from faults import Faults


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", help="the folder of the programs, unless they are on PATH")
    parser.add_argument("--dir", help="where to make the run's folder, which is kept only on failure")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, help="of faults; by default, each episode once")
    parser.add_argument("--rate", type=float, default=60, help="messages a second, in all")
    parser.add_argument("--shape", default="3x3x3", help="three sides, each 3 or more")
    parser.add_argument("--controllers", type=int, default=3, help="how many")
    parser.add_argument("--peak-mix", action="store_true", help="sizes with a mean of 10 KB, and not 6")
    parser.add_argument("--retain-mib", type=int, default=0, help="trim the logs, and play the episodes for that")
    parser.add_argument("--only", metavar="EPISODE", nargs="+", help="repeat these, for --seconds")
    arguments = parser.parse_args()
    if arguments.only and not (arguments.seconds and all(hasattr(Faults, name) for name in arguments.only)):
        parser.error("--only needs --seconds, and names of episodes in faults.py")
    return arguments


def episodes(faults, seconds, only):
    if seconds is None:
        yield from faults.deck()
        return
    end = time.time() + seconds
    while True:
        for episode in faults.deck():
            if time.time() > end:
                return
            if not only or episode[0].__name__ in only:
                yield episode


def play(cluster, rng, arguments):
    """Returns whether the cluster settled after every episode."""
    cluster.note_trees()
    faults = Faults(cluster, rng)
    for node in cluster.nodes.values():
        node.start()
    first = cluster.controllers[0]
    watched = {first, cluster.neighbours(first)[0], rng.choice(faults.relays), rng.choice(list(cluster.nodes))}
    settled = cluster.settle()
    cluster.start_clients(arguments.rate, arguments.seed, watched, arguments.peak_mix)
    for episode, *details in episodes(faults, arguments.seconds, arguments.only):
        if not settled:
            break
        print(time.strftime("%T"), episode.__name__, *details, flush=True)
        episode(*details)
        cluster.recorder.note("lifted")
        settled = cluster.settle()
    cluster.stop_load()
    settled = settled and cluster.settle()
    if settled:
        cluster.fetch_state(cluster.nodes)
    cluster.finish()
    return settled


def main():
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if arguments.bin:
        os.environ["PATH"] = os.path.abspath(arguments.bin) + os.pathsep + os.environ["PATH"]
    folder = pathlib.Path(tempfile.mkdtemp(prefix="independent-", dir=arguments.dir)).resolve()
    print(f"Seed {arguments.seed}, in {folder}", flush=True)
    rng = random.Random(arguments.seed)
    controllers = rng.sample(range(clusters.size_of(arguments.shape)), arguments.controllers)
    clusters.create(folder / "cluster", arguments.shape, controllers, arguments.retain_mib << 20)
    cluster = clusters.Cluster(folder / "cluster", folder / "record")
    try:
        settled = play(cluster, rng, arguments)
    finally:
        cluster.kill()
    held = check.report([folder / "record"], need_evidence=arguments.seconds is None and not arguments.retain_mib)
    if not settled:
        print("FAILED: the cluster did not settle, so the run ended early")
    if not (held and settled):
        sys.exit(f"The record and the nodes' folders are kept in {folder}")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
