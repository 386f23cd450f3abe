"""A state topic changes hands between controllers, with real daemons."""

import json
import os
import signal
import sys
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults import FaultTest, send_signal, start, stop, wipe
from harness import PATIENCE_S, message_line, run, succeed, wait_until
from manifests import change_manifest, controller_setting, edit_inventory, push, setting, sign, without_controller
from test_renumbering import RenumberingTest

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402

TOPIC = "tables"
# It keeps a file for each key.
PROGRAM = 'cd "$0"; if [ "$TORUSCAST_KIND" = deleted ]; then rm "$TORUSCAST_KEY"; else cat >"$TORUSCAST_KEY"; fi'


class StandbyTest(FaultTest):
    CONTROLLERS = (0, 13, 26)

    def setUp(self):
        super().setUp()
        self.first, self.second, self.third = self.at(*self.CONTROLLERS)
        self.reader = self.nodes[22]
        change_manifest(self, controller_setting(0, topics=["launch", TOPIC], state_topics=[TOPIC]),
                        *(controller_setting(host, standby_topics=[TOPIC]) for host in (13, 26)))

    def put(self, controller, key, data, *options):
        return controller.publish(data, *options, topic=TOPIC, key=key)

    def take_over(self, controller):
        return json.loads(controller.command("take-over", TOPIC, "--json", "--timeout", PATIENCE_S // 2))

    def read(self, node=None):
        def attempt():
            try:
                return toruscast.get_prefix(TOPIC, "", (node or self.reader).socket)
            except toruscast.Refused:
                return None
        snapshot = wait_until(attempt, "it answers")
        self.assertEqual(snapshot.warning, "")
        return snapshot.data()

    def restart(self, nodes):
        start(nodes)
        for node in self.nodes:
            node.wait_ready()


class Commands(StandbyTest):
    def test_one_change_revokes_a_standby_and_removes_it(self):
        self.put(self.first, "key", b"1")
        stop([self.first])
        push(self.second, sign(self, without_controller(26), options=["--revoke", 26]))
        self.assertEqual(self.read(), {"key": b"1"})
        start([self.first])
        self.first.wait_ready()
        self.put(self.first, "key", b"2")

    def test_values_deletions_and_large_values_go_there_and_back(self):
        large, other = os.urandom(700_000), os.urandom(100_000)
        wanted = {"stays": b"1", "goes": b"2", "large": large, "twin": large, "k" * 500: b"3"}
        for key, data in wanted.items():
            self.put(self.first, key, data)
        self.assert_fails(self.second.try_command("publish", "--topic", TOPIC, "--key", "k"), "source 0 owns")
        stop(self.nodes[:9])
        self.assertEqual(self.take_over(self.second), {"source": 13, "changed": True, "may_lack_keys": False})
        self.assertEqual(self.read(), wanted)

        self.second.command("delete", TOPIC, "goes", "k" * 500)
        self.put(self.second, "twin", other)
        wipe(self.first)
        self.restart(self.nodes[:9])
        wanted = {"stays": b"1", "large": large, "twin": other}
        self.assertEqual(self.read(self.first), wanted)
        self.assert_fails(self.first.try_command("publish", "--topic", TOPIC, "--key", "k", input=large), "13 owns")
        self.assert_fails(self.first.try_command("get", TOPIC, "goes", "--source", 0), "source 13 owns")

        self.assertEqual(toruscast.take_over(TOPIC, self.first.socket), (0, False, False))
        self.assertEqual(self.read(), wanted)
        self.assertIsNone(toruscast.get(TOPIC, "goes", self.reader.socket))
        self.assertEqual(self.reader.command("get", TOPIC, "large"), large)
        self.assertEqual(succeed("standby_client", self.third.socket, TOPIC), b"26 0\n26 1\n")
        self.assertEqual(self.third.status()["owners"], [{"topic": TOPIC, "source": 26, "obstacle": ""}])

    def test_refusals_change_nothing(self):
        self.first.publish_lines(message_line(b"v", TOPIC, str(key)) for key in range(4))
        self.assert_fails(self.reader.try_command("take-over", TOPIC), "not a controller")
        self.assert_fails(self.second.try_command("take-over", "launch"), "standby_topics")
        self.assert_fails(self.second.try_command("take-over", "policy"), "standby_topics")
        change_manifest(self, setting(max_state_keys=4))
        self.assert_fails(self.second.try_command("take-over", TOPIC), "max_state_keys")
        change_manifest(self, setting(max_state_keys=5))
        others = self.others([self.second])
        send_signal(others, signal.SIGSTOP)
        refused = self.second.try_command("take-over", TOPIC, "--timeout", 0.2)
        send_signal(others, signal.SIGCONT)
        self.assert_fails(refused, "nothing was done")
        self.assertFalse(self.take_over(self.first)["changed"])
        self.assertTrue(self.take_over(self.second)["changed"])

        inventory = edit_inventory(self.dir / "site", controller_setting(0, standby_topics=["policy"]))
        self.assert_fails(run("toruscast", "config", "sign", inventory, "--out", self.dir / "change"), "one owner")

    def test_a_retry_from_an_earlier_term_is_neither_refused_nor_sent_again(self):
        line = message_line(b"old", TOPIC, id="once")
        self.assertIn("seq", self.first.publish_lines([line])[0])
        for owner in (self.second, self.first):
            self.take_over(owner)
            self.read(self.first)
            answer = json.loads(self.first.try_command("publish", "--jsonl", input=line).stdout)
            self.assertIn(answer.get("outcome"), (None, "unknown"))
            self.put(owner, "k", b"new")
        self.first.try_command("publish", "--jsonl", input=line)
        self.assertEqual(self.read(), {"k": b"new"})

    def test_a_condition_is_not_met_by_the_same_seq_of_another_owner(self):
        while (old := self.put(self.first, "key", b"old")["seq"]) < 5:
            pass
        self.take_over(self.second)
        self.assertEqual(self.put(self.second, "key", b"new")["seq"], old)
        for place, advice in ((old, "source as well"), (f"0:{old}", "does not hold")):
            self.assert_fails(self.second.try_command("txn", TOPIC, "--delete", "key", "--if", f"key={place}"), advice)
        self.second.publish_lines([message_line(b"newer", TOPIC, "key", **{"if": {"key": f"13:{old}"}})])
        self.assertEqual(self.read(), {"key": b"newer"})

    def test_large_values_need_room_only_for_what_is_kept(self):
        change_manifest(self, setting(max_state_value_bytes=1 << 20))
        large = os.urandom(700_000)
        self.put(self.first, "was-large", os.urandom(700_000))
        self.third.publish(large, topic="policy")
        self.assert_fails(self.third.try_command("take-over", TOPIC), "max_state_value_bytes")
        self.assertFalse(self.take_over(self.first)["changed"])
        self.take_over(self.second)
        for key, data in (("was-large", b"1"), ("large", large), ("was-large", b"2")):
            self.put(self.second, key, data)
        self.take_over(self.first)
        self.assertEqual(self.read(), {"large": large, "was-large": b"2"})

    def test_a_dead_owner_may_leave_the_inventory_first(self):
        large = os.urandom(100_000)
        self.put(self.first, "key", large)
        stop([self.first])
        change_manifest(self, without_controller(0), controller=self.second, nodes=self.nodes[1:])
        stop([self.third])
        wipe(self.third)
        start([self.third])
        self.third.wait_ready()
        self.take_over(self.third)
        self.assertEqual(self.read(), {"key": large})


class WithApply:
    def start_apply(self):
        self.folder = self.dir / "applied"
        self.folder.mkdir(exist_ok=True)
        return self.spawn("apply", "--socket", self.reader.socket, "--topic", TOPIC, "--deletions",
                          "--cursor", self.dir / "cursor", "--", "sh", "-c", PROGRAM, self.folder)

    def wait_applied(self, **wanted):
        def applied():
            try:
                return {file.name: file.read_text() for file in self.folder.iterdir()}
            except FileNotFoundError:
                return None
        wait_until(lambda: applied() == wanted, f"the program has {wanted}")


class Apply(WithApply, StandbyTest):
    def test_it_follows_the_owner_and_hears_of_every_deletion(self):
        apply = self.start_apply()
        for key in "abcd":
            self.put(self.first, key, b"1")
        self.wait_applied(a="1", b="1", c="1", d="1")
        apply.terminate()
        apply.wait()
        self.first.command("delete", TOPIC, "a")
        self.take_over(self.second)
        self.second.command("delete", TOPIC, "b")
        self.start_apply()
        self.wait_applied(c="1", d="1")

        for owner, data in ((self.third, "2"), (self.first, "3")):
            self.take_over(owner)
            seq = self.put(owner, "c", data.encode())["seq"]
            self.assertTrue(toruscast.applied(seq, owner.socket, nodes="22", timeout=PATIENCE_S).all_succeeded)
            self.wait_applied(c=data, d="1")
        self.first.command("delete", TOPIC, "d")
        self.wait_applied(c="3")
        self.assertEqual([each["failed"] for each in self.reader.status()["appliers"]], [0])

    def test_a_withheld_key_is_not_deleted_and_a_later_deletion_is(self):
        apply = self.start_apply()
        self.put(self.first, "evil", b"1")
        self.take_over(self.second)
        good = self.put(self.second, "goes", b"1")["seq"]
        self.put(self.second, "evil", b"2")
        self.wait_applied(evil="2", goes="1")
        stop([self.second])
        push(self.first, sign(self, options=["--revoke", 13, "--good-state-until", good]))
        self.take_over(self.first)
        self.put(self.first, "last", b"1")
        self.wait_applied(evil="2", goes="1", last="1")
        self.assertNotIn(b"withh", self.reader.try_command("check").stdout)

        apply.terminate()
        apply.wait()
        self.first.command("delete", TOPIC, "goes")
        self.take_over(self.third)
        self.start_apply()
        self.wait_applied(evil="2", last="1")

    def test_a_trial_ends_and_the_history_goes_along(self):
        self.start_apply()
        self.put(self.first, "key", b"one")
        self.wait_applied(key="one")
        exclude = ("--exclude", "[0-21,23-26]")
        for name in ("two", "three"):
            (self.dir / name).write_text(name)
        self.first.command("rollout", TOPIC, "key", self.dir / "two", "--soak", 0, *exclude)
        self.spawn("rollout", TOPIC, "key", self.dir / "three", "--socket", self.first.socket, "--soak", "1h",
                   "--timeout", "1h", *exclude)
        self.wait_applied(key="three")
        stop([self.first])
        self.take_over(self.second)
        self.wait_applied(key="two")

        self.read()
        history = json.loads(self.reader.command("history", TOPIC, "key", "--json"))["versions"]
        self.assertEqual([(each["status"], each["bytes"]) for each in history], [("kept", 3), ("published", 3)])
        self.second.command("rollback", TOPIC, "key", *exclude)
        self.wait_applied(key="one")
        self.second.command("rollout", TOPIC, "key", self.dir / "three", "--soak", 0, *exclude)
        self.assertEqual(self.read(), {"key": b"three"})


class DroppedOwner(WithApply, RenumberingTest):
    def setUp(self):
        super().setUp()
        self.reader = self.nodes[22]
        change_manifest(self, controller_setting("cn0", topics=["launch", TOPIC], state_topics=[TOPIC]),
                        controller_setting("cn26", standby_topics=[TOPIC]))
        self.nodes[0].publish(b"old", topic=TOPIC)
        self.nodes[26].command("take-over", TOPIC)
        self.nodes[26].publish(b"new", topic=TOPIC)

    def renumber_without_it(self):
        self.end_epoch(sources=[0])
        stop(self.nodes, signal.SIGTERM)
        inventory = edit_inventory(self.inventory.parent, self.renumbering(list(range(27))))
        succeed("toruscast", "init", inventory, "--stopped", "--after", 3)
        for node in self.nodes:
            self.push(node)
        start(self.nodes)
        self.nodes[0].wait_ready()

    def test_the_next_owner_goes_on_and_answers_for_its_keys(self):
        apply = self.start_apply()
        self.wait_applied(k="new")
        apply.terminate()
        apply.wait()
        self.nodes[26].command("delete", TOPIC, "k")
        self.nodes[0].command("take-over", TOPIC)
        change_manifest(self, without_controller("cn26"))
        self.nodes[0].publish(b"1", topic=TOPIC, key="other")
        self.renumber_without_it()
        self.start_apply()
        self.wait_applied(other="1")

    def test_the_owner_before_it_does_not_come_back_unasked(self):
        first = self.nodes[0]
        change_manifest(self, without_controller("cn26"))
        self.renumber_without_it()
        self.assertEqual(first.command("get", TOPIC, "k"), b"new")
        first.command("take-over", TOPIC)
        self.assertEqual(first.command("get", TOPIC, "k"), b"new")


class Clients:
    """A writer on each controller and some readers, with all that they were told.

    Each write names itself in the key "head", on the condition that this has not changed, and puts one more key and
    deletes another. So the writes form a tree, and all that were acknowledged or read must lie on one path of it.
    """

    def __init__(self):
        self.writes = [(0, {})]  # each with its parent, and the keys that it leaves
        self.acknowledged, self.snapshots, self.values, self.refused = [], [], [], set()
        self.lock, self.is_over = threading.Lock(), threading.Event()

    def repeat(self, action, node):
        while not self.is_over.wait(0.01):
            try:
                action(node)
            except (toruscast.Error, OSError):
                self.is_over.wait(0.05)

    def write(self, node):
        head = toruscast.get(TOPIC, "head", node.socket)
        if head and head.source != int(node.folder.name):
            return
        parent, place = (int(head.data), (head.source, head.seq)) if head else (0, 0)
        with toruscast.Publisher(node.socket) as publisher:
            while not self.is_over.is_set():
                with self.lock:
                    number = len(self.writes)
                    put = dict.fromkeys([f"key-{number % 7}", "head"], b"%d" % number)
                    gone = f"key-{(number + 3) % 7}"
                    keys = {key: data for key, data in self.writes[parent][1].items() if key != gone}
                    self.writes.append((parent, keys | put))
                try:
                    place = publisher.transact(TOPIC, put=put, delete=[gone], only_if={"head": place})
                except toruscast.Refused:
                    self.refused.add(number)
                    raise
                self.acknowledged.append((time.monotonic(), parent := number))

    def read(self, node):
        asked = time.monotonic()
        self.snapshots.append((asked, toruscast.get_prefix(TOPIC, "", node.socket).data()))
        asked = time.monotonic()
        head = toruscast.get(TOPIC, "head", node.socket)
        self.values.append((asked - 1.25, int(head.data)) if head else (asked, 0))

    def wait_for_more(self):
        writes, reads = len(self.acknowledged) + 3, len(self.snapshots) + 3
        wait_until(lambda: len(self.acknowledged) >= writes and len(self.snapshots) >= reads, "the clients go on")

    def check(self, test):
        reads = list(self.values)
        for asked, keys in self.snapshots:
            reads.append((asked, number := int(keys.get("head", 0))))
            test.assertEqual(keys, self.writes[number][1], "a torn read")
        for asked, number in reads:
            due = max((write for at, write in self.acknowledged if at < asked), default=0)
            test.assertGreaterEqual(number, due, "a stale read")
        seen = {number for _, number in reads + self.acknowledged}
        path = [max(seen)]
        while path[-1]:
            path.append(self.writes[path[-1]][0])
        test.assertEqual(seen - set(path), set(), "lost writes")
        test.assertEqual(self.refused & set(path), set(), "refused writes")


class Faults(StandbyTest):
    def test_writers_and_readers_agree_through_takeovers(self):
        clients, controllers = Clients(), self.at(*self.CONTROLLERS)
        pool = self.enterContext(ThreadPoolExecutor(10))
        self.addCleanup(clients.is_over.set)
        running = [pool.submit(clients.repeat, clients.write, node) for node in controllers]
        running += [pool.submit(clients.repeat, clients.read, node) for node in (*controllers, self.reader)]
        clients.wait_for_more()

        for turn, fault in enumerate(["none", "pause", "cut", "kill", "rack", "wipe", "race"] * 2):
            old, new, other = (controllers[(turn + step) % 3] for step in range(3))
            paused = {"pause": [old], "cut": self.neighbours(old)}.get(fault, [])
            dead = {"kill": [old], "wipe": [old], "rack": self.nodes[turn % 3 * 9:][:9]}.get(fault, [])
            send_signal(paused, signal.SIGSTOP)
            stop(dead)
            if fault == "race":
                done = list(pool.map(lambda node: node.try_command("take-over", TOPIC), (new, other)))
                self.assertIn(0, [each.returncode for each in done], done)
            self.take_over(new)
            clients.wait_for_more()
            send_signal(paused, signal.SIGCONT)
            if fault == "wipe":
                wipe(old)
            self.restart(dead)
            clients.wait_for_more()

        clients.is_over.set()
        for each in running:
            each.result()
        clients.snapshots += [(time.monotonic(), self.read(node)) for node in self.nodes]
        clients.check(self)


if __name__ == "__main__":
    unittest.main()
