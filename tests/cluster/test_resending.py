"""Each message gets its own answer, and what a publisher sends again is published once and in its order."""

import contextlib
import shutil
import signal
import socket
import socketserver
import struct
import threading
import time
import unittest

import raw_client as raw
from harness import ClusterTest, message_line
from raw_client import RawClient
from scripted_client import IN_CPP, IN_PYTHON, ScriptedClient

KEEP_ORDER, VALUE, VALUE_PROGRESS = 38, 49, 49
MORE_THAN_REMEMBERED = 66_000


def publish_other_ids(controller, meanwhile=lambda: None):
    for first in range(0, MORE_THAN_REMEMBERED, 6000):
        controller.publish_lines(message_line(b"", id=f"other-{n}") for n in range(first, first + 6000))
        meanwhile()


class Proxy(socketserver.ThreadingUnixStreamServer):
    """It gives each frame to `change`, and passes on what that returns. For None it hangs up."""
    daemon_threads = True

    def __init__(self, test, change):
        super().__init__(str(test.dir / "proxy.sock"), None)
        self.daemon, self.change = str(test.nodes[0].socket), change
        threading.Thread(target=test.enterContext(self).serve_forever, daemon=True).start()
        test.addCleanup(self.shutdown)

    def pass_frames(self, source, sink):
        with contextlib.suppress(OSError):
            while length := source.recv(4, socket.MSG_WAITALL):
                frame = self.change(length + source.recv(*struct.unpack("<I", length), socket.MSG_WAITALL))
                if frame is None:
                    break
                sink.sendall(frame)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def finish_request(self, client, address):
        with socket.socket(socket.AF_UNIX) as daemon:
            daemon.connect(self.daemon)
            daemon.sendall(client.recv(4, socket.MSG_WAITALL))
            requests = threading.Thread(target=self.pass_frames, args=(client, daemon), daemon=True)
            requests.start()
            self.pass_frames(daemon, client)
            requests.join()


class EitherClient:
    CONTROLLERS = (0,)

    def publisher(self, path=None):
        return ScriptedClient(self, "ReconnectingPublisher", path or self.nodes[0].socket)

    @contextlib.contextmanager
    def recovering(self):
        """Starts the stopped controller, which cannot end its recovery inside the block."""
        for neighbour in self.nodes[1:3]:
            neighbour.send_signal(signal.SIGSTOP)
        try:
            self.nodes[0].start()
            yield
        finally:
            for neighbour in self.nodes[1:3]:
                neighbour.send_signal(signal.SIGCONT)
        self.nodes[0].wait_ready()

    def test_publish_returns_its_own_answer_and_leaves_those_of_earlier_sends(self):
        publisher = ScriptedClient(self, "Publisher", self.nodes[0].socket)
        calls = {"send launch a -": "sent", "publish forbidden b -": "refused", "send forbidden c -": "sent",
                 "publish launch d -": "2"}
        self.assertEqual({call: publisher.call(call) for call in calls}, calls)
        self.assertEqual([publisher.call("answer") for _ in "ac"], ["1", "refused"])

    def test_nothing_overtakes_a_message_that_a_recovering_controller_has_turned_away(self):
        publisher = self.publisher()
        self.assertEqual(publisher.call("publish routes table -"), "1")
        self.nodes[0].stop()
        with self.recovering():
            publisher.begin(f"publish launch {'k' * 2000} -")
            publisher.begin("send routes table -")
            time.sleep(0.5)  # so that any hold on that message ends before the next one's
            later = self.nodes[0].try_command("publish", "--topic", "launch", "--id", "later", "--json")
            self.assertIn(b'"unknown"', later.stdout)
        self.assertEqual([publisher.reply() for _ in range(2)], ["refused", "sent"])
        publisher.call("send routes table -")
        self.nodes[0].wait_delivered(0, 2)
        self.assertEqual([publisher.call("answer") for _ in range(2)], ["2", "3"])

    def test_answers_that_have_arrived_outlast_the_connection(self):
        publisher = self.publisher()
        for job in range(20):
            publisher.call(f"send launch k {job if job % 2 else '-'}")
        self.nodes[0].wait_delivered(0, 20)
        publish_other_ids(self.nodes[0])
        self.nodes[0].stop()
        publisher.begin("send launch last -")
        time.sleep(0.5)  # so that it finds no daemon, which nothing outside it shows
        self.nodes[0].start()
        publisher.reply()
        self.assertEqual([publisher.call("answer") for _ in range(21)],
                         [str(seq) for seq in (*range(1, 21), MORE_THAN_REMEMBERED + 21)])

    def test_it_publishes_after_a_busy_controller_has_lost_its_disk(self):
        publisher = self.publisher()
        publisher.call("publish launch first -")
        publish_other_ids(self.nodes[0])
        self.nodes[0].stop()
        shutil.rmtree(self.nodes[0].data)
        with self.recovering():
            publisher.begin("publish launch next -")
            time.sleep(1)  # so that it makes its first try, which nothing outside it shows
            self.nodes[0].stop()
            self.nodes[0].start()
        self.assertEqual(publisher.reply(), str(MORE_THAN_REMEMBERED + 2))

    def test_a_late_retry_of_a_plain_id_is_unknown_and_holds_up_no_other_message(self):
        second = raw.frame(raw.ACKNOWLEDGED, struct.pack("<IQ", 0, 2))
        send_has_returned = threading.Event()

        def hang_up_at_the_second_answer(frame):
            if frame != second:
                return frame
            send_has_returned.wait()  # A send that sees the hang-up would try again at once.
            return None

        publisher = self.publisher(Proxy(self, hang_up_at_the_second_answer).server_address)
        publisher.call("publish launch k job-1")
        publisher.call("send launch k job-2")
        send_has_returned.set()
        self.nodes[0].wait_delivered(0, 2)
        publish_other_ids(self.nodes[0])
        publisher.call("send launch k job-3")
        self.assertEqual([publisher.call("answer") for _ in range(2)], ["unknown", str(MORE_THAN_REMEMBERED + 3)])


