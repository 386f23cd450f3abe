#!/usr/bin/env python3
"""Drives 27 real daemons through a random sequence of procedures and requests. After each step it compares `get`,
`list`, `history`, subscribers and `apply` with a model. TORUSCAST_BIN names the folder with the programs."""

import argparse
import random
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(ROOT / "tests/cluster"), str(ROOT / "python")]

import jobs  # noqa: E402
import steps_approvals  # noqa: E402
import steps_clients  # noqa: E402
import steps_hosts  # noqa: E402
import steps_manifest  # noqa: E402
import steps_overlap  # noqa: E402
import steps_revocation  # noqa: E402
from comparisons import compare_all  # noqa: E402
from world import World  # noqa: E402

WEIGHTS = {
    steps_clients.delete: 2,
    steps_clients.transact: 1,
    steps_clients.fill_logs: 2,
    steps_clients.roll_out: 2,
    steps_clients.roll_back: 2,
    steps_hosts.restart_all: 2,
    steps_hosts.leave_or_return: 3,
    steps_hosts.reimage: 2,
    steps_hosts.back_up_or_restore: 3,
    steps_manifest.add_standby: 1,
    steps_manifest.take_over: 2,
    steps_manifest.retire_standby: 2,
    steps_manifest.drop_topic: 1,
    steps_manifest.change_limit: 1,
    steps_manifest.add_controller: 1,
    steps_manifest.remove_controller: 1,
    steps_manifest.renumber: 2,
    steps_revocation.revoke: 3,
    steps_revocation.withdraw_good_seq: 1,
}
APPROVAL_WEIGHTS = {steps_approvals.replace_approvers: 3, steps_approvals.try_unapproved_changes: 2}
# No seed draws the last of these, so that each keeps its steps. Name it with --only.
STEPS = {step.__name__: step for step in [*WEIGHTS, *APPROVAL_WEIGHTS, steps_overlap.take_over_under_load]}


def choose_steps(seed, count, weights):
    """A longer run of a seed begins with the steps of a shorter one.

    Each stretch of 12 steps leaves out about half of the kinds. The others so meet one another more often.
    """
    generator, steps = random.Random(seed), []
    while len(steps) < count:
        kinds = generator.sample(list(weights), len(weights) // 2)
        steps += generator.choices(kinds, [weights[kind] for kind in kinds], k=12)
    return steps[:count]


def play(world, seed, steps):
    began = time.monotonic()
    world.install()
    for _ in range(4):
        steps_clients.send_usual_traffic(world)
    compare_all(world)
    for number, step in enumerate(steps, 1):
        print(f"seed {seed}, step {number}, at {time.monotonic() - began:.0f} s: {step.__name__}")
        world.model.step, world.random = number, random.Random(f"{seed} {number}")
        for controller in world.model.active():
            controller.good_seqs.append(world.probe(controller))
        host = step(world)
        world.random = random.Random(f"{seed} after {number}")
        compare_all(world, *filter(None, [host]))
        steps_clients.send_usual_traffic(world)
        jobs.launch(world, seed)
        compare_all(world)
    print(f"seed {seed} has passed {len(steps)} steps in {time.monotonic() - began:.0f} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--steps", type=int, default=12, help="how many steps to take")
    parser.add_argument("--only", nargs="+", choices=STEPS, metavar="STEP", help="take these steps, in this order")
    parser.add_argument("--level", type=int, help="the level at which the cluster begins; by default the highest")
    parser.add_argument("--approvals", action="store_true", help="let two of the topics need approvals")
    parser.add_argument("--keep", action="store_true", help="leave the hosts' folders behind, even if it passes")
    options = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    weights = WEIGHTS | APPROVAL_WEIGHTS if options.approvals else WEIGHTS
    steps = [STEPS[name] for name in options.only or ()] or choose_steps(options.seed, options.steps, weights)
    folder = Path(tempfile.mkdtemp(prefix="toruscast-"))
    world = World(folder, options.seed, options.level, has_approvers=options.approvals)
    passed = False
    try:
        play(world, options.seed, steps)
        passed = True
    finally:
        world.close()
        if options.keep or not passed:
            print(f"the hosts' folders are in {folder}")
        else:
            shutil.rmtree(folder)


if __name__ == "__main__":
    main()
