"""Keys that change together, are listed and are deleted, through each interface and under faults."""

import base64
import json
import os
import signal
import subprocess
import sys
import threading
import unittest
from pathlib import Path
from unittest import mock

from faults import begin_again, start, start_rogue, stop, wipe
from harness import ClusterTest, json_lines, succeed, wait_until
from manifests import setting
from test_state import StateCluster

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402

# It keeps a file for each key, and fails on the value "bad".
HANDLER = '''file="$0/$TORUSCAST_KEY"; echo "$TORUSCAST_KIND $TORUSCAST_KEY" >> "$0.runs"
if [ "$TORUSCAST_KIND" = deleted ]; then rm -f "$file"; else cat > "$file"; ! grep -qx bad "$file"; fi'''


def line(**members):
    return json.dumps({"topic": "routes", **members}).encode() + b"\n"


class Keys:
    def transact(self, put=None, delete=(), source=0, **more):
        with toruscast.Publisher(self.nodes[source].socket) as publisher:
            self.seq = publisher.transact("routes", put, delete, **more)[1]
        return self.seq

    @staticmethod
    def table(node):
        """It may refuse for a time. Any answer at all must be the right one."""
        def answer():
            try:
                return [toruscast.get_prefix("routes", "", node.socket).data()]
            except toruscast.Error:
                return None
        return wait_until(answer, f"{node.folder} has the table")[0]

    def apply(self, node, *options):
        self.applied = self.dir / "applied"
        self.applied.mkdir(exist_ok=True)
        return self.spawn("apply", "--socket", node.socket, "--topic", "routes", "--cursor", self.dir / "cursor",
                          *options, "--", "sh", "-c", HANDLER, self.applied, stdin=subprocess.DEVNULL)

    def wait_applied(self, wanted):
        def has_them():
            try:
                return {file.name: file.read_bytes() for file in self.applied.iterdir()} == wanted
            except FileNotFoundError:
                return False
        wait_until(has_them, f"the program has {list(wanted)}")

    def wait_outcome(self, seq, node, wanted):
        def outcome():
            return toruscast.applied(seq, self.nodes[0].socket, nodes=str(node), until="answered").groups[0].outcome
        wait_until(lambda: outcome() == wanted, f"seq {seq} shows as {wanted}")

    def runs(self):
        return (self.dir / "applied.runs").read_text().splitlines()


class Small(Keys, ClusterTest):
    SHAPE = "3x3"
    CONTROLLERS = (0, 8)

    def setUp(self):
        super().setUp()
        self.controller, self.node = self.nodes[0], self.nodes[4]

    def outcome(self, seq):
        (group,) = toruscast.applied(seq, self.controller.socket, nodes="4", timeout=60).groups
        return group


