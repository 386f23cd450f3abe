"""`publish --after` for a message that is withheld, passed over, left out, taken back or trimmed."""

import signal
import unittest

from faults import start, stop
from harness import PATIENCE_S, succeed, wait_until
from manifests import change_manifest, controller_setting, push, setting, sign
from test_orders import job, toruscast, until_there_is
from test_waiting_orders import WaitingTest
from verdicts import verdict_on


class Values(WaitingTest):
    def status_of(self, name):
        return verdict_on(tuple(map(int, name.split(":"))), self.node).status

    def test_a_value_that_lacks_approvals_is_not_applied(self):
        self.TABLES = "tables"
        key = succeed("toruscast", "key", "make", "approver", self.dir / "approver").decode().strip()
        change_manifest(self, controller_setting(0, topics=["launch", "tables"], state_topics=["tables"]))
        table = self.table()
        change_manifest(self, setting(approval=[{"topic": "tables", "approvers": [key], "needed": 1}]))
        self.start_installer()
        self.start_apply()
        self.assert_unmet(self.launch("job", table), "job", "approval")

    def test_nor_is_its_copy_after_a_takeover(self):
        self.TABLES = "tables"
        key = succeed("toruscast", "key", "make", "approver", self.dir / "approver").decode().strip()
        change_manifest(self, controller_setting(0, topics=["launch", "tables"], state_topics=["tables"]),
                        controller_setting(4, standby_topics=["tables"]))
        table = self.table()
        change_manifest(self, setting(approval=[{"topic": "tables", "approvers": [key], "needed": 1}]))
        self.nodes[4].command("take-over", "tables")
        self.start_installer()
        self.start_apply()
        self.assert_unmet(self.launch("job", table), "job", "approval")

    def test_nor_is_one_that_a_takeover_has_left_out(self):
        self.TABLES = "tables"
        change_manifest(self, controller_setting(0, topics=["launch", "tables"], state_topics=["tables"]),
                        controller_setting(4, standby_topics=["tables"]))
        self.table(key="stays")
        table = self.table()
        attack = self.table(b"exit 1")
        for node in self.nodes:
            node.wait_delivered(0, int(attack.split(":")[1]))
        stop([self.nodes[0]])
        push(self.nodes[4], sign(self, options=["--revoke", 0, "--good-state-until", table.split(":")[1]]))
        self.nodes[4].command("take-over", "tables")
        self.start_installer()
        self.start_apply()
        self.assert_unmet(self.launch("job", table), "job", "left its key out")

    def test_a_value_that_is_good_again_must_be_installed_first(self):
        self.TABLES = "tables"
        key = succeed("toruscast", "key", "make", "approver", self.dir / "approver").decode().strip()
        change_manifest(self, controller_setting(0, topics=["launch", "tables"], state_topics=["tables"]))
        table = self.slow_table()
        change_manifest(self, setting(approval=[{"topic": "tables", "approvers": [key], "needed": 1}]))
        installer = self.start_installer()
        self.start_apply()
        self.assert_unmet(self.launch("early", table), "early", "approval")
        installer.send_signal(signal.SIGSTOP)  # so that it cannot ask for the key again in time
        change_manifest(self, setting(approval=None))
        self.assertEqual(self.status_of(table), "waiting")
        self.launch("job", table)
        installer.send_signal(signal.SIGCONT)
        self.assert_released("job")

    def test_a_withdrawn_rollout_does_not_stand_in_for_a_value_that_failed(self):
        self.start_installer()
        self.start_apply()
        self.table(b'echo old >>"$1"')
        self.wait_for("old")
        table = self.table(b"exit 2")
        toruscast.applied(2, self.nodes[0].socket, timeout=PATIENCE_S, nodes="8")
        (self.dir / "tried").write_bytes(b'echo tried >>"$1"')
        rollout = self.spawn("rollout", "--socket", self.nodes[0].socket, "routes", "table", self.dir / "tried",
                             "--stage", "8", "--soak", "600")
        self.wait_for("tried")
        rollout.send_signal(signal.SIGINT)
        wait_until(lambda: self.handed().count("old") == 2, "the node has gone back")
        self.assert_unmet(self.launch("job", table), "job", "exit code 2")

    def test_a_failed_job_can_be_tried_again_by_the_apply_that_installs_its_table(self):
        self.launch("job", self.table(), script=b"exit 3")
        self.assertEqual(self.start_apply("--topic", "routes", "--stop-on-failure").wait(PATIENCE_S), 1)
        self.start_apply("--topic", "routes", "--count", "1").wait(PATIENCE_S)
        self.assertEqual(self.handed(), ["table", "job"] * 2)


