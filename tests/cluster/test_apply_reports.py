"""What `check` and `applied` say of an `apply` is what it has really done."""

import os
import signal
import subprocess
import time
import unittest

from faults import configure
from harness import BIN, PATIENCE_S, json_lines, message_line, wait_until
from manifests import change_manifest, without_controller
from test_orders import OrdersTest, job, order, until_there_is
from test_other_users import USER, OtherUserTest


class ReportsTest(OrdersTest):
    def states(self):
        return [each["state"] for each in self.node.status()["appliers"]]

    def wait_states(self, *states):
        wait_until(lambda: self.states() == list(states), f"the node's appliers are {states}")

    def wait_result(self, seq, phrase):
        wait_until(lambda: phrase in self.nodes[0].try_command("applied", seq, "--nodes", 8).stdout.decode(),
                   f"the result of {seq} is {phrase}")


class Health(ReportsTest):
    def assert_stuck_while_this_waits(self, waiting, *options):
        self.start_apply("--stuck-after", "1", *options)
        self.send(job("long", until_there_is(self.go)), waiting)
        self.wait_states("stuck")
        self.go.touch()
        self.wait_states("well")

    def test_a_job_is_stuck_while_an_order_waits_for_its_key(self):
        self.assert_stuck_while_this_waits(order("long"))

    def test_and_while_another_job_waits_for_its_slot(self):
        self.assert_stuck_while_this_waits(job("other"), "--jobs", "1")

    def test_an_apply_that_cannot_start_again_is_dead(self):
        self.assertEqual(self.apply("--count", "0").returncode, 0)
        mistyped = self.node.try_command("apply", "--topic", "typo", "--cursor", self.cursor, "--", "true")
        self.assert_fails(mistyped, "typo")
        self.assertEqual(self.states(), [])
        self.cursor.write_text("{")
        self.assert_fails(self.apply(), "is not a cursor")
        self.wait_states("dead")
        self.cursor.unlink()
        self.start_apply()
        self.wait_states("well")


class Results(ReportsTest):
    def test_a_timeout_at_any_step_is_answered_in_json(self):
        for step in range(1, 41):
            done = self.nodes[0].try_command("publish", "--topic", "launch", "--to", "1,2", "--wait", "applied",
                                             "--json", "--timeout", f"{step / 5000:.4f}", input=b":")
            self.assertTrue(json_lines(done.stdout), done)

    def test_a_result_outlasts_a_stop_of_apply_while_the_daemon_is_away(self):
        self.send(job("long", until_there_is(self.go) + b"; printf 'no\\377room' >&2; exit 3"))
        apply = self.start_apply()
        self.wait_for("long")
        self.node.stop(signal.SIGTERM)
        self.go.touch()
        wait_until(lambda: b"exited with 3" in self.said.read_bytes(), "the job has ended")
        apply.terminate()
        apply.wait(PATIENCE_S)
        self.node.start()
        self.start_apply()
        self.wait_result(1, "failed with exit code 3")
        self.wait_result(1, "room")
        wait_until(lambda: '"results"' not in self.cursor.read_text(), "the cursor has let it go")
        self.assertEqual(self.handed(), ["long"])

    def test_a_value_that_a_rival_holds_back_has_failed_and_shows_in_the_health(self):
        self.nodes[4].publish(b":", topic="routes")
        self.start_apply("--topic", "routes", "--deletions")
        self.wait_for("k")
        self.nodes[0].publish(b":", topic="routes")
        self.wait_result(1, "have each published")
        self.wait_states("well", "failing")
        self.assertIn(b"have each published", self.node.try_command("check").stdout)
        self.assertIn(b"succeeded on 1", self.nodes[4].command("applied", 1, "--nodes", 8))
        self.nodes[4].command("delete", "routes", "k")
        self.wait_result(1, "succeeded on 1")
        self.wait_states("well", "well")

    def test_a_deletion_has_failed_until_the_rivals_value_has_taken_its_place(self):
        self.nodes[0].publish(b":", topic="routes")
        apply = self.start_apply("--topic", "routes", "--deletions")
        self.wait_result(1, "succeeded on 1")
        self.nodes[4].publish(f"test -e {self.go} || exit 3".encode(), topic="routes")
        wait_until(lambda: "have each published" in self.said.read_text(), "it has seen the rival")
        self.nodes[0].command("delete", "routes", "k")
        self.wait_result(2, "failed with exit code 3")
        apply.terminate()
        apply.wait(PATIENCE_S)
        runs = len(self.handed())
        self.start_apply("--topic", "routes", "--deletions")
        wait_until(lambda: len(self.handed()) > runs + 1, "it has tried again")
        self.wait_result(2, "failed with exit code 3")
        self.go.touch()
        self.wait_result(2, "succeeded on 1")
        self.wait_states("well", "well")