class Commands(Small):
    def test_a_key_may_be_two_plus_signs(self):
        self.controller.publish(b"one", topic="routes", key="++")
        self.assertEqual(self.controller.command("get", "routes", "++"), b"one")
        self.assertEqual(self.controller.command("history", "routes", "++", "--show", 1), b"one")
        self.controller.command("delete", "routes", "++")
        self.assertEqual(self.controller.command("list", "routes"), b"")

    def test_txn_list_get_and_delete(self):
        (self.dir / "value").write_bytes(b"one")
        keys = ["-x", "[a,b]", "a=1", "b", "zürich"]
        puts = [f"--put={key}={self.dir / 'value'}" for key in keys[:-1]]
        done = self.controller.command("txn", "routes", *puts, "--put", "zürich=-", "--json", input=b"two")
        self.assertEqual(json.loads(done), {"source": 0, "seq": 5})
        self.assertEqual(self.node.command("list", "routes").decode().splitlines(), keys)
        self.assertEqual(json.loads(self.node.command("list", "routes", "--prefix", "[a,", "--json")),
                         {"keys": [{"source": 0, "seq": 2, "key": "[a,b]"}]})
        self.assertEqual(self.node.command("get", "routes", "[a,b]"), b"one")
        self.assertEqual(self.node.command("get", "routes", "zürich", "b").decode(), "b\none\nzürich\ntwo\n")

        self.controller.command("delete", "routes", "--", "-x", "[a,b]", "never")
        self.assertEqual(self.node.command("list", "routes").decode().splitlines(), keys[2:])
        self.assertEqual(self.node.try_command("get", "routes", "[a,b]", "--json").stdout, b'{"found":false}\n')
        done = self.node.try_command("get", "routes", "b", "[a,b]", "--jsonl")
        self.assert_fails(done, "these keys have no value: [a,b]")
        self.assertEqual(json_lines(done.stdout),
                         [{"source": 0, "seq": 4, "topic": "routes", "key": "b", "data": "b25l"}])
        self.assertEqual([each["key"] for each in self.node.dump() if each.get("deleted")], ["-x", "[a,b]", "never"])

    def test_a_put_that_is_misread_says_how(self):
        self.assert_fails(self.controller.try_command("txn", "routes", "--put", "=-"), "has no key")
        self.assert_fails(self.controller.try_command("txn", "routes", "--put", "x=run=3/t"), "Its key is `x=run`")

    def test_a_prefix_is_deleted_only_of_this_controller(self):
        for batch in range(3):
            self.transact({f"old/{batch}/{key}": b"" for key in range(64)})
        self.transact({"other": b"1"})
        self.transact({"old/rival": b"2"}, source=8)
        self.assert_fails(self.controller.try_command("delete", "routes", "--prefix", ""), "--prefix is empty")
        self.assert_fails(self.node.try_command("delete", "routes", "--prefix", "old/"), "not a controller")
        self.controller.command("delete", "routes", "--prefix", "old/")
        self.assertEqual(self.table(self.node), {"other": b"1", "old/rival": b"2"})

    def test_applied_for_a_key_leaves_out_the_other_keys_of_its_transaction(self):
        self.apply(self.node)
        seq = self.transact({"a": b"bad", "b": b"good"})
        self.wait_applied({"a": b"bad", "b": b"good"})
        self.wait_outcome(seq, 4, "failed")
        question = ("applied", "--nodes", 4, "--wait", "--timeout", 60, "--topic", "routes", "--key")
        self.controller.command(*question, "b")
        self.assert_fails(self.controller.try_command(*question, "a"), "not known to have succeeded")

    def test_a_refused_transaction_changes_nothing(self):
        self.transact({"a": b"1"})
        half = base64.b64encode(bytes(33_000)).decode()
        refused = {
            line(put={"a": ""}, delete=["a"]): "changes the key `a` twice",
            line(delete=["a", *map(str, range(64))]): "may change 64 keys",
            line(put={"a": half, "b": half}): "counts as",
            line(put={"a": "", "k" * 1025: ""}): "a key has 1025 bytes",
            line(put={}): "changes no key",
            line(delete="a"): '"delete": [KEY',
            line(put={"a": None}): '"put": {KEY',
            line(delete=["a"], key="a"): 'remove "key"',
            line(delete=["a"], to="4"): "for every node",
            line(delete=["a"], expires_unix_ms=5): "cannot expire",
            line(delete=["a"], topic="launch"): "does not keep that topic",
            line(delete=["a"], **{"if": {"a": 2}}): "is at seq 1, and not 2",
            line(key="a", data="", **{"if": {"a": 0}}): "is at seq 1, and not 0",
            b'{"topic":"routes","put":{"a":"","a":""}}\n': "twice",
        }
        done = self.controller.try_command("publish", "--jsonl", input=b"".join(refused) + line(put={"b": "Mg=="}))
        *answers, last = json_lines(done.stdout)
        for words, answer in zip(refused.values(), answers, strict=True):
            self.assertEqual(answer["outcome"], "refused")
            self.assertIn(words, answer["error"])
        self.assertEqual(last, {"source": 0, "seq": 2})
        self.assertEqual(self.table(self.node), {"a": b"1", "b": b"2"})

    def test_a_retry_is_not_sent_twice_although_its_condition_no_longer_holds(self):
        first = {"put": {"a": b"1", "b": b"1"}, "only_if": {"a": 0}, "id": "first"}
        self.assertEqual(self.transact(**first), 2)
        self.transact(delete="a")
        self.controller.stop()
        self.controller.start()
        self.controller.wait_ready()
        self.assertEqual(self.transact(**first), 2)
        with self.assertRaisesRegex(toruscast.Refused, "this id was used for seq 2"):
            self.transact({"a": b"2", "b": b"1"}, only_if={"a": 0}, id="first")
        self.assertEqual(self.table(self.node), {"b": b"1"})

    def test_only_a_subscriber_that_asks_is_given_deletions(self):
        self.transact({"a": b""})
        self.transact({"b": b""}, "a")
        follow = ("subscribe", "--from-start", "--jsonl", "--count")
        self.assertEqual([each["seq"] for each in json_lines(self.node.command(*follow, 2))], [1, 3])
        self.assertEqual(json_lines(self.node.command(*follow, 3, "--deletions"))[1],
                         {"source": 0, "seq": 2, "kind": "deleted", "transaction": [2, 3], "topic": "routes",
                          "key": "a", "uid": os.getuid(), "published_unix_ms": mock.ANY})
        with toruscast.Subscriber(self.node.socket, after={0: 1}) as subscriber:
            self.assertEqual(subscriber.next().key, "b")
        with toruscast.Subscriber(self.node.socket, after={0: 1}, with_deletions=True) as subscriber:
            deletion = subscriber.next()
            self.assertEqual((deletion.kind, deletion.key, deletion.transaction), ("deleted", "a", (2, 3)))

    def test_large_values_long_keys_and_rivals(self):
        wanted = {"large": os.urandom(300_000), "k" * 1024: b"long"}
        with toruscast.Publisher(self.controller.socket) as publisher:
            for key, data in wanted.items():
                publisher.publish_large("routes", key, data, only_if={key: 0})
                with self.assertRaisesRegex(toruscast.Refused, "a condition does not hold"):
                    publisher.publish_large("routes", key, data, only_if={key: 0})
        self.assertEqual(self.table(self.node), wanted)
        self.transact({"large": b"rival"}, source=8)
        listed = toruscast.list_keys("routes", "", self.node.socket).values
        self.assertEqual([(each.key, each.source) for each in listed], [("k" * 1024, 0), ("large", 0), ("large", 8)])
        self.assert_fails(self.node.try_command("get", "routes", "--prefix", "l"), "sources 0, 8")
        with self.assertRaisesRegex(toruscast.Refused, "sources 0, 8"):
            toruscast.get_many("routes", wanted, self.node.socket)
        self.transact(delete=wanted)
        self.assertEqual(self.table(self.node), {"large": b"rival"})

    def test_the_cpp_client(self):
        self.assertEqual(succeed("keys_client", self.controller.socket).decode().splitlines(),
                         ["4", "1", "a/2@2= b@4= ", "b@4=y ", "a/2@2= ", "+a/1:2 +a/2:2 -a/1:4 +b:4 ",
                          "its id", "7 8"])

    def test_a_reader_never_sees_half_of_a_transaction(self):
        for batch in range(16):  # so that a read takes many turns
            self.transact({f"still/{batch}/{key}": bytes(800) for key in range(64)})
        self.transact({"a": "0", "moving/0": "0", "z": "0"})
        is_done, acknowledged = threading.Event(), [0]

        def keep_changing():
            while not is_done.is_set():
                turn = acknowledged[0] + 1
                self.transact(dict.fromkeys(["a", f"moving/{turn}", "z"], str(turn)), f"moving/{turn - 1}")
                acknowledged[0] = turn
                for batch in range(4):  # so that those keys are not the last that a reader is sent
                    self.transact({f"still/{batch}/{key}": bytes(800) for key in range(64)})

        writer = threading.Thread(target=keep_changing)
        writer.start()
        self.addCleanup(writer.join)
        self.addCleanup(is_done.set)
        while acknowledged[0] < 15:
            self.assertTrue(writer.is_alive())
            before, table = acknowledged[0], self.table(self.node)
            turn = table["a"]
            self.assertGreaterEqual(int(turn), before)
            self.assertEqual({key: data for key, data in table.items() if not key.startswith("still/")},
                             dict.fromkeys(["a", f"moving/{int(turn)}", "z"], turn))
            self.assertEqual(len(table), 16 * 64 + 3)

    def test_a_reader_that_has_been_sent_a_key_is_told_of_its_later_change(self):
        self.transact({"deleted": b"old", "replaced": b"old"})
        for key in range(40):  # more than its socket holds
            self.transact({str(key): bytes(60_000)})
        with toruscast._connection.Connection(self.node.socket) as reader:
            request = toruscast._wire.sized("routes") + bytes(5) + b"\1" + bytes(8)
            fields = reader.ask(56, request, 60, 5)
            self.node.wait_delivered(0, self.transact({"replaced": b"new"}, "deleted"))
            sent = []
            while fields.kind == 5:
                sent.append(toruscast._delivery.read_delivery(fields, {}))
                fields = reader.read(toruscast._connection.deadline_after(60), 5, 56)
        self.assertEqual([(each.kind, each.key, each.data) for each in sent if not each.key.isdigit()],
                         [("state", "deleted", b"old"), ("state", "replaced", b"old"),
                          ("deleted", "deleted", b""), ("state", "replaced", b"new")])


