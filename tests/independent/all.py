#!/usr/bin/env python3
"""Plays every suite once, and prints the table of the promises. Other arguments, such as --bin, go to run.py."""

import argparse
import concurrent.futures
import json
import os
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
    ("--suite upgrade", 300, 60),
    ("--suite features", 300, 60),
    ("--suite nodes --retain-mib 16", 400, 400),
    ("--suite jobs", 300, 60),
    ("--suite retries", 60, 20),
    ("--suite handovers", 60, 20),
    ("--suite transport --peak-mix", 300, 100),
    ("--suite bulk --peak-mix", 300, 100),
    ("--suite approvals", 300, 60),
    ("--suite skips --retain-mib 24", 600, 600),
    ("--suite index --controllers 2", 400, 400),
    ("--suite nodes", 400, 60),
    ("--suite nodes --prefer-pull", 400, 60),
    ("--suite controllers", 300, 60),
    ("--suite changes", 300, 60),
    ("--suite cuts", 300, 60),
    ("--suite real-disk --peak-mix --retain-mib 24", 100, 100),
    ("--suite revocations", 300, 60),
]
CORES_PER_RUN = 3  # The last of the above begin as the shortest end.
# These run after the others, with more room. They judge how far 216 nodes lag, count late MACs, and judge a rate.
SENSITIVE = [
    ("--suite spares --shape 6x6x6 --controllers 2", 40, 10),
    ("--suite macs", 300, 300),
    ("--suite backstop", 30, 30),
]
CORES_PER_SENSITIVE_RUN = 16

ROOT = pathlib.Path(__file__).resolve().parents[2]
TABLE = ROOT / "journal/independent-check-latest.md"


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


def verdict(runs: list[dict[str, list[int]]], unfinished: int) -> str:
    """The table of the promises in a sentence or two."""
    rows = [line.split(" | ") for line in catalogue.table(runs)][2:]
    kinds: dict[str, list[str]] = {"Broken": [], "Broken only by known issues": [], "Not exercised": [], "held": []}
    for name, _, result in rows:
        kind = ("Broken" if "**BROKEN** in" in result else "Not exercised" if "not exercised" in result else
                "Broken only by known issues" if "**BROKEN**" in result else "held")
        kinds[kind].append(name.removeprefix("| "))
    held = kinds.pop("held")
    return " ".join([f"{len(held)} of {len(rows)} promises held.",
                     *(f"{kind}: {', '.join(names)}." for kind, names in kinds.items() if names),
                     *[f"{unfinished} of {len(runs)} runs failed or ended early."] * bool(unfinished)])


def write_down(summary: str, lines: list[str], seed: int, minutes: float) -> None:
    commit = subprocess.run(["git", "-C", ROOT, "rev-parse", "--short=8", "HEAD"], capture_output=True, text=True)
    run = f"at commit {commit.stdout.strip()}, with seed {seed}"
    TABLE.write_text("\n".join([
        "# The independent check: the last run", "",
        f"`tests/independent/all.py --write` made this page {run}, in {minutes:.0f} minutes on "
        f"{len(os.sched_getaffinity(0))} cores. {summary} [Earlier runs](independent-check-runs.md) have a page of their own.",
        "", *lines, ""]))


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="by default a new one")
    parser.add_argument("--small", action="store_true", help="lower rates, for 48 GB")
    parser.add_argument("--write", action="store_true", help=f"put the verdict into {TABLE.name}")
    options, others = parser.parse_known_args()
    others += ["--seed", str(options.seed)]
    began, played, results = time.time(), [], []
    for runs, cores in ((RUNS, CORES_PER_RUN), (SENSITIVE, CORES_PER_SENSITIVE_RUN)):
        stage = [f"{arguments} --rate {rates[options.small]}" for arguments, *rates in runs]
        with concurrent.futures.ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // cores)) as pool:
            results += pool.map(lambda arguments: play(arguments, others), stage)
        played += stage
    counts = [each for _, each in results]
    lines = [*catalogue.table(counts), "", *(f"    {'held' if held else 'FAILED' if each else 'NOT PLAYED':11}{arguments}"
                                             for arguments, (held, each) in zip(played, results))]
    summary = verdict(counts, sum(not held for held, _ in results))
    print(*lines, f"\nSeed {options.seed}. {summary}", sep="\n")
    if options.write:
        write_down(summary, lines, options.seed, (time.time() - began) / 60)
    return 0 if all(held for held, _ in results) else 1


if __name__ == "__main__":
    sys.exit(main())
