"""Like make_sample.py, for 27 hosts with six links each, whose power is cut while two controllers are publishing.

So the logs end in different places, and some publishes have had no answer.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from faults import start, stop
from harness import BIN, Node, json_lines, message_line, succeed
from make_sample import without_owner

INVENTORY = """cluster = "busy"
shape = "3x3x3"
hosts = "cn[0-26]"
addresses = "127.63.1.[1-27]"
data_dir = "data"
socket = "client.sock"
pid_file = "pid"
log = { segment_bytes = 131072 }
controller = [{ host = "cn0", topics = ["launch", "routes"], state_topics = ["routes"] },
              { host = "cn26", topics = ["launch", "policy"], state_topics = ["policy"] }]
"""
STATE_TOPICS = {0: "routes", 26: "policy"}
MESSAGES = 600  # of each controller
YEAR_2100_MS = 4_102_444_800_000


def message(source, number):
    """Its topic, key, data and expiry. The longest key and the largest payload are among them."""
    data = f"{source}:{number} ".encode() * (number % 40)
    topic, key = ("launch", f"job-{number}") if number % 3 else (STATE_TOPICS[source], "x" * (number % 5 * 256))
    return topic, key, data.ljust(65536) if number == 10 else data, YEAR_2100_MS if number % 4 == 1 else None


def lines_of(source):
    for number in range(1, MESSAGES + 1):
        topic, key, data, expiry = message(source, number)
        yield message_line(data, topic, key, id=f"id-{number}", **({"expires_unix_ms": expiry} if expiry else {}))


def play(nodes):
    clients, answers = {}, {source: b"" for source in STATE_TOPICS}
    for source in STATE_TOPICS:
        command = [BIN / "toruscast", "publish", "--jsonl", "--socket", nodes[source].socket]
        clients[source] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    in_flight = 50
    for number, lines in enumerate(zip(*map(lines_of, clients))):
        for (source, client), line in zip(clients.items(), lines):
            client.stdin.write(line)
            if number >= in_flight:
                answers[source] += client.stdout.readline()
    stop(nodes)
    sent = [answer for source, client in clients.items()
            for answer in json_lines(answers[source] + client.communicate()[0]) if "seq" in answer]
    ends = [{row["source"]: row["seq"] for row in node.dump()} for node in nodes]
    assert len(sent) < MESSAGES * len(clients) and any(end != ends[0] for end in ends)
    return {"sent": sent, "ends": ends}


def main(sample):
    with tempfile.TemporaryDirectory() as folder:
        site = Path(folder)
        (site / "inventory.toml").write_text(INVENTORY)
        succeed("toruscast", "init", site / "inventory.toml")
        nodes = [Node(site / f"hosts/cn{number}") for number in range(27)]
        try:
            for node in nodes:
                succeed("toruscast", "first-boot", "--config", node.config)
            start(nodes)
            for node in nodes:
                node.wait_ready()
            (site / "record.json").write_text(json.dumps(play(nodes)))
        finally:
            for node in nodes:
                node.reap()
        with tarfile.open(sample, "w:xz") as archive:
            archive.add(site, "site", filter=without_owner)


if __name__ == "__main__":
    main(sys.argv[1])
