"""Kills a controller under load, and shows that every job runs once and has its result.

    python3 failover.py

It starts a test cluster of its own, so `toruscast` and `toruscast-lab` must be on the PATH.
"""

import collections
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import toruscast

JOBS = 600
WORKERS = (6, 7, 8)


def launch(publisher: toruscast.Publisher, job: int) -> toruscast.Pending:
    # The id is the job's own, so that even a scheduler that has restarted can send it again.
    return publisher.send("launch", f"job-{job}", b"...", id=f"job-{job}", to=WORKERS)


def schedule(nodes: Path) -> bool:
    sockets = {source: nodes / f"{source}/client.sock" for source in (0, 4)}
    with toruscast.ReconnectingPublisher(list(sockets.values())) as publisher:
        sent = []
        for job in range(JOBS):
            sent.append(launch(publisher, job))
            if job == JOBS // 2:
                sent[JOBS // 4].result()
                os.kill(int((nodes / "0/pid").read_text()), signal.SIGKILL)
        answers = [pending.result() for pending in sent]
        print("acknowledged, by source:", dict(collections.Counter(source for source, _ in answers)))
        # The dead controller cannot be asked. So its jobs are sent again, which only fetches their results.
        again = [launch(publisher, job) for job, (source, _) in enumerate(answers) if source == 0]
        seqs = [seq for source, seq in answers + [pending.result() for pending in again] if source == 4]
    succeeded = sum(toruscast.applied(seq, sockets[4], timeout=120).all_succeeded for seq in seqs)
    print(f"{succeeded} of {JOBS} jobs have succeeded on all their nodes")
    return succeeded == JOBS


def main() -> int:
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        subprocess.run(["toruscast-lab", "up", "--shape", "3x3", "--controllers", "0,4", "--dir", folder], check=True)
        cleanup.callback(subprocess.call, ["toruscast-lab", "down", "--dir", folder])
        nodes = Path(folder, "nodes")
        for worker in WORKERS:
            home = nodes / str(worker)
            apply = cleanup.enter_context(subprocess.Popen(
                ["toruscast", "apply", "--socket", "client.sock", "--topic", "launch", "--cursor", "cursor", "--",
                 "sh", "-c", 'echo "$TORUSCAST_KEY" >>ran'], cwd=home))
            cleanup.callback(apply.terminate)
        has_results = schedule(nodes)
        runs = [collections.Counter((nodes / f"{worker}/ran").read_text().split()) for worker in WORKERS]
        once = sum(all(each[f"job-{job}"] == 1 for each in runs) for job in range(JOBS))
        print(f"{once} of {JOBS} jobs have run exactly once on each")
    return 0 if has_results and once == JOBS else 1


if __name__ == "__main__":
    sys.exit(main())
