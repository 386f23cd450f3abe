"""Client objects that several threads, or the two sides of a fork, use at once."""

import multiprocessing
import signal
import threading
import unittest
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

from harness import PATIENCE_S, ClusterTest, json_lines, succeed, wait_until
from scripted_client import toruscast

PUBLISHERS = "Publisher", "ReconnectingPublisher"
SUBSCRIBERS = "Subscriber", "ReconnectingSubscriber"
FORKED = r"belongs to process \d+; make a new one after a fork"


class Sharing(ClusterTest):
    SHAPE = "3"
    CONTROLLERS = (0,)

    def setUp(self):
        super().setUp()
        self.node, self.path = self.nodes[0], self.nodes[0].socket

    def assert_true_answers(self, answers, count):
        """Each key names its topic. Its answer is the seq under which the log has it, or a refusal."""
        self.assertEqual(len(answers), count)
        lines = self.node.command("subscribe", "--from-start", "--jsonl", "--count", self.node.delivered(0))
        seqs = {line["key"]: str(line["seq"]) for line in json_lines(lines)}
        self.assertEqual(answers, {key: seqs.get(key) if key.startswith("launch") else "refused" for key in answers})


class Cpp(Sharing):
    def play(self, case):
        return succeed("sharing_client", case, self.path).decode().splitlines()

    def test_a_child_takes_no_answer_and_leaves_the_connection_alone(self):
        for seq, kind in zip((1, 3), PUBLISHERS):
            said = self.play(f"fork {kind}")
            for line in said[:2]:
                self.assertRegex(line, FORKED)
            self.assertEqual(said[2:], [str(seq), str(seq + 1)])

    def test_a_child_takes_no_delivery_and_reports_nothing(self):
        for kind, rest in (*((kind, "parent") for kind in SUBSCRIBERS), ("Reporter", "0 pending")):
            in_child, in_parent = self.play(f"fork {kind}")
            self.assertRegex(in_child, FORKED)
            self.assertEqual(in_parent, rest)

    def test_threads_get_their_own_answers(self):
        for kind in PUBLISHERS:
            self.assert_true_answers(dict(line.split() for line in self.play(f"share {kind}")), 160)

    def test_a_second_thread_in_a_subscriber_is_turned_away(self):
        for kind in SUBSCRIBERS:
            self.assertEqual(self.play(f"share {kind}"),
                             ["another call is using this subscriber; give each thread one", "first"])


def publish_both_topics(publisher, name):
    answers = {}
    for turn in range(30):
        topic = ("launch", "forbidden")[(turn + name) % 2]
        key = f"{topic}-{name}-{turn}"
        try:
            if turn % 3:
                answers[key] = str(publisher.publish(topic, key, b"", timeout=PATIENCE_S)[1])
            else:
                answers[key] = str(publisher.send(topic, key, b"").result(PATIENCE_S)[1])
        except toruscast.Error as error:
            answers[key] = "refused" if isinstance(error, toruscast.Refused) else repr(error)
    return answers


