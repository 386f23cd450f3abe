"""Orders for some of the nodes, jobs that run side by side, and where a new cursor begins."""

import json
import os
import signal
import subprocess
import sys
import unittest
from pathlib import Path

from faults import begin_again, copy_folder, send_signal, start, stop, wipe
from harness import BIN, PATIENCE_S, ClusterTest, is_running, json_lines, message_line, wait_until
from manifests import controller_setting, name_hosts
from raw_client import DELIVERY, RawClient, frame, string

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402

FOLLOW, FOLLOWING = 12, 10
# Notes each message's key in the file $1, and then does what the message says.
HANDLER = 'order=$(cat); echo "$TORUSCAST_KEY" >>"$1"; eval "$order"'


def until_there_is(file):
    return f"until test -e {file}; do sleep 0.02; done".encode()


class OrdersTest(ClusterTest):
    def setUp(self):
        super().setUp()
        self.node, self.cursor = self.nodes[8], self.dir / "cursor"
        self.notes, self.said, self.go = self.dir / "notes", self.dir / "said", self.dir / "go"
        self.notes.touch()

    def arguments(self, *options):
        return ["--topic", "launch", "--cursor", self.cursor, *options, "--", "sh", "-c", HANDLER, "sh", self.notes]

    def apply(self, *options):
        return self.node.try_command("apply", *self.arguments(*options))

    def start_apply(self, *options):
        with open(self.said, "ab") as said:
            return self.spawn("apply", "--socket", self.node.socket, *self.arguments(*options), stderr=said)

    def send(self, *lines):
        self.node.wait_delivered(0, self.nodes[0].publish_lines(lines)[-1]["seq"])
        self.node.wait_ready()

    def handed(self):
        return self.notes.read_text().splitlines()

    def wait_for(self, key):
        wait_until(lambda: key in self.handed(), f"{key} has been handed over")


def job(key, script=b":"):
    return message_line(script, key=key, to="8")


def order(key, script=b":"):
    return message_line(script, key=key)


