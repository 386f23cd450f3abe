"""Lets a test make the same calls of the Python client, in this program, and of the C++ one, in scripted_client.cc.

    scripted_client CLASS SOCKET...

A publisher takes the lines "send TOPIC KEY ID", "publish TOPIC KEY ID" and "answer", with "-" for no id. A subscriber
follows `launch` from the start, and takes the timeout of each next() in milliseconds. Each line gets one in reply.

"set NAME VALUE" changes a publisher's later calls, and "-" undoes it. With `sources`, an acknowledgement is SOURCE:SEQ.
`size` adds so many bytes, `after` is a SOURCE:SEQ to wait for, and `timeout` is that of Python's calls. With `throw`,
the next report of progress throws an `error` of the library or some `other` one. A C++ call then says "threw".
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


settings = {}


def outcome_of(call):
    try:
        source, seq = call()
        return f"{source}:{seq}" if settings.get("sources") else seq
    except (toruscast.Refused, toruscast.Unknown) as failure:
        return type(failure).__name__.lower()
    except RuntimeError:  # from throw_if_set()
        return "unknown"


def throw_if_set(*_):
    if kind := settings.pop("throw", ""):
        raise (toruscast.Error if kind == "error" else RuntimeError)("threw")


def begin(publisher, topic, key, id):
    """Returns a function that gives the reply. Python does not pipeline a large value."""
    options = {"id": "" if id == "-" else id, "timeout": float(settings.get("timeout") or 0) or None,
               "after": [tuple(map(int, settings["after"].split(":")))] if settings.get("after") else None}
    if settings.get("size"):
        value = key + "x" * int(settings["size"])
        reply = outcome_of(lambda: publisher.publish_large(topic, key, value, on_progress=throw_if_set, **options))
    elif options["timeout"]:
        reply = outcome_of(lambda: publisher.publish(topic, key, b"", **options))
    else:
        pending = publisher.send(topic, key, b"", **options)
        return lambda: outcome_of(pending.result)
    return lambda: reply


def publish(publisher):
    sent = collections.deque()
    yield "connected"
    for call, *words in map(str.split, sys.stdin):
        if call == "set":
            settings[words[0]] = "" if words[1] == "-" else words[1]
            yield "set"
            continue
        if words:
            sent.append(begin(publisher, *words))
        yield "sent" if call == "send" else (sent.pop() if call == "publish" else sent.popleft())()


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
