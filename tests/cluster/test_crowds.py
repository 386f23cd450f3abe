"""What a client gets from a node that is busy, or that has a crowd of other clients.

These tests count turns and places in line. bench/clients measures the times.
"""

import contextlib
import fcntl
import json
import os
import resource
import select
import signal
import socket
import struct
import subprocess
import termios
import threading
import unittest
from pathlib import Path

import raw_client as raw
from faults import configure, read_config, send_signal, stream, wait_status
from harness import BIN, PATIENCE_S, ClusterTest, message_line, wait_until
from raw_client import RawClient

LARGEST = 65536
MAX_CLIENTS = 1024
# A controller admits at most 4 MiB that its neighbours have not delivered.
MOST_TABLES_ADMITTED = 64


def setUpModule():
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard, 4 * MAX_CLIENTS), hard))


class CrowdTest(ClusterTest):
    SHAPE = "3"
    CONTROLLERS = (0,)

    def connect(self, node=0, **options):
        return self.enterContext(RawClient(self.nodes[node], **options))

    def send_in_background(self, client, data):
        threading.Thread(target=client.send, args=(data,), daemon=True).start()

    def pass_turns(self, node, count):
        """Each status is answered in a later turn than the one before."""
        with RawClient(self.nodes[node]) as client:
            for _ in range(count):
                client.send(raw.frame(raw.STATUS))
                client.expect(raw.REPORT)

    def hold_up_the_controller(self):
        self.nodes[0].publish(b"the controller leads")
        send_signal(self.nodes[1:], signal.SIGSTOP)
        self.addCleanup(self.let_the_controller_go_on)

    def let_the_controller_go_on(self):
        send_signal(self.nodes[1:], signal.SIGCONT)


