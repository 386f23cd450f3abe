"""Each job runs once, whatever other jobs, the terminal and the daemon do meanwhile."""

import fcntl
import os
import resource
import signal
import socket
import subprocess
import termios
import time
import unittest

from cursors import saved_places
from faults import configure
from harness import PATIENCE_S, message_line, wait_until
from test_large_values import blob_files
from test_orders import OrdersTest, job, order, toruscast, until_there_is


class Signals(OrdersTest):
    def start_in_its_own_session(self, *options, **popen):
        return self.spawn("apply", "--socket", self.node.socket, *self.arguments(*options), start_new_session=True,
                          stderr=subprocess.DEVNULL, **popen)

    def test_a_job_that_signals_its_group_reaches_nothing_else(self):
        self.send(job("long", until_there_is(self.go) + b'; echo ended >>"$1"'), job("tidy", b"kill 0"), job("tidy"))
        apply = self.start_in_its_own_session("--count", "3")
        wait_until(lambda: self.handed().count("tidy") == 2 or apply.poll() is not None, "it has gone on")
        self.go.touch()
        self.assertEqual(apply.wait(PATIENCE_S), 1)
        self.assertCountEqual(self.handed(), ["long", "tidy", "tidy", "ended"])

    def test_nor_does_one_that_kills_its_session(self):
        kill_session = (b"read -r _ _ _ _ _ own _ </proc/$$/stat; for stat in /proc/[0-9]*/stat; do "
                        b"read -r pid _ _ _ _ session _ <$stat && [ $session = $own -a $pid != $$ ] && kill -9 $pid; "
                        b"done 2>/dev/null; exit 0")
        self.send(job("tidy", kill_session), job("tidy"))
        self.assertEqual(self.start_in_its_own_session("--count", "2").wait(PATIENCE_S), 0)
        self.assertEqual(self.handed(), ["tidy", "tidy"])

    def test_a_job_that_makes_a_session_of_its_own_is_still_waited_for(self):
        self.send(job("failing", b"exec setsid false"))
        self.assert_fails(self.apply("--count", "1"), "exited with 1")

    def test_an_orphan_that_has_ended_is_gone_while_its_job_goes_on(self):
        orphan = b"pid=$( (sleep 0.2; exit 3) >/dev/null & echo $!)"
        self.send(job("waiting", orphan + b"; while kill -0 $pid 2>/dev/null; do sleep 0.02; done"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)

    def test_ctrl_c_still_reaches_a_job(self):
        def take_terminal():
            signal.signal(signal.SIGINT, signal.SIG_DFL)
            fcntl.ioctl(0, termios.TIOCSCTTY)

        keyboard, terminal = os.openpty()
        self.addCleanup(os.close, keyboard)
        self.addCleanup(os.close, terminal)
        self.send(job("long", until_there_is(self.go)))
        apply = self.start_in_its_own_session(stdin=terminal, preexec_fn=take_terminal)
        self.wait_for("long")
        os.write(keyboard, b"\3")
        self.assertEqual(apply.wait(PATIENCE_S), -signal.SIGINT)
        self.assertIn(b"failed with signal 2", self.nodes[0].try_command("applied", 1).stdout)
        self.send(job("next"))
        self.assertEqual((self.apply("--count", "1").returncode, self.handed()), (0, ["long", "next"]))


class GivingUp(OrdersTest):
    def give_up(self, *options):
        self.node.try_command("apply", "--topic", "launch", "--cursor", self.cursor, "--count", 1, *options,
                              "--", "false")

    def test_it_takes_no_other_in_place_of_one_that_the_log_has_lost(self):
        self.node.stop()
        configure(self.node, log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 20})
        self.node.start()
        self.send(job("bad", b"exit 3"))
        self.assertEqual(self.apply("--stop-on-failure").returncode, 1)

        def has_lost_it() -> bool:
            self.send(*(message_line(os.urandom(60000), to="5") for _ in range(4)))
            return min(line["seq"] for line in self.node.dump()) > 1

        wait_until(has_lost_it, "the log has lost the order")
        self.send(job("good"))
        self.give_up("--accept-gaps")
        self.send(job("last"))
        self.assertEqual(self.apply("--accept-gaps", "--count", "1").returncode, 0)
        self.assertEqual(self.handed(), ["bad", "good"])

    def test_it_takes_the_order_that_failed_and_not_one_that_waited(self):
        self.send(order("slow", until_there_is(self.go)), order("waited"), job("bad", b"exit 3"))
        apply = self.start_apply("--stop-on-failure")
        wait_until(lambda: any(each["failed"] for each in self.node.status()["appliers"]), "the job has failed")
        self.go.touch()
        self.assertEqual(apply.wait(PATIENCE_S), 1)
        self.give_up()
        self.assertEqual(self.apply("--stop-on-failure", "--count", "1").returncode, 0)
        self.assertCountEqual(self.handed(), ["slow", "bad", "waited"])


