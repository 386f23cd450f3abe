"""`publish --after`: an order from controller 4 waits for a message of controller 0, which another `apply` takes."""

import json
import os
import signal
import unittest

from faults import begin_again, start, stop, wipe
from harness import PATIENCE_S, json_lines, message_line, succeed, wait_until
from manifests import change_manifest, controller_setting, push, sign
from test_orders import HANDLER, OrdersTest, job, order, toruscast, until_there_is


class WaitingTest(OrdersTest):
    TABLES = "routes"

    def start_installer(self, *options):
        return self.spawn("apply", "--socket", self.node.socket, "--topic", self.TABLES, "--deletions", *options,
                          "--cursor", self.dir / "tables", "--", "sh", "-c", HANDLER, "sh", self.notes)

    def table(self, script=b":", key="table", through=0):
        return "{source}:{seq}".format(**self.nodes[through].publish(script, topic=self.TABLES, key=key))

    def slow_table(self):
        return self.table(until_there_is(self.go) + b'; echo installed >>"$1"')

    def begin_with_a_short_log(self):
        begin_again(self, log={"retain_bytes": 10 << 20, "segment_bytes": 2 << 20})

    def trim(self, seq):
        self.node.wait_delivered(0, seq)
        while min(row["seq"] for row in self.node.dump() if row["source"] == 0) <= seq:
            self.send(*(message_line(os.urandom(60_000), to="7") for _ in range(35)))

    def launch(self, key, *after, script=b":"):
        return self.nodes[4].publish(script, "--to", 8, *(f"--after={name}" for name in after), key=key)["seq"]

    def result(self, seq):
        [group] = toruscast.applied(seq, self.nodes[4].socket, timeout=PATIENCE_S, nodes="8").groups
        return group

    def assert_held(self, key):
        """A later order of the same controller has run, and this one has not."""
        self.assertEqual(self.result(self.launch("")).outcome, "succeeded")
        self.assertNotIn(key, self.handed())

    def assert_unmet(self, seq, key, cause):
        result = self.result(seq)
        self.assertEqual((result.outcome, result.exit_code), ("failed", 69), result)
        self.assertIn(cause, result.error)
        self.assertNotIn(key, self.handed())

    def assert_released(self, key):
        self.assert_held(key)
        self.go.touch()
        self.wait_for(key)
        self.assertIn("installed", self.handed()[:self.handed().index(key)])


class Waits(WaitingTest):
    def test_the_command_json_and_python_wait_and_check_names_the_order(self):
        self.start_installer()
        self.start_apply("--stuck-after", "0.2")
        table = self.slow_table()
        first = self.launch("command", table)
        self.nodes[4].publish_lines([message_line(b":", key="line", after=[table, table])])
        with toruscast.ReconnectingPublisher(self.nodes[4].socket) as publisher:
            publisher.publish_large("launch", "large", b":" + b" " * 100_000, id="large", after=[(0, 1)])
        wait_until(lambda: f"the order 4:{first} has waited" in self.node.try_command("check").stdout.decode(),
                   "`check` names it")
        self.assertEqual(toruscast.prerequisites([(0, 1)], self.node.socket)[0].status, "waiting")
        self.assert_held("line")
        self.assert_held("large")
        self.assert_released("command")
        self.wait_for("line")
        self.wait_for("large")
        wait_until(lambda: self.node.try_command("check").returncode == 0, "the node is well again")
        self.assertEqual(next(row for row in self.node.dump() if row["source"] == 4)["after"], [table])
        with toruscast.Subscriber(self.node.socket, from_start=True, topics="launch") as subscriber:
            self.assertEqual(subscriber.next(PATIENCE_S).after, ((0, 1),))
        shown = self.node.command("subscribe", "--from-start", "--topic", "launch", "--count", 1, "--jsonl")
        self.assertEqual(json.loads(shown)["after"], [table])

    def test_it_fails_with_the_cause_and_a_newer_value_mends_later_orders(self):
        self.start_installer()
        self.start_apply()
        table = self.table(b"echo bad gateway >&2; exit 2")
        self.assert_unmet(self.launch("job", table), "job", f"after {table}, but it has failed with exit code 2: bad")
        self.table()
        self.assertEqual(self.result(self.launch("job", table)).outcome, "succeeded")
        elsewhere = self.nodes[0].publish(b":", "--to", 7)["seq"]
        self.assert_unmet(self.launch("next", f"0:{elsewhere}"), "next", "it is an order for other nodes")

    def test_after_a_reboot_it_waits_until_the_table_is_installed_again(self):
        self.go.touch()
        installer, table = self.start_installer(), self.slow_table()
        toruscast.applied(1, self.nodes[0].socket, nodes="8")
        installer.terminate()
        installer.wait()
        stop([self.node], signal.SIGTERM)
        self.go.unlink()
        self.notes.write_text("")
        self.launch("job", table)
        start([self.node])
        self.start_apply()
        self.assert_held("job")
        self.start_installer()
        self.wait_for("table")
        stop([self.node])
        start([self.node])
        self.assert_released("job")

    def test_a_transaction_a_deletion_and_a_rollout_are_awaited(self):
        self.start_installer()
        self.start_apply()
        (self.dir / "slow").write_bytes(until_there_is(self.go) + b'; echo installed >>"$1"')
        (self.dir / "quick").write_text(":")
        done = json.loads(self.nodes[0].command("txn", "routes", "--json", f"--put=a={self.dir / 'quick'}",
                                                f"--put=b={self.dir / 'slow'}", f"--put=c={self.dir / 'quick'}"))
        self.launch("job", f"0:{done['seq']}")
        self.assert_released("job")
        for command in (["delete", "routes", "a"], ["rollout", "routes", "c", self.dir / "slow", "--soak", 0.1]):
            done = json_lines(self.nodes[0].command(*command, "--json"))[-1]
            self.assertEqual(self.result(self.launch("job", f"0:{done['seq']}")).outcome, "succeeded")

    def test_more_held_orders_than_fit_in_memory_let_the_order_through_that_they_wait_for(self):
        self.send(job("gate", until_there_is(self.go)), job("gate", b'echo installed >>"$1"'))
        lines = [message_line(b":" + b" " * 60_000, key="job", to="8", after=["0:2"]) for _ in range(160)]
        last = self.nodes[4].publish_lines([*lines, message_line(b":", key="job", to="8")])[-1]["seq"]
        self.start_apply()
        self.assert_released("job")
        self.assertEqual(self.result(last).outcome, "succeeded")
        self.assertEqual(self.handed().count("job"), 161)

    def test_what_cannot_be_awaited_is_refused(self):
        table = self.table()
        many = [f"0:{answer['seq']}" for answer in self.nodes[0].publish_lines([order("k")] * 17)]
        for topic, names, advice in [("launch", ["0:999"], "the last message"), ("launch", ["3:1"], "not a controller"),
                                     ("launch", ["7"], "write SOURCE:SEQ"), ("launch", ["0:0"], "1 or more"),
                                     ("launch", many, "at most 16"), ("routes", [table], "only an order")]:
            options = ["--topic", topic, "--key", "k", *(f"--after={name}" for name in names)]
            self.assert_fails(self.nodes[4].try_command("publish", *options), advice)
        for after in (None, table, [1], [[table]]):
            self.assert_fails(self.nodes[4].try_command("publish", "--jsonl", input=message_line(b"", after=after)),
                              'write "after"')
        self.nodes[4].publish(b"", "--id", "once", "--after", table)
        self.assert_fails(self.nodes[4].try_command("publish", "--topic", "launch", "--key", "k", "--id", "once"),
                          "what it waits for")


