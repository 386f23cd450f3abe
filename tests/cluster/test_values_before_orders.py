"""Under one `apply`, an order waits until its controller's earlier values have been handed over."""

import os
import unittest

from faults import begin_again, configure, start, stop, wait_status
from harness import message_line, wait_until
from manifests import change_manifest, controller_setting
from test_orders import OrdersTest, job, order, until_there_is


def value(key, script=b":"):
    return message_line(script, topic="routes", key=key)


class ValuesTest(OrdersTest):
    def arguments(self, *options):
        return ["--topic", "routes", *super().arguments(*options)]

    def begin(self, *options):
        apply = self.start_apply(*options)
        self.send(order("first"))
        self.wait_for("first")
        return apply

    def send_from_another_controller(self, line):
        self.nodes[4].publish_lines([line])


class ValuesBeforeOrders(ValuesTest):
    def test_values_and_orders_that_come_together_run_in_their_order(self):
        self.begin("--serial")
        keys = [f"{kind} {turn}" for turn in range(10) for kind in ("table", "order")]
        self.send(*((value if key.startswith("table") else order)(key) for key in keys))
        wait_until(lambda: len(self.handed()) > len(keys), "all have run")
        self.assertEqual(self.handed()[1:], keys)

    def test_a_job_waits_until_the_table_is_installed_and_those_of_other_controllers_do_not(self):
        self.begin()
        self.send(value("table", until_there_is(self.go) + b'; echo installed >>"$1"'), job("mine"))
        self.wait_for("table")
        self.send_from_another_controller(job("theirs"))
        self.wait_for("theirs")
        self.go.touch()
        self.wait_for("mine")
        self.assertEqual(self.handed(), ["first", "table", "theirs", "installed", "mine"])

    def test_a_job_waits_for_every_key_of_a_transaction(self):
        self.begin()
        (self.dir / "script").write_text(":")
        self.send(order("busy", until_there_is(self.go)))
        self.nodes[0].command("txn", "routes", *(f"--put={key}={self.dir / 'script'}" for key in "abc"))
        self.send(job("job"))
        self.go.touch()
        self.wait_for("job")
        self.assertCountEqual(self.handed()[:self.handed().index("job")], ["first", "busy", *"abc"])

    def test_after_a_start_it_waits_for_values_that_the_cursor_has_passed(self):
        apply = self.begin()
        self.send(value("old"), order("second"))
        wait_until(lambda: {"old", "second"} <= set(self.handed()), "both have run")
        apply.terminate()
        apply.wait()
        self.send(value("replaced"), job("job"), value("replaced", until_there_is(self.go) + b'; echo done >>"$1"'))
        self.notes.write_text("")
        self.start_apply()
        self.wait_for("replaced")
        self.send_from_another_controller(job("theirs"))
        self.wait_for("theirs")
        self.go.touch()
        self.wait_for("job")
        self.assertEqual(self.handed(), ["old", "replaced", "theirs", "done", "job"])

    def test_a_key_that_changes_all_the_time_holds_an_order_for_one_turn(self):
        self.begin()
        self.send(value("hot", until_there_is(self.go)))
        self.wait_for("hot")
        self.send(value("hot"), order("order"), value("hot"))
        self.go.touch()
        self.wait_for("order")
        self.assertEqual(self.handed()[:4], ["first", "hot", "hot", "order"])

    def test_a_value_that_has_failed_has_had_its_turn(self):
        self.begin()
        self.send(value("table", b"false"), order("order"))
        self.wait_for("order")
        self.assertEqual(self.handed()[:3], ["first", "table", "order"])

    def test_but_with_stop_on_failure_orders_wait_until_it_succeeds(self):
        self.begin("--stop-on-failure")
        self.send(value("table", f"test -e {self.go}".encode()), order("order"))
        wait_until(lambda: self.handed().count("table") >= 2, "it has tried again")
        self.assertNotIn("order", self.handed())
        self.go.touch()
        self.wait_for("order")

    def test_an_order_before_a_gap_still_gets_its_value_and_runs(self):
        apply = self.begin()
        apply.terminate()
        apply.wait()
        self.send(value("table"), order("before the gap"))
        others = self.nodes[:8]
        stop(self.nodes)
        for node in others:
            configure(node, log={"segment_bytes": 1 << 18, "retain_bytes": 1 << 20})
        start(others)
        self.nodes[0].wait_ready()
        while any(node.dump()[0]["seq"] < 10 for node in others):
            self.nodes[0].publish_in_step([message_line(os.urandom(60_000), to="1")], others)
        self.node.start()
        self.send(order("after the gap"))
        self.assert_fails(self.apply(), "--accept-gaps")
        self.assertEqual(self.handed(), ["first", "table", "before the gap"])

    def test_a_job_that_cancels_another_does_not_wait_for_an_order_that_waits_for_that_one(self):
        self.begin()
        self.send(job("long", until_there_is(self.go)))
        self.wait_for("long")
        self.send(order("long"), value("table"), job("cancel", f"touch {self.go}".encode()))
        wait_until(lambda: self.handed().count("long") == 2, "the order has run after the job")
        self.assertEqual(self.handed(), ["first", "long", "table", "cancel", "long"])

    def test_a_job_waits_for_its_table_after_a_standby_has_taken_that_over(self):
        begin_again(self, controller_setting(0, topics=["launch", "routes"], state_topics=["routes"]),
                    controller_setting(4, topics=["launch"], state_topics=[], standby_topics=["routes"]))
        apply = self.begin()
        apply.terminate()
        apply.wait()
        self.send(value("table", until_there_is(self.go) + b'; echo installed >>"$1"'), job("mine"))
        self.nodes[4].command("take-over", "routes")
        wait_status(self.node, lambda status: status["owners"][0]["source"] == 4, "it knows the new owner")
        self.start_apply()
        self.wait_for("table")
        self.assertNotIn("mine", self.handed())
        self.go.touch()
        self.wait_for("mine")
        self.assertEqual(self.handed(), ["first", "table", "installed", "mine"])

    def test_a_job_waits_for_the_table_of_a_topic_that_has_become_state_before_a_long_backlog(self):
        begin_again(self, controller_setting(0, topics=["launch", "routes"], state_topics=[]),
                    controller_setting(4, topics=["launch"], state_topics=[]))
        apply = self.begin()
        apply.terminate()
        apply.wait()
        change_manifest(self, controller_setting(0, state_topics=["routes"]))
        self.send(value("table"), job("mine"), *[job("", b"exit\n" + b"x" * 60_000)] * 200)
        self.start_apply()
        self.wait_for("mine")
        self.assertEqual(self.handed()[:2], ["first", "table"])


class WithoutAQuorum(ValuesTest):
    SHAPE = "4x4x4"
    CONTROLLERS = (0,)

    def setUp(self):
        super().setUp()
        self.begin()
        self.send(value("old table"), order("second"))
        self.wait_for("second")
        self.away = self.nodes[32:]
        stop(self.away)
        wait_status(self.node, lambda status: status["quorum"]["heard"] < 11, "the quorum has gone")

    def test_orders_go_on_across_a_restart_of_the_daemon_if_no_value_is_owed(self):
        self.node.stop()
        self.node.start()
        self.nodes[0].publish(b":", "--wait", "early", key="third")
        self.wait_for("third")

    def test_an_order_waits_for_a_value_that_has_not_settled(self):
        self.nodes[0].try_command("publish", "--topic", "routes", "--key", "table", "--timeout", "1s", input=b":")
        self.node.wait_delivered(0, self.nodes[0].publish(b":", "--wait", "early", key="third")["seq"])
        wait_until(lambda: "routes waits" in self.said.read_text(), "it has asked for the table in vain")
        start(self.away)
        self.wait_for("third")
        self.assertEqual(self.handed()[-2:], ["table", "third"])


if __name__ == "__main__":
    unittest.main()
