"""`rollout`, `rollback` and `history`, with real daemons and an `apply` on each node."""

import base64
import contextlib
import hashlib
import json
import os
import select
import signal
import socket
import socketserver
import subprocess
import sys
import threading
import unittest
from pathlib import Path
from unittest import mock

from faults import configure, links_up, start, start_rogue, stop, wait_status, wipe
from harness import BIN, PATIENCE_S, ClusterTest, json_lines, message_line, succeed, wait_until

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402

# A value's first line is its name, and its second a shell command, which finds its node's id in $NODE.
PROGRAM = ('read -r name; read -r command; '
           'echo "${name:-none}${TORUSCAST_TRIAL:+?}" >>"$FOLDER/ran-$TORUSCAST_KEY"; eval "$command"')
LONG = ("--timeout", PATIENCE_S // 3)
# For tests that wait until a lease has ended.
SHORT = ("--timeout", 6)


def value(name, command=""):
    return f"{name}\n{command}\n".encode()


def nodes_of(groups):
    return {group["outcome"]: group["nodes"] for group in groups}


class Running:
    """A rollout that goes on beside the test."""

    def __init__(self, test, data, *options, path=None):
        file = test.dir / os.urandom(4).hex()
        file.write_bytes(data)
        self.process = test.spawn("rollout", "routes", "table", file, "--socket", path or test.nodes[0].socket,
                                  "--jsonl", *map(str, options), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        watchdog = threading.Timer(2 * PATIENCE_S, self.process.kill)
        watchdog.start()
        test.addCleanup(watchdog.cancel)

    def until(self, event):
        seen = []
        for line in self.process.stdout:
            seen.append(json.loads(line))
            if seen[-1].get("event") == event:
                return self
        raise AssertionError(f"it has ended before {event}: {seen}")

    def result(self, code=1):
        last = json_lines(self.process.stdout.read())[-1]
        assert self.process.wait(PATIENCE_S) == code, last
        return last

    def kill(self):
        self.process.kill()
        self.process.wait()


class RolloutTest(ClusterTest):
    CONTROLLERS = (0,)

    def setUp(self):
        super().setUp()
        self.applies = {}
        self.all = range(len(self.nodes))

    def spawn_apply(self, number):
        node = self.nodes[number]
        self.applies[number] = self.spawn(
            "apply", "--socket", node.socket, "--topic", "routes", "--cursor", node.folder / "cursor", "--",
            "sh", "-c", PROGRAM, stderr=subprocess.DEVNULL,
            env=os.environ | {"NODE": str(number), "FOLDER": str(node.folder)})

    def start_applies(self, numbers):
        for number in numbers:
            self.spawn_apply(number)
        for number in numbers:
            wait_status(self.nodes[number], lambda status: [each["state"] for each in status["appliers"]] == ["well"],
                        "its apply is up")

    def begin_with_old(self, numbers=None):
        self.put(value("old"))
        self.start_applies(numbers or self.all)
        self.assert_ran(numbers or self.all, "old")

    def stop_apply(self, number, how=signal.SIGKILL):
        self.applies[number].send_signal(how)
        self.applies[number].wait(PATIENCE_S)

    def put(self, data, key="table"):
        return self.nodes[0].publish(data, topic="routes", key=key)["seq"]

    def get(self, number=0):
        return self.nodes[number].command("get", "routes", "table")

    def ran(self, number, key="table"):
        file = self.nodes[number].folder / f"ran-{key}"
        return " ".join(file.read_text().split()) if file.exists() else ""

    def assert_ran(self, numbers, names, key="table"):
        """Their programs come to have been given exactly these values. One on trial has a question mark."""
        for number in numbers:
            wait_until(lambda: not names.startswith(self.ran(number, key) + " ") and self.ran(number, key),
                       f"{number} has run {names}")
            self.assertEqual(self.ran(number, key), names, number)

    def assert_ended_with(self, numbers, names):
        """And nothing else comes before a key that is published now."""
        mark = os.urandom(4).hex()
        self.put(value("mark"), mark)
        self.assert_ran(numbers, "mark", mark)
        self.assert_ran(numbers, names)

    def but(self, *numbers):
        return [number for number in self.all if number not in numbers]

    def roll_out(self, data, *options, code=0, timeout=LONG):
        return Running(self, data, *timeout, "--soak", 0, *options).result(code)

    def soaking(self, *options, timeout=LONG):
        """A rollout that stays in its first stage, on nodes 4 and 5."""
        return Running(self, value("new"), *timeout, "--stage", "4-5", "--soak", "1h", *options).until("soaking")

    def roll_back(self, *options):
        return json.loads(self.nodes[0].command("rollback", "routes", "table", "--json", *LONG, *options))

    def history(self, number=0):
        return json.loads(self.nodes[number].command("history", "routes", "table", "--json"))["versions"]


class Stages(RolloutTest):
    def test_a_good_value_goes_through_the_stages_and_runs_once_on_each_node(self):
        self.begin_with_old()
        new = value("new", f"echo $NODE >>{self.dir}/order")
        done = self.nodes[0].try_command("rollout", "routes", "table", "-", "--stage", "5", "--stage", "30%",
                                         "--soak", "10ms", *LONG, input=new)
        self.assertEqual(done.returncode, 0, done)
        self.assertEqual({self.ran(number) for number in self.all}, {"old new?"})
        self.assertEqual(self.get(), new)
        lines = done.stdout.decode().splitlines()
        self.assertEqual(lines[0], "stage 1 of 3: trying on [5] (1)")
        self.assertEqual([line[-3:] for line in lines if "trying" in line], ["(1)", "(2)", "(6)"])
        self.assertRegex(lines[-1], "is kept as source 0 seq .*, and is in force on 9 of 9 nodes")
        self.assertEqual((self.dir / "order").read_text().split()[0], "5")
        self.nodes[0].command("applied", "--topic", "routes", "--key", "table")
        self.assert_ended_with(self.all, "old new?")
        self.assertEqual(list(self.dir.glob("nodes/*/cursor.undo/*")), [])

    def test_a_failure_on_a_canary_reaches_no_other_node_and_is_undone_before_the_exit(self):
        self.begin_with_old()
        result = self.roll_out(value("bad", "[ $NODE = 4 ] || { echo no >&2; exit 7; }"), "--stage", "4",
                               "--stage", "5", code=1)
        self.assertEqual([self.ran(4), self.ran(5)], ["old bad? old"] * 2)
        self.assertEqual([(each["exit_code"], each["error"], each["nodes"]) for each in result["failures"]],
                         [(7, "no\n", [5])])
        self.assertEqual((result["outcome"], result["unconfirmed"]), ("withdrawn", []))
        self.assert_ended_with(self.but(4, 5), "old")
        self.assertEqual(self.get(5), value("old"))
        self.assertEqual(self.nodes[5].status()["appliers"][0]["state"], "well")

    def test_status_counts_the_runs_and_not_the_answers_to_the_rollout(self):
        self.begin_with_old()
        self.roll_out(value("bad", "false"), "--stage", "4", code=1)
        self.assertEqual(self.ran(4), "old bad? old")
        appliers = [self.nodes[number].status()["appliers"][0] for number in (4, 5)]
        self.assertEqual([(each["succeeded"], each["failed"]) for each in appliers], [(2, 1), (1, 0)])

    def test_a_failure_in_the_last_stage_takes_every_node_back(self):
        self.begin_with_old()
        bad = value("bad", f'[ $NODE != 8 ] || {{ until [ $(cat {self.dir}/nodes/*/ran-table | grep -c bad) = 9 ];'
                           ' do sleep 0.05; done; false; }')
        self.roll_out(bad, "--stage", "4", code=1)
        self.assertEqual({self.ran(number) for number in self.all}, {"old bad? old"})

    def test_get_and_subscribers_see_only_what_is_kept(self):
        self.begin_with_old()
        rollout = self.soaking()
        self.assertEqual(self.get(4), value("old"))
        rollout.process.send_signal(signal.SIGINT)
        self.assertEqual(rollout.result()["reason"], "the rollout was interrupted")
        self.assertEqual(self.ran(4), "old new? old")
        self.roll_out(value("good"))
        lines = json_lines(self.nodes[4].command("subscribe", "--from-start", "--jsonl", "--count", 2))
        self.assertEqual([(line["key"], base64.b64decode(line["data"])) for line in lines],
                         [("table", value("old")), ("table", value("good"))])

    def test_a_program_that_hangs_is_killed(self):
        self.begin_with_old()
        result = self.roll_out(value("hangs", "sleep 1000"), "--stage", "4", code=1, timeout=SHORT)
        self.assertEqual(nodes_of(result["failures"]), {"running": [4]})
        self.assert_ran([4], "old hangs? old")

    def test_the_first_value_of_a_key_is_undone_as_a_deletion(self):
        self.start_applies(self.all)
        self.roll_out(value("bad", "false"), "--stage", "4", code=1)
        self.assertEqual(self.ran(4), "bad? none")
        self.assert_fails(self.nodes[4].try_command("get", "routes", "table"), "has not been published")
        self.roll_out(value("good"), "--stage", "4")
        self.assert_ended_with(self.but(4), "good?")

    def test_absent_and_excluded_nodes_are_left_out_and_end_on_the_kept_value(self):
        self.begin_with_old(self.but(7))
        self.nodes[8].stop()
        refused = self.roll_out(value("unsent"), "--stage", "7-8", code=1)
        self.assertEqual((refused["reason"], refused["tried"]), ("no node of the stage 7-8 can take part", 0))
        self.roll_out(value("bad", "false"), "--stage", "4,8", code=1)
        result = self.roll_out(value("new"), "--stage", "50%", "--exclude", "6")
        self.assertEqual(nodes_of(result["left_out"]), {"no-apply": [7], "no-answer": [8]})
        self.nodes[8].start()
        self.start_applies([7])
        self.assert_ended_with([6, 8], "old new")
        self.assert_ended_with([7], "new")

    def test_so_is_a_node_whose_apply_is_stuck(self):
        self.begin_with_old()
        self.put(value("stuck", f"[ $NODE != 6 ] || until [ -e {self.dir}/go ]; do sleep 0.05; done"), "other")
        self.assert_ran([6], "stuck", "other")
        self.assertEqual(nodes_of(self.roll_out(value("new"))["left_out"]), {"not-begun": [6]})
        (self.dir / "go").touch()
        self.assert_ended_with([6], "old new")

    def test_what_cannot_be_rolled_out_is_refused_before_any_node_has_tried_it(self):
        self.begin_with_old()
        for number, topic, options, advice in [(0, "routes", ["--stage", "4", "--stage", "cn7"], "cn7"),
                                               (0, "routes", ["--stage", "101%"], "up to 100%"),
                                               (0, "routes", ["--stage", "5%,10%"], "is not one share"),
                                               (0, "routes", ["--stage", ""], "is empty"),
                                               (0, "routes", ["--timeout", "0"], "from 1 s"),
                                               (0, "launch", [], "state_topics"),
                                               (1, "routes", [], "is not a controller")]:
            done = self.nodes[number].try_command("rollout", topic, "table", "-", *options, input=value("new"))
            self.assert_fails(done, advice)
        self.assert_ended_with(self.all, "old")
        self.assertEqual(len(self.history()), 1)


class Rivals(RolloutTest):
    def setUp(self):
        super().setUp()
        self.begin_with_old()

    def test_a_plain_publish_ends_the_trial_and_wins(self):
        rollout = self.soaking()
        self.put(value("plain"))
        self.assertEqual(rollout.result()["outcome"], "withdrawn")
        self.assertEqual(self.get(), value("plain"))
        self.assert_ended_with(self.but(4, 5), "old plain")
        wait_until(lambda: self.ran(4).endswith("plain"), "the canary has it too")
        self.assertIn(self.ran(4), ("old new? plain", "old new? old plain"))

    def test_so_does_one_while_a_rollout_waits_to_replace_a_dead_one(self):
        self.soaking().kill()
        rollout = self.spawn("rollout", "routes", "table", "/dev/null", "--socket", self.nodes[0].socket,
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

        def has_begun_to_poll():
            status = Path(f"/proc/{rollout.pid}/status").read_text()
            return rollout.poll() is not None or int(status.split("\nvoluntary_ctxt_switches:")[1].split()[0]) > 25

        wait_until(has_begun_to_poll, "it watches the dead one's record")
        rollout.send_signal(signal.SIGSTOP)
        self.put(value("plain"))
        rollout.send_signal(signal.SIGCONT)
        self.assertEqual((rollout.wait(PATIENCE_S), self.get()), (1, value("plain")))

    def hold_up_the_keep(self, meanwhile):
        """A rollout's last publish is delayed on its way to the daemon, after all that the rollout could check."""
        is_held, may_pass, is_answered = threading.Event(), threading.Event(), threading.Event()
        controller = str(self.nodes[0].socket)

        class Relay(socketserver.BaseRequestHandler):
            def handle(self):
                with socket.socket(socket.AF_UNIX) as daemon, contextlib.suppress(ConnectionError):
                    daemon.connect(controller)
                    while data := (ready := select.select([daemon, self.request], [], [])[0][0]).recv(1 << 16):
                        if ready is not daemon and b"kept-by-rollout" in data:
                            is_held.set()
                            may_pass.wait(PATIENCE_S)
                            daemon.sendall(data)
                            data, ready = daemon.recv(1 << 16), daemon
                            is_answered.set()
                        (self.request if ready is daemon else daemon).sendall(data)

        server = self.enterContext(socketserver.ThreadingUnixStreamServer(str(self.dir / "relay"), Relay))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        rollout = Running(self, value("late"), *LONG, "--soak", 0, path=self.dir / "relay")
        self.assertTrue(is_held.wait(PATIENCE_S))
        meanwhile()
        may_pass.set()
        self.assertTrue(is_answered.wait(PATIENCE_S))
        self.assertEqual(rollout.result()["outcome"], "withdrawn")

    def test_a_keep_that_comes_late_does_not_overwrite_a_plain_publish(self):
        self.hold_up_the_keep(lambda: self.put(value("plain")))
        self.assertEqual(self.get(), value("plain"))

    def test_nor_does_it_undo_a_rollback(self):
        self.hold_up_the_keep(self.roll_back)
        self.assertEqual(self.get(), value("old"))
        self.assert_ended_with(self.all, "old late? old")

    def test_a_second_rollout_is_refused_and_a_rollback_stops_the_first(self):
        rollout = self.soaking()
        self.assert_fails(self.nodes[0].try_command("rollout", "routes", "table", "-"), "is under way")
        self.assertEqual([each["status"] for each in self.history(7)], ["on-trial", "published"])
        result = self.roll_back()
        self.assertEqual((result["outcome"], result["tried"]), ("withdrawn", 2))
        self.assertEqual(self.ran(4), "old new? old")
        self.assertEqual(rollout.result()["outcome"], "withdrawn")
        self.assert_ended_with(self.but(4, 5), "old")

    def test_of_rollouts_that_start_together_one_gets_the_key(self):
        rollouts = [Running(self, value(f"new{each}"), *LONG, "--stage", "4", "--soak", "1h") for each in range(5)]
        wait_until(lambda: [each.process.poll() for each in rollouts].count(1) >= 4, "the others are refused")
        winner, = (each for each in range(5) if rollouts[each].process.poll() is None)
        rollouts[winner].until("soaking")
        self.assert_ended_with([4], f"old new{winner}?")

    def test_a_paused_rollout_is_replaced_and_keeps_nothing_when_it_goes_on(self):
        paused = Running(self, value("slow", f"until [ -e {self.dir}/go ]; do sleep 0.05; done"), *LONG)
        self.assert_ran(self.all, "old slow?")
        paused.process.send_signal(signal.SIGSTOP)
        (self.dir / "go").touch()
        self.roll_out(value("next"))
        paused.process.send_signal(signal.SIGCONT)
        self.assertNotEqual(paused.result()["outcome"], "kept")
        self.assertEqual(self.get(), value("next"))
        self.assert_ended_with(self.all, "old slow? old next?")


class Deaths(RolloutTest):
    def setUp(self):
        super().setUp()
        self.begin_with_old()

    def test_after_a_kill_the_nodes_go_back_and_none_that_returns_tries_the_value(self):
        rollout = self.soaking(timeout=SHORT)
        rollout.kill()
        self.stop_apply(5)
        self.nodes[5].stop()
        self.assert_ran([4], "old new? old")
        wipe(self.nodes[5])
        subprocess.run(["rm", "-r", *self.nodes[5].folder.glob("cursor*")], check=True)
        self.nodes[5].start()
        self.start_applies([5])
        self.assert_ended_with([5], "old new? old")

    def test_the_nodes_go_back_without_the_controller_and_stay_so_when_it_returns(self):
        rollout = self.soaking(timeout=SHORT)
        self.nodes[0].stop()
        self.assert_ran([4, 5], "old new? old")
        self.assertEqual(rollout.result()["outcome"], "withdrawn")
        self.nodes[0].start()
        self.nodes[0].wait_ready()
        self.assert_ended_with([4, 5], "old new? old")
        self.assertEqual(self.roll_back()["outcome"], "withdrawn")

    def test_it_outlasts_a_restart_of_the_controllers_daemon_and_of_a_canarys(self):
        rollout = Running(self, value("new", f"until [ -e {self.dir}/go ]; do sleep 0.05; done"), *LONG,
                          "--stage", "4", "--soak", 0)
        self.assert_ran([4], "old new?")
        for node in self.nodes[0], self.nodes[4]:
            node.stop()
            node.start()
            node.wait_ready()
        (self.dir / "go").touch()
        self.assertEqual(rollout.result(code=0)["tried"], 9)
        self.assert_ended_with(self.all, "old new?")


class Alone(RolloutTest):
    """A node goes back without any help from its daemon."""

    def setUp(self):
        super().setUp()
        self.begin_with_old()

    def test_beside_a_paused_daemon_and_a_run_that_hangs(self):
        self.soaking(timeout=SHORT)
        self.put(value("hangs", "[ $NODE != 4 ] || sleep 1000"), "other")
        self.assert_ran([4], "hangs", "other")
        self.nodes[4].send_signal(signal.SIGSTOP)
        self.addCleanup(self.nodes[4].send_signal, signal.SIGCONT)
        self.assert_ran([4], "old new? old")

    def test_before_its_apply_stops_or_when_that_starts_again(self):
        rollout = self.soaking()
        self.stop_apply(4)
        self.nodes[4].stop()
        self.stop_apply(5, signal.SIGTERM)
        self.assertEqual(self.ran(5), "old new? old")
        self.spawn_apply(4)
        self.assertEqual(self.applies[4].wait(PATIENCE_S), 1)
        self.assertEqual(self.ran(4), "old new? old")
        self.nodes[4].start()
        self.start_applies([4, 5])
        result = rollout.result()
        self.assertIn("during the trial", result["failures"][0]["error"])
        self.assertEqual(result["unconfirmed"], [])

    def test_to_a_large_value_that_is_whole(self):
        def large(name):
            rest = os.urandom(5 << 20)
            return value(name, f"sha256sum | grep -q {hashlib.sha256(rest).hexdigest()} || touch $FOLDER/torn") + rest

        first = large("first")
        self.roll_out(first)
        rollout = Running(self, large("second"), *LONG, "--stage", "4", "--soak", "1h").until("soaking")
        self.stop_apply(4)
        self.nodes[4].stop()
        self.spawn_apply(4)
        self.assertEqual(self.applies[4].wait(PATIENCE_S), 1)
        self.assertEqual(self.ran(4), "old first? second? first")
        self.nodes[4].start()
        self.start_applies([4])
        rollout.result()
        self.roll_out(large("third"))
        self.roll_back()
        self.assertEqual(self.get(7), first)
        self.assertEqual(self.nodes[7].command("history", "routes", "table", "--show", self.history()[3]["seq"]), first)
        self.assert_ended_with(self.but(4), "old first? third? first")
        self.assertEqual([*self.dir.glob("nodes/*/torn"), *self.dir.glob("nodes/*/cursor.undo/*.*")], [])


class History(RolloutTest):
    def test_plain_publishes_are_in_it_while_the_log_has_them(self):
        self.start_applies(self.all)
        seqs = [self.put(value(name)) for name in ("one", "two", "three")]
        self.put(value("other"), "other")
        self.assertEqual([(each["seq"], each["current"], each["bytes"]) for each in self.history()],
                         [(seqs[2], True, 7), (seqs[1], False, 5), (seqs[0], False, 5)])
        self.roll_back()
        self.assertEqual(self.get(), value("two"))
        self.roll_back(seqs[0])
        self.assertEqual(self.get(), value("one"))
        self.assertEqual(self.history()[0]["note"], f"rollback to {seqs[0]}")
        for seq in 0, seqs[2] + 1, 10**9:
            self.assert_fails(self.nodes[0].try_command("rollback", "routes", "table", seq), "is no value of that key")
        self.assert_fails(self.nodes[0].try_command("rollback", "routes", "other"), "no earlier value")
        self.nodes[0].command("delete", "routes", "table")
        self.roll_back()
        self.assertEqual(self.get(), value("one"))

    def test_it_outlasts_the_log_and_the_controllers_disk(self):
        stop(self.nodes)
        for node in self.nodes:
            configure(node, log={"retain_bytes": 512 * 1024}, skip_gaps=True)
        start(self.nodes)
        for node in self.nodes:
            node.wait_ready()
        self.begin_with_old()
        second = self.roll_out(value("second"))["seq"]
        self.roll_out(value("bad", "false"), "--stage", "4", code=1)
        self.roll_out(value("third"))

        def is_trimmed():
            self.nodes[0].publish_in_step([message_line(os.urandom(16000))] * 8, self.nodes)
            return all(line["topic"] != "routes" for node in self.nodes for line in node.dump())
        wait_until(is_trimmed, "retention has taken all of it")
        self.nodes[0].stop()
        wipe(self.nodes[0])
        self.nodes[0].start()
        self.nodes[0].wait_ready()

        versions = self.history(7)
        self.assertEqual([(each["status"], each["available"], each["note"]) for each in versions],
                         [("kept", True, ""), ("withdrawn", False, "the value failed on [4]"), ("kept", True, ""),
                          ("published", True, "")])
        self.assertEqual(self.nodes[7].command("history", "routes", "table", "--show", second), value("second"))
        self.roll_back()
        self.assertEqual(self.ran(7), "old second? third? second")
        self.roll_back(versions[-1]["seq"], "--stage", "7", "--soak", 0)
        self.assertEqual((self.ran(7), self.get()), ("old second? third? second old?", value("old")))

    def test_from_cpp(self):
        self.begin_with_old()
        self.assertEqual(succeed("rollout_client", self.nodes[0].socket).decode().splitlines(),
                         ["withdrawn 4:3", "kept", "withdrawn", "withdrawn kept* withdrawn published ", "kept", "1"])
        self.assertEqual(self.ran(4), "old bad? old new? cancelled? new old")
        self.assertEqual((self.ran(7), self.get()), ("old new? old", value("old")))

    def test_from_python(self):
        self.begin_with_old()
        self.enterContext(mock.patch.dict(os.environ, PATH=f"{BIN}:{os.environ['PATH']}"))
        path, events = self.nodes[0].socket, []
        result = toruscast.rollout("routes", "table", value("bad", "exit 3"), path, stages=["4"],
                                   on_progress=events.append)
        self.assertEqual((result.outcome, result.failures[0].exit_code), ("withdrawn", 3))
        self.assertEqual([each["event"] for each in events], ["trying", "going-back"])
        (self.dir / "new").write_bytes(value("new") + bytes(100_000))
        kept = toruscast.rollout("routes", "table", self.dir / "new", path, stages=["50%"], soak=0)
        self.assertEqual(toruscast.history("routes", "table", path)[0][:2], (kept.seq, "kept"))
        self.assertEqual(toruscast.rollback("routes", "table", path=path).outcome, "kept")
        self.assertEqual(self.ran(7), "old new? old")
        with self.assertRaisesRegex(toruscast.Error, "state_topics"):
            toruscast.rollout("launch", "--key", b"", path)


class Liars(RolloutTest):
    SHAPE = "3x3x3"

    def test_two_neither_hide_a_failure_nor_stop_a_good_value(self):
        liars = [self.nodes[1], self.nodes[3]]
        stop(liars)
        for liar in liars:
            start_rogue(liar, {"kind": "lie", "stolen_keys": {"0": str(self.nodes[0].folder / "signing.key")}})
        healthy = self.but(1, 3)
        for number in healthy:
            wait_status(self.nodes[number], lambda status: links_up(status) == 6, "the liars are linked")
        self.begin_with_old(healthy)
        result = self.roll_out(value("bad", "false"), "--stage", "4", "--exclude", "1,3", code=1)
        self.assertEqual(nodes_of(result["failures"]), {"failed": [4]})
        self.assertEqual(self.roll_out(value("new"), "--stage", "10%")["tried"], 25)
        self.assert_ended_with(self.but(1, 3, 4), "old new?")


if __name__ == "__main__":
    unittest.main()