class Targets(OrdersTest):
    def test_every_node_logs_an_order_and_only_those_named_apply_it(self):
        self.nodes[0].publish(b":", "--to", "[0,7-8]", key="command")
        self.nodes[0].publish_lines([message_line(b":", key="line", to="1,8")])
        with toruscast.Publisher(self.nodes[0].socket) as publisher:
            publisher.publish("launch", "python", b":", to=[3, "7"])
            publisher.publish("launch", "all", b":")
        due = {0: ["command"], 1: ["line"], 3: ["python"], 7: ["command", "python"], 8: ["command", "line"]}
        for id, self.node in enumerate(self.nodes):
            self.node.wait_delivered(0, 4)
            self.assertEqual([row.get("to") for row in self.node.dump()], ["[0,7-8]", "[1,8]", "[3,7]", None])
            self.cursor, keys = self.dir / f"cursor-{id}", [*due.get(id, []), "all"]
            self.notes.write_text("")
            self.assertEqual(self.apply("--serial", "--count", len(keys)).returncode, 0)
            self.assertEqual(self.handed(), keys)

    def test_host_names_are_resolved_and_the_program_is_told_the_ids(self):
        stop(self.nodes, signal.SIGTERM)
        name_hosts(self, [f"cn{n:02}" for n in range(1, 10)])
        start(self.nodes)
        self.nodes[0].wait_ready()
        self.nodes[0].publish(b"echo $TORUSCAST_KIND $TORUSCAST_TO", "--to", "cn[02-03],cn09")
        self.assertEqual(self.apply("--count", "1").stdout, b"ordered [1-2,8]\n")

    def test_a_list_that_is_empty_or_wrong_sends_nothing(self):
        publish = ["publish", "--topic", "launch", "--to"]
        self.assert_fails(self.nodes[0].try_command(*publish, ""), "is empty")
        self.assert_fails(self.nodes[0].try_command(*publish, "1,9"), "9 is not in this cluster")
        self.assert_fails(self.nodes[0].try_command(*publish, "cn[1"), "not closed")
        lines = [message_line(b"", to=to) for to in ("", None, 3, [3], "1")]
        answers = json_lines(self.nodes[0].try_command("publish", "--jsonl", input=b"".join(lines)).stdout)
        self.assertEqual([each.get("outcome") or each["seq"] for each in answers], ["refused"] * 4 + [1])
        with toruscast.Publisher(self.nodes[0].socket) as publisher:
            for empty in ("", []):
                self.assertRaisesRegex(toruscast.Refused, "is empty", publisher.publish, "launch", "k", b"", to=empty)

    def test_a_state_topic_takes_no_targets(self):
        self.assert_fails(self.nodes[0].try_command("publish", "--topic", "routes", "--key", "k", "--to", "8"), "state")
        self.assertEqual(self.nodes[0].publish(b"")["seq"], 1)

    def test_the_largest_message_may_have_targets(self):
        data = os.urandom(65536)
        self.nodes[0].publish(data, "--to", "0-8", "--id", "i" * 64, key="k" * 1024)
        with toruscast.Subscriber(self.node.socket, from_start=True) as subscriber:
            self.assertEqual(subscriber.next(PATIENCE_S).data, data)

    def test_a_subscriber_gets_the_orders_for_other_nodes_only_if_it_asks(self):
        self.send(message_line(b"", to="1-2"), message_line(b"", to="2,8"), message_line(b"", "routes"))
        subscribe = ["subscribe", "--from-start", "--jsonl", "--count"]
        rows = json_lines(self.node.command(*subscribe, 2))
        self.assertEqual([(row["seq"], row.get("kind"), row.get("to"), row.get("gap")) for row in rows],
                         [(2, None, "[2,8]", None), (3, "state", None, None)])
        rows = json_lines(self.node.command(*subscribe, 3, "--all-targets"))
        self.assertEqual([row.get("for_this_node") for row in rows], [False, None, None])
        with toruscast.Subscriber(self.node.socket, from_start=True) as subscriber:
            self.assertEqual(subscriber.next(PATIENCE_S).seq, 2)
        with toruscast.Subscriber(self.node.socket, from_start=True, all_targets=True) as subscriber:
            got = [subscriber.next(PATIENCE_S) for _ in range(3)]
        self.assertEqual([(each.kind, each.to, each.is_for_this_node, len(each)) for each in got],
                         [("ordered", "[1-2]", False, 9), ("ordered", "[2,8]", True, 9), ("state", None, True, 9)])

    def test_a_client_of_the_first_release_gets_its_own_orders_in_the_old_form(self):
        self.send(message_line(b"other", to="1"), message_line(b"mine", to="8"))
        with RawClient(self.node) as client:
            client.send(frame(FOLLOW, b"\1\1" + bytes(8)))
            client.expect(FOLLOWING)
            self.assertTrue(client.expect(DELIVERY).endswith(string(b"mine")))

    def test_the_cursor_follows_the_orders_for_other_nodes(self):
        self.start_apply()
        self.send(*[message_line(b"exit 1", to="1")] * 3000)
        wait_until(lambda: self.cursor.exists() and json.loads(self.cursor.read_text())["after"] ==
                   [{"source": 0, "seq": 3000}], "it has passed them")
        self.assertEqual(self.handed(), [])