class Changes(WaitingTest):
    def test_a_trimmed_table_still_counts_and_one_in_a_gap_does_not(self):
        self.begin_with_a_short_log()
        replaced, table = self.table(key="other"), self.slow_table()
        self.table(key="other")
        self.trim(3)
        self.start_installer()
        self.start_apply("--accept-gaps")
        self.launch("job", table)
        self.assert_released("job")
        self.assert_unmet(self.launch("lost", replaced), "lost", "gap")

    def test_the_copy_of_a_new_owner_counts_even_if_the_old_one_is_revoked_later(self):
        self.TABLES = "tables"
        change_manifest(self, controller_setting(0, topics=["launch", "tables"], state_topics=["tables"]),
                        controller_setting(4, standby_topics=["tables"]))
        table = self.slow_table()
        self.nodes[4].command("take-over", "tables")
        stop([self.nodes[0]])
        push(self.nodes[4], sign(self, options=["--revoke", 0]))
        self.start_installer()
        self.start_apply()
        self.launch("job", table)
        self.assert_released("job")

    def test_a_successors_order_that_outlasts_the_log_and_a_reimage_is_not_taken_for_the_attackers(self):
        self.begin_with_a_short_log()
        revoked = self.nodes[0]
        stop([revoked])
        wipe(revoked)
        keys = b""
        for use in ("node", "signing"):
            (revoked.folder / f"{use}.key").unlink()
            keys += succeed("toruscast", "key", "make", use, revoked.folder / f"{use}.key")
        (self.dir / "site/keys/0.toml").write_bytes(keys)
        push(self.nodes[4], sign(self, options=["--revoke", 0, "--successor"]))
        start([revoked])
        revoked.wait_ready()
        apply = self.start_apply()
        seq = revoked.publish(b":", "--to", 8, "--after", self.table(), key="job")["seq"]
        wait_until(lambda: any(self.dir.glob("cursor.waiting/*")), "the order waits")
        self.trim(seq)
        apply.terminate()
        apply.wait(PATIENCE_S)
        stop([self.node])
        wipe(self.node)
        start([self.node])
        self.node.wait_ready()
        self.start_installer()
        self.start_apply()
        self.wait_for("job")

    def test_a_value_that_a_revocation_withholds_is_void(self):
        self.start_apply()
        seq = self.launch("job", self.table())
        self.assert_held("job")
        stop([self.nodes[0]])
        push(self.nodes[4], sign(self, options=["--revoke", 0]))
        self.assert_unmet(seq, "job", "it is void")


if __name__ == "__main__":
    unittest.main()
