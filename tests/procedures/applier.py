"""One host's `toruscast apply`, and what its program has been given."""

import hashlib
import subprocess
from typing import NamedTuple

from harness import BIN, PATIENCE_S
from model import JOBS, ORDERS, PROBES, STATE_TOPICS

# It notes each run in the file $1. It rejects a value on trial if the file $1.rejects has its digest.
PROGRAM = """
digest=$(sha256sum | cut -c1-64)
[ -n "$TORUSCAST_TRIAL" ] && grep -qs $digest "$1.rejects" && exit 1
echo "$TORUSCAST_KIND,$TORUSCAST_SOURCE,$TORUSCAST_SEQ,$TORUSCAST_TOPIC,$TORUSCAST_KEY,$digest" >> "$1"
"""


def digest(data):
    return hashlib.sha256(data).hexdigest()


class Run(NamedTuple):
    kind: str
    source: int
    seq: int
    topic: str
    key: str
    digest: str


class Applier:
    def __init__(self, node, keys=(), prefixes=()):
        self.keys, self.prefixes = tuple(keys), tuple(prefixes)
        self.options = [*(word for key in keys for word in ("--key", key)),
                        *(word for prefix in prefixes for word in ("--prefix", prefix))]
        self.node = node
        self.host = node.folder.name
        # This folder has the cursor. Like the program's effects, it is part of the host's backup.
        self.folder = node.folder / "apply"
        self.folder.mkdir()
        self.runs_file = node.folder / "runs"
        self.runs_file.touch()
        self.runs_read = 0
        self.process = None
        # The program's effects: the digest of the value that it holds, by topic and key.
        self.held = {}
        # The topic, key and digest of every value that it has been given.
        self.ever_handed = set()
        # The keys that it may go on holding, because they were withheld or went with their topic.
        self.abandoned = set()
        # By source, the seq of the last order that has run here or that this host is excused from.
        self.orders_until = {}

    def takes(self, key):
        return not self.options or key in self.keys or key.startswith(self.prefixes)

    def start(self, *options):
        topics = [word for topic in (ORDERS, PROBES, JOBS, *STATE_TOPICS) for word in ("--topic", topic)]
        command = [BIN / "toruscast", "apply", "--socket", self.node.socket, "--cursor", self.folder / "cursor",
                   *topics, "--deletions", "--accept-gaps", *self.options, *options,
                   "--", "sh", "-c", PROGRAM, "sh", self.runs_file]
        with open(self.node.folder / "apply.log", "ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def stop(self):
        self.process.terminate()
        self.process.wait(PATIENCE_S)
        self.process = None

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def reject_on_trial(self, data):
        self.runs_file.with_suffix(".rejects").write_text(digest(data))

    def last_words(self):
        return (self.node.folder / "apply.log").read_text()[-1000:]

    def has_withheld(self, order):
        """Whether it has passed the order over aloud, and a revocation has given it cause."""
        words = f"the order {order.source}:{order.seq} is withheld"
        return order.is_withheld and words in (self.node.folder / "apply.log").read_text()

    def new_runs(self):
        has_ended = self.process and self.process.poll() is not None
        assert not has_ended, f"`apply` on {self.host} has ended: {self.last_words()}"
        lines = self.runs_file.read_text().split("\n")[self.runs_read:-1]
        self.runs_read += len(lines)
        fields = (line.split(",") for line in lines)
        return [Run(kind, int(source), int(seq), *rest) for kind, source, seq, *rest in fields]
