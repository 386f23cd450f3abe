"""`publish --after` and results, across later orders, restarts, reboots and seeding."""

import os
import shutil
import signal
import time
import unittest
import uuid

from faults import copy_folder, start, stop, wipe
from harness import BIN, PATIENCE_S, message_line, wait_until
from test_orders import job, toruscast, until_there_is
from test_waiting_orders import WaitingTest
from verdicts import verdict_on


class RestartsTest(WaitingTest):
    def outcome(self, seq):
        [group] = toruscast.applied(seq, self.nodes[0].socket, until="answered", timeout=PATIENCE_S, nodes="8").groups
        return group.outcome

    def status_of(self, seq):
        return verdict_on((0, seq), self.node).status

    def start_other(self, name, topic, program):
        return self.spawn("apply", "--socket", self.node.socket, "--topic", topic, "--cursor", self.dir / name,
                          "--", program)

    def wait_for_appliers(self, count):
        wait_until(lambda: [each["state"] for each in self.node.status()["appliers"]] == ["well"] * count,
                   "the programs have connected")

    def flood_until_forgotten(self, seq):
        # A failure with a long error takes three times the room of a success.
        self.send(*(job("", b"printf %200s >&2; exit 1") for _ in range(1800)))
        wait_until(lambda: self.outcome(seq) == "forgotten", "results have been dropped")

    def end(self, *applies):
        for apply in applies:
            apply.terminate()
            apply.wait(PATIENCE_S)


class PendingOrders(RestartsTest):
    def test_an_order_that_waits_is_not_forgotten_for_later_ones(self):
        self.start_installer()
        self.start_apply()
        self.nodes[0].publish(b'echo installed >>"$1"', "--to", 8, "--after", self.table(until_there_is(self.go)))
        self.launch("job", "0:2")
        self.flood_until_forgotten(3)
        wait_until(lambda: self.outcome(2) == "not-begun", "`apply` has said what it holds")
        self.assert_released("job")

    def test_a_trimmed_job_is_awaited_while_its_apply_has_not_spoken(self):
        self.begin_with_a_short_log()
        apply = self.start_apply()
        self.send(job("stage", until_there_is(self.go) + b'; echo installed >>"$1"'))
        self.wait_for("stage")
        self.trim(1)
        self.launch("job", "0:1")
        apply.send_signal(signal.SIGSTOP)
        stop([self.node], signal.SIGTERM)
        start([self.node])
        wait_until(lambda: self.node.status()["appliers"][0]["state"] == "dead", "its time to reconnect is over")
        self.assertEqual(self.status_of(1), "waiting")
        apply.send_signal(signal.SIGCONT)
        self.assert_released("job")

    def test_a_program_that_cannot_start_uses_up_no_job(self):
        self.send(job("stage", until_there_is(self.go) + b'; echo installed >>"$1"'))
        self.launch("job", "0:1")
        self.assertEqual(self.start_other("cursor", "launch", self.dir / "missing").wait(PATIENCE_S), 1)
        self.assertEqual(self.status_of(1), "waiting")
        self.start_apply()
        self.assert_released("job")

    def test_a_failure_that_stops_its_apply_fails_the_job(self):
        self.send(job("stage", b"exit 3"))
        self.assertEqual(self.start_apply("--stop-on-failure").wait(PATIENCE_S), 1)
        self.assertEqual(self.status_of(1), "failed")

    def test_a_failure_stands_when_its_apply_is_stopped(self):
        self.start_apply()
        failing = self.start_other("other", "launch", "false")
        self.wait_for_appliers(2)
        self.send(job("stage"))
        wait_until(lambda: self.outcome(1) == "failed", "one of the two has failed")
        self.end(failing)
        self.assert_unmet(self.launch("job", "0:1"), "job", "exit code 1")


