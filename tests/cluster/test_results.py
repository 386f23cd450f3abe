"""An order's results, from `apply` on real daemons back to `publish --wait applied` and `applied`."""

import json
import os
import signal
import subprocess
import unittest
import unittest.mock

from faults import configure, copy_folder, links_up, send_signal, start, start_rogue, stop, wait_status, wipe
from harness import PATIENCE_S, ClusterTest, message_line, wait_until

# The message is a shell script, which finds its node's id in $NODE.
FAIL_ON_3_AND_4 = b'case $NODE in 3|4) echo "no such device" >&2; exit 7;; esac'


def folded(report):
    return {(group["outcome"], group["exit_code"], group["error"]): group["nodes"] for group in report["results"]}


SUCCEEDED = ("succeeded", 0, "")
FAILED = ("failed", 7, "no such device\n")
SILENT = ("no-answer", None, "")


class ResultsTest(ClusterTest):
    CONTROLLERS = (0,)

    def start_apply(self, node, *options, topic="launch", cursor="cursor"):
        path = self.nodes[node].folder / f"{topic}-{cursor}"
        process = self.spawn("apply", "--socket", self.nodes[node].socket, "--topic", topic, "--cursor", path,
                             *options, "--", "sh", stderr=subprocess.DEVNULL,
                             env=os.environ | {"NODE": str(node), "CURSOR": cursor})
        self.wait_for_apply(node, path, "well", "failing")
        return process

    def start_applies(self, nodes=None, **how):
        return {node: self.start_apply(node, **how) for node in nodes or range(len(self.nodes))}

    def wait_for_apply(self, node, cursor, *states):
        def has_it(status):
            return any(each["name"] == str(cursor) and each["state"] in states for each in status["appliers"])
        wait_status(self.nodes[node], has_it, f"the apply on {node} is {states}")

    def order(self, script, *options, timeout=PATIENCE_S - 10):
        return self.nodes[0].try_command("publish", "--topic", "launch", "--key", "k", "--wait", "applied",
                                         "--timeout", timeout, *options, input=script)

    def report_of(self, done):
        report = json.loads(done.stdout)
        self.assertEqual(done.returncode, int(report["succeeded"] < report["targets"]), done)
        return folded(report)

    def applied(self, *options):
        return self.report_of(self.nodes[0].try_command("applied", "--json", *options))

    def wait_for_results(self, seq, wanted):
        seen = []

        def look():
            seen[:] = [self.applied(seq)]
            return seen[0] == wanted
        try:
            wait_until(look, "the results are as expected")
        except AssertionError:
            self.assertEqual(seen[0], wanted)


