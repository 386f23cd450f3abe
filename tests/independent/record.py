"""The record: a folder of JSON-lines files, one for each process that watched something.

Every event has a `kind` and a wall time `t`. Records of several machines merge by being read
together. README.md lists the kinds.
"""

import collections
import hashlib
import json
import pathlib
import socket
import threading
import time

OWN = "own-"  # begins the fingerprint of a message that the product itself makes, and whose bytes no client knows


def fingerprint(topic, key, payload_sha256):
    """Stands for a whole message. No two messages have both key and payload in common."""
    return OWN * key.startswith("\0rollout\0") + hashlib.sha256(f"{topic}\n{key}\n{payload_sha256}".encode()).hexdigest()[:16]


class Recorder:
    """Appends events unbuffered, so that a recorder which is killed loses at most half a line."""

    def __init__(self, folder, role):
        name = f"{role}.{socket.gethostname()}.{time.time_ns()}"
        pathlib.Path(folder).mkdir(parents=True, exist_ok=True)
        self._file = open(pathlib.Path(folder) / f"{name}.jsonl", "ab", buffering=0)
        self._lock = threading.Lock()

    def note(self, kind, **fields):
        line = json.dumps({"kind": kind, "t": time.time(), **fields}, separators=(",", ":"))
        with self._lock:
            self._file.write(line.encode() + b"\n")

    def __del__(self):
        self._file.close()


def read(folders, role="*"):
    """Returns {kind: its events, by time} from all the files under these folders."""
    events = []
    for folder in folders:
        for path in sorted(pathlib.Path(folder).rglob(f"{role}.*.jsonl")):
            with open(path) as lines:
                events += [json.loads(line) for line in lines if line.endswith("\n")]
    return by_kind(events)


def by_kind(events):
    record = collections.defaultdict(list)
    for event in sorted(events, key=lambda event: event["t"]):
        record[event["kind"]].append(event)
    return record
