"""A client that follows one node through `toruscast subscribe`, across that node's restarts."""

import base64
import hashlib
import json
import subprocess
import threading
import time

import record
from node import ask_status, heads_of


class Subscriber:
    def __init__(self, folder, node, socket, after=None):
        """Without `after`, it goes on where this node's last subscriber ended."""
        self._node, self._socket = node, socket
        role = f"reader-{node}" if after else f"subscriber-{node}"
        earlier = [] if after else record.read([folder], role)["deliver"]
        self._position = {str(event["source"]): event["seq"] for event in earlier} | (after or {})
        self.recorder = record.Recorder(folder, role)
        self.sessions = []
        self._lock = threading.Lock()
        self._process, self._done = None, False

    def _session(self):
        # Resume a little early: the end of a log is where a restart could change something.
        after = {source: max(0, seq - 50) for source, seq in self._position.items()}
        command = ["toruscast", "subscribe", "--socket", self._socket, "--from-start", "--jsonl", "--all-targets",
                   "--deletions", "--withheld"]
        for source, seq in after.items():
            command += ["--after", f"{source}:{seq}"]
        since = time.time()
        self.sessions.append(since)
        self.recorder.note("subscribe", node=self._node, since=since, after=after)
        with self._lock:
            if self._done:
                return
            self._process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        with self._process:
            for line in self._process.stdout:
                if line.endswith(b"\n"):
                    self._deliver(json.loads(line), since)

    def _deliver(self, message, since):
        digest = hashlib.sha256(base64.b64decode(message.get("data", ""))).hexdigest()
        source, seq = message["source"], message["seq"]
        self.recorder.note("deliver", node=self._node, since=since, source=source, seq=seq, gap=message.get("gap", 0),
                           fingerprint=record.fingerprint(message["topic"], message["key"], digest),
                           uid=message.get("uid"), published_unix_ms=message.get("published_unix_ms"))
        self._position[str(source)] = max(seq, self._position.get(str(source), 0))

    def _follow(self):
        while not self._done:
            self._session()
            time.sleep(0.1)

    def run(self, stop, heads=None):
        follower = threading.Thread(target=self._follow)
        follower.start()
        stop.wait()
        if not heads:
            status = ask_status(self._socket)
            heads = heads_of(status) if status else {}
        deadline = time.time() + 60
        while time.time() < deadline and any(self._position.get(s, 0) < heads[s] for s in heads):
            time.sleep(0.1)
        with self._lock:
            self._done = True
            if self._process:
                self._process.kill()
        follower.join()


def run(stop, *arguments):
    Subscriber(*arguments).run(stop)


def read_back(stop, folder, node, socket, after, heads):
    """Reads from one place in the log to at least another."""
    reader = Subscriber(folder, node, socket, after)
    reader.run(stop, heads)
    reader.recorder.note("read", node=node, after=after, heads=heads, sessions=reader.sessions)
