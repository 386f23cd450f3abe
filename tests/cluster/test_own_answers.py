"""Each answer is true of its own message, whatever interrupts a publisher.

A seed picks pipelined orders, large values and refusals, and the pauses, restarts and exceptions that strike them.
Every answer is then compared with the log of a node that is no controller. TORUSCAST_SEED gives other runs.
"""

import collections
import contextlib
import itertools
import os
import random
import select
import signal
import socket
import socketserver
import threading
import time
import unittest

from harness import PATIENCE_S, ClusterTest
from scripted_client import IN_CPP, IN_PYTHON, ScriptedClient

SEED = int(os.environ.get("TORUSCAST_SEED", 1))
STATUS = 3
UP_TO_THE_TYPE = 9  # the greeting, a frame's length and its type
LARGE, MORE_THAN_A_SOCKET_HOLDS = 70_000, 3 << 20


class Forwarder:
    """Stands in for a controller that hangs, and wakes just as its publisher gives it up.

    After hang(), nothing passes in that direction until a request for the status has waited. All that was held then
    passes, and that request gets no answer. A real pause hits this moment only if it ends within a few milliseconds.
    """

    def __init__(self, test, node):
        self.socket = node.folder / "forwarded.sock"
        self.held, self.hangs_since = None, 0
        server = test.enterContext(socketserver.ThreadingUnixStreamServer(
            str(self.socket), lambda client, *_: self.carry(client, node)))
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever).start()
        test.addCleanup(server.shutdown)

    def hang(self, direction):
        self.held, self.hangs_since = direction, time.monotonic()

    def carry(self, client, node):
        with socket.socket(socket.AF_UNIX) as daemon, contextlib.suppress(OSError):
            start = client.recv(UP_TO_THE_TYPE, socket.MSG_WAITALL)
            is_status = start[-1:] == bytes([STATUS])
            if is_status and self.held and time.monotonic() > self.hangs_since + 0.5:
                self.held = None
                return time.sleep(0.2)
            daemon.connect(str(node.socket))
            daemon.sendall(start)
            ends = {"requests": client, "replies": daemon}
            while True:
                open_ends = [end for direction, end in ends.items() if is_status or direction != self.held]
                for ready in select.select(open_ends, [], [], 0.01)[0]:
                    if not (data := ready.recv(1 << 16)):
                        return
                    (client if ready is daemon else daemon).sendall(data)


class EitherClient:
    def setUp(self):
        super().setUp()
        self.random, self.keys = random.Random(SEED), map(str, itertools.count())
        self.topics, self.answers = {}, {}

    def connect(self, kind, *sockets):
        client = ScriptedClient(self, kind, *sockets)
        client.call("set sources yes")
        return client

    def burst(self, client, size=LARGE, meanwhile=lambda: None):
        """Makes a few calls, and takes every answer."""
        unanswered = collections.deque()

        def take_answer():
            while (answer := client.call("answer")) == "threw":
                pass
            self.answers[unanswered.popleft()] = answer

        count = self.random.randrange(5, 10)
        large = self.random.randrange(2, count)
        for place in range(count):
            if place == 1:
                meanwhile()
            key = next(self.keys)
            self.topics[key] = "forbidden" if place not in (0, large) and self.random.random() < 0.2 else "launch"
            client.call(f"set size {size if place == large else '-'}")
            message = f"{self.topics[key]} {key} {self.random.choice(('-', key))}"
            if place == 0 or (place >= large and self.random.random() < 0.3):
                self.answers[key] = client.call(f"publish {message}")
            else:
                self.assertEqual(client.call(f"send {message}"), "sent")
                unanswered.append(key)
        while unanswered:
            take_answer()

    def assert_answers_are_true(self):
        witness = self.nodes[8]
        for source in self.CONTROLLERS:
            self.nodes[source].wait_ready()
            witness.wait_delivered(source, self.nodes[source].publish(b"", key="last")["seq"])
        log = {f"{line['source']}:{line['seq']}": line["key"] for line in witness.dump()}
        for key, answer in self.answers.items():
            if answer == "refused":
                self.assertEqual(self.topics[key], "forbidden", f"the sound message {key} is refused")
            elif answer not in ("unknown", "threw"):
                self.assertEqual(log.get(answer), key, f"message {key} is acknowledged as {answer}")

    def assert_sound_ones_are_acknowledged(self):
        self.assertEqual({key: answer for key, answer in self.answers.items()
                          if self.topics[key] == "launch" and ":" not in answer}, {})

    def test_controllers_hang_pause_and_restart_under_a_publisher_that_fails_over(self):
        controllers = [self.nodes[source] for source in self.CONTROLLERS]
        forwarders = [Forwarder(self, node) for node in controllers]
        client = self.connect("ReconnectingPublisher", *(each.socket for each in forwarders))
        faults = ["replies", "replies", "replies", "requests", "requests", "pause", "restart", "restart"]
        self.random.shuffle(faults)
        for fault in faults:
            ending = []

            def strike():
                source = int(self.answers[max(self.answers, key=int)].partition(":")[0])
                node = self.nodes[source]
                if fault == "pause":
                    node.send_signal(signal.SIGSTOP)
                    ending.append(threading.Timer(self.random.uniform(2.9, 3.1), node.send_signal, [signal.SIGCONT]))
                elif fault == "restart":
                    how = self.random.choice((signal.SIGKILL, signal.SIGTERM))
                    ending.append(threading.Timer(self.random.random() / 100, lambda: (node.stop(how), node.start())))
                else:
                    return forwarders[self.CONTROLLERS.index(source)].hang(fault)
                ending[0].start()

            self.burst(client, MORE_THAN_A_SOCKET_HOLDS if fault == "requests" else LARGE, strike)
            for timer in ending:
                timer.join(PATIENCE_S)
            for node, forwarder in zip(controllers, forwarders):
                forwarder.held = None
                node.wait_ready()
        self.assert_answers_are_true()
        self.assert_sound_ones_are_acknowledged()

    def test_callbacks_throw(self):
        for kind in ("Publisher", "ReconnectingPublisher"):
            for _ in range(10):
                client = self.connect(kind, self.nodes[0].socket)
                client.call(f"set throw {self.random.choice(('error', 'other'))}")
                self.burst(client)
                self.burst(client)
        self.assert_answers_are_true()
        self.assertTrue({"threw", "unknown"} & set(self.answers.values()))


class Cpp(EitherClient, ClusterTest):
    PROGRAM = IN_CPP


class Python(EitherClient, ClusterTest):
    PROGRAM = IN_PYTHON


if __name__ == "__main__":
    unittest.main()
