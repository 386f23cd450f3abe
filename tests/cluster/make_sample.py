"""Saves what a release stores, for test_upgrade.py. Run it with that release's programs:

    TORUSCAST_BIN=RELEASE/build/bin python3 make_sample.py samples/NAME.tar.xz

The sample is a site of nine hosts after a power cut. Retention has trimmed its first messages, so
some state values and publish ids are no longer in any log. Its last orders were acknowledged while
only the controller and its neighbours ran. Its keys are used nowhere else.
"""

import json
import random
import sys
import tarfile
import tempfile
from pathlib import Path

from faults import start, stop
from harness import Node, message_line, succeed

INVENTORY = """cluster = "sample"
shape = "3x3"
hosts = "cn[0-8]"
addresses = "127.63.1.[1-9]"
data_dir = "data"
socket = "client.sock"
pid_file = "pid"

[log]
segment_bytes = 65536
retain_bytes = 524288

[[controller]]
host = "cn0"
topics = ["launch", "routes"]
state_topics = ["routes"]
"""
FAR_FROM_THE_CONTROLLER = (4, 5, 7, 8)
APPLIER = 8
PRINT_SEQ = ["--", "sh", "-c", "echo $TORUSCAST_SEQ"]
NOISE = random.Random(1).randbytes(20_000)


def payload(name, kind):
    """The record keeps these two arguments in place of the bytes."""
    return {"empty": b"", "text": f"{name} via 10.0.0.1\n".encode() * 200, "noise": name.encode() + NOISE}[kind]


def line_of(message):
    return message_line(payload(message["id"], message["kind"]), message["topic"], message["key"], id=message["id"])


def hosts_of(site):
    return [Node(site / "hosts" / f"cn{n}") for n in range(9)]


def play(site, nodes):
    sent = []

    def send(topic, key, kind):
        message = {"topic": topic, "key": key, "kind": kind, "id": f"id-{len(sent)}"}
        sent.append(message | {"seq": nodes[0].publish_lines([line_of(message)])[0]["seq"]})

    def apply(topic, count, *options):
        for node in nodes:
            node.wait_delivered(0, len(sent))
        cursor = site / f"{topic}.cursor"
        nodes[APPLIER].command("apply", "--topic", topic, "--cursor", cursor, "--count", count, *options, *PRINT_SEQ)

    for key, kind in [("table", "text"), ("två ord", "noise"), ("", "empty"), ("replaced", "text")]:
        send("routes", key, kind)
    apply("routes", 4)
    for _ in range(12):
        for kind in ("noise", "noise", "noise", "text", "empty"):
            send("launch", "job", kind)
        apply("launch", 5)
    applied = len(sent)
    send("routes", "replaced", "noise")
    send("launch", "job", "text")
    for node in nodes:
        node.wait_delivered(0, len(sent))
    stop([nodes[n] for n in FAR_FROM_THE_CONTROLLER])
    for kind in ("noise", "text"):
        send("launch", "job", kind)
    stop([node for n, node in enumerate(nodes) if n not in FAR_FROM_THE_CONTROLLER])
    logs = [node.dump() for node in nodes]
    assert all(log[0]["seq"] > 4 and log[-1]["seq"] < len(sent) for log in logs[1:])
    return {"sent": sent, "applied": applied, "logs": logs}


def without_owner(member):
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return None if member.name.endswith((".log", "/pid")) and "/data/" not in member.name else member


def main(sample):
    with tempfile.TemporaryDirectory() as folder:
        site = Path(folder)
        (site / "inventory.toml").write_text(INVENTORY)
        succeed("toruscast", "init", site / "inventory.toml")
        nodes = hosts_of(site)
        try:
            for node in nodes:
                succeed("toruscast", "first-boot", "--config", node.config)
            start(nodes)
            for node in nodes:
                node.wait_ready()
            (site / "record.json").write_text(json.dumps(play(site, nodes)))
        finally:
            for node in nodes:
                node.reap()
        with tarfile.open(sample, "w:xz") as archive:
            archive.add(site, "site", filter=without_owner)


if __name__ == "__main__":
    main(sys.argv[1])
