"""The C++ and the Python client go on when their daemons restart, and find the packaged socket by themselves."""

import contextlib
import json
import os
import shutil
import signal
import socket
import socketserver
import struct
import subprocess
import sys
import threading
import types
import unittest
from pathlib import Path

from harness import BIN, PATIENCE_S, ClusterTest

PYTHON_CLIENT = str(Path(__file__).parents[2] / "python")
sys.path.insert(0, PYTHON_CLIENT)
import toruscast  # noqa: E402

# The same as reconnecting_client.cc.
IN_PYTHON = """
import itertools, sys, toruscast
count, give_up_after = int(sys.argv[2]), int(sys.argv[3]) / 1000
if sys.argv[1] == "subscribe":
    subscriber = toruscast.ReconnectingSubscriber(give_up_after=give_up_after)
    print("connected", flush=True)
    try:
        for delivery in itertools.islice(subscriber, count):
            print(delivery.seq, delivery.key, delivery.size)
    except toruscast.Error as error:
        print("error:", error)
else:
    publisher, results = toruscast.ReconnectingPublisher(give_up_after=give_up_after), []
    print("connected", flush=True)
    for number in range(1, count + 1):
        sys.stdin.buffer.read(1)
        if number % 250 == 0:
            place = publisher.publish_large("launch", str(number), b"x" * (100_000 + number))
            results.append(lambda place=place: place)
        else:
            results.append(publisher.send("launch", str(number), b"small").result)
    for result in results:
        try:
            print(result()[1])
        except toruscast.Unknown:
            print("unknown")
"""
# Runs a command with an empty /run, but for the socket $0 where the package has the daemon's.
AS_PACKAGED = ["unshare", "--map-root-user", "--mount", "sh", "-c",
               'mount -t tmpfs none /run && mkdir /run/toruscast && ln -s "$0" /run/toruscast/client.sock && exec "$@"']
needs_mounts = unittest.skipUnless(
    shutil.which("unshare") and subprocess.run([*AS_PACKAGED, "/none", "true"]).returncode == 0,
    "this user cannot make a mount namespace")


class LossyProxy(socketserver.ThreadingUnixStreamServer):
    """It hangs up in place of the first acknowledgement of some seqs."""
    daemon_threads = True

    def __init__(self, path, daemon):
        super().__init__(str(path), None)
        self.daemon, self.seqs_to_lose = str(daemon), {1, 7, 20}

    def finish_request(self, client, address):
        def pass_requests():
            with contextlib.suppress(OSError):
                while requests := client.recv(65536):
                    daemon.sendall(requests)
                daemon.shutdown(socket.SHUT_RDWR)

        with socket.socket(socket.AF_UNIX) as daemon, daemon.makefile("rb") as replies:
            daemon.connect(self.daemon)
            threading.Thread(target=pass_requests, daemon=True).start()
            while length := replies.read(4):
                reply = replies.read(*struct.unpack("<I", length))
                if reply[0] == 1 and (seq := struct.unpack("<BIQ", reply)[2]) in self.seqs_to_lose:
                    return self.seqs_to_lose.remove(seq)
                client.sendall(length + reply)


