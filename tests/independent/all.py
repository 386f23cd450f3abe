#!/usr/bin/env python3
"""Plays every suite once, and prints the table of the promises. Other arguments, such as --bin, go to run.py."""

import argparse
import concurrent.futures
import json
import pathlib
import random
import subprocess
import sys
import tempfile
import time

import catalogue

# The arguments of each run, its rate, and its rate with --small. The longest come first.
RUNS = [
    ("--suite history --retain-mib 24", 600, 600),
    ("--suite data-path --peak-mix --prefer-pull", 300, 50),
    ("--suite service-long --controllers 2", 60, 60),
    ("--suite nodes", 400, 60),
    ("--suite nodes --prefer-pull", 400, 60),
    ("--suite nodes --retain-mib 16", 400, 400),
    ("--suite features", 300, 60),
    ("--suite controllers", 300, 60),
    ("--suite real-disk --peak-mix --retain-mib 24", 100, 100),
    ("--suite changes", 300, 60),
    ("--suite upgrade", 300, 60),
    ("--suite cuts", 300, 60),
    ("--suite index --controllers 2", 400, 400),
    ("--suite revocations", 300, 60),
]
SIDE_BY_SIDE = 7  # The last of the above begin as the shortest end.
# These run after the others. They count late MACs, judge how far 216 nodes lag, and judge a rate.
ALONE = [
    ("--suite macs", 300, 300),
    ("--suite spares --shape 6x6x6 --controllers 2", 40, 10),
    ("--suite backstop", 30, 30),
]


def play(arguments, others):
    """Returns whether the run held, and each check's counts, which are none if it could not be played."""
    began = time.time()
    with tempfile.NamedTemporaryFile() as counts:
        run = subprocess.run([sys.executable, "-B", pathlib.Path(__file__).with_name("run.py"), *arguments.split(),
                              *others, "--counts", counts.name],
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        lines = [line for line in run.stdout.splitlines() if not line.startswith("untried")]
        print("\n".join([f"== {arguments}, in {time.time() - began:.0f} s", *lines, ""]), flush=True)
        return run.returncode == 0, json.loads(counts.read() or "{}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="by default a new one")
    parser.add_argument("--small", action="store_true", help="lower rates, for 20 cores and 32 GB")
    options, others = parser.parse_known_args()
    others += ["--seed", str(options.seed)]
    together, alone = ([f"{arguments} --rate {rates[options.small]}" for arguments, *rates in runs]
                       for runs in (RUNS, ALONE))
    with concurrent.futures.ThreadPoolExecutor(SIDE_BY_SIDE) as pool:
        results = list(pool.map(lambda arguments: play(arguments, others), together))
    results += [play(arguments, others) for arguments in alone]
    print(*catalogue.table([counts for _, counts in results]), f"\nSeed {options.seed}", sep="\n")
    for arguments, (held, counts) in zip(together + alone, results):
        print(f"{'held' if held else 'FAILED' if counts else 'NOT PLAYED':11}{arguments}")
    return 0 if all(held for held, _ in results) else 1


if __name__ == "__main__":
    sys.exit(main())
