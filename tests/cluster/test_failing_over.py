"""An order that comes again through another controller runs once."""

import os
import signal
import subprocess
import sys
import unittest
from pathlib import Path

from faults import start, stop, wipe
from harness import BIN, PATIENCE_S, ClusterTest, FolderTest, wait_until
from scripted_client import IN_CPP, IN_PYTHON, ScriptedClient
from test_orders import OrdersTest, toruscast, until_there_is

ROOT = Path(__file__).parents[2]


class Copies(OrdersTest):
    def launch(self, through, key, script=b":", id=None):
        return through, self.nodes[through].publish(script, "--to", 8, "--id", id or f"id {key}", key=key)["seq"]

    def result(self, name, until="finished"):
        [group] = toruscast.applied(name[1], self.nodes[name[0]].socket, until=until, timeout=PATIENCE_S).groups
        return group.outcome, group.exit_code, group.error

    def test_a_copy_has_the_result_of_the_first_also_after_restarts(self):
        apply = self.start_apply()
        orders = {"good": b":", "bad": b"echo no room >&2; exit 3", "large": b":" + b" " * 100_000}
        results = [self.result(self.launch(0, *each)) for each in orders.items()]
        self.assertEqual(results, [("succeeded", 0, ""), ("failed", 3, "no room\n"), ("succeeded", 0, "")])
        self.assertTrue(self.result(self.launch(0, "cut", b"kill -KILL %d; sleep 1000" % apply.pid), "answered"))
        apply.wait(PATIENCE_S)
        stop([self.node, self.nodes[0]])
        start([self.node])
        self.start_apply()
        self.assertEqual([self.result(self.launch(4, *each)) for each in orders.items()], results)
        self.assertEqual(self.result(self.launch(4, "cut", b"kill -KILL %d; sleep 1000" % apply.pid))[1], -32768)
        self.assertEqual(self.handed(), [*orders, "cut"])
        self.assertIn(b'apply_succeeded_total{topic="launch"} 0', self.node.command("metrics"))

    def test_other_content_or_another_id_is_another_order(self):
        self.start_apply()
        for name in (self.launch(0, "a"), self.launch(4, "a", b"true"), self.launch(4, "a", id="other")):
            self.result(name)
        self.assertEqual(self.handed(), ["a"] * 3)

    def test_a_copy_joins_a_job_that_is_running_and_later_orders_wait_for_that(self):
        self.start_apply()
        script = until_there_is(self.go) + b'; echo ended >>"$1"; exit 5'
        for key in ("job", ""):
            self.launch(0, key, script)
            self.wait_for(key)
        copies = [self.launch(4, key, script) for key in ("job", "")]
        later = self.launch(4, "job", id="later")
        stop([self.node])
        start([self.node])
        for copy in copies:
            wait_until(lambda: self.result(copy, "answered")[0] == "running", "the copy shows as running")
        self.assertEqual(self.handed(), ["job", ""])
        self.go.touch()
        self.assertEqual([self.result(name)[1] for name in (*copies, later)], [5, 5, 0])
        self.assertCountEqual(self.handed(), ["job", "", "ended", "ended", "job"])


class NewCursor(OrdersTest):
    SHAPE = "3x3x3"
    CONTROLLERS = (0, 26)

    def test_a_stream_that_has_stalled_holds_up_no_order_of_another_controller(self):
        self.node = self.nodes[0]
        self.node.publish(b":", "--wait", "all")
        stop([self.node, self.nodes[1], self.nodes[2]])
        wipe(self.node)
        start([self.node])
        self.start_apply()

        def has_begun():
            self.nodes[26].publish(b":", key="plain")
            return "plain" in self.handed()
        wait_until(has_begun, "it runs orders without an id", every_s=0.5)
        self.nodes[26].publish(b":", "--id", "job", key="job")
        self.wait_for("job")


class Publishers(OrdersTest):
    def fail_over(self, number):
        self.start_apply()
        client = ScriptedClient(self, "ReconnectingPublisher", self.dir / "none", self.nodes[0].socket,
                                self.nodes[4].socket)
        self.assertEqual(client.call("publish launch first -"), "1")
        # The controller admits the next one, and cannot answer it.
        neighbours = [self.nodes[link["neighbour"]] for link in self.nodes[0].status()["links"]]
        for node in neighbours:
            node.send_signal(signal.SIGSTOP)
        self.assertEqual(client.call("send launch second -"), "sent")
        self.nodes[0].status()
        self.nodes[0].send_signal(number)
        for node in neighbours:
            node.send_signal(signal.SIGCONT)
        self.assertEqual(client.call("answer"), "1")
        self.nodes[0].send_signal(signal.SIGCONT) if number == signal.SIGSTOP else start([self.nodes[0]])
        self.assertEqual(client.call("publish launch third -"), "2")
        self.nodes[0].wait_ready()
        self.nodes[0].publish(b":", key="last")
        wait_until(lambda: {"third", "last"} <= set(self.handed()), "all have run")
        self.assertCountEqual(self.handed(), ["first", "second", "third", "last"])

    def test_cpp_leaves_a_dead_controller(self):
        self.PROGRAM = IN_CPP
        self.fail_over(signal.SIGKILL)

    def test_cpp_leaves_one_that_hangs(self):
        self.PROGRAM = IN_CPP
        self.fail_over(signal.SIGSTOP)

    def test_python_leaves_one_that_hangs(self):
        self.PROGRAM = IN_PYTHON
        self.fail_over(signal.SIGSTOP)


class StalledController(ClusterTest):
    SHAPE = "3x3x3"
    CONTROLLERS = (0, 13)

    def leave_it(self):
        client = ScriptedClient(self, "ReconnectingPublisher", self.nodes[0].socket, self.nodes[13].socket)
        # These are neighbours of the first controller only. Its daemon goes on answering.
        stop([self.nodes[1], self.nodes[3], self.nodes[9]])
        self.assertEqual(client.call("publish launch job -"), "1")

    def test_cpp_leaves_it(self):
        self.PROGRAM = IN_CPP
        self.leave_it()

    def test_python_leaves_it(self):
        self.PROGRAM = IN_PYTHON
        self.leave_it()


class ControllerOnAHungDisk(ClusterTest):
    def leave_it(self):
        first, control = self.nodes[0], self.dir / "faulty-disk"
        control.write_bytes(b"q-")
        stop([first])
        self.addCleanup(first.reap)
        first.start(env=os.environ | {"LD_PRELOAD": BIN / "libfaulty_disk.so", "FAULTY_DISK": control})
        first.wait_ready()
        first.publish(b"Its stream is now ahead of the other's.")
        client = ScriptedClient(self, "ReconnectingPublisher", first.socket, self.nodes[4].socket)
        with open(control, "r+b") as mode:
            mode.write(b"h")
        self.assertEqual(client.call("publish launch job -"), "1")

    def test_cpp_leaves_it(self):
        self.PROGRAM = IN_CPP
        self.leave_it()

    def test_python_leaves_it(self):
        self.PROGRAM = IN_PYTHON
        self.leave_it()


class Example(FolderTest):
    def test_it_kills_a_controller_under_load(self):
        environment = os.environ | {"PATH": f"{BIN}:{os.environ['PATH']}", "PYTHONPATH": str(ROOT / "python")}
        done = subprocess.run([sys.executable, "-B", ROOT / "examples/python/failover.py"], env=environment,
                              capture_output=True, text=True, timeout=2 * PATIENCE_S)
        self.assertEqual(done.returncode, 0, done)
        self.assertIn("is a copy of", done.stderr)


if __name__ == "__main__":
    unittest.main()