class Containers(ReportsTest):
    """Each has a folder of its own under one path."""

    def setUp(self):
        super().setUp()
        (self.dir / "state").mkdir()
        if subprocess.run(["unshare", "--mount", "mount", "-n", "--bind", self.dir, self.dir]).returncode != 0:
            self.skipTest("this machine gives no mount namespace")

    def start_in_container(self, folder: str, *options: str, program: str = "true") -> subprocess.Popen:
        (self.dir / folder).mkdir(exist_ok=True)
        script = f'mount -n --bind {self.dir / folder} {self.dir / "state"}; exec "$@"'
        process = self.enterContext(subprocess.Popen(
            ["unshare", "--mount", "sh", "-ec", script, "sh", BIN / "toruscast", "apply",
             "--socket", self.node.socket, "--topic", "launch", "--cursor", self.dir / "state/cursor",
             "--from-start", *options, "--", program],
            stderr=subprocess.PIPE))
        self.addCleanup(process.kill)
        return process

    def assert_refused(self, process: subprocess.Popen) -> None:
        self.assertIn(b"give each a --name of its own", process.communicate(timeout=PATIENCE_S)[1])
        self.assertEqual(process.returncode, 1)

    def test_a_second_one_without_a_name_is_refused_before_it_runs_an_order(self):
        self.start_in_container("first")
        self.send(job("only once"))
        self.wait_result(1, "succeeded on 1")
        program = self.dir / "program"
        program.write_text(f"#!/bin/sh\ntouch {self.go}\n")
        program.chmod(0o755)
        self.assert_refused(self.start_in_container("second", program=str(program)))
        self.assertFalse(self.go.exists())
        self.assertEqual(self.states(), ["well"])
        self.start_in_container("second", "--name", "two")
        self.wait_states("well", "well")

    def test_one_whose_name_is_taken_during_a_restart_of_the_daemon_exits(self):
        first = self.start_in_container("first")
        self.wait_states("well")
        first.send_signal(signal.SIGSTOP)
        self.node.stop(signal.SIGTERM)
        self.node.start()
        self.node.wait_ready()
        self.start_in_container("second")
        self.wait_states("well")
        first.send_signal(signal.SIGCONT)
        self.assert_refused(first)

    def test_one_with_a_fresh_folder_does_not_stand_in_for_another_that_has_died(self):
        first, second = (self.start_in_container(name, "--name", name) for name in ("one", "two"))
        self.wait_states("well", "well")
        second.terminate()
        self.wait_states("well")
        first.kill()
        self.wait_states("dead")
        self.start_in_container("fresh", "--name", "two")
        wait_until(lambda: "well" in self.states(), "it has started")
        self.assertEqual(self.states(), ["dead", "well"], "it has taken the dead one's name")

    def test_two_with_names_are_both_heard(self):
        first = self.start_in_container("first", "--name", "one")
        second = self.start_in_container("second", "--name", "two", program="false")
        self.wait_states("well", "well")
        self.send(job("both"))
        self.wait_result(1, "failed with exit code 1")
        first.kill()
        second.kill()
        self.wait_states("dead", "dead")
        self.start_in_container("second", program="false")
        self.wait_states("dead", "well")