class Cpp(EitherClient, ClusterTest):
    PROGRAM = IN_CPP


class Python(EitherClient, ClusterTest):
    PROGRAM = IN_PYTHON


class Daemon(ClusterTest):
    SHAPE = "3"
    CONTROLLERS = (0,)

    def test_after_keep_order_nothing_is_admitted_behind_a_publish_that_was_not(self):
        with RawClient(self.nodes[0]) as client:
            client.send(raw.frame(KEEP_ORDER) + raw.publish_frame(b"", id=b"after:99:a") + raw.publish_frame(b""))
            client.expect(raw.DONE)
            self.assertEqual(raw.take_string(client.expect(raw.UNKNOWN))[1], b"\1" + raw.string(b"\3"))
            self.assertEqual(client.replies.read(), b"")
        self.assertEqual(self.nodes[0].publish(b"")["seq"], 1)

    def test_an_id_does_not_age_while_its_large_value_is_on_its_way(self):
        size = 8 << 20  # more than a socket holds, so the daemon has begun to read when the send returns
        self.assertEqual(self.nodes[0].publish(bytes(size), "--id", "retried")["seq"], 1)
        clients = {id: self.enterContext(RawClient(self.nodes[0])) for id in (b"retried", b"after:1:new")}
        last_bytes = iter(bytes(100))
        for id, client in clients.items():
            fields = raw.publish_frame(b"", id=id)[5:] + b"\4" + raw.string(struct.pack("<Q", size))
            client.send(raw.frame(raw.PUBLISH, fields) + raw.frame(VALUE, bytes(size))[:-100])

        def send(data):
            for client in clients.values():
                client.send(data)

        publish_other_ids(self.nodes[0], meanwhile=lambda: send(bytes([next(last_bytes)])))
        send(bytes(last_bytes))
        for client, seq in zip(clients.values(), (1, MORE_THAN_REMEMBERED + 2)):
            answer = next(reply for reply in iter(client.reply, None) if reply[0] != VALUE_PROGRESS)
            self.assertEqual(answer, (raw.ACKNOWLEDGED, struct.pack("<IQ", 0, seq)))


if __name__ == "__main__":
    unittest.main()