class Subscribers(CrowdTest):
    SHAPE = "3x3"

    def test_a_subscriber_is_sent_a_burst_in_the_turn_that_delivers_it(self):
        # These tables compress so well that a node which catches up delivers hundreds in a turn.
        count = 500
        node = self.nodes[4]
        live = self.connect(4)
        live.subscribe(with_data=False)
        for _ in range(20):
            self.connect(4).subscribe()  # and never read
        node.send_signal(signal.SIGSTOP)
        self.nodes[0].publish_lines([message_line(bytes(LARGEST))] * count)
        node.send_signal(signal.SIGCONT)

        # It does not read, since all of these deliveries fit in its socket.
        delivery_bytes = len(raw.frame(raw.DELIVERY, bytes(28 + 24) + b"launch" + b"k"))
        asker = self.connect(4)
        delivered = 0
        while delivered < count:
            asker.send(raw.frame(raw.STATUS))
            status = json.loads(raw.take_string(asker.expect(raw.REPORT))[0])
            delivered = status["sources"][0]["delivered"]
            self.pass_turns(4, 1)
            unread = struct.unpack("i", fcntl.ioctl(live.socket, termios.FIONREAD, bytes(4)))[0]
            self.assertGreaterEqual(unread // delivery_bytes, delivered)
        self.assertEqual([live.delivery().seq for _ in range(count)], [*range(1, count + 1)])

    def test_hundreds_of_subscribers_may_stop_reading_and_miss_nothing(self):
        tables = [os.urandom(LARGEST) for _ in range(8)]
        subscribers = [self.connect(1) for _ in range(300)]
        for subscriber in subscribers:
            subscriber.subscribe()
        self.nodes[0].publish_lines(map(message_line, tables))
        self.nodes[1].wait_delivered(0, len(tables))
        self.pass_turns(1, 200)
        for subscriber in subscribers:
            self.assertTrue([subscriber.delivery().data for _ in tables] == tables)
        self.assertLess(self.nodes[1].peak_memory_mib(), 64)


class Publishers(CrowdTest):
    def test_hundreds_of_publishers_are_blocked_and_a_small_order_passes_them(self):
        self.hold_up_the_controller()
        publishers = [self.connect() for _ in range(200)]
        for publisher in publishers:
            publisher.send(raw.publish_frame(os.urandom(LARGEST)))
        self.pass_turns(0, 50)
        urgent = self.connect()
        urgent.send(raw.publish_frame(os.urandom(2048)))
        self.pass_turns(0, 2)
        self.let_the_controller_go_on()

        order = urgent.acknowledged_seq()
        self.assertLessEqual(order, 1 + MOST_TABLES_ADMITTED + 1)
        tables = [publisher.acknowledged_seq() for publisher in publishers]
        self.assertEqual(sorted([order, *tables]), [*range(2, 203)])

    def test_publishers_share_the_controller_by_bytes_and_not_by_messages(self):
        self.hold_up_the_controller()
        large = [self.connect() for _ in range(10)]
        for publisher in large:
            self.send_in_background(publisher, raw.publish_frame(os.urandom(LARGEST)) * 15)
        self.pass_turns(0, 50)
        # Together these are smaller than a table. So each of the others may get one table in among
        # them, and one more that it was late in sending.
        small = self.connect()
        small.send(raw.publish_frame(os.urandom(1000)) * 50)
        self.pass_turns(0, 2)
        self.let_the_controller_go_on()
        seqs = [small.acknowledged_seq() for _ in range(50)]
        self.assertLessEqual(seqs[-1] - seqs[0], 50 + 2 * len(large), seqs)
        for publisher in large:
            for _ in range(15):
                publisher.acknowledged_seq()

    def test_pipelines_that_overfill_their_sockets_are_blocked_and_not_dropped(self):
        self.hold_up_the_controller()
        publishers = [self.connect() for _ in range(100)]
        for publisher in publishers:
            self.send_in_background(publisher, raw.publish_frame(os.urandom(LARGEST)) * 5)
        self.pass_turns(0, 50)
        self.let_the_controller_go_on()
        seqs = [publisher.acknowledged_seq() for publisher in publishers for _ in range(5)]
        self.assertEqual(sorted(seqs), [*range(2, 502)])

    def test_clients_that_stop_halfway_do_not_keep_others_from_publishing(self):
        table = raw.publish_frame(os.urandom(LARGEST))
        for _ in range(30):
            self.connect().send(table[:-1])
        pipeline = self.connect()
        self.send_in_background(pipeline, table * 20)
        # This one's request can never be in its socket all at once.
        narrow = self.connect()
        narrow.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        self.send_in_background(narrow, table)
        seqs = [pipeline.acknowledged_seq() for _ in range(20)] + [narrow.acknowledged_seq()]
        self.assertEqual(sorted(seqs), [*range(1, 22)])


class SharedMemory(CrowdTest):
    """Requests that wait for the node must not use up the memory in which the others are read."""

    def impatient(self):
        client = self.connect()
        client.send(raw.frame(raw.LIMIT_WAIT, bytes(4)))
        client.expect(raw.DONE)
        return client

    def fill_the_controller(self, first=b""):
        self.connect().send(raw.publish_frame(first, id=b"admitted"))
        self.pass_turns(0, 2)
        filler = self.connect()
        filler.socket.setblocking(False)
        unsent = memoryview(raw.publish_frame(os.urandom(LARGEST)) * 2 * MOST_TABLES_ADMITTED)
        with contextlib.suppress(BlockingIOError):
            while True:
                unsent = unsent[filler.socket.send(unsent):]
                self.pass_turns(0, 20)

    def is_refused_at_once(self):
        client = self.impatient()
        client.send(raw.publish_frame(os.urandom(LARGEST)))
        self.pass_turns(0, 2)
        return select.select([client.socket], [], [], 0)[0] and client.expect(raw.REFUSED)

    def assert_reads_a_long_request(self):
        client = self.connect()
        client.send(raw.frame(raw.GET, raw.string(b"launch") + raw.string(bytes(600)) + bytes(5)))
        client.expect(raw.REFUSED)

    def test_impatient_publishes_that_are_behind_unanswered_ones(self):
        self.hold_up_the_controller()
        crowd = [self.impatient() for _ in range(30)]
        for client in crowd:
            client.send(raw.publish_frame(b""))
        self.pass_turns(0, 5)
        self.fill_the_controller()
        for client in crowd:
            client.send(raw.publish_frame(os.urandom(LARGEST)))
        self.pass_turns(0, 50)
        self.assertTrue(any(self.is_refused_at_once() for _ in range(MOST_TABLES_ADMITTED + 1)))
        self.assert_reads_a_long_request()

    def test_an_impatient_publish_is_answered_even_if_it_cannot_be_read(self):
        self.hold_up_the_controller()
        for _ in range(30):  # each refusal is kept until the publish before it has its answer
            self.connect().send(raw.publish_frame(b"") + raw.publish_frame(bytes(LARGEST), topic=b"gossip"))
        self.pass_turns(0, 50)
        client = self.impatient()
        for id, answer in [(b"", raw.REFUSED), (b"retry", raw.UNKNOWN)]:
            client.send(raw.publish_frame(bytes(LARGEST), id=id))
            self.assertIn(b"memory", client.expect(answer))

    def test_an_impatient_retry_is_not_refused_while_its_first_try_waits(self):
        self.hold_up_the_controller()
        self.fill_the_controller()
        self.assertTrue(any(self.is_refused_at_once() for _ in range(MOST_TABLES_ADMITTED + 1)))
        job = raw.publish_frame(os.urandom(LARGEST), id=b"job")
        first, retry = self.connect(), self.impatient()
        first.send(job)
        self.pass_turns(0, 2)
        retry.send(job)
        retry.expect(raw.UNKNOWN)
        self.let_the_controller_go_on()
        seq = first.acknowledged_seq()
        retry.send(job)
        self.assertEqual(retry.acknowledged_seq(), seq)

    def keep_subscribers_busy(self, topic_counts):
        """Each names so many long topics, and reads twenty messages a second."""
        def publish_for_ever():
            with RawClient(self.nodes[0]) as publisher:
                while not done.wait(0.05):
                    publisher.send(raw.publish_frame(b""))
                    publisher.acknowledged_seq()
                    for subscriber in select.select(subscribers, [], [], 0)[0]:
                        with contextlib.suppress(ConnectionResetError):
                            subscriber.recv(LARGEST)

        done = threading.Event()
        subscribers = [self.connect().socket for _ in topic_counts]
        publishing = threading.Thread(target=publish_for_ever)
        publishing.start()
        self.addCleanup(publishing.join)
        self.addCleanup(done.set)
        for subscriber, count in zip(subscribers, topic_counts):
            topics = [b"launch"] + [b"%064d" % n for n in range(count - 1)]
            subscriber.sendall(raw.frame(raw.SUBSCRIBE, bytes(6) + struct.pack("<I", count) +
                                         b"".join(map(raw.string, topics))))
            self.pass_turns(0, 2)

    def test_busy_subscribers_with_long_lists_keep_no_request_out(self):
        self.keep_subscribers_busy([256] * 34 + [32] * 8 + [6] * 12)
        self.assert_reads_a_long_request()

    def test_a_whole_request_does_not_wait_for_unfinished_ones(self):
        unfinished = [self.connect() for _ in range(12)]  # they take all but 6 KB of their half
        for client in unfinished:
            client.send(raw.frame(raw.GET, bytes(64500))[:-1])
        self.pass_turns(0, 20)
        client, topics = self.connect(), [raw.string(b"%064d" % n) for n in range(256)]
        client.send(raw.frame(raw.SUBSCRIBE, bytes(6) + struct.pack("<I", len(topics)) + b"".join(topics)))
        client.expect(raw.DONE)
        self.assertEqual(select.select([each.socket for each in unfinished], [], [], 0)[0], [], "one had to go first")

    def test_a_whole_request_does_not_wait_for_publishers_that_never_stall(self):
        refused = raw.publish_frame(b"", topic=b"gossip")
        refused = raw.publish_frame(bytes(7680 - len(refused)), topic=b"gossip")
        publishers = [self.connect() for _ in range(144)]  # at 8 KiB each, three quarters of the memory
        for publisher in publishers:
            publisher.send(raw.publish_frame(b""))
        for publisher in publishers:
            publisher.acknowledged_seq()
        for publisher in publishers:
            publisher.send(refused[:-1])
        self.pass_turns(0, 20)
        client, topics = self.connect(), [raw.string(b"%064d" % n) for n in range(256)]
        client.send(raw.frame(raw.SUBSCRIBE, bytes(6) + struct.pack("<I", len(topics)) + b"".join(topics)))
        self.pass_turns(0, 50)
        for publisher in publishers * 20:
            if select.select([client.socket], [], [], 0)[0]:
                break
            publisher.send(refused[-1:] + refused[:-1])
            publisher.expect(raw.REFUSED)
        else:
            self.fail("the subscription is still not answered")
        client.expect(raw.DONE)

    def test_publishes_that_wait_for_a_recovery_do_so_together(self):
        for node in self.nodes:
            node.stop()
        self.nodes[0].start()
        crowd = [self.connect() for _ in range(1000)]  # in batches, they would outlast the patience
        for client in crowd:
            client.send(raw.publish_frame(bytes(LARGEST)))
        crowd[-1].expect(raw.REFUSED)

    def test_a_retry_that_is_evicted_is_not_refused(self):
        self.nodes[0].stop()
        self.nodes[0].start(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128)))
        self.nodes[0].wait_ready()
        self.hold_up_the_controller()
        first = os.urandom(LARGEST)
        self.fill_the_controller(first)
        retries = []
        for _ in range(40):
            self.connect().send(raw.publish_frame(os.urandom(LARGEST)))  # this one is ahead of it
            self.pass_turns(0, 2)
            retries.append(self.connect())
            retries[-1].send(raw.publish_frame(first, id=b"admitted"))
            self.pass_turns(0, 2)
        self.let_the_controller_go_on()
        answers = {retry.reply()[0] for retry in retries}
        self.assertEqual(answers & {raw.UNKNOWN, raw.REFUSED}, {raw.UNKNOWN})


