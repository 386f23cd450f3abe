#!/usr/bin/env python3
"""Plays one scenario, and holds its report to the promises and to the file's `# check:` lines.

The checks show that the fault was felt: a fault that does nothing passes every promise.
"""
import json
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile


SKIPPED = 77


def main(lab, scenario):
    text = pathlib.Path(scenario).read_text()
    if 'kind = "cap"' in text and subprocess.run("unshare --map-root-user --net true".split()).returncode:
        print("skipped: a cap needs a network namespace, which this machine does not allow")
        return SKIPPED
    if "disk_mib" in text and subprocess.run("unshare --map-root-user --mount true".split()).returncode:
        print("skipped: a disk of its own needs a mount namespace, which this machine does not allow")
        return SKIPPED
    folder = tempfile.mkdtemp(prefix="toruscast-")
    if problem := play(lab, scenario, text, folder):
        return f"{problem}. Its folder is kept in {folder}"
    shutil.rmtree(folder, ignore_errors=True)
    return 0


def play(lab, scenario, text, folder):
    """Returns what went wrong, or None."""
    run = subprocess.run([lab, "run", scenario, "--dir", folder, "--json"], stdout=subprocess.PIPE)
    print(run.stdout.decode())
    nodes = pathlib.Path(folder, "nodes")
    if run.returncode != 0:
        for output in sorted(nodes.glob("*/stderr.log")):
            print(output, *output.read_text().splitlines()[-5:], sep="\n  ")
        return "the run failed"
    log_bytes = sum(file.stat().st_size for file in nodes.glob("0/data/*"))
    output_bytes = max(file.stat().st_size for file in nodes.glob("*/stderr.log"))

    facts = json.loads(run.stdout.splitlines()[-1])
    facts["caught_up"] = {c["node"] for c in facts["catch_up"] if c["ms"] is not None}
    facts["log_mib"] = log_bytes / 2**20
    facts["error_log_kib"] = output_bytes / 2**10
    checks = ["ok", "wrong == 0", "acknowledged > 0"] + re.findall(r"^# check: (.*)$", text, re.M)
    if 'expect = "all-delivered"' in text:
        checks.append("missing == 0")
    failed = [check for check in checks if not eval(check, dict(facts))]
    return "not true: " + "; ".join(failed) if failed else None


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
