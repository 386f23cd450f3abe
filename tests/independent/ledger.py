"""Clients that race to change a few keys by transactions, and read them all at once from any node.

Each transaction is made from one reading, and holds only if the key "head" has not changed since. It puts its own name
into "head" and into every other key that it sets. So a reading names the transaction whose whole outcome it must show.
"""

import base64
import hashlib
import json
import subprocess
import time

from record import fingerprint

TOPIC = "ledger"
KEYS = [f"account-{number}" for number in range(8)]
WAIT_S = 4  # A client that gives up soon leaves many transactions whose outcome is unknown.


def run(node, *command, data=b""):
    """Returns the lines of JSON that the command printed, and whether it succeeded."""
    try:
        done = subprocess.run(["toruscast", *command, "--socket", node.socket, "--jsonl"], input=data,
                              capture_output=True, timeout=WAIT_S)
    except subprocess.TimeoutExpired:
        return [], False
    return [json.loads(line) for line in done.stdout.splitlines()], done.returncode == 0


class Ledger:
    def __init__(self, cluster, controllers):
        """The first of `controllers` owns the topic, and the others are its standbys."""
        self._cluster, self._note, self.controllers = cluster, cluster.recorder.note, controllers
        self.last_acknowledged = dict.fromkeys(controllers, 0)  # when the latest such transaction began

    def read(self, node):
        """Returns {key: its line}, or None if the node gave no answer."""
        since = time.time()
        lines, answered = run(node, "get", TOPIC, "--prefix", "")
        if not answered:
            return None
        for line in lines:
            line["name"] = base64.b64decode(line["data"]).decode(errors="replace")
        self._note("snapshot", since=since, node=node.id, state={line["key"]: line["name"] for line in lines})
        return {line["key"]: line for line in lines}

    def read_any(self, rng):
        return self.read(rng.choice(list(self._cluster.nodes.values())))

    def write_any(self, rng):
        """Mostly on the controller that the reading names, and sometimes on one that may not own the topic."""
        if (lines := self.read_any(rng)) is not None:
            is_astray = not lines or rng.random() < 0.15
            self.write(rng, rng.choice(self.controllers) if is_astray else lines["head"]["source"], lines)

    def write(self, rng, source, lines):
        name, touched = f"txn-{time.time_ns():x}-{rng.getrandbits(32):x}", rng.sample(KEYS, 4)
        count = rng.randint(1, 4)
        put, delete = ["head", *touched[:count]], touched[count:]
        for key in put + delete:
            mark = fingerprint(TOPIC, key, hashlib.sha256(name.encode() * (key in put)).hexdigest())
            for controller in self.controllers:  # Each new owner publishes the keys again.
                self._note("send", source=controller, fingerprint=mark,
                           message={"topic": TOPIC, "key": key, "valid": True, "recurs": True})
        head = lines.get("head")
        line = {"topic": TOPIC, "put": dict.fromkeys(put, base64.b64encode(name.encode()).decode()), "delete": delete,
                "if": {"head": f"{head['source']}:{head['seq']}" if head else 0}}
        since = time.time()
        answers, _ = run(self._cluster.nodes[source], "publish", data=json.dumps(line).encode() + b"\n")
        outcome = answers[0].get("outcome", "acknowledged") if answers else "unknown"
        state = {key: each["name"] for key, each in lines.items() if key not in delete} | dict.fromkeys(put, name)
        self._note("txn", since=since, source=source, name=name, parent=head and head["name"], state=state,
                   outcome=outcome)
        if outcome == "acknowledged":
            self.last_acknowledged[source] = since
