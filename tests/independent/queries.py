"""The commands that ask the cluster something: `publish --wait`, `get` and `torus`."""

import base64
import hashlib
import json
import subprocess
import time

import record
from node import heads_of


def ask(node, *command, data=b"", wait_s=5):
    """Returns the exit code, and the JSON answer or {}."""
    try:
        answer = subprocess.run(["toruscast", *command, "--socket", node.socket, "--json"],
                                input=data, capture_output=True, timeout=wait_s)
    except subprocess.TimeoutExpired:
        return None, {}
    return answer.returncode, json.loads(answer.stdout.splitlines()[-1]) if answer.stdout else {}


def numbers_in(hostlist):
    ranges = [part.split("-") for part in hostlist.strip("[]").split(",") if part]
    return {n for ends in ranges for n in range(int(ends[0]), int(ends[-1]) + 1)}


def publish_and_wait(recorder, node, asked, wait_s, owed=False):
    """Publishes a message and waits for the `asked` nodes. If `owed`, they are all healthy."""
    key = f"wait-{node.id}-{time.time_ns():x}"
    data = hashlib.shake_128(key.encode()).digest(2048)
    mark = record.fingerprint("launch", key, hashlib.sha256(data).hexdigest())
    recorder.note("send", source=node.id, fingerprint=mark, message={"topic": "launch", "key": key, "valid": True})
    since = time.time()
    code, answer = ask(node, "publish", "--topic", "launch", "--key", key, "--timeout", f"{wait_s}s",
                       "--wait", f"[{','.join(map(str, asked))}]", data=data, wait_s=wait_s + 5)
    confirmed = sorted(set(asked) - numbers_in(answer["missing"])) if "missing" in answer else []
    if "seq" in answer:
        recorder.note("ack", node=node.id, since=since, fingerprint=mark, source=node.id, seq=answer["seq"])
    recorder.note("arrival", since=since, source=node.id, seq=answer.get("seq"), code=code,
                  asked=list(asked), confirmed=confirmed, owed=owed)


def get(recorder, node, source, key, name_source=True):
    """Asks for a key between two samples of the node's status. Returns whether it got an answer."""
    since = time.time()
    before = node.status()
    _, answer = ask(node, "get", "state", key, *(["--source", str(source)] if name_source else []))
    after = node.status()
    if not (before and after):
        return False
    mark = None
    if "data" in answer:
        digest = hashlib.sha256(base64.b64decode(answer["data"])).hexdigest()
        mark = record.fingerprint(answer["topic"], answer["key"], digest)
    recorder.note("get", node=node.id, since=since, source=source, key=key, answered=bool(answer),
                  seq=answer.get("seq", 0), fingerprint=mark,
                  before=heads_of(before)[str(source)], after=heads_of(after)[str(source)])
    return bool(answer)


def torus(recorder, node):
    _, answer = ask(node, "torus", "--timeout", "1", wait_s=10)
    if answer:
        recorder.note("torus", node=node.id, lying=answer["lying"])
