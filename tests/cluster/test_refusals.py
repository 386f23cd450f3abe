"""*Refused* means that no try is ever delivered, and a publisher leaves a controller that cannot serve it."""

import io
import itertools
import os
import signal
import struct
import subprocess
import sys
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import raw_client as raw
import test_fence
from faults import FaultTest, send_signal, start, stop, wait_status
from harness import PATIENCE_S, ClusterTest, wait_until
from manifests import change_manifest, controller_setting, setting
from scripted_client import IN_CPP, IN_PYTHON, ScriptedClient
from test_resending import Proxy

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402


def connect(test, *controllers):
    client = ScriptedClient(test, "ReconnectingPublisher", *(test.nodes[each].socket for each in controllers))
    client.call("set sources yes")
    return client


class Daemon(ClusterTest):
    def test_a_large_try_that_runs_out_of_time_is_refused_only_without_an_id(self):
        value, neighbours = os.urandom(200_000), [self.nodes[1], self.nodes[3]]
        send_signal(neighbours, signal.SIGSTOP)
        with toruscast.Publisher(self.nodes[0].socket, max_wait=0.2) as publisher:
            with self.assertRaisesRegex(toruscast.Unknown, "limit on its wait"):
                publisher.publish_large("launch", "job", value, id="job")
            with self.assertRaisesRegex(toruscast.Refused, "limit on its wait"):
                publisher.publish_large("launch", "job", value)
        send_signal(neighbours, signal.SIGCONT)

    def test_only_a_controller_that_is_up_to_date_refuses_an_id_for_a_missing_prerequisite(self):
        def publish(failure, id, **options):
            with toruscast.Publisher(self.nodes[0].socket, **options) as publisher:
                with self.assertRaisesRegex(failure, "the last message"):
                    publisher.publish("launch", "job", b"", id=id, after=[(4, 1)])

        publish(toruscast.Refused, "job")
        publish(toruscast.Unknown, "job", max_wait=0.1)  # A more patient try may yet pass.
        stop(self.nodes[1:])
        publish(toruscast.Unknown, "job")
        publish(toruscast.Refused, "")

    def test_a_try_that_the_daemon_has_yet_to_read_does_not_pass_after_its_retry_is_refused(self):
        after = b"\x08" + raw.string(struct.pack("<IQ", 4, 1))
        job = raw.frame(raw.PUBLISH, raw.publish_frame(b"", id=b"job")[5:] + after)
        with raw.RawClient(self.nodes[0]) as first, raw.RawClient(self.nodes[0]) as retry:
            first.send(job[:-1])
            wait_until(lambda: retry.send(job) or retry.reply()[0] == raw.REFUSED, "the retry is refused")
            self.nodes[0].wait_delivered(4, self.nodes[4].publish(b"")["seq"])
            first.send(job[-1:])
            self.assertNotEqual(first.reply()[0], raw.ACKNOWLEDGED, "the id is refused, and delivered")
            wait_until(lambda: first.send(job) or first.reply()[0] == raw.ACKNOWLEDGED, "a later try is judged anew")

    def test_a_value_that_does_not_fit_is_refused_also_with_an_id(self):
        change_manifest(self, setting(max_state_value_bytes=1 << 20))
        with toruscast.Publisher(self.nodes[0].socket) as publisher:
            with self.assertRaisesRegex(toruscast.Refused, "max_state_value_bytes"):
                publisher.publish_large("routes", "table", bytes(2 << 20), id="table")

    def test_a_file_that_changes_under_a_try_with_an_id_is_unknown(self):
        class Shrinking(io.BufferedReader):
            def read(self, size):
                os.truncate(self.name, 0)
                return super().read(size)

        for size, (id, failure) in itertools.product((1000, 200_000), (("", toruscast.Refused),
                                                                       ("job", toruscast.Unknown))):
            (path := self.dir / "value").write_bytes(bytes(size))
            with toruscast.Publisher(self.nodes[0].socket) as publisher, Shrinking(io.FileIO(path)) as file:
                with self.assertRaisesRegex(failure, "has changed"):
                    publisher.publish_large("launch", "job", file, id=id)