class Monitors(CrowdTest):
    SHAPE = "3x3x3"
    CONTROLLERS = range(27)  # so that a status takes long to make

    def test_pipelined_statuses_do_not_lengthen_a_turn(self):
        """A daemon that is told to stop ends its turn, and takes at most one more. So its answers count
        what two turns do. Each stops after half a millisecond, and a slow machine only does less."""
        node, crowd = self.nodes[0], [self.connect() for _ in range(20)]
        for client in crowd:
            client.send(raw.frame(raw.STATUS))
            client.expect(raw.REPORT)
        node.send_signal(signal.SIGSTOP)
        threads = list(Path(f"/proc/{node.pid()}/task").iterdir())
        wait_until(lambda: all("State:\tT" in (each / "status").read_text() for each in threads), "it is paused")
        for client in crowd:
            client.send(raw.frame(raw.STATUS) * 50)
        node.send_signal(signal.SIGTERM)
        node.send_signal(signal.SIGCONT)
        answered = 0
        for client in crowd:
            with contextlib.suppress(ConnectionResetError):
                while client.replies.peek(1):
                    client.expect(raw.REPORT)
                    answered += 1
        self.assertLess(answered, 50)


class Getters(CrowdTest):
    SHAPE = "3x3"
    CONTROLLERS = (0, 4)

    def test_a_crowd_that_waits_for_one_value_to_reach_the_disk_is_answered(self):
        node, control = self.nodes[4], self.dir / "faulty-disk"
        control.write_bytes(b"q-")
        node.stop()
        node.start(env=os.environ | {"LD_PRELOAD": BIN / "libfaulty_disk.so", "FAULTY_DISK": control})
        node.wait_ready()
        crowd = [self.connect(4) for _ in range(60)]
        for client in crowd:
            client.send(raw.publish_frame(b""))
            client.acknowledged_seq()
        node.wait_delivered(0, self.nodes[0].publish(b"", topic="routes")["seq"])
        last_entry = stream(node.status())["last_entry"]

        with open(control, "r+b", buffering=0) as disk:
            disk.write(b"h")
            self.nodes[0].publish(os.urandom(LARGEST), topic="routes")
            wait_status(node, lambda status: stream(status)["last_entry"] != last_entry, "it is decided")
            for client in crowd:
                client.send(raw.frame(raw.GET, raw.string(b"routes") + raw.string(b"k") + bytes(5)))
            self.pass_turns(4, 10)
            disk.seek(0)
            disk.write(b"q")
        for client in crowd:  # a node whose disk has lagged for long refuses
            self.assertIn(client.reply()[0], (raw.DELIVERY, raw.REFUSED))


