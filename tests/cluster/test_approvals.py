"""Topics whose values need approvals, with real daemons."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from faults import begin_again, start, stop, wipe
from harness import BIN, PATIENCE_S, ClusterTest, json_lines, message_line, run, succeed, wait_until
from manifests import change_manifest, controller_setting, edit_inventory, setting

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402

TOPIC = "tables"
# It keeps a file for each key, and a line for each run. It rejects a value that begins with "bad".
PROGRAM = ('cd "$0"; if [ "$TORUSCAST_KIND" = deleted ]; then rm "$TORUSCAST_KEY"; else cat >new; '
           'head -c 9 new | tr -cd a-z0-9 >>../runs; echo >>../runs; '
           '! grep -qa ^bad new && mv new "$TORUSCAST_KEY"; fi')


class ApprovalTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.enterContext(mock.patch.dict(os.environ, PATH=f"{BIN}:{os.environ['PATH']}"))
        self.owner, self.standby, self.reader = self.nodes[0], self.nodes[4], self.nodes[8]
        self.cluster = json.loads(succeed("toruscast", "config", "show", "--json", "--socket",
                                          self.owner.socket))["cluster"]
        self.keys = {name: succeed("toruscast", "key", "make", "approver", self.dir / name).decode().strip()
                     for name in "abcde"}
        change_manifest(self, controller_setting(0, topics=["launch", TOPIC], state_topics=[TOPIC]),
                        controller_setting(4, standby_topics=[TOPIC]))

    def policy(self, names: str = "abc", needed: int = 2, topic: str = TOPIC):
        return setting(approval=[{"topic": topic, "approvers": [self.keys[name] for name in names], "needed": needed}])

    def file_with(self, data: bytes) -> Path:
        with tempfile.NamedTemporaryFile(dir=self.dir, delete=False) as file:
            file.write(data)
        return Path(file.name)

    def approve(self, *words: object, by: str = "ab", topic: str = TOPIC, cluster: str = "") -> list:
        """Returns the options that give the approvals. Words that are bytes become files."""
        options = []
        for name in by:
            out = self.file_with(b"")
            succeed("toruscast", "approve", topic, *(self.file_with(w) if isinstance(w, bytes) else w for w in words),
                    "--cluster", cluster or self.cluster, "--key", self.dir / name, "--out", out)
            options += ["--approval", out]
        return options

    def try_put(self, key: str, data: bytes, *options: object, node=None) -> subprocess.CompletedProcess:
        return (node or self.owner).try_command("publish", "--topic", TOPIC, "--key", key, *options, input=data)

    def put(self, key: str, data: bytes, by: str = "ab", node=None) -> list:
        approvals = self.approve(key, data, by=by)
        (node or self.owner).publish(data, *approvals, topic=TOPIC, key=key)
        return approvals

    def read(self) -> dict:
        def attempt():
            try:
                return toruscast.get_prefix(TOPIC, "", self.reader.socket)
            except toruscast.Refused:
                return None
        return wait_until(attempt, "it answers").data()

    def start_apply(self) -> None:
        (self.dir / "installed").mkdir()
        self.spawn("apply", "--socket", self.reader.socket, "--topic", TOPIC, "--deletions", "--cursor",
                   self.dir / "cursor", "--", "sh", "-c", PROGRAM, self.dir / "installed", stderr=subprocess.DEVNULL)

    def wait_installed(self, wanted: dict) -> None:
        def installed():
            try:
                return {file.name: file.read_bytes() for file in (self.dir / "installed").iterdir()}
            except FileNotFoundError:
                return None
        wait_until(lambda: installed() == wanted, f"the program holds {list(wanted)}")


class Commands(ApprovalTest):
    def test_each_mistake_is_refused_with_its_cause_and_nothing_is_sent(self) -> None:
        change_manifest(self, self.policy())
        old = self.put("k", b"old")
        self.put("k", b"good")
        large, delivered = os.urandom(200_000), self.owner.delivered(0)
        one = self.approve("k", b"v", by="a")
        damaged = self.file_with(one[1].read_bytes()[:-60])
        for options, cause in (([], "needs 2 of its 3 approvers, and 0"), (one, "and 1 approved"),
                               (one + self.approve("k", b"v", by="a"), "same approver"),
                               (self.approve("k", b"v", by="ad"), "not one of its approvers"),
                               (self.approve("k", b"w"), "is for a value with the SHA-256"),
                               (self.approve("--delete", "k"), "is for a deletion"),
                               (self.approve("j", b"v"), 'is for the key "j"'),
                               (self.approve("k", b"v", topic="routes"), 'is for the topic "routes"'),
                               (self.approve("k", b"v", cluster="other"), "another cluster"),
                               ([*self.approve("k", b"v"), "--expires-in", 60], "no expiry"),
                               (["--approval", damaged], f"{damaged}: it is damaged")):
            with self.subTest(cause):
                self.assert_fails(self.try_put("k", b"v", "--id", "once", *options), cause)
        self.assert_fails(self.try_put("k", b"old", *old), "approved again")
        self.assert_fails(self.try_put("k", large), "needs 2")
        self.assert_fails(self.try_put("k", large, *self.approve("k", large + b"x")), "SHA-256")
        self.assert_fails(self.owner.try_command("delete", TOPIC, "k"), "needs 2")
        for data in (b"v", large):
            for options, cause in (([], "needs 2"), (self.approve("k", b"w"), "SHA-256")):
                self.assert_fails(self.owner.try_command("rollout", TOPIC, "k", "-", *options, input=data), cause)
        self.assert_fails(self.owner.try_command("rollback", TOPIC, "k", *old), "approved again")
        self.assert_fails(self.owner.try_command("publish", "--topic", "launch", *one), "requires no approvals")
        self.assertEqual(self.owner.publish(b"order")["seq"], delivered + 1)
        self.assertEqual(self.read(), {"k": b"good"})

    def test_transactions_retries_the_largest_message_and_both_libraries(self) -> None:
        change_manifest(self, self.policy())
        wanted = {f"k{number}": b"%d" % number for number in range(32)}
        texts = [toruscast.approve(TOPIC, wanted, cluster=self.cluster, secret=self.dir / name) for name in "bc"]
        with toruscast.ReconnectingPublisher(self.owner.socket) as publisher:
            first = publisher.transact(TOPIC, wanted, approvals=texts, id="all")
            wanted["k0"] = os.urandom(64 << 10)
            publisher.publish(TOPIC, "k0", wanted["k0"], approvals=self.approve("k0", wanted["k0"])[1::2])
            self.assertEqual(publisher.transact(TOPIC, {**wanted, "k0": b"0"}, approvals=texts, id="all"), first)
            publisher.delete(TOPIC, "k1", approvals=self.approve("--delete", "k1")[1::2])
            wanted["k2"] = os.urandom(100_000)
            publisher.publish_large(TOPIC, "k2", wanted["k2"], approvals=self.approve("k2", wanted["k2"])[1::2])
        changes = ["--put", f"k3={self.file_with(b'three')}", "--delete", "k4"]
        self.assert_fails(self.owner.try_command("txn", TOPIC, *changes, *self.approve(*changes[:2])), '"k4"')
        self.owner.command("txn", TOPIC, *changes, *self.approve(*changes))
        texts = [file.read_text() for file in self.approve("k5", b"five")[1::2]]
        self.owner.publish_lines([message_line(b"five", TOPIC, "k5", approvals=texts)] * 2)
        files = self.approve("k6", b"six")[1::2]
        self.assert_fails(run("approval_client", self.owner.socket, TOPIC, "k6", "six", files[0]), "needs 2")
        succeed("approval_client", self.owner.socket, TOPIC, "k6", "six", *files)
        wanted.update(k3=b"three", k5=b"five", k6=b"six")
        del wanted["k1"], wanted["k4"]
        self.assertEqual(self.read(), wanted)

    def test_the_approvals_of_a_transaction_serve_for_no_part_of_it(self) -> None:
        change_manifest(self, self.policy())
        approvals = self.approve("--put", f"a={self.file_with(b'1')}", "--put", f"b={self.file_with(b'2')}")
        self.assertEqual(self.try_put("a", b"1", *approvals).returncode, 1, "half of the transaction is taken")
        self.owner.command("txn", TOPIC, "--put", f"a={self.file_with(b'1')}", "--put", f"b={self.file_with(b'2')}",
                           *approvals)
        self.assertEqual(self.read(), {"a": b"1", "b": b"2"})
        deletions = self.approve("--delete", "a", "--delete", "ab")
        self.owner.command("delete", TOPIC, "--prefix", "a", *deletions)
        self.assertEqual(self.read(), {"b": b"2"})

    def test_the_inventory_is_checked(self) -> None:
        for edits, cause in (([self.policy(needed=4)], "needed"), ([self.policy(topic="tabels")], "no controller"),
                             ([self.policy(topic="launch")], "state_topics"), ([self.policy("aab")], "listed once")):
            inventory = edit_inventory(self.dir / "site", *edits)
            self.assert_fails(run("toruscast", "config", "sign", inventory, "--dry-run"), cause)


class Readers(ApprovalTest):
    def test_a_value_from_before_is_withheld_from_every_reader_until_it_is_approved(self) -> None:
        self.owner.publish(b"unapproved", topic=TOPIC, key="k")
        change_manifest(self, self.policy())
        self.put("j", b"approved")
        self.start_apply()
        self.wait_installed({"j": b"approved"})
        for words in (["get", TOPIC, "k"], ["get", TOPIC, "j", "k"], ["history", TOPIC, "k"]):
            self.assert_fails(self.reader.try_command(*words), "needs approvals")
        self.assertIn(b"tables `k`: the topic needs approvals", self.reader.try_command("check").stdout)
        self.assertEqual(self.reader.command("list", TOPIC), b"j\n")
        lines = self.reader.command("subscribe", "--from-start", "--topic", TOPIC, "--count", 1, "--jsonl")
        self.assertEqual([each["key"] for each in json_lines(lines) if "key" in each], ["j"])
        self.put("k", b"unapproved")
        self.wait_installed({"j": b"approved", "k": b"unapproved"})
        self.assertNotIn(b"approvals", self.reader.try_command("check").stdout)

    def test_a_former_owners_old_values_stay_gone_once_approvals_end(self) -> None:
        for key in ("deleted", "replaced"):
            self.owner.publish(b"old", topic=TOPIC, key=key)
        self.standby.command("take-over", TOPIC)
        self.standby.command("delete", TOPIC, "deleted")
        self.standby.publish(b"new", topic=TOPIC, key="replaced")
        change_manifest(self, self.policy())
        self.owner.command("take-over", TOPIC)
        change_manifest(self, setting(approval=None))
        self.owner.publish(b"value", topic=TOPIC, key="later")
        wait_until(lambda: self.reader.try_command("get", TOPIC, "later").returncode == 0, "the reader is current")
        self.assertEqual(self.read(), {"later": b"value", "replaced": b"new"})

    def test_a_takeover_copies_values_from_before_and_no_program_deletes_them(self) -> None:
        self.owner.publish(b"first", topic=TOPIC, key="k")
        self.start_apply()
        self.wait_installed({"k": b"first"})
        self.owner.publish(b"brief", "--expires-in", "3600", topic=TOPIC, key="e")
        self.wait_installed({"k": b"first", "e": b"brief"})
        change_manifest(self, self.policy())
        self.standby.command("take-over", TOPIC)
        change_manifest(self, setting(approval=None))
        for value in (b"one", b"two"):
            self.standby.publish(value, topic=TOPIC, key="j")
            self.wait_installed({"k": b"first", "e": b"brief", "j": value})
        self.assertEqual(self.read(), {"k": b"first", "e": b"brief", "j": b"two"})

    def test_rollouts_and_rollbacks(self) -> None:
        change_manifest(self, self.policy())
        large = b"large\n" + os.urandom(200_000)
        self.put("k", b"first")
        self.start_apply()
        self.wait_installed({"k": b"first"})

        def roll_out(data: bytes) -> str:
            return toruscast.rollout(TOPIC, "k", data, self.owner.socket, soak=0.1, timeout=PATIENCE_S // 3,
                                     approvals=self.approve("k", data)[1::2]).outcome

        self.assertEqual([roll_out(data) for data in (large, b"bad", b"third")], ["kept", "withdrawn", "kept"])
        self.assertEqual([(each.status, each.uid) for each in toruscast.history(TOPIC, "k", self.owner.socket)],
                         [(status, os.getuid()) for status in ("kept", "withdrawn", "kept", "published")])
        self.assert_fails(self.owner.try_command("rollback", TOPIC, "k"), "cannot go back to seq")
        self.owner.command("rollback", TOPIC, "k", "--stage", "8", "--soak", 0.1, *self.approve("k", large))
        self.wait_installed({"k": large})
        self.standby.command("take-over", TOPIC)
        shown = {self.standby.command("history", TOPIC, "k", "--show", each.seq): each.seq
                 for each in toruscast.history(TOPIC, "k", self.standby.socket) if each.available}
        self.standby.command("rollback", TOPIC, "k", shown[b"first"], *self.approve("k", b"first"))
        self.wait_installed({"k": b"first"})

    def test_approvers_change_and_the_topic_changes_hands(self) -> None:
        change_manifest(self, self.policy())
        wanted = {"small": b"1", "large": os.urandom(200_000), "goes": b"2"}
        for key, data in wanted.items():
            self.put(key, data)
        self.start_apply()
        self.wait_installed(wanted)
        change_manifest(self, self.policy("cde"))
        self.assert_fails(self.try_put("small", b"3", *self.approve("small", b"3")), "not one of its approvers")
        stop([self.owner])
        self.standby.command("take-over", TOPIC)
        self.assertEqual(self.read(), wanted)

        again = self.approve("goes", b"2", by="de")
        self.standby.command("delete", TOPIC, "goes", *self.approve("--delete", "goes", by="de"))
        self.put("small", b"3", by="cd", node=self.standby)
        wipe(self.owner)
        start([self.owner])
        self.owner.wait_ready()
        self.owner.command("take-over", TOPIC)
        wanted = {"small": b"3", "large": wanted["large"]}
        self.assertEqual(self.read(), wanted)
        self.wait_installed(wanted)
        self.assert_fails(self.try_put("goes", b"2", *again), "approved again")

        change_manifest(self, setting(approval=None))
        self.owner.publish(b"free", topic=TOPIC, key="small")
        self.standby.command("take-over", TOPIC)
        self.assertEqual(self.read(), {**wanted, "small": b"free"})


class Takeovers(ApprovalTest):
    def test_an_owner_that_is_cut_off_sends_no_change_that_would_outrank_the_new_owners(self) -> None:
        change_manifest(self, self.policy())
        self.put("table", b"acknowledged")
        approvals = self.approve("table", b"late")
        # The owner and the rest take turns at being off, which is a cut to each of them.
        stop(self.nodes[1:])
        self.assertEqual(self.try_put("table", b"late", *approvals, "--timeout", 1).returncode, 1)
        self.owner.send_signal(signal.SIGSTOP)
        start(self.nodes[1:])
        wait_until(lambda: self.standby.try_command("take-over", TOPIC).returncode == 0, "the standby has taken over")
        self.owner.send_signal(signal.SIGCONT)
        self.reader.wait_delivered(0, self.owner.publish(b"")["seq"])
        for node in (self.standby, self.owner):
            wait_until(lambda node=node: node.try_command("take-over", TOPIC).returncode == 0, "it owns the topic")
            wait_until(lambda: self.reader.try_command("get", TOPIC, "table").stdout == b"acknowledged",
                       "the acknowledged value is in force")

    def test_publishers_take_turns_and_a_takeover_loses_no_acknowledged_change_and_makes_no_refused_one(self) -> None:
        change_manifest(self, self.policy())
        values = [b"%d" % number for number in range(6)]
        plans = {key: [(value, self.approve(key, value)) for value in values] for key in "xyz"}
        possible = {key: [] for key in plans}

        def publish_all(key: str) -> None:
            with toruscast.Publisher(self.owner.socket) as publisher:
                for value, options in plans[key]:
                    try:
                        publisher.publish(TOPIC, key, value, approvals=options[1::2])
                        possible[key] = [value]
                    except toruscast.Refused:
                        return
                    except toruscast.Error:
                        return possible[key].append(value)

        with ThreadPoolExecutor() as pool:
            done = pool.map(publish_all, plans)
            wait_until(lambda: all(possible.values()), "each has had its turn")
            self.standby.command("take-over", TOPIC)
            list(done)
        for key, value in self.read().items():
            self.assertIn(value, possible.pop(key), key)
        self.assertEqual(possible, {})

    def test_no_publisher_is_refused_while_others_have_their_turns(self) -> None:
        change_manifest(self, self.policy("a", needed=1))
        wanted = {f"k{number}": b"v" for number in range(400)}
        text = toruscast.approve(TOPIC, wanted, cluster=self.cluster, secret=self.dir / "a")
        approvals = [line for line in text.splitlines() if not line.startswith("#")]
        publishers = [self.enterContext(toruscast.Publisher(self.owner.socket)) for _ in wanted]
        sent = [publisher.send(TOPIC, key, b"v", approvals=approval)
                for publisher, key, approval in zip(publishers, wanted, approvals, strict=True)]
        for each in sent:
            each.result()
        self.assertEqual(self.read(), wanted)

    def test_a_publisher_that_follows_the_owner_is_not_refused_a_change_that_the_takeover_has_made(self) -> None:
        change_manifest(self, self.policy("a", needed=1))
        owner, standby = self.owner, self.standby
        for turn in range(6):
            wanted = {f"k{turn}-{number}": b"v" for number in range(40)}
            text = toruscast.approve(TOPIC, wanted, cluster=self.cluster, secret=self.dir / "a")
            approvals = [line for line in text.splitlines() if not line.startswith("#")]
            with toruscast.ReconnectingPublisher([owner.socket, standby.socket]) as publisher, \
                    ThreadPoolExecutor() as pool:
                for number, (key, approval) in enumerate(zip(wanted, approvals, strict=True)):
                    if number == 3:
                        taking = pool.submit(standby.command, "take-over", TOPIC)
                    with contextlib.suppress(toruscast.Unknown):
                        publisher.publish(TOPIC, key, b"v", approvals=approval, only_if={key: 0})
                    if number >= 3 and taking.done():
                        break
                taking.result()
            owner, standby = standby, owner

    def test_a_value_from_before_that_has_filled_its_entry_does_not_hold_up_a_takeover(self) -> None:
        self.owner.publish(os.urandom(65536), topic=TOPIC, key="k" * 1024)
        change_manifest(self, self.policy())
        self.put("good", b"v")
        self.standby.command("take-over", TOPIC)
        wait_until(lambda: self.standby.try_command("get", TOPIC, "good").stdout == b"v", "the topic is served")

    def test_older_large_values_that_it_may_not_delete_do_not_stop_one(self) -> None:
        begin_again(self, setting(max_state_value_bytes=1 << 20), self.policy())
        shared = os.urandom(700_000)
        for key in "ab":
            self.put(key, shared)
        self.standby.command("take-over", TOPIC)
        wanted = {"c": os.urandom(700_000), "a": b"small", "b": b"small"}
        for key, data in (("a", b""), ("b", b""), *wanted.items()):
            self.put(key, data, node=self.standby)
        self.owner.command("take-over", TOPIC, "--timeout", PATIENCE_S - 1)
        self.assertEqual(self.read(), wanted)
        self.assert_fails(self.try_put("d", shared, *self.approve("d", shared)), "max_state_value_bytes")

    def test_it_is_refused_if_the_values_from_before_leave_no_room_for_their_records(self) -> None:
        begin_again(self, setting(max_state_keys=6))
        for key in "abc":
            self.owner.publish(b"first", topic=TOPIC, key=key)
        change_manifest(self, self.policy())
        self.assert_fails(self.standby.try_command("take-over", TOPIC), "would keep 7 keys")


if __name__ == "__main__":
    unittest.main()