class Apply(Small):
    def remember_few_deletions(self):
        """That is the daemon's default, which the lab raises."""
        begin_again(self, setting(max_state_keys=4096))

    def test_the_result_of_a_transaction_is_that_of_all_its_keys(self):
        self.apply(self.node, "--deletions")
        self.assertEqual(self.outcome(self.transact({"a": b"bad\n", "b": b"1"})).outcome, "failed")
        self.assertEqual(self.outcome(self.transact({"c": b"2"}, ["a", "never"])).outcome, "succeeded")
        self.assertEqual({file.name for file in self.applied.iterdir()}, {"b", "c"})
        self.assertEqual(self.runs()[-2:], ["deleted a", "state c"])
        self.assertEqual([each["state"] for each in self.node.status()["appliers"]], ["well"])

    def test_a_program_that_knows_no_deletions_is_not_run_for_one_until_it_does(self):
        applier = self.apply(self.node)
        self.assertEqual(self.outcome(self.transact({"a": b"1"})).outcome, "succeeded")
        result = self.outcome(self.transact({"b": b"2"}, "a"))
        self.assertEqual(result.outcome, "failed")
        self.assertIn("--deletions", result.error)
        self.wait_applied({"a": b"1", "b": b"2"})
        self.assertEqual(self.runs(), ["state a", "state b"])
        self.assertIn(b"--deletions", self.node.try_command("check").stdout)

        applier.send_signal(signal.SIGTERM)
        applier.wait()
        self.apply(self.node, "--deletions")
        self.wait_applied({"b": b"2"})
        wait_until(lambda: self.outcome(self.seq).outcome == "succeeded", "the transaction has succeeded")

    def test_one_that_falls_behind_by_more_deletions_than_the_node_remembers_misses_none(self):
        self.remember_few_deletions()
        applier = self.apply(self.node, "--deletions")
        self.assertEqual(self.outcome(self.transact({"a": b"1", "b": b"2"})).outcome, "succeeded")
        applier.send_signal(signal.SIGSTOP)
        self.transact(delete="a")
        for batch in range(8):
            self.transact(delete=[f"{batch}/{key}".ljust(800) for key in range(64)])
        self.node.wait_delivered(0, self.seq)
        applier.send_signal(signal.SIGCONT)
        self.wait_applied({"b": b"2"})
        self.assertEqual(self.runs(), ["state a", "state b", "deleted a"])

    def test_a_deletion_that_the_node_no_longer_remembers_has_its_own_result(self):
        self.remember_few_deletions()
        applier = self.apply(self.node)
        self.assertEqual(self.outcome(self.transact({"held": b"1"})).outcome, "succeeded")
        applier.send_signal(signal.SIGSTOP)
        replaced = self.transact({"held": b"2"})
        held, never_held = self.transact(delete="held"), self.transact(delete="never")
        for batch in range(8):
            self.transact(delete=[f"{batch}/{key}".ljust(800) for key in range(64)])
        self.node.wait_delivered(0, self.seq)
        applier.send_signal(signal.SIGCONT)
        for seq, outcome in (held, "failed"), (never_held, "succeeded"), (replaced, "superseded"):
            self.assertEqual(self.outcome(seq).outcome, outcome)
        self.assertIn(b"--deletions", self.node.try_command("check").stdout)

        applier.terminate()
        applier.wait()
        self.apply(self.node, "--deletions")
        self.wait_outcome(held, 4, "succeeded")
        self.assertEqual(self.runs(), ["state held", "deleted held"])

    def test_the_deletion_of_a_rival_hands_over_the_other_value(self):
        self.apply(self.node, "--deletions")
        self.transact({"a": b"first"})
        self.wait_applied({"a": b"first"})
        self.node.wait_delivered(8, self.transact({"a": b"second"}, source=8))
        self.transact(delete="a")
        self.wait_applied({"a": b"second"})
        self.assertEqual(self.runs(), ["state a", "state a"])