class Timeouts(ClusterTest):
    PROGRAM = IN_PYTHON

    def test_calls_that_are_too_short_to_see_a_hang_still_leave_the_controller(self):
        first, second = self.nodes[4], Proxy(self, lambda frame: time.sleep(0.02) or frame)  # It is on another host.
        for seq, timeout in enumerate((1, 2.02), 1):
            client = ScriptedClient(self, "ReconnectingPublisher", first.socket, second.server_address)
            client.call("set sources yes")
            first.send_signal(signal.SIGSTOP)
            wait_status(self.nodes[0], lambda status: status["quorum"]["heard"] == 8, "it misses the first one")
            client.call(f"set timeout {timeout}")
            wait_until(lambda: client.call(f"publish launch job job-{seq}") == f"0:{seq}", "the second one takes it")
            first.send_signal(signal.SIGCONT)
            first.wait_ready()


class Topics:
    """Only the first controller has `routes`, and the second is a standby for `tables`."""

    def setUp(self):
        super().setUp()
        self.first = self.nodes[0]
        change_manifest(self, controller_setting(0, topics=["launch", "routes", "tables"],
                                                 state_topics=["routes", "tables"]),
                        controller_setting(4, topics=["launch"], state_topics=[], standby_topics=["tables"]))
        for node in self.nodes:
            node.wait_ready()

    def restart_the_first(self):
        start([self.first])
        self.first.wait_ready()

    def test_it_returns_to_the_owner_of_a_topic(self):
        client = connect(self, 0, 4)
        for topic in ("routes", "tables"):
            stop([self.first])
            self.assertEqual(client.call("publish launch job -")[:2], "4:")
            self.assertEqual(client.call(f"publish {topic} lost -"), "refused")
            # An earlier run of the caller may have sent it to the owner.
            self.assertEqual(client.call(f"publish {topic} lost mine"), "unknown")
            self.assertEqual(client.call("publish forbidden lost mine"), "refused")
            self.restart_the_first()
            for key in "abc":
                client.call(f"send {topic} {key} -")
            answers = [client.call("answer") for _ in "abc"]
            logged = {line["key"]: f"0:{line['seq']}" for line in self.first.dump() if line["topic"] == topic}
            self.assertEqual([logged.get(key) for key in ("a", "b", "c", "lost")], [*answers, None])
            self.assertEqual(answers, sorted(answers, key=lambda name: int(name[2:])))

    def test_tables_for_another_controller_neither_move_nor_repeat_the_orders_between_them(self):
        client = connect(self, 4, 0)
        topics = ["launch", "routes", "launch", "launch", "tables", "tables", "launch", "routes", "launch"] * 3
        for number, topic in enumerate(topics):
            client.call(f"send {topic} {number} -")
        answers = [client.call("answer") for _ in topics]
        for source in (0, 4):
            wait_until(lambda: self.first.delivered(source) >= self.nodes[source].delivered(source), "it has all")
        logged = [(f"{line['source']}:{line['seq']}", line["key"]) for line in self.first.dump()
                  if line["topic"] in topics and line["key"].isdigit()]
        self.assertCountEqual(logged, [(answer, str(number)) for number, answer in enumerate(answers)])
        for topic, source in (("launch", 4), ("routes", 0), ("tables", 0)):
            names = [tuple(map(int, answer.split(":"))) for answer, each in zip(answers, topics) if each == topic]
            self.assertEqual(names, sorted((source, seq) for _, seq in names))

    def publish_patiently(self, client, topic, meanwhile=lambda: None):
        """It may fail only once it has looked for the owner for 5 s, or if a former owner has sent the value."""
        def is_logged():
            return any(line["key"] == key for line in self.nodes[8].dump())

        began, key = time.monotonic(), os.urandom(8).hex()
        client.begin(f"publish {topic} {key} -")
        with ThreadPoolExecutor() as pool:
            pool.submit(meanwhile)
            answer = client.reply()
            if ":" not in answer and time.monotonic() <= began + 5:
                self.assertEqual((answer, topic), ("unknown", "tables"))
                wait_until(is_logged, "the former owner's try has arrived")

    def test_a_table_waits_for_its_owners_restart(self):
        client = connect(self, 0, 4)
        stop([self.first])
        self.publish_patiently(client, "routes", lambda: (time.sleep(0.5), self.restart_the_first()))

    def test_a_table_follows_each_take_over(self):
        client = connect(self, 0, 4)
        for owner in (4, 0) * 4:
            self.publish_patiently(client, "tables")
            taking = self.spawn("take-over", "tables", "--socket", self.nodes[owner].socket, stdout=subprocess.DEVNULL)
            while taking.poll() is None:
                self.publish_patiently(client, "tables")
                time.sleep(0.02)  # so that the take-over comes between two publishes, and is news to the publisher
            self.assertEqual((taking.returncode, client.call("publish tables key -")[:2]), (0, f"{owner}:"))

    def test_a_value_that_one_controller_may_have_sent_goes_through_no_other(self):
        def hang_up_at_an_answer(frame):
            if frame[4] != raw.ACKNOWLEDGED or answered:
                return frame
            answered.append(frame)
            self.nodes[4].command("take-over", "tables")
            self.nodes[4].command("delete", "tables", "key")
            stop([self.first])
            return None

        answered = []
        client = ScriptedClient(self, "ReconnectingPublisher", Proxy(self, hang_up_at_an_answer).server_address,
                                self.nodes[4].socket)
        self.assertEqual([client.call("publish tables key mine") for _ in range(2)], ["unknown", "unknown"])
        self.assertEqual(self.nodes[4].try_command("get", "tables", "key", "--json").stdout, b'{"found":false}\n')
        self.assertTrue(client.call("publish tables key other").isdigit())

    def test_a_topic_that_both_keep_stays_with_the_first(self):
        change_manifest(self, controller_setting(4, topics=["launch", "routes"], state_topics=["routes"]))
        self.nodes[4].publish(b"", "--wait", "all", topic="routes", key="its own")
        client = connect(self, 0, 4)
        stop([self.first])
        self.assertEqual(client.call("publish launch job -")[:2], "4:")
        self.assertEqual(client.call("publish routes key -"), "refused")
        self.restart_the_first()
        self.assertEqual(client.call("publish routes key -")[:2], "0:")

    def test_a_later_call_is_not_refused_while_another_controller_may_have_sent_its_id(self):
        hangs_up = Proxy(self, lambda frame: None if frame[4] == raw.PUBLISH and b"lost" in frame else frame)
        client = ScriptedClient(self, "ReconnectingPublisher", hangs_up.server_address, self.nodes[4].socket)
        client.call("set after 3:1")  # The second controller refuses that.
        answers = [client.call(f"publish launch job {id}") for id in ("lost", "lost", "new")]
        self.assertEqual(answers, ["unknown", "unknown", "refused"])