class AbsentDaemon(OrdersTest):
    def test_a_job_that_ends_is_saved_while_a_request_is_unanswered(self):
        self.send(job("long", until_there_is(self.go)))
        link = self.dir / "link.sock"
        link.symlink_to(self.node.socket)
        self.spawn("apply", "--socket", link, *self.arguments(), stderr=self.enterContext(self.said.open("w")))
        self.wait_for("long")
        # From here on its requests go unanswered, as they do while the daemon is paused.
        silent = self.enterContext(socket.socket(socket.AF_UNIX))
        silent.settimeout(PATIENCE_S)
        silent.bind(str(self.dir / "silent.sock"))
        silent.listen()
        (self.dir / "silent.sock").rename(link)
        self.enterContext(silent.accept()[0])
        self.go.touch()
        wait_until(lambda: saved_places(self.cursor) == [{"source": 0, "seq": 1}], "it is saved")
        self.assertNotIn("no answer", self.said.read_text(), "it saved only when the request had timed out")

    def test_a_waiting_job_outlasts_the_log_and_a_restart_of_the_daemon(self):
        self.node.stop()
        configure(self.node, log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 20})
        self.node.start()
        self.send(job("first", until_there_is(self.go)), job("second"))
        apply = self.start_apply("--jobs", "1")
        self.wait_for("first")
        for number in range(40):
            self.send(message_line(os.urandom(60000), to="5"), order(f"mark {number}"))
            self.wait_for(f"mark {number}")
        wait_until(lambda: min(line["seq"] for line in self.node.dump()) > 2, "the log has lost the job")
        self.node.stop()
        self.node.start()
        self.send(job("third"))
        self.go.touch()
        wait_until(lambda: "third" in self.handed() or apply.poll() is not None, "it has gone on")
        self.assertEqual([key for key in self.handed() if "mark" not in key], ["first", "second", "third"])


class Backlog(OrdersTest):
    def bytes_read_by_the_daemon(self):
        with open(f"/proc/{self.node.pid()}/io") as counts:
            return int(counts.readline().split()[1])

    def test_a_large_order_that_is_damaged_while_it_waits_runs_whole(self):
        data = f"echo whole >>{self.notes} #".encode() + b"x" * 100_000
        self.send(job("key", until_there_is(self.go)))
        self.start_apply()
        self.nodes[0].publish(data, "--to", "8", key="key")
        self.send(job("mark"))
        self.wait_for("mark")
        with blob_files(self.node)[0].open("r+b") as file:
            file.write(b"echo wrong")
        time.sleep(0.1)  # the node's own check lasts for so long
        self.go.touch()
        wait_until(lambda: len(self.handed()) == 4, "it has run")
        self.assertEqual(self.handed()[-1], "whole")

    def test_waiting_large_orders_leave_a_descriptor_for_each_job(self):
        self.send(job("key", until_there_is(self.go)))
        with toruscast.Publisher(self.nodes[0].socket, wait="early") as publisher:
            for _ in range(130):
                _, seq = publisher.publish_large("launch", "key", bytes(70_000), to="8")
        self.node.command("subscribe", "--after", "0:1", "--count", seq - 1, "--jsonl")
        left = 1024 - 899  # as if the other jobs were running
        apply = self.spawn("apply", "--socket", self.node.socket, *self.arguments("--topic", "routes", "--jobs", "900"),
                           preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (left, left)))
        wait_until(lambda: len(os.listdir(f"/proc/{apply.pid}/fd")) > 60, "its queue fills")
        for key in "abcde":
            self.nodes[0].publish(b":", topic="routes", key=key)
            self.wait_for(key)

    def test_the_first_large_order_does_not_wait_until_all_have_been_hashed(self):
        data = os.urandom(4 << 20)
        for _ in range(20):
            seq = self.nodes[0].publish(data, "--to", "8")["seq"]
        self.node.command("subscribe", "--after", f"0:{seq - 1}", "--count", 1, "--jsonl")
        self.node.wait_ready()
        before = self.bytes_read_by_the_daemon()
        self.node.command("apply", "--topic", "launch", "--cursor", self.cursor, "--count", 1, "--", "true")
        self.assertLess(self.bytes_read_by_the_daemon() - before, 10 * len(data))


if __name__ == "__main__":
    unittest.main()