class RemovedController(ReportsTest):
    def hand_over_and_remove(self, script: bytes, state: str) -> None:
        self.nodes[4].publish(script, topic="routes")
        self.start_apply("--topic", "routes", "--deletions")
        self.wait_for("k")
        self.wait_states("well", state)
        change_manifest(self, without_controller(4))

    def test_its_failed_value_no_longer_counts_as_failing(self):
        self.hand_over_and_remove(b"exit 3", "failing")
        self.nodes[0].publish(b":", topic="routes", key="ends the failures in a row")
        self.wait_states("well", "well")

    def test_another_controller_deletes_its_value(self):
        self.hand_over_and_remove(b":", "well")
        seq = int(self.nodes[0].command("delete", "routes", "k").split()[-1])
        self.wait_result(seq, "succeeded on 1")
        self.assertEqual(self.handed(), ["k", "k"])

    def hand_over_without_deletions_and_remove(self) -> subprocess.Popen:
        self.nodes[4].publish(b":", topic="routes")
        apply = self.start_apply("--topic", "routes")
        self.wait_for("k")
        change_manifest(self, without_controller(4))
        return apply

    def test_a_deletion_that_has_failed_comes_again_at_the_next_start(self):
        apply = self.hand_over_without_deletions_and_remove()
        seq = int(self.nodes[0].command("delete", "routes", "k").split()[-1])
        self.wait_result(seq, "has not been told")
        apply.terminate()
        apply.wait(PATIENCE_S)
        self.start_apply("--topic", "routes", "--deletions")
        self.wait_result(seq, "succeeded on 1")
        self.assertEqual(self.handed(), ["k", "k"])

    def test_one_that_the_node_has_forgotten_does_not_pass_for_applied(self):
        apply = self.hand_over_without_deletions_and_remove()
        apply.terminate()
        apply.wait(PATIENCE_S)
        seq = int(self.nodes[0].command("delete", "routes", "k").split()[-1])
        self.start_once_the_node_has_forgotten(seq)
        self.wait_result(seq, "delete the key again")

    def test_nor_does_it_if_another_controllers_value_has_expired(self):
        apply = self.start_apply("--topic", "routes", "--deletions")
        self.wait_states("well", "well")
        # On a slow machine the value may expire before it is handed over.
        lifetime_s = 1
        while not self.handed():
            lifetime_s *= 2
            self.nodes[4].publish(b":", "--expires-in", f"{lifetime_s}s", topic="routes")
            time.sleep(lifetime_s)
            self.assertLess(lifetime_s, PATIENCE_S)
        apply.terminate()
        apply.wait(PATIENCE_S)
        seq = int(self.nodes[0].command("delete", "routes", "k").split()[-1])
        self.start_once_the_node_has_forgotten(seq)
        self.wait_result(seq, "delete the key again")

    def test_one_that_has_failed_and_is_forgotten_succeeds_once_it_has_run(self):
        self.nodes[0].publish(b":", topic="routes")
        apply = self.start_apply("--topic", "routes")
        self.wait_for("k")
        seq = int(self.nodes[0].command("delete", "routes", "k").split()[-1])
        self.wait_result(seq, "has not been told")
        apply.terminate()
        apply.wait(PATIENCE_S)
        self.start_once_the_node_has_forgotten(seq)
        self.wait_result(seq, "succeeded on 1")
        self.assertEqual(self.handed(), ["k", "k"])

    def start_once_the_node_has_forgotten(self, seq: int) -> None:
        def has_lost_it() -> bool:
            self.send(message_line(os.urandom(60000), to="5"))
            return min(each["seq"] for each in self.node.dump() if each["source"] == 0) > seq

        self.node.stop(signal.SIGTERM)
        configure(self.node, log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 20})
        self.node.start()
        wait_until(has_lost_it, "the log has lost the deletion")
        self.node.stop(signal.SIGTERM)
        self.node.start()
        self.start_apply("--topic", "routes", "--deletions", "--accept-gaps")

    def test_but_not_by_an_earlier_deletion(self):
        self.nodes[0].command("delete", "routes", "k")
        self.hand_over_and_remove(b":", "well")
        self.node.stop()
        self.node.start()
        self.nodes[0].publish(b":", topic="routes", key="mark")
        self.wait_for("mark")
        self.assertEqual(self.handed(), ["k", "mark"])


@unittest.skipUnless(os.geteuid() == 0, "only root can run clients as other users")
class LostGrant(OtherUserTest, ReportsTest):
    def test_an_apply_that_may_no_longer_report_is_not_dead(self):
        def set_grants(*grants):
            configure(self.node, grant=[{"users": ["1"], "apply": ["routes"]}, *grants], socket_mode=0o666)

        grant = {"users": [str(USER)], "apply": ["launch"]}
        self.node.stop()
        set_grants(grant)
        self.node.start()
        self.start_as_user("--topic", "launch", "--cursor", self.home / "cursor", "--", "true")
        self.wait_states("well")
        for grants, states in (((), ()), ((grant,), ("well",))):
            set_grants(*grants)
            self.node.send_signal(signal.SIGHUP)
            self.wait_states(*states)
        self.node.stop(signal.SIGTERM)
        set_grants()
        self.node.start()
        self.wait_states()

    def test_one_that_loses_one_of_its_topics_is_still_heard_on_the_other(self):
        def set_grant(*topics):
            configure(self.node, grant=[{"users": [str(USER)], "apply": list(topics)}], socket_mode=0o666)

        def wait_heard_on(*topics):
            wait_until(lambda: [(each["topic"], each["state"]) for each in self.node.status()["appliers"]]
                       == [(topic, "well") for topic in topics], f"it is heard on {topics}")

        self.node.stop()
        set_grant("launch", "routes")
        self.node.start()
        self.start_as_user("--topic", "launch", "--topic", "routes", "--cursor", self.home / "cursor", "--", "sh")
        wait_heard_on("launch", "routes")
        for topics in (("launch",), ("launch", "routes")):
            set_grant(*topics)
            self.node.send_signal(signal.SIGHUP)
            wait_heard_on(*topics)
        self.node.stop(signal.SIGTERM)
        set_grant("launch")
        self.node.start()
        wait_heard_on("launch")
        self.nodes[0].publish(b":", topic="routes")
        self.wait_result(self.nodes[0].publish(b"exit 3")["seq"], "exit code 3")
        self.wait_result(1, "no apply")


if __name__ == "__main__":
    unittest.main()