class Connections(CrowdTest):
    def assert_operator_gets_in(self):
        self.assertIn(b"OK", self.nodes[0].command("check"))
        self.nodes[0].publish(b"")

    def test_no_kind_of_idle_connection_locks_an_operator_out(self):
        subscribe = raw.frame(raw.SUBSCRIBE, struct.pack("<??II", False, True, 0, 0))
        for first_bytes in [b"", b"TCC1", b"TCC1" + raw.frame(raw.STATUS), b"TCC1" + subscribe,
                            b"TCC1" + raw.publish_frame(b""),
                            b"TCC1" + raw.publish_frame(bytes(2048))[:-1]]:
            crowd = []
            with self.subTest(first_bytes[:10]):
                for _ in range(MAX_CLIENTS + 100):
                    crowd.append(self.enterContext(socket.socket(socket.AF_UNIX)))
                    crowd[-1].connect(str(self.nodes[0].socket))
                    crowd[-1].sendall(first_bytes)
                self.assert_operator_gets_in()
            for client in crowd:
                client.close()

    def test_idle_connections_push_out_neither_a_publisher_nor_a_subscriber(self):
        publisher, subscriber = self.connect(), self.connect()
        subscriber.subscribe()
        publisher.send(raw.publish_frame(b"first"))
        self.assertEqual(publisher.acknowledged_seq(), 1)
        crowd = [self.connect() for _ in range(MAX_CLIENTS + 100)]
        self.assertIn(b"limit of 1024 clients", crowd[0].expect(raw.GOODBYE))
        publisher.send(raw.publish_frame(b"second"))
        self.assertEqual(publisher.acknowledged_seq(), 2)
        self.assertEqual([subscriber.delivery().data for _ in range(2)], [b"first", b"second"])

    def test_one_subscriber_too_many_takes_the_place_of_the_stalest_which_is_told_so(self):
        subscribers = []
        for _ in range(MAX_CLIENTS + 1):
            subscribers.append(self.connect(1))
            subscribers[-1].subscribe()
        self.assertIn(b"limit of 1024 clients", subscribers[0].expect(raw.GOODBYE))
        self.nodes[0].publish(b"")
        self.assertEqual({subscriber.delivery().seq for subscriber in subscribers[1:]}, {1})

    def test_clients_cannot_take_the_descriptors_that_the_log_and_the_links_need(self):
        node = self.nodes[0]
        node.stop(signal.SIGTERM)
        configure(node, log=read_config(node)["log"] | {"segment_bytes": 1 << 20})
        node.start(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128)))
        node.wait_ready()
        publisher, reader = self.connect(), self.connect()
        publisher.send(raw.publish_frame(b""))
        publisher.acknowledged_seq()
        reader.subscribe()
        for _ in range(150):
            self.connect().send(raw.frame(raw.STATUS))

        # A link has to be made again, and there are more segments than a node keeps open to read.
        self.nodes[1].stop()
        self.nodes[1].start()
        count = 16 * 48
        for _ in range(count):
            publisher.send(raw.publish_frame(os.urandom(LARGEST)))
            publisher.acknowledged_seq()
        self.assertEqual([reader.delivery().seq for _ in range(count + 1)], [*range(1, count + 2)])
        node.wait_ready()
        self.assert_operator_gets_in()

    def test_a_node_raises_a_low_limit_on_open_files_or_says_what_it_needs(self):
        node = self.nodes[1]
        node.stop()
        done = subprocess.run(
            [BIN / "toruscastd", "--config", node.config], capture_output=True, timeout=PATIENCE_S,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64)))
        self.assert_fails(done, "needs at least 128")
        node.start(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (64, 2048)))
        subscribers = [self.connect(1) for _ in range(200)]
        for subscriber in subscribers:
            subscriber.subscribe()
        self.nodes[0].publish(b"")
        self.assertEqual({subscriber.delivery().seq for subscriber in subscribers}, {1})


if __name__ == "__main__":
    unittest.main()
