"""Clients that run `toruscast apply` on the topics "jobs" and "state", and keep ending and restarting it."""

import pathlib
import random
import signal
import socket
import subprocess
import time

import record
from evidence import BOUND_S
from node import ask_status

# The handler writes to the record itself, so that no line is in a pipe when the power is cut.
HANDLER = """printf '{"kind":"applied","t":%s,"node":%s,"source":%s,"seq":%s,"key":"%s","sha256":"%.64s"}\\n' \
"$(date +%s.%N)" "$1" "$TORUSCAST_SOURCE" "$TORUSCAST_SEQ" "$TORUSCAST_KEY" "$(sha256sum)" >> "$2" """

# This one rejects a quarter of all values, however often it is handed them.
STATE_HANDLER = 'sum=$(sha256sum); ' + HANDLER.replace("applied", "handed").replace("$(sha256sum)", "$sum") + (
    '; case $sum in [0-3]*) exit 1;; esac')


def wait_for_jobs(folder, node):
    sent = record.read([folder], "publisher-*")
    due = {s["fingerprint"] for s in sent["send"] if s["message"]["topic"] == "jobs" and not s["message"]["expired"]}
    owed = {(ack["source"], ack["seq"]) for ack in sent["ack"] if ack["fingerprint"] in due}
    deadline = time.time() + 60
    while owed and time.time() < deadline:
        owed -= {(e["source"], e["seq"]) for e in record.read([folder], f"handler-{node}")["applied"]}
        time.sleep(0.2)


def run(stop, folder, node, node_socket, seed):
    recorder, rng = record.Recorder(folder, f"applier-{node}"), random.Random(f"{seed}/apply/{node}")
    lines = pathlib.Path(folder, f"handler-{node}.{socket.gethostname()}.{time.time_ns()}.jsonl")
    command = ["toruscast", "apply", "--socket", node_socket, "--topic", "jobs", "--repeat-interrupted",
               "--cursor", pathlib.Path(node_socket).with_name("cursor"), "--", "sh", "-c", HANDLER, "sh", str(node), lines]
    crashed, last = True, False  # An earlier run may have lost its power.
    while not last:
        recorder.note("apply", node=node, after_crash=crashed)
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            if last := stop.is_set():
                wait_for_jobs(folder, node)
            else:
                stop.wait(rng.uniform(0.2, 3))
            crashed = not last and rng.random() < 0.5
            process.send_signal(signal.SIGKILL if crashed else signal.SIGTERM)
        time.sleep(0.1)


def wait_for_state(folder, node, since):
    sent = record.read([folder], "publisher-*")
    slots = {s["fingerprint"]: s["message"]["slot"] for s in sent["send"] if s["message"]["topic"] == "state"}
    owed = {slots[ack["fingerprint"]]: 0 for ack in sent["ack"] if ack["fingerprint"] in slots}
    for ack in (ack for ack in sent["ack"] if ack["fingerprint"] in slots):
        owed[slots[ack["fingerprint"]]] = max(ack["seq"], owed[slots[ack["fingerprint"]]])
    deadline = time.time() + BOUND_S / 3
    while owed and time.time() < deadline:
        for event in record.read([folder], f"state-handler-{node}")["handed"]:
            if event["t"] > since and event["seq"] >= owed.get(event["key"], 0):
                owed.pop(event["key"], None)
        time.sleep(0.2)


def follow_state(stop, folder, node, node_socket, seed, restless):
    """Unless it is `restless`, one process has to live through every fault of its node."""
    recorder, rng = record.Recorder(folder, f"converger-{node}"), random.Random(f"{seed}/state/{node}")
    lines = pathlib.Path(folder, f"state-handler-{node}.{socket.gethostname()}.{time.time_ns()}.jsonl")
    command = ["toruscast", "apply", "--socket", node_socket, "--topic", "state", "--cursor",
               pathlib.Path(node_socket).with_name("state-cursor"), "--", "sh", "-c", STATE_HANDLER, "sh", str(node), lines]
    last = False
    while not last:
        while not ask_status(node_socket) and not stop.wait(0.1):
            pass  # `apply` exits if it finds no daemon at its start, and leaves that case to its unit.
        since = time.time()
        recorder.note("converge", node=node)
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            if last := stop.wait(rng.uniform(0.2, 3) if restless else None):
                wait_for_state(folder, node, since)
            process.kill()
        time.sleep(0.1)