class Faults(Keys, StateCluster):
    OLD = {"deleted": b"old", "replaced": b"old", "kept": b"old"}
    NEW = {"replaced": b"new", "kept": b"old", "added": b"new"}

    def change(self):
        return self.transact({"replaced": b"new", "added": b"new"}, "deleted")

    def test_a_node_that_was_away_past_retention_learns_of_it_beside_two_liars(self):
        node = self.nodes[13]
        self.apply(node, "--deletions")
        self.transact(self.OLD)
        self.wait_applied(self.OLD)
        self.outlast_retention([node])
        liars = self.neighbours(node)[:2]
        stop([node, *liars])
        for liar in liars:
            start_rogue(liar, {"kind": "lie", "gang": 0})  # their pages lack a key that has not been deleted
            liar.wait_ready()
        change = self.change()
        self.outlast_retention(self.others([node, *liars]))
        start([node])
        self.assertEqual(self.table(node), self.NEW)
        self.wait_applied(self.NEW)
        self.assertEqual([run for run in self.runs() if run.startswith("deleted")], ["deleted deleted"])
        self.wait_outcome(change, 13, "succeeded")

    def test_an_apply_that_was_away_learns_of_it_from_a_reimaged_node(self):
        node = self.nodes[13]
        applier = self.apply(node, "--deletions")
        self.transact(self.OLD)
        self.wait_applied(self.OLD)
        applier.kill()
        applier.wait()
        self.change()
        self.outlast_retention(self.nodes)
        for each in (node, self.nodes[0]):
            stop([each])
            wipe(each)
            start([each])
            self.assertEqual(self.table(each), self.NEW)
        self.apply(node, "--deletions")
        self.wait_applied(self.NEW)

    def test_it_outlasts_a_crash_of_every_node_while_the_old_files_are_there(self):
        self.transact(self.OLD)
        self.outlast_retention(self.nodes)
        self.change()
        for _ in range(2):
            stop(self.nodes)
            start(self.nodes)
            for node in self.nodes:
                self.assertEqual(self.table(node), self.NEW)
                node.wait_ready()
            self.outlast_retention(self.at(0, 13))
        wait_until(lambda: len(list(self.nodes[13].data.glob("state-*"))) == len(self.NEW), "the old files are gone")

    def test_a_deletion_makes_room_for_another_key(self):
        self.put(map(str, range(4096)), size=1)
        with self.assertRaisesRegex(toruscast.Refused, "would keep 4097 keys"):
            self.transact({"a": b"", "b": b""}, "7")
        self.transact({"a": b"", "b": b""}, ["7", "8"])
        self.assertEqual(set(self.table(self.nodes[13])), {*map(str, range(4096)), "a", "b"} - {"7", "8"})

    def test_a_deleted_large_value_frees_its_room(self):
        self.seq = self.nodes[0].publish(os.urandom(300_000), topic="routes", key="large")["seq"]
        node = self.nodes[13]
        self.assertEqual(len(self.table(node)["large"]), 300_000)
        self.transact(delete="large")
        self.outlast_retention([node])
        wait_until(lambda: not list(node.data.glob("blob-*")), "its files are gone")

    def test_keys_that_go_with_their_topic_are_not_handed_over_as_deleted(self):
        self.apply(self.nodes[13], "--deletions")
        self.transact({"a": b"1"})
        self.wait_applied({"a": b"1"})
        self.keep("policy")
        self.keep("policy", "routes")
        self.transact({"b": b"2"})
        self.wait_applied({"a": b"1", "b": b"2"})
        self.assertEqual(self.table(self.nodes[13]), {"b": b"2"})


if __name__ == "__main__":
    unittest.main()
