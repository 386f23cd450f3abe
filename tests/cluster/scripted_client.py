"""Lets a test make the same calls of the Python client, in this program, and of the C++ one, in scripted_client.cc.

    scripted_client CLASS SOCKET...

A publisher takes the lines "send TOPIC KEY ID", "publish TOPIC KEY ID" and "answer", with "-" for no id. A subscriber
follows `launch` from the start, and takes the timeout of each next() in milliseconds. Each line gets one in reply.
"""

import collections
import os
import select
import subprocess
import sys
from pathlib import Path

from harness import BIN, PATIENCE_S

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402

IN_CPP = [BIN / "scripted_client"]
IN_PYTHON = [sys.executable, "-B", os.path.abspath(__file__)]


class ScriptedClient:
    def __init__(self, test, kind, *sockets):
        self.process = test.enterContext(subprocess.Popen(
            [*test.PROGRAM, kind, *sockets], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
        test.addCleanup(self.process.kill)
        test.assertEqual(self.reply(), "connected")

    def begin(self, line):
        self.process.stdin.write(f"{line}\n".encode())

    def reply(self):
        assert select.select([self.process.stdout], [], [], PATIENCE_S)[0], "the client's call does not return"
        return self.process.stdout.readline().decode().strip()

    def call(self, line):
        self.begin(line)
        return self.reply()


def outcome_of(pending):
    try:
        return pending.result()[1]
    except (toruscast.Refused, toruscast.Unknown) as failure:
        return type(failure).__name__.lower()


def publish(publisher):
    sent = collections.deque()
    yield "connected"
    for call, *words in map(str.split, sys.stdin):
        if words:
            topic, key, id = words
            sent.append(publisher.send(topic, key, b"", id="" if id == "-" else id))
        yield "sent" if call == "send" else outcome_of(sent.pop() if call == "publish" else sent.popleft())


def subscribe(socket):
    gaps = []
    subscriber = toruscast.ReconnectingSubscriber(socket, from_start=True, topics="launch", on_gap=gaps.append)
    yield "connected"
    for timeout_ms in sys.stdin:
        delivery = subscriber.next(int(timeout_ms) / 1000)
        told = sum(gap.last_seq + 1 - gap.first_seq for gap in gaps)
        yield (f"{delivery.key} gap {delivery.gap}" if delivery else "nothing") + f" told {told}"


if __name__ == "__main__":
    kind, *paths = sys.argv[1:]
    path = paths if paths[1:] else paths[0]
    for reply in subscribe(path) if kind == "ReconnectingSubscriber" else publish(getattr(toruscast, kind)(path)):
        print(reply, flush=True)
