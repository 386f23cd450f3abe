#!/usr/bin/env python3
"""Checks a record against each promise. Give it one record folder, or one from each machine."""

import argparse
import collections
import gc
import json
import pathlib
import statistics
import sys

import promises  # noqa: F401 (it adds to PROMISES)
import promises_approvals  # noqa: F401
import promises_changes  # noqa: F401
import promises_clients  # noqa: F401
import promises_features  # noqa: F401
import promises_controllers  # noqa: F401
import promises_data_path  # noqa: F401
import promises_handovers  # noqa: F401
import promises_history  # noqa: F401
import promises_jobs  # noqa: F401
import promises_ledger  # noqa: F401
import promises_log  # noqa: F401
import promises_macs  # noqa: F401
import promises_orders  # noqa: F401
import promises_quorum  # noqa: F401
import promises_retries  # noqa: F401
import promises_service  # noqa: F401
import promises_spares  # noqa: F401
import promises_transport  # noqa: F401
import record as records
from catalogue import EXPECTED_TO_FAIL
from evidence import PROMISES, drop_hostile_claims


def judge(promise, record):
    """Returns how many pieces of evidence there were, how many were wrong, and the first few of those."""
    count, wrong, examples = 0, 0, []
    for count, finding in enumerate(promise(record), 1):
        if finding:
            wrong += 1
            if len(examples) < 3:
                examples.append(finding)
    return count, wrong, examples


def summary(record):
    kinds = {"send": "tries", "ack": "acknowledged", "refused": "refused", "unknown": "unknown",
             "deliver": "deliveries to subscribers", "status": "status samples", "dump": "log dumps",
             "start": "starts", "damage": "damaged disks"}
    outvoted = max((status["bad_copies"] for status in record["status"]), default=0)
    peak_mib = max((status["peak_bytes"] for status in record["status"]), default=0) / 2**20
    counts = ", ".join(f"{len(record[kind])} {name}" for kind, name in kinds.items())
    return f"{counts}; up to {outvoted} copies outvoted at one node, and {peak_mib:.1f} MiB resident"


def load(record):
    """The rate that was really acknowledged, repeats aside."""
    sizes = {send["fingerprint"]: send["message"].get("bytes", 2048) for send in record["send"]}
    times = {ack["fingerprint"]: int(ack["t"]) for ack in reversed(record["ack"])}
    per_second = collections.Counter(times.values())
    rates = [per_second[second] for second in range(min(per_second), max(per_second) + 1)]
    return (f"{len(times)} messages of {statistics.mean(sizes[mark] for mark in times) / 1000:.1f} KB on average "
            f"in {len(rates)} s: {statistics.mean(rates):.0f} a second, and {statistics.median(rates):.0f} in the median second")


def report(folders, needed=(), counts_file=None):
    """Prints a line for each promise, and returns whether all held and those named in `needed` had evidence."""
    gc.disable()  # Millions of events, and none of them garbage.
    record = drop_hostile_claims(records.read(folders))
    if not record["cluster"] or not record["ack"]:
        print("FAILED: the record has no cluster, or no acknowledged publish")
        return False
    print(summary(record), load(record), sep="\n")
    held, counts = True, {}
    for promise in PROMISES:
        count, wrong, examples = judge(promise, record)
        counts[promise.__name__] = count, wrong
        verdict = "FAILED" if wrong else "held" if count else "untried"
        if wrong and promise.__name__ in EXPECTED_TO_FAIL:
            verdict = "XFAIL"
        if not count and promise.__name__ in needed:
            verdict = "MISSING"
        print(f"{verdict:8}{count:>9}  {promise.__name__}: {promise.__doc__}")
        if wrong:
            print(f"{wrong:>17}  wrong, first:", *examples, sep="\n" + " " * 21)
        held &= verdict not in ("FAILED", "MISSING")
    if counts_file:
        pathlib.Path(counts_file).write_text(json.dumps(counts))
    return held


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+")
    sys.exit(0 if report(parser.parse_args().folders) else 1)