class Results(ResultsTest):
    def test_it_exits_0_only_once_the_command_has_succeeded_on_every_target(self):
        self.start_applies()
        done = self.order(f"sleep 0.$NODE; touch {self.dir}/ran-$NODE".encode(), "--to", "2-7")
        self.assertEqual((done.returncode, done.stdout), (0, b"source 0 seq 1 has succeeded on 6 of 6 nodes\n"))
        self.assertEqual(sorted(file.name[-1] for file in self.dir.glob("ran-*")), list("234567"))
        self.assertEqual(self.applied(1, "--nodes", "3-4"), {SUCCEEDED: [3, 4]})
        self.assert_fails(self.nodes[0].try_command("applied", 1, "--nodes", "7-8"), "is not for [8]")

    def test_failures_are_folded_and_no_node_can_write_to_the_terminal(self):
        self.start_applies()
        script = FAIL_ON_3_AND_4 + b"""
            case $NODE in
              5) printf '\\033[2J\\r\\302\\233\\342\\200\\256Ger\\303\\244t\\n[0-8] (9): succeeded' >&2; exit 1;;
              6) kill -9 $$;;
              7) yes x | tr -d '\\n' | head -c 1000000 >&2; exit 2;;
            esac"""
        self.enterContext(unittest.mock.patch.dict(os.environ, LC_ALL="C.UTF-8"))
        done = self.order(script)
        self.assert_fails(done, "not known to have succeeded on 5 of its 9 nodes")
        self.assertEqual(done.stdout.decode().splitlines(), [
            "source 0 seq 1 has succeeded on 4 of 9 nodes",
            "[0-2,8] (4): succeeded",
            "[6] (1): failed with signal 9",
            "[5] (1): failed with exit code 1",
            r"    \x1b[2J\x0d\xc2\x9b\xe2\x80\xaeGerät",
            "    [0-8] (9): succeeded",
            "[7] (1): failed with exit code 2",
            "    " + "x" * 200,
            "[3-4] (2): failed with exit code 7",
            "    no such device"])
        self.assertEqual(self.nodes[0].try_command("applied", 1, "--wait").stdout, done.stdout)

    def test_it_says_why_a_node_has_not_finished(self):
        applies = self.start_applies(range(8))
        applies[7].send_signal(signal.SIGSTOP)
        stop([self.nodes[5]])
        done = self.order(b"[ $NODE != 6 ] || sleep 1000", timeout=1)
        self.assertEqual(done.returncode, 1)
        self.wait_for_results(1, {SUCCEEDED: [0, 1, 2, 3, 4], SILENT: [5], ("running", None, ""): [6],
                                  ("not-begun", None, ""): [7], ("no-apply", None, ""): [8]})

    def test_an_order_that_expires_first_is_no_success(self):
        late = self.start_applies([1])[1]
        late.send_signal(signal.SIGSTOP)
        self.nodes[0].publish(b"", "--to", "1", "--expires-in", "1ms")
        self.nodes[1].wait_delivered(0, 1)
        late.send_signal(signal.SIGCONT)
        self.wait_for_results(1, {("expired", None, ""): [1]})

    def test_results_outlast_every_apply_and_every_daemon(self):
        applies = self.start_applies()
        wanted = {SUCCEEDED: [0, 1, 2, 5, 6, 7, 8], FAILED: [3, 4]}
        self.assertEqual(self.report_of(self.order(FAIL_ON_3_AND_4, "--json")), wanted)
        for process in applies.values():
            process.terminate()
            process.wait()
        stop(self.nodes)
        start(self.nodes)
        self.wait_for_results(1, wanted)
        self.start_applies()
        self.wait_for_results(1, wanted)

    def test_a_command_that_ends_while_its_daemon_is_away_is_reported_later(self):
        self.start_applies([3])
        gate, ended = self.dir / "gate", self.dir / "ended"
        script = f"until [ -e {gate} ]; do sleep 0.05; done; touch {ended}; ".encode() + FAIL_ON_3_AND_4
        self.nodes[0].publish(script, "--to", "3")
        self.wait_for_results(1, {("running", None, ""): [3]})
        stop([self.nodes[3]])
        gate.touch()
        wait_until(ended.exists, "the command has ended")
        start([self.nodes[3]])
        self.wait_for_results(1, {FAILED: [3]})

    def test_a_node_that_has_lost_its_disk_claims_no_success(self):
        process = self.start_applies([3])[3]
        self.assertEqual(self.order(b"", "--to", "3").returncode, 0)
        process.terminate()
        process.wait()
        stop([self.nodes[3]])
        wipe(self.nodes[3])
        start([self.nodes[3]])
        self.wait_for_results(1, {("no-apply", None, ""): [3]})

    def test_a_folder_that_is_copied_from_another_node_hides_no_failure(self):
        applies = self.start_applies([2, 3])
        self.assertEqual(self.report_of(self.order(FAIL_ON_3_AND_4, "--to", "2-3", "--json")),
                         {SUCCEEDED: [2], FAILED: [3]})
        for process in applies.values():
            process.terminate()
            process.wait()
        stop(self.nodes[2:4], signal.SIGTERM)
        copy_folder(self.nodes[2].data, self.nodes[3].data)
        start(self.nodes[2:4])
        self.wait_for_results(1, {SUCCEEDED: [2], ("no-apply", None, ""): [3]})

    def test_the_result_of_a_keys_newest_value_outlasts_the_logs(self):
        stop(self.nodes)
        for node in self.nodes:
            configure(node, skip_gaps=True, log={"retain_bytes": 2 << 20})
        start(self.nodes)
        self.nodes[0].wait_ready()
        self.start_applies([2, 3], topic="routes")
        self.nodes[0].publish(b"", topic="launch")
        self.nodes[0].publish(FAIL_ON_3_AND_4, topic="routes")
        wanted = {SUCCEEDED: [2], FAILED: [3]}
        self.assertEqual(self.applied(2, "--nodes", "2-3", "--wait"), wanted)

        def is_trimmed():
            self.nodes[0].publish_lines(message_line(os.urandom(60_000)) for _ in range(20))
            return self.nodes[0].dump()[0]["seq"] > 2
        wait_until(is_trimmed, "the controller has trimmed both")
        self.assert_fails(self.nodes[0].try_command("applied", 1), "no longer has seq 1")
        self.assertEqual(self.applied("--topic", "routes", "--key", "k", "--nodes", "2-3", "--wait"), wanted)

    def test_many_publishers_at_once_each_get_their_own_result(self):
        self.start_applies()
        publishers = [self.spawn("publish", "--socket", self.nodes[0].socket, "--topic", "launch", "--key", str(code),
                                 "--to", str(code % 9), "--wait", "applied", "--timeout", "100", "--json",
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
                      for code in range(1, 101)]
        for code, publisher in enumerate(publishers, 1):
            publisher.stdin.write(f"sleep 0.{code % 10}; exit {code}".encode())
            publisher.stdin.close()
        for code, publisher in enumerate(publishers, 1):
            self.assertEqual(folded(json.load(publisher.stdout)), {("failed", code, ""): [code % 9]})

    def test_results_come_through_a_storm_of_the_same_controller(self):
        self.start_applies(range(8))
        storm = self.dir / "storm"
        storm.write_bytes(b"".join(message_line(os.urandom(30_000), to="8") for _ in range(2000)))
        publisher = self.spawn("publish", "--socket", self.nodes[0].socket, "--jsonl", storm, stdout=subprocess.DEVNULL)
        wait_until(lambda: self.nodes[0].delivered(0) > 0, "the storm has begun")
        for _ in range(10):
            done = self.order(FAIL_ON_3_AND_4, "--to", "0-7", "--json")
            self.assertEqual(self.report_of(done), {SUCCEEDED: [0, 1, 2, 5, 6, 7], FAILED: [3, 4]})
        self.assertEqual(publisher.wait(), 0)
        self.assertEqual(sum(link["bad_frames"] for node in self.nodes for link in node.status()["links"]), 0)

    def test_an_order_must_succeed_in_each_apply_of_a_node(self):
        self.start_apply(3, cursor="first")
        second = self.start_apply(3, cursor="second")
        done = self.order(b"[ $CURSOR = first ] || { sleep 0.3; " + FAIL_ON_3_AND_4 + b"; }", "--to", "3", "--json")
        self.assertEqual(self.report_of(done), {FAILED: [3]})

        second.kill()
        cursor = self.nodes[3].folder / "launch-second"
        self.wait_for_apply(3, cursor, "dead")
        self.nodes[0].publish(b"", "--to", "3")
        self.wait_for_results(2, {("no-apply", None, ""): [3]})
        self.nodes[3].command("forget-apply", cursor)
        self.wait_for_results(2, {SUCCEEDED: [3]})

    def test_a_job_is_stuck_once_its_apply_waits_for_it_in_order_to_exit(self):
        self.start_apply(8, "--stop-on-failure", "--stuck-after", "1")
        self.nodes[0].publish(f"sleep {2 * PATIENCE_S}".encode(), "--to", "8", key="long")
        self.nodes[0].publish(b"exit 1", "--to", "8")
        self.wait_for_apply(8, self.nodes[8].folder / "launch-cursor", "stuck")

    def test_a_value_is_retried_or_superseded(self):
        late = self.start_applies(topic="routes")[8]
        late.send_signal(signal.SIGSTOP)
        mended = self.dir / "mended"
        self.nodes[0].publish(f"[ -e {mended} ] || ".encode() + FAIL_ON_3_AND_4, topic="routes")
        self.wait_for_results(1, {SUCCEEDED: [0, 1, 2, 5, 6, 7], FAILED: [3, 4], ("not-begun", None, ""): [8]})
        mended.touch()
        self.wait_for_results(1, {SUCCEEDED: list(range(8)), ("not-begun", None, ""): [8]})
        self.nodes[0].publish(b"true", topic="routes")
        self.nodes[8].wait_delivered(0, 2)
        late.send_signal(signal.SIGCONT)
        self.assertEqual(self.applied("--topic", "routes", "--key", "k", "--wait"), {SUCCEEDED: list(range(9))})
        self.wait_for_results(1, {SUCCEEDED: list(range(8)), ("superseded", None, ""): [8]})

    def test_a_question_that_cannot_be_answered_says_why(self):
        self.assert_fails(self.nodes[1].try_command("applied", 1), "not a controller")
        self.assert_fails(self.nodes[0].try_command("applied", 1), "has no seq 1; its last is 0")
        self.assert_fails(self.nodes[0].try_command("applied"), "give the message's seq")
        self.assert_fails(self.nodes[0].try_command("applied", "--topic", "routes", "--key", "k"), "not published")
        self.assert_fails(self.nodes[0].try_command("forget-apply", "/nobody"), "nothing to forget")


class Health(ResultsTest):
    def assert_shows(self, state, code, phrase):
        node = self.nodes[3]
        self.wait_for_apply(3, node.folder / "routes-cursor", state)
        done = wait_until(lambda: (done := node.try_command("check")).returncode == code and done, "check agrees")
        self.assertIn(phrase, done.stdout.decode())
        metrics = node.command("metrics").decode()
        self.assertIn(f'toruscast_appliers{{topic="routes",state="{state}"}} 1\n', metrics)
        self.assertIn(f"toruscast_appliers_unwell {int(code != 0)}\n", metrics)
        self.assertRegex(node.command("status").decode(), f"\nroutes .* {state} .*routes-cursor\n")

    def test_a_failing_stuck_or_dead_apply_shows_and_one_that_was_stopped_does_not(self):
        process = self.start_apply(3, "--stuck-after", "2", topic="routes")
        self.assert_shows("well", 0, "OK")
        self.nodes[0].publish(FAIL_ON_3_AND_4, topic="routes")
        self.assert_shows("failing", 1, "failed on 0:1 with exit code 7: no such device")
        gate = self.dir / "gate"
        self.nodes[0].publish(f"until [ -e {gate} ]; do sleep 0.05; done".encode(), topic="routes")
        self.assert_shows("stuck", 2, "has been running 0:2")
        gate.touch()
        self.assert_shows("well", 0, "OK")
        process.send_signal(signal.SIGSTOP)
        self.assert_shows("stuck", 2, "has said nothing")
        process.kill()
        self.assert_shows("dead", 2, "has been gone")
        self.nodes[3].stop(signal.SIGTERM)
        self.nodes[3].start()
        self.assert_shows("dead", 2, "has been gone")

        process = self.start_apply(3, topic="routes")
        self.assert_shows("well", 0, "OK")
        process.terminate()
        process.wait()
        self.assertEqual(self.nodes[3].status()["appliers"], [])

    def test_a_controller_sees_them_on_other_nodes(self):
        def wait_for_verdict(verdict):
            wait_until(lambda: self.nodes[0].try_command("check", "--torus").stdout == verdict, verdict)

        processes = self.start_applies([3, 4, 5, 6], topic="routes")
        processes[5].kill()
        self.nodes[0].publish(FAIL_ON_3_AND_4, topic="routes")
        wait_for_verdict(b"TORUSCAST WARNING: apply stuck or dead: [5]; apply failing: [3-4]\n")
        self.nodes[0].publish(b"true", topic="routes")
        self.start_apply(5, topic="routes")
        wait_for_verdict(b"TORUSCAST OK: all 9 nodes are well\n")


class Faults(ResultsTest):
    SHAPE = "4x4x3"

    def turn_liars(self, liars):
        gang = [self.nodes[liar] for liar in liars]
        stop(gang)
        for liar in gang:
            start_rogue(liar, {"kind": "lie"})
        for node in self.nodes:
            wait_status(node, lambda status: links_up(status) == 6, "the liars are linked")

    def assert_truth_from(self, healthy):
        wanted = {SUCCEEDED: [node for node in healthy if node not in (3, 4)], FAILED: [3, 4]}
        for _ in range(5):
            done = self.order(FAIL_ON_3_AND_4, "--to", ",".join(map(str, healthy)), "--json")
            self.assertEqual(self.report_of(done), wanted)

    def test_two_liars_hide_no_failure_and_invent_nothing(self):
        self.turn_liars([1, 16])
        healthy = [node for node in range(48) if node not in (1, 16, 47)]
        self.start_applies(healthy)
        self.assert_truth_from(healthy)
        self.nodes[0].publish(b"", "--to", "1,46-47")
        self.wait_for_results(6, {SUCCEEDED: [46], ("no-apply", None, ""): [47], SILENT: [1]})

    def test_nodes_beyond_a_dead_plane_are_heard_also_past_two_liars(self):
        plane = [node for node in range(48) if node % 4 == 1]
        liars = [16, 42]
        healthy = [node for node in range(48) if node not in plane + liars]
        self.start_applies(healthy)
        done = self.order(FAIL_ON_3_AND_4, "--to", ",".join(map(str, healthy + plane)), timeout=1)
        wanted = {SUCCEEDED: [node for node in healthy if node not in (3, 4)], FAILED: [3, 4]}
        self.wait_for_results(1, wanted | {("no-apply", None, ""): plane})
        self.assertEqual(done.returncode, 1)

        self.turn_liars(liars)
        stop([self.nodes[node] for node in plane[::2]])
        paused = [self.nodes[node] for node in plane[1::2]]
        send_signal(paused, signal.SIGSTOP)
        self.addCleanup(send_signal, paused, signal.SIGCONT)
        self.assertEqual(self.applied(1, "--nodes", ",".join(map(str, healthy)), "--timeout", 100), wanted)
        self.wait_for_results(1, wanted | {SILENT: plane})


if __name__ == "__main__":
    unittest.main()
