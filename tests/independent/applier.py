"""A client that runs `toruscast apply` on the topic "jobs", and keeps ending and restarting it."""

import pathlib
import random
import signal
import socket
import subprocess
import time

import record

# The handler writes to the record itself, so that no line is in a pipe when the power is cut.
HANDLER = """printf '{"kind":"applied","t":%s,"node":%s,"source":%s,"seq":%s,"key":"%s","sha256":"%.64s"}\\n' \
"$(date +%s.%N)" "$1" "$TORUSCAST_SOURCE" "$TORUSCAST_SEQ" "$TORUSCAST_KEY" "$(sha256sum)" >> "$2" """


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
    command = ["toruscast", "apply", "--socket", node_socket, "--topic", "jobs",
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