class CutOff:
    lay_cables = test_fence.PlaneIsAway.lay_cables

    def test_it_leaves_a_controller_that_is_cut_off_with_its_neighbours(self):
        self.plane = self.nodes[18:]
        cut = self.lay_cables()
        clients = [connect(self, 26, 0) for _ in range(3)]
        for client in clients:
            self.assertEqual(client.call("publish launch first -")[:3], "26:")
        cut.set()
        clients[0].begin("publish launch during -")
        table = self.nodes[0].publish(b"", "--timeout", PATIENCE_S, topic="routes")
        clients[1].call(f"set after 0:{table['seq']}")
        clients[1].begin("publish launch waiting -")
        self.assertEqual([client.reply()[:2] for client in clients[:2]], ["0:", "0:"])
        self.assertEqual(clients[2].call("publish launch later -")[:2], "0:")


class ThreeControllers:
    CONTROLLERS = (0, 4, 8)

    def test_orders_stay_with_their_controller_when_a_table_goes_on_to_a_third(self):
        change_manifest(self, controller_setting(0, topics=["policy"], state_topics=["policy"]),
                        controller_setting(4, topics=["launch"], state_topics=[]))
        for node in self.nodes:
            node.wait_ready()
        client = connect(self, 0, 4, 8)
        sources = [client.call(f"publish {topic} key -")[:2] for topic in ("launch", "routes", "launch", "routes")]
        self.assertEqual(sources, ["4:", "8:", "4:", "8:"])

    def test_orders_fail_over_although_a_third_keeps_their_topic_as_state(self):
        change_manifest(self, controller_setting(8, topics=["launch"], state_topics=["launch"]))
        self.nodes[8].publish(b"", "--wait", "all")
        client = connect(self, 0, 4)
        stop([self.nodes[0]])
        self.assertEqual(client.call("publish launch job -")[:2], "4:")


class CppThreeControllers(ThreeControllers, ClusterTest):
    PROGRAM = IN_CPP


class PythonThreeControllers(ThreeControllers, ClusterTest):
    PROGRAM = IN_PYTHON


class CppTopics(Topics, ClusterTest):
    PROGRAM = IN_CPP


class PythonTopics(Topics, ClusterTest):
    PROGRAM = IN_PYTHON


class CppCutOff(CutOff, FaultTest):
    PROGRAM = IN_CPP


class PythonCutOff(CutOff, FaultTest):
    PROGRAM = IN_PYTHON


if __name__ == "__main__":
    unittest.main()