class Python(Sharing):
    def fork(self, call):
        """Returns a function that waits for what `call` has returned or raised in a child."""
        forking = multiprocessing.get_context("fork")
        outcomes = forking.Queue()

        def run():
            try:
                outcomes.put(call())
            except toruscast.Error as error:
                outcomes.put(error)

        child = forking.Process(target=run)
        child.start()
        self.addCleanup(child.join)
        self.addCleanup(child.kill)
        return lambda: outcomes.get(timeout=PATIENCE_S)

    def test_forked_workers_and_their_parent_get_their_own_answers(self):
        for kind in PUBLISHERS:
            with getattr(toruscast, kind)(self.path) as publisher:
                workers = [self.fork(lambda: publish_both_topics(publisher, name)) for name in (1, 2)]
                answers = publish_both_topics(publisher, 3)
                for worker in workers:
                    answers |= worker()
            self.assert_true_answers(answers, 90)

    def test_an_answer_that_was_outstanding_at_the_fork_is_the_parents_alone(self):
        for seq, kind in zip((1, 3), PUBLISHERS):
            with getattr(toruscast, kind)(self.path) as publisher:
                pending = publisher.send("launch", "k", b"")
                self.assertIsInstance(self.fork(pending.result)(), toruscast.Unknown)
                self.assertIsNone(self.fork(publisher.__exit__)())
                self.assertIsNone(self.fork(publisher.close)())
                self.assertEqual(pending.result(), (0, seq))
                self.assertEqual(publisher.publish("launch", "k", b""), (0, seq + 1))

    def test_a_child_takes_no_delivery_and_reports_nothing(self):
        for kind in SUBSCRIBERS:
            with getattr(toruscast, kind)(self.path) as subscriber:
                self.node.publish(b"", key=kind)
                self.assertRegex(str(self.fork(subscriber.next)()), FORKED)
                self.fork(subscriber.close)()
                delivery = subscriber.next(PATIENCE_S)
                self.assertEqual(delivery.key, kind)
        with toruscast.Reporter("name", "launch", self.path) as reporter:
            self.assertRegex(str(self.fork(lambda: reporter.finished(delivery, 1))()), FORKED)
            self.fork(reporter.close)()
            reporter.finished(delivery)
            self.assertTrue(toruscast.applied(delivery.seq, self.path, nodes="[0]").all_succeeded)

    def test_threads_get_their_own_answers(self):
        for kind in PUBLISHERS:
            with getattr(toruscast, kind)(self.path) as publisher, ThreadPoolExecutor(4) as pool:
                each = pool.map(lambda name: publish_both_topics(publisher, name), range(4))
                self.assert_true_answers({key: answer for some in each for key, answer in some.items()}, 120)

    def test_a_thread_that_is_stuck_in_a_publisher_holds_up_no_timeout_no_child_and_no_close(self):
        publisher, is_in_call, may_leave = toruscast.Publisher(self.path), threading.Event(), threading.Event()
        take_answer = publisher._take_answer

        def stall_once(deadline):
            del publisher._take_answer
            is_in_call.set()
            may_leave.wait(PATIENCE_S)
            take_answer(deadline)

        publisher._take_answer = stall_once
        self.node.send_signal(signal.SIGSTOP)
        with ThreadPoolExecutor(1) as pool:
            stuck = pool.submit(publisher.publish, "launch", "stuck", b"")
            wait_until(is_in_call.is_set, "the thread waits for its answer")
            may_leave.set()
            with self.assertRaisesRegex(toruscast.Refused, "not sent: another thread"):
                publisher.publish("launch", "late", b"", timeout=0.1)
            with self.assertRaisesRegex(toruscast.Unknown, "an earlier one with its id"):
                publisher.publish("launch", "retry", b"", id="retry", timeout=0.1)
            child = self.fork(lambda: publisher.publish("launch", "child", b""))
            publisher.close()
            self.assertRaises(toruscast.Unknown, stuck.result, PATIENCE_S)
        self.node.send_signal(signal.SIGCONT)
        self.assertIsInstance(child(), tuple)

    def test_a_flush_does_not_hide_a_failure_from_the_thread_that_sent_the_message(self):
        for kind in PUBLISHERS:
            with getattr(toruscast, kind)(self.path) as publisher, ThreadPoolExecutor(1) as other:
                other.submit(publisher.send, "launch", "k", b"", to="theirs").result()
                publisher.send("launch", "k", b"", to="mine")
                self.assertRaisesRegex(toruscast.Refused, "mine", publisher.flush)
                publisher.flush()
                self.assertRaisesRegex(toruscast.Refused, "theirs", other.submit(publisher.flush).result)
                other.submit(publisher.flush).result()
                other.submit(publisher.send, "launch", "k", b"", to="never-flushed").result()
                self.assertRaisesRegex(toruscast.Refused, "never-flushed", publisher.flush)

    def test_a_second_thread_in_a_subscriber_is_turned_away(self):
        for kind in SUBSCRIBERS:
            with getattr(toruscast, kind)(self.path) as subscriber, ThreadPoolExecutor(2) as pool:
                calls = [pool.submit(subscriber.next, PATIENCE_S) for _ in range(2)]
                (second,), (first,) = wait(calls, return_when=FIRST_COMPLETED)
                self.node.publish(b"", key=kind)
                self.assertRaisesRegex(toruscast.Error, "another thread", second.result)
                self.assertEqual(first.result().key, kind)


if __name__ == "__main__":
    unittest.main()