class Orders(WaitingTest):
    def test_an_order_before_the_cursor_fails_the_job(self):
        self.send(job("prolog"))
        self.assertEqual(self.apply("--from-now", "--count", 0).returncode, 0)
        self.start_apply()
        self.assert_unmet(self.launch("job", "0:1"), "job", "has gone past it")

    def test_an_order_that_every_apply_leaves_out_holds_nothing(self):
        self.start_apply("--prefix", "job")
        self.send(job("other"))
        self.assertEqual(self.result(self.launch("job", "0:1")).outcome, "succeeded")


class Trimmed(WaitingTest):
    def test_orders_that_run_or_wait_in_apply_are_still_awaited(self):
        self.begin_with_a_short_log()
        self.start_apply()
        self.send(job("stage", until_there_is(self.go)), job("stage", b'echo installed >>"$1"'))
        self.wait_for("stage")
        self.trim(2)
        wait_until(lambda: toruscast.prerequisites([(0, 2)], self.node.socket)[0].status == "waiting",
                   "`apply` has said what it holds")
        self.launch("job", "0:1", "0:2")
        self.assert_released("job")

    def test_the_result_of_a_dropped_value_is_not_taken_for_that_of_an_order(self):
        self.TABLES = "tables"
        self.begin_with_a_short_log()
        change_manifest(self, controller_setting(0, topics=["launch", "tables"], state_topics=["tables"]))
        self.start_installer()
        self.start_apply()
        table = self.table()
        self.assertEqual(self.result(self.launch("early", table)).outcome, "succeeded")
        change_manifest(self, controller_setting(0, topics=["launch"], state_topics=[]))
        self.trim(int(table[2:]))
        self.assert_unmet(self.launch("job", table), "job", "dropped with its topic")

    def test_a_replaced_value_keeps_its_key_and_its_transaction(self):
        self.begin_with_a_short_log()
        self.start_installer("--prefix", "a/")
        self.start_apply()
        self.spawn("apply", "--socket", self.node.socket, "--topic", "routes", "--prefix", "b/",
                   "--cursor", self.dir / "other", "--", "sh", "-c", 'echo other >>"$1"', "sh", self.notes)
        table = self.table(key="a/table")
        with toruscast.Publisher(self.nodes[0].socket) as publisher:
            _, last = publisher.transact("routes", {"a/bad": b"exit 2", "a/good": b":"})
        self.wait_for("a/table")
        self.wait_for("a/good")
        for key in ("a/table", "a/good", "b/table"):
            self.table(key=key)
        self.wait_for("other")
        self.trim(last)
        self.assert_unmet(self.launch("early", f"0:{last}"), "early", "exit code 2")
        self.assertEqual(self.result(self.launch("job", table)).outcome, "succeeded")

    def test_a_transaction_whose_keys_have_all_changed_is_awaited_whole(self):
        self.begin_with_a_short_log()
        self.start_installer()
        self.start_apply()
        with toruscast.Publisher(self.nodes[0].socket) as publisher:
            _, last = publisher.transact("routes", {"first": b"exit 2", "second": b":"})
        self.wait_for("second")
        self.table(b"exit 3", key="first")
        self.table(key="second")
        # It leaves reserved keys, which no program is given and none lacks.
        self.nodes[0].command("rollout", "routes", "tried", "-", "--stage", 8, "--soak", 0, input=b":")
        self.trim(last + 2)
        self.assert_unmet(self.launch("early", f"0:{last}"), "early", "can no longer tell")
        self.table(key="first")
        wait_until(lambda: toruscast.prerequisites([(0, last)], self.node.socket)[0].status == "applied",
                   "the first key has been mended")

    def test_a_forgotten_key_is_not_awaited_from_an_apply_with_another_prefix(self):
        self.begin_with_a_short_log()
        self.start_installer("--prefix", "a/")
        self.start_apply()
        self.spawn("apply", "--socket", self.node.socket, "--topic", "routes", "--prefix", "b/",
                   "--cursor", self.dir / "other", "--", "sh", "-c", 'echo other >>"$1"', "sh", self.notes)
        table = self.table(key="a/table")
        self.table(key="b/table")
        self.wait_for("a/table")
        self.wait_for("other")
        self.nodes[0].command("delete", "routes", "a/table")
        self.assertTrue(toruscast.applied(3, self.nodes[0].socket, timeout=PATIENCE_S, nodes="8").all_succeeded)
        self.trim(3)
        stop([self.node], signal.SIGTERM)  # A node has its deletions only in memory and in the log.
        start([self.node])
        self.assertEqual(self.result(self.launch("job", table)).outcome, "succeeded")


if __name__ == "__main__":
    unittest.main()