class Jobs(OrdersTest):
    def test_a_long_job_holds_up_only_the_orders_with_its_key(self):
        self.send(job("long", until_there_is(self.go)), job("long"), job("", until_there_is(self.go)), job(""),
                  job("next"), order("for all"))
        apply = self.start_apply("--count", "6")
        wait_until(lambda: len(self.handed()) == 5, "the others have run")
        self.assertCountEqual(self.handed(), ["long", "", "", "next", "for all"])
        self.go.touch()
        self.assertEqual((apply.wait(PATIENCE_S), self.handed()[5:]), (0, ["long"]))

    def test_orders_for_every_node_wait_for_each_other_and_hold_up_no_job(self):
        self.send(order("first", until_there_is(self.go)), order("second"), job("job"))
        self.start_apply()
        self.wait_for("job")
        self.wait_for("first")
        self.assertNotIn("second", self.handed())
        self.go.touch()
        self.wait_for("second")

    def test_the_options_change_what_runs_side_by_side(self):
        alone = f"mkdir {self.go} && sleep 0.02 && rmdir {self.go}".encode()
        self.send(*[job(str(n), alone) for n in range(20)])
        for options in (["--serial"], ["--jobs", "1"]):
            self.assertEqual(self.apply(*options, "--count", "10").returncode, 0)
        self.assertEqual(self.handed(), [str(n) for n in range(20)])
        self.send(order("waits", until_there_is(self.go)), order("frees it", f"touch {self.go}".encode()))
        self.assertEqual(self.apply("--parallel", "--count", "2").returncode, 0)

    def test_a_failure_is_reported_holds_up_nothing_and_is_not_repeated(self):
        self.send(order("bad", b"echo no such image >&2; exit 3"), job("killed", b"kill -9 $$"), order("good"))
        done = self.apply("--count", "3")
        for words in ("no such image", "sh exited with 3 on 0:1", "sh died of signal 9 on 0:2", "2 of the orders"):
            self.assert_fails(done, words)
        self.send(order("later"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.assertCountEqual(self.handed(), ["bad", "killed", "good", "later"])

    def assert_result(self, seq, outcome):
        done = self.nodes[0].try_command("applied", seq, "--nodes", 8, "--wait", "--timeout", PATIENCE_S // 2)
        self.assertEqual(done.returncode, 1, done)
        self.assertIn(outcome, done.stdout.decode())

    def test_an_order_that_is_given_up_stays_a_failure(self):
        self.send(order("bad", b"exit 3"), order("next"))
        self.assert_fails(self.apply("--stop-on-failure"), "hands over again")
        self.node.try_command("apply", "--topic", "launch", "--cursor", self.cursor, "--count", 1, "--", "false")
        self.assertEqual(self.apply("--stop-on-failure", "--count", "1").returncode, 0)
        self.assertEqual(self.handed(), ["bad", "next"])
        self.assert_result(1, "failed with exit code 1")

    def test_what_has_expired_is_reported_as_that(self):
        self.send(message_line(b":", expires_unix_ms=1), message_line(b":", "routes", expires_unix_ms=1))
        self.start_apply("--topic", "routes")
        for seq in (1, 2):
            self.assert_result(seq, "expired")

    def test_a_program_that_cannot_be_run_uses_up_no_order(self):
        self.send(order("first"), job("second"))
        done = self.node.try_command("apply", "--topic", "launch", "--cursor", self.cursor, "--", self.dir / "typo")
        self.assert_fails(done, "No such file or directory")
        self.assertEqual(self.apply("--count", "2").returncode, 0)
        self.assertCountEqual(self.handed(), ["first", "second"])

    def test_a_crash_repeats_only_the_jobs_that_had_not_finished(self):
        self.send(job("done"), job("long", until_there_is(self.go)), job("done too"), job("long"), job("last"))
        apply = self.start_apply("--repeat-interrupted")
        ahead = [{"source": 0, "seq": 5, "unfinished": [2, 4]}]
        wait_until(lambda: self.cursor.exists() and json.loads(self.cursor.read_text())["ahead"] == ahead, "it saves")
        apply.kill()
        apply.wait()
        self.assertEqual(self.apply("--count", "0").returncode, 0)
        self.notes.write_text("")
        self.go.touch()
        self.send(job("new"))
        self.assertEqual(self.apply("--serial", "--count", "3").returncode, 0)
        self.assertEqual(self.handed(), ["long", "long", "new"])

    def test_a_cursor_that_cannot_be_saved_kills_no_job_and_lets_none_start(self):
        ended = self.dir / "ended"
        apply = self.start_apply()
        self.send(job("long", until_there_is(self.go) + f"; touch {ended}".encode()))
        self.wait_for("long")
        wait_until(lambda: subprocess.run(["mkdir", f"{self.cursor}.next"]).returncode == 0, "no draft is there")
        self.send(job("short"))
        wait_until(lambda: "cannot write" in self.said.read_text(), "it says so")
        self.go.touch()
        self.assertEqual(apply.wait(PATIENCE_S), 1)
        self.assertTrue(ended.exists())

        before = self.handed()
        self.assert_fails(self.apply(), "cannot write")
        self.assertEqual(self.handed(), before)

    def test_a_job_outlasts_a_restart_of_the_daemon_and_still_holds_its_key(self):
        self.send(job("long", until_there_is(self.go)), job("long"))
        apply = self.start_apply("--count", "3")
        self.wait_for("long")
        self.node.stop()
        self.node.start()
        self.send(job("next"))
        self.wait_for("next")
        self.assertEqual(self.handed(), ["long", "next"])
        self.go.touch()
        self.assertEqual((apply.wait(PATIENCE_S), self.handed()), (0, ["long", "next", "long"]))

    def test_a_job_that_a_stop_has_killed_comes_again_if_that_is_asked_for(self):
        pid = self.dir / "pid"
        self.send(job("long", f"echo $$ >{pid}; ".encode() + until_there_is(self.go)))
        with subprocess.Popen([BIN / "toruscast", "apply", "--socket", self.node.socket,
                               *self.arguments("--repeat-interrupted")],
                              start_new_session=True, stderr=subprocess.DEVNULL) as apply:
            program = int(wait_until(lambda: pid.exists() and pid.read_text(), "the job runs"))
            for group in (apply.pid, os.getpgid(program)):  # as a service manager signals all of a unit's processes
                os.killpg(group, signal.SIGTERM)
        self.go.touch()
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.assertEqual(self.handed(), ["long", "long"])

    def test_what_a_job_leaves_running_keeps_its_standard_error_and_holds_up_nothing(self):
        pid = self.dir / "pid"
        self.send(order("daemon", b"(" + until_there_is(self.go) + f"; echo late >&2) & echo $! >{pid}".encode()))
        self.addCleanup(self.go.touch)
        self.assertEqual(self.start_apply("--count", "1").wait(PATIENCE_S), 0)
        self.assertEqual(self.apply("--count", "0").returncode, 0)
        self.assertTrue(is_running(int(pid.read_text())))
        self.go.touch()
        wait_until(lambda: "late" in self.said.read_text(), "its words are passed on")

    def test_all_that_a_program_writes_to_standard_error_is_passed_on(self):
        self.send(order("noisy", b"head -c 1000000 /dev/zero >&2"))
        self.assertEqual(self.apply("--count", "1").stderr.count(0), 1000000)


class NewCursors(OrdersTest):
    def setUp(self):
        super().setUp()
        self.send(order("old"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)

    def assert_begins_now_and_says_so(self):
        self.start_apply()
        wait_until(lambda: "source 0's orders up to seq 1 are not run" in self.said.read_text(), "it says so")
        self.send(order("new"))
        self.wait_for("new")
        self.assertEqual(self.handed(), ["old", "new"])

    def reimage(self):
        self.node.stop()
        wipe(self.node)
        self.cursor.unlink()

    def test_a_reimaged_node_runs_no_order_again(self):
        self.reimage()
        self.node.start()
        self.assert_begins_now_and_says_so()

    def test_nor_does_one_whose_log_was_on_another_disk(self):
        self.node.stop(signal.SIGTERM)
        self.cursor.unlink()
        self.node.start()
        self.assert_begins_now_and_says_so()

    def test_nor_does_one_that_was_seeded_with_the_log_of_another(self):
        self.reimage()
        self.nodes[7].stop()
        copy_folder(self.nodes[7].data, self.node.data)
        self.nodes[7].start()
        self.node.start()
        self.assert_begins_now_and_says_so()

    def test_nor_does_one_that_has_the_cursor_of_another(self):
        self.node = self.nodes[7]
        self.assert_begins_now_and_says_so()
        self.assertIn("was kept for another node", self.said.read_text())

    def test_nor_does_one_that_is_cut_off_when_apply_starts(self):
        self.reimage()
        neighbours = [self.nodes[id] for id in (2, 5, 6, 7)]
        send_signal(neighbours, signal.SIGSTOP)
        self.node.start()
        self.assertEqual(self.apply("--count", "0").returncode, 0)
        send_signal(neighbours, signal.SIGCONT)
        self.assert_begins_now_and_says_so()

    def test_a_crash_in_its_first_order_does_not_move_the_beginning(self):
        self.reimage()
        neighbours = [self.nodes[id] for id in (2, 5, 6, 7)]
        send_signal(neighbours, signal.SIGSTOP)
        self.node.start()
        apply = self.start_apply("--from-now", "--repeat-interrupted")
        wait_until(lambda: "waiting until" in self.said.read_text(), "it waits")
        send_signal(neighbours, signal.SIGCONT)
        wait_until(lambda: "orders up to seq 1 are not run" in self.said.read_text(), "it has begun")
        self.nodes[0].publish(f"test -e {self.go} || kill -9 {apply.pid}".encode(), key="fatal")
        apply.wait(PATIENCE_S)
        self.go.touch()
        self.assertEqual(self.apply("--from-now", "--count", "1").returncode, 0)
        self.assertEqual(self.handed(), ["old", "fatal", "fatal"])

    def test_unless_the_user_asks_for_that(self):
        self.reimage()
        self.node.start()
        self.assertEqual(self.apply("--from-start", "--count", "1").returncode, 0)
        self.assertEqual(self.handed(), ["old", "old"])

    def test_a_reimaged_node_that_has_its_cursor_misses_nothing(self):
        self.node.stop()
        wipe(self.node)
        self.nodes[0].publish(b":", key="meanwhile")
        self.node.start()
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.assertEqual(self.handed(), ["old", "meanwhile"])

    def test_another_program_on_a_node_that_has_lost_nothing_gets_all_orders(self):
        self.cursor = self.dir / "another"
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.assertEqual(self.handed(), ["old", "old"])


class OtherTopics(OrdersTest):
    def test_a_topic_that_no_controller_has_is_named(self):
        for topic in ("Launch", "launch ", "launch,routes"):
            for command in (["subscribe"], ["apply", "--cursor", self.cursor]):
                done = self.node.try_command(*command, "--topic", topic, *["--", "true"] * (len(command) > 1))
                self.assert_fails(done, f'has the topic "{topic}"')
                self.assert_fails(done, "launch, policy, routes")
        self.assertFalse(self.cursor.exists())
        self.send(order("known"))
        done = self.apply("--topic", "typo", "--count", "1")
        self.assertEqual((done.returncode, self.handed()), (0, ["known"]))
        self.assertIn(b'has the topic "typo"', done.stderr)

    def test_a_gap_in_a_controller_without_the_topic_stops_nothing(self):
        begin_again(self, controller_setting(4, topics=["routes", "policy"]),
                    log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 20})
        self.assertEqual(self.apply("--count", "0").returncode, 0)
        for _ in range(40):
            self.node.wait_delivered(4, self.nodes[4].publish(os.urandom(60000), topic="policy")["seq"])
        self.assertGreater(self.node.dump()[-1]["seq"], len(self.node.dump()))
        self.send(order("next"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)


if __name__ == "__main__":
    unittest.main()