class TrimmedJobs(RestartsTest):
    def trim_all_sent(self):
        last = self.nodes[0].publish(b":", key="last")["seq"]
        self.wait_for("last")
        self.trim(last)

    def wait_until_read(self):
        key = f"mark {len(self.handed())}"
        self.send(job(key))
        self.wait_for(key)

    def wait_until_copied(self, name, size):
        value = self.dir / "cursor.waiting" / f"{name}.value"
        wait_until(lambda: value.exists() and value.stat().st_size == size, "the large job is saved")

    def test_more_of_them_wait_than_apply_has_memory_for(self):
        self.begin_with_a_short_log()
        self.start_installer()
        self.start_apply()
        table, keys = self.slow_table(), [f"job {number}" for number in range(160)]
        for first in range(0, len(keys), 40):
            self.send(*(message_line(b": " + os.urandom(30_000).hex().encode(), key=key, to="8", after=[table])
                        for key in keys[first:first + 40]))
            self.wait_until_read()
        self.trim_all_sent()
        self.go.touch()
        wait_until(lambda: set(keys) <= set(self.handed()) or b"lacks" in self.said.read_bytes(), "they have run")
        self.assertEqual(sorted(key for key in self.handed() if key.startswith("job")), sorted(keys))
        wait_until(lambda: not any((self.dir / "cursor.waiting").iterdir()), "their files have gone")

    def hold_two_jobs_past_a_restart(self, end):
        self.begin_with_a_short_log()
        self.start_installer()
        apply = self.start_apply()
        table = self.slow_table()
        self.send(message_line(b'echo small >>"$1"', to="8", after=[table]))
        self.nodes[0].publish(b'echo large >>"$1" #' + b"x" * 100_000, "--to", 8, "--after", table)
        self.trim_all_sent()
        self.wait_until_read()
        end(apply)
        apply = self.start_apply()
        self.go.touch()
        wait_until(lambda: {"small", "large"} <= set(self.handed()) or apply.poll() is not None, "it has gone on")
        return apply

    def test_they_outlast_a_stop_of_apply(self):
        self.hold_two_jobs_past_a_restart(self.end)
        self.assertLessEqual({"small", "large"}, set(self.handed()[self.handed().index("installed"):]))

    def test_they_outlast_a_crash_of_apply(self):
        def kill(apply):
            self.wait_until_copied("0-3", 100_019)
            self.wait_until_read()  # An order starts only after the cursor has been saved.
            apply.kill()
            apply.wait()

        self.assertIsNone(self.hold_two_jobs_past_a_restart(kill).poll())

    def test_a_saved_one_runs_although_the_log_has_turned_over_during_the_stop(self):
        self.begin_with_a_short_log()
        self.start_installer()
        apply = self.start_apply()
        self.send(message_line(b":", key="job", to="8", after=[self.slow_table()]))
        self.wait_until_read()
        self.end(apply)
        self.send(*(message_line(b"", to="7") for _ in range(40)))
        self.trim(40)
        self.start_apply("--accept-gaps")
        self.assert_released("job")

    def test_a_large_one_outlasts_a_crash_from_before_the_log_has_dropped_it(self):
        self.begin_with_a_short_log()
        self.start_installer()
        apply = self.start_apply()
        self.nodes[0].publish(b": " + b"x" * 100_000, "--to", 8, "--after", self.slow_table(), key="job")
        self.wait_until_copied("0-2", 100_002)
        self.wait_until_read()
        apply.kill()
        apply.wait()
        self.send(*(message_line(b"", to="7") for _ in range(40)))
        self.trim(40)
        self.start_apply("--accept-gaps")
        self.assert_released("job")

    def crash_beside_a_long_job(self, *options, is_copy):
        self.begin_with_a_short_log()
        apply = self.start_apply(*options)
        line = message_line(until_there_is(self.go), key="long", to="8", id="long")
        if is_copy:
            self.nodes[4].publish_lines([line])
            self.wait_for("long")
        self.send(line)
        wait_until((self.dir / "cursor.waiting" / "0-1").exists, "the job is saved")
        self.trim_all_sent()
        self.wait_until_read()
        apply.kill()
        apply.wait()
        apply = self.start_apply(*options)
        self.go.touch()
        self.send(job("next"))
        wait_until(lambda: "next" in self.handed() or apply.poll() is not None, "it has gone on")
        self.assertIsNone(apply.poll())

    def test_a_copy_that_had_joined_a_long_job_is_no_gap_after_a_crash(self):
        self.crash_beside_a_long_job(is_copy=True)
        self.assertEqual(self.handed().count("long"), 1)

    def test_a_long_job_is_repeated_if_it_is_to_be(self):
        self.crash_beside_a_long_job("--repeat-interrupted", is_copy=False)
        wait_until(lambda: self.handed().count("long") == 2, "it has run again")

    def test_a_damaged_copy_is_a_gap(self):
        def end_and_damage(apply):
            self.end(apply)
            with open(self.dir / "cursor.waiting" / "0-3.value", "r+b") as value:
                value.write(b"echo wrong")

        self.assertEqual(self.hold_two_jobs_past_a_restart(end_and_damage).wait(PATIENCE_S), 1)
        self.assertIn(b"--accept-gaps", self.said.read_bytes())
        self.assertNotIn("wrong", self.handed())

    def test_a_success_counts_although_its_result_and_its_order_went_before_the_job_came(self):
        self.begin_with_a_short_log()
        self.start_apply()
        self.send(job("stage"), job("broken", b"exit 3"))
        wait_until(lambda: (self.outcome(1), self.outcome(2)) == ("succeeded", "failed"), "both have ended")
        self.send(*(job("", b"printf %200s >&2; exit 1") for _ in range(1800)))
        wait_until(lambda: len(self.handed()) == 1802, "all have run")
        self.trim_all_sent()
        stop([self.node], signal.SIGTERM)
        start([self.node])
        self.launch("job", "0:1")
        self.wait_for("job")
        wait_until(lambda: self.status_of(2) != "waiting", "`apply` has said that it is past the other")
        self.assertEqual(self.status_of(2), "failed")

    def test_a_success_that_the_node_forgets_during_the_wait_still_counts_after_a_restart(self):
        self.start_installer()
        apply = self.start_apply()
        self.send(job("stage"))
        self.wait_for("stage")
        self.launch("job", "0:1", self.slow_table())
        self.assert_held("job")
        self.flood_until_forgotten(1)
        self.end(apply)
        self.start_apply()
        self.assert_released("job")


