#!/usr/bin/env python3
"""Plays every suite once, most of them side by side. Its arguments, such as --bin, --dir, --disk and --seed, go to run.py."""

import concurrent.futures
import pathlib
import subprocess
import sys

RUNS = [
    "--suite nodes --rate 400",
    "--suite nodes --rate 400 --retain-mib 16",
    "--suite controllers --rate 300",
    "--suite revocations --rate 300",
    "--suite history --rate 600 --retain-mib 24",
    "--suite nodes --rate 400 --prefer-pull",
    "--suite data-path --rate 300 --peak-mix --prefer-pull",
    "--suite index --controllers 2 --rate 400",
    "--suite real-disk --rate 100 --peak-mix --retain-mib 24",
    "--suite service-long --controllers 2",
]
SIDE_BY_SIDE = 7  # The last of the above begin as the shortest end.
# These run after the others. One needs nodes that do not wait for a core. The other has 216, and judges how far they lag.
ALONE = ["--suite macs --rate 300", "--suite spares --shape 6x6x6 --controllers 2 --rate 40"]


def play(arguments):
    command = [sys.executable, "-B", pathlib.Path(__file__).with_name("run.py"), *arguments.split(), *sys.argv[1:]]
    run = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(f"== {arguments}\n{run.stdout}", flush=True)
    return run.returncode == 0


if __name__ == "__main__":
    with concurrent.futures.ThreadPoolExecutor(SIDE_BY_SIDE) as pool:
        verdicts = [*pool.map(play, RUNS), *map(play, ALONE)]
    for arguments, held in zip(RUNS + ALONE, verdicts):
        print("held  " if held else "FAILED", arguments)
    sys.exit(0 if all(verdicts) else 1)