class EitherClient:
    def start_client(self, role, node, count, give_up_after_s=PATIENCE_S, is_packaged=False):
        """A publisher sends a message for each byte of its input."""
        command = [*self.PROGRAM, role, str(count), str(round(give_up_after_s * 1000))]
        process = self.enterContext(subprocess.Popen(
            [*AS_PACKAGED, node.socket, *command] if is_packaged else command,
            env=os.environ | {"PYTHONPATH": PYTHON_CLIENT, "TORUSCAST_SOCKET": "" if is_packaged else str(node.socket)},
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
        self.addCleanup(process.kill)
        self.assertEqual(process.stdout.readline(), b"connected\n")
        return process

    @staticmethod
    def lines(process, input=None):
        return process.communicate(input, PATIENCE_S)[0].decode().splitlines()

    def test_each_message_comes_once_and_in_order_however_the_daemons_stop(self):
        controller, far = self.nodes[0], self.nodes[8]
        subscriber = self.start_client("subscribe", far, 2400)
        publisher = self.start_client("publish", controller, 2400)
        for turn, how in enumerate([signal.SIGKILL, signal.SIGTERM] * 2):
            publisher.stdin.write(bytes(600))
            with toruscast.Subscriber(self.nodes[1].socket, after={0: 600 * turn + 1}) as watcher:
                self.assertIsNotNone(watcher.next(PATIENCE_S))
            for node in controller, far:
                node.stop(how)
            for node in controller, far:
                node.start()
        numbers = range(1, 2401)
        self.assertEqual(self.lines(publisher), [str(number) for number in numbers])
        self.assertEqual(self.lines(subscriber), [f"{n} {n} {5 if n % 250 else 100_000 + n}" for n in numbers])
        self.assertEqual(controller.publish(b"")["seq"], 2401)

    def test_a_message_that_was_sent_but_never_answered_is_not_sent_again(self):
        with LossyProxy(self.dir / "proxy.sock", self.nodes[0].socket) as proxy:
            threading.Thread(target=proxy.serve_forever, daemon=True).start()
            publisher = self.start_client("publish", types.SimpleNamespace(socket=proxy.server_address), 20)
            self.assertEqual(self.lines(publisher, bytes(20)), [str(seq) for seq in range(1, 21)])
            proxy.shutdown()
        self.assertEqual(proxy.seqs_to_lose, set())
        self.assertEqual(self.nodes[0].publish(b"")["seq"], 21)

    def test_a_program_that_only_sends_notices_a_restart(self):
        publisher = self.start_client("publish", self.nodes[0], 4)
        publisher.stdin.write(b"xx")
        self.nodes[8].wait_delivered(0, 2)
        self.nodes[0].stop()
        self.nodes[0].start()
        publisher.stdin.write(b"x")
        self.nodes[8].wait_delivered(0, 3)
        self.assertEqual(self.lines(publisher, b"x"), ["1", "2", "3", "4"])

    def test_they_give_up_on_a_daemon_that_stays_away(self):
        publisher, subscriber = (self.start_client(role, self.nodes[0], 2, 0.3) for role in ("publish", "subscribe"))
        self.nodes[0].stop()
        self.assertEqual(self.lines(publisher, b"xx"), ["unknown"] * 2)
        self.assertRegex(self.lines(subscriber)[0], "^error: ")

    @needs_mounts
    def test_they_find_the_packaged_socket(self):
        subscriber = self.start_client("subscribe", self.nodes[8], 1, is_packaged=True)
        self.assertEqual(self.lines(self.start_client("publish", self.nodes[0], 1, is_packaged=True), b"x"), ["1"])
        self.assertEqual(self.lines(subscriber), ["1 1 5"])


class Cpp(EitherClient, ClusterTest):
    PROGRAM = [BIN / "reconnecting_client"]

    @needs_mounts
    def test_commands_take_the_option_then_the_variable_and_then_the_packaged_socket(self):
        def run(variable, *arguments):
            return subprocess.check_output([*AS_PACKAGED, self.nodes[1].socket, BIN / "toruscast", *arguments],
                                           env={"PATH": os.environ["PATH"]} | variable, timeout=PATIENCE_S)

        second = {"TORUSCAST_SOCKET": str(self.nodes[2].socket)}
        for node, variable, options in (1, {}, []), (2, second, []), (3, second, ["--socket", self.nodes[3].socket]):
            self.assertEqual(json.loads(run(variable, "status", "--json", *options))["node"], node)
        self.assertRegex(run({}, "last-entry", "--source", "0"), rb"^\d+:[0-9a-f]{64}")


class Python(EitherClient, ClusterTest):
    PROGRAM = [sys.executable, "-B", "-c", IN_PYTHON]

    def test_a_publisher_that_has_given_up_tries_afresh(self):
        self.assertRaisesRegex(toruscast.Refused, "not a controller", toruscast.ReconnectingPublisher,
                               self.nodes[8].socket)
        with toruscast.ReconnectingPublisher(self.nodes[0].socket, give_up_after=PATIENCE_S) as publisher:
            self.nodes[0].stop()
            self.assertRaises(toruscast.Unknown, publisher.publish, "launch", "k", b"lost", timeout=0.2)
            self.nodes[0].start()
            self.assertEqual(publisher.transact("routes", {"a": b"", "b": b""}), (0, 2))
            self.assertRaises(toruscast.Refused, publisher.publish, "forbidden", "k", b"")
            self.assertRaises(toruscast.Refused, publisher.publish, "launch", "k", bytes(1 << 20))
        self.assertRaisesRegex(toruscast.Unknown, "closed", publisher.publish, "launch", "k", b"")


if __name__ == "__main__":
    unittest.main()
