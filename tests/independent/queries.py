"""The commands that ask the cluster something: `publish --wait`, `get`, `torus` and `check`."""

import base64
import hashlib
import json
import os
import re
import subprocess
import time

import publisher
import record
import sites
from evidence import BOUND_S
from node import heads_of


def ask(node, *command, data=b"", wait_s=5, program="toruscast"):
    """Returns the exit code, and the JSON answer or {}."""
    try:
        answer = subprocess.run([program, *command, "--socket", node.socket, "--json"],
                                input=data, capture_output=True, timeout=wait_s)
    except subprocess.TimeoutExpired:
        return None, {}
    return answer.returncode, json.loads(answer.stdout.splitlines()[-1]) if answer.stdout else {}


def numbers_in(hostlist):
    ranges = [part.split("-") for part in hostlist.strip("cn[]").split(",") if part]
    return {n for ends in ranges for n in range(int(ends[0]), int(ends[-1]) + 1)}


def hostlist(numbers):
    return f"[{','.join(map(str, numbers))}]"


def mark_of(answer):
    """The fingerprint of the message that `get` has printed, or None."""
    if "data" not in answer:
        return None
    digest = hashlib.sha256(base64.b64decode(answer["data"])).hexdigest()
    return record.fingerprint(answer["topic"], answer["key"], digest)


def publish(recorder, node, message, *options, wait_s):
    """Publishes one message of any size by a command of its own. Returns the exit code and the answer."""
    data, key = publisher.payload_of(message), message.get("slot", message["key"])
    mark = record.fingerprint(message["topic"], key, hashlib.sha256(data).hexdigest())
    recorder.note("send", source=node.id, fingerprint=mark, message=message)
    since = time.time()
    code, answer = ask(node, "publish", "--topic", message["topic"], "--key", key, "--timeout", str(wait_s), *options,
                       *["--id", message["key"]] * message["retry_id"], data=data, wait_s=wait_s + 5)
    if "seq" in answer:
        recorder.note("ack", node=node.id, since=since, fingerprint=mark, source=node.id, seq=answer["seq"],
                      early=answer.get("settled") is False)
    elif answer:
        recorder.note(answer["outcome"], node=node.id, since=since, fingerprint=mark, error=answer["error"])
    return code, answer


def publish_and_wait(recorder, node, asked, wait_s, owed=False):
    """Publishes a message and waits for the `asked` nodes. If `owed`, they are all healthy."""
    key = f"wait-{node.id}-{time.time_ns():x}"
    data = hashlib.shake_128(key.encode()).digest(2048)
    mark = record.fingerprint("launch", key, hashlib.sha256(data).hexdigest())
    recorder.note("send", source=node.id, fingerprint=mark, message={"topic": "launch", "key": key, "valid": True})
    since = time.time()
    code, answer = ask(node, "publish", "--topic", "launch", "--key", key, "--timeout", f"{wait_s}s",
                       "--wait", hostlist(asked), data=data, wait_s=wait_s + 5)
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
    recorder.note("get", node=node.id, since=since, source=source, key=key, answered=bool(answer),
                  seq=answer.get("seq", 0), fingerprint=mark_of(answer),
                  before=heads_of(before)[str(source)], after=heads_of(after)[str(source)])
    return bool(answer)


def torus(recorder, node):
    _, answer = ask(node, "torus", "--timeout", "1", wait_s=10)
    if answer:
        recorder.note("torus", node=node.id, lying=answer["lying"])


def check(node, *options, wait_s=BOUND_S):
    """Returns the exit code of `check`, and its line."""
    answer = subprocess.run(["toruscast", "check", *options, "--timeout", str(wait_s), "--socket", node.socket],
                            capture_output=True, text=True)
    return answer.returncode, answer.stdout.strip()


def stuck_sources(status):
    return {source["source"] for source in status["sources"] if source["activity"] == "stuck"} if status else set()


def survey(recorder, node, is_down=False):
    """Records what `check` says, with what the node's status says both before and after it."""
    since = time.time()
    before = is_down or node.status()
    code, said = check(node, wait_s=1 if is_down else BOUND_S)
    after = is_down or node.status()
    if is_down:
        recorder.note("surveyed", since=since, node=node.id, code=code, said=said, state="down", stuck=[])
    elif before and after and before["state"] == after["state"]:
        recorder.note("surveyed", since=since, node=node.id, code=code, said=said, state=after["state"],
                      stuck=sorted(stuck_sources(before) & stuck_sources(after)))


def check_torus(recorder, controller):
    """For when some node is off."""
    code, said = check(controller, "--torus", wait_s=3)
    recorder.note("torus_checked", node=controller.id, code=code, said=said)


def forecast(node, without):
    """Who would stall by `check --without`, or None if it cannot say, or counts other faults too."""
    said = subprocess.run(["toruscast", "check", "--without", hostlist(without), "--socket", node.socket],
                          capture_output=True, text=True).stdout
    if "would stall" not in said or "already" in said:
        return None
    named = re.search(r"(\[[-,\d]+\]) would stall", said)
    return sorted(numbers_in(named[1])) if named else []


def last_entry(node, source):
    return subprocess.run(["toruscast", "last-entry", "--source", str(source), "--socket", node.socket],
                          capture_output=True, text=True).stdout.strip()


def command(recorder, node, user, *words, **expected):
    """Runs a command as one of sites.USERS, in the daemon's group. Only root can become them."""
    identity = {}
    if os.getuid() == 0:
        number, groups = sites.USERS[user]
        identity = {"user": number, "group": number, "extra_groups": [os.getgid(), *groups]}
    elif expected.get("allowed") is False:
        return
    answer = subprocess.run(["toruscast", *words, "--socket", node.socket], input="", capture_output=True,
                            text=True, cwd="/", timeout=60, **identity)
    recorder.note("command", node=node.id, user=user if identity else None, words=words, code=answer.returncode,
                  said=answer.stderr.strip(), **expected)


def publish_as(recorder, node, user, topic, allowed):
    """One that is not allowed is recorded as invalid, so that it must not be delivered either."""
    key = f"{user}-{time.time_ns():x}"
    recorder.note("send", source=node.id, fingerprint=record.fingerprint(topic, key, hashlib.sha256().hexdigest()),
                  message={"topic": topic, "key": key, "valid": allowed,
                           "uid": sites.USERS[user][0] if os.getuid() == 0 else os.getuid()})
    command(recorder, node, user, "publish", "--topic", topic, "--key", key, allowed=allowed)