class Reboots(RestartsTest):
    def boot(self):
        boot_id = self.dir / "boot_id"
        boot_id.write_text(f"{uuid.uuid4()}\n")
        self.node.start(["unshare", "--map-root-user", "--mount", "sh", "-ec",
                         'mount -n --bind "$0" /proc/sys/kernel/random/boot_id; exec "$@"', boot_id,
                         BIN / "toruscastd"])

    def test_after_a_clean_reboot_the_installer_is_missed_and_awaited(self):
        applies = self.start_installer(), self.start_other("watcher", "routes", "true"), self.start_apply()
        self.wait_for_appliers(3)
        self.go.touch()
        table = self.slow_table()
        wait_until(lambda: self.status_of(1) == "applied", "the table is installed")
        self.end(*applies)
        stop([self.node], signal.SIGTERM)
        self.go.unlink()
        self.notes.write_text("")
        self.boot()
        self.start_other("watcher", "routes", "true")
        self.start_apply()
        self.launch("job", table)
        wait_until(lambda: b"has been gone" in self.node.try_command("check").stdout, "`check` misses the installer")
        self.assert_held("job")
        self.start_installer()
        self.assert_released("job")

    def test_an_apply_that_was_retired_is_not_missed_when_only_the_daemon_restarts(self):
        apply = self.start_apply()
        self.wait_for_appliers(1)
        self.end(apply)
        for _ in range(2):
            stop([self.node], signal.SIGTERM)
            start([self.node])
            self.assertEqual(self.node.status()["appliers"], [], "it is expected back")

    def test_an_apply_that_has_done_its_count_is_not_missed(self):
        self.send(job("once"))
        self.assertEqual(self.apply("--count", 1).returncode, 0)
        stop([self.node], signal.SIGTERM)
        self.boot()
        self.assertEqual(self.node.status()["appliers"], [])


class Seeding(RestartsTest):
    def test_an_emptied_node_gives_no_verdict_before_its_programs_are_back(self):
        """The one that takes the table comes back last."""
        table = self.table(until_there_is(self.go))
        installer = self.start_installer()
        self.spawn("apply", "--socket", self.node.socket, "--topic", "routes", "--key", "other",
                   "--cursor", self.dir / "other", "--", "true")
        self.wait_for_appliers(2)
        installer.send_signal(signal.SIGSTOP)
        self.addCleanup(installer.send_signal, signal.SIGCONT)
        stop([self.node], signal.SIGTERM)
        wipe(self.node)
        began = time.monotonic()
        start([self.node])
        source, seq = map(int, table.split(":"))
        self.node.wait_delivered(source, seq)
        self.wait_for_appliers(1)
        while True:
            status = toruscast.prerequisites([(source, seq)], self.node.socket)[0].status
            if time.monotonic() > began + 5:
                break
            self.assertEqual(status, "waiting")
            time.sleep(0.05)

    def seed(self, *kept):
        giver, aside = self.nodes[7], self.dir / "aside"
        stop([self.node, giver], signal.SIGTERM)
        self.node.data.rename(aside)
        copy_folder(giver.data, self.node.data)
        for name in kept:
            shutil.copy(aside / name, self.node.data)
        start([self.node, giver])
        self.node.wait_ready()

    def run_one_job(self):
        self.send(job("first"))
        self.nodes[7].wait_delivered(0, 1)
        wait_until(lambda: self.outcome(1) == "succeeded", "the job has run")

    def test_a_node_that_keeps_its_results_knows_its_runs_and_its_dead_apply(self):
        apply = self.start_apply()
        other = self.start_other("other", "launch", "true")
        self.wait_for_appliers(2)
        self.run_one_job()
        other.kill()
        self.end(apply)  # It waits until the results are saved.
        self.seed("results")
        self.start_apply()
        self.assertEqual(self.outcome(1), "succeeded")
        self.send(job("second"))
        self.wait_for("second")
        self.assertEqual(self.outcome(2), "no-apply")

    def test_one_that_has_lost_them_does_not_deny_a_run(self):
        apply = self.start_apply()
        self.run_one_job()
        self.end(apply)
        self.seed()
        self.start_apply()
        wait_until(lambda: self.outcome(1) == "forgotten", "`apply` has said that it is past the job")


if __name__ == "__main__":
    unittest.main()
