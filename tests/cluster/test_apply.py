"""toruscast apply: in order, at least once, and never skipping in silence.

test_routes.py has most of the cases for state topics.
"""

import json
import os
import signal
import subprocess
import time
import unittest

from cursors import saved_places
from faults import begin_again, configure, copy_folder, flip_a_bit_in, start, stop, stream, wipe
from harness import BIN, PATIENCE_S, ClusterTest, is_running, json_lines, message_line, succeed, wait_until
from manifests import (change_manifest, controller_setting, give_manifest, manifest_version, push, refound, sign,
                       without_controller)

# Notes each message in the file $1, and then does what the message says.
HANDLER = 'order=$(cat); echo "$TORUSCAST_SOURCE:$TORUSCAST_SEQ $TORUSCAST_KEY" >>"$1"; eval "$order"'
ALL_TOPICS = ["launch", "routes", "policy"]
WITHOUT_LAUNCH = {"topics": ["routes", "policy"], "state_topics": ["routes", "policy"]}


class ApplyTest(ClusterTest):
    CARRIERS = (1,)

    def setUp(self):
        super().setUp()
        self.node, self.cursor, self.notes = self.nodes[8], self.dir / "cursor", self.dir / "notes"
        self.notes.touch()

    def arguments(self, *options, topic="launch"):
        return ["--topic", topic, "--cursor", self.cursor, *options,
                "--", "sh", "-c", HANDLER, "sh", self.notes]

    def apply(self, *options, **topic):
        return self.node.try_command("apply", *self.arguments(*options, **topic))

    def start_apply(self, *options):
        return self.spawn("apply", "--socket", self.node.socket, *self.arguments(*options))

    def rewrite_cursor_as_the_first_release_had_it(self, ordered=()):
        """`ordered` has the sources and topics that it was following in order."""
        fields = json.loads(self.cursor.read_text())
        fields = {name: fields[name] for name in ("cluster", "topics", "after", "anchors", "no_orders_at")}
        self.cursor.write_text(json.dumps(fields | {
            "sources": self.CONTROLLERS, "barred": [], "ordered_for_new_sources": [],
            "ordered": [{"source": source, "topic": topic} for source, topic in ordered]}))

    def handed(self):
        return self.notes.read_text().splitlines()

    def wait_handed(self, count):
        wait_until(lambda: len(self.handed()) >= count, f"{count} have been handed over")

    def begin_anew(self):
        stop(self.nodes)
        for node in self.nodes:
            wipe(node)
            succeed("toruscast", "first-boot", "--config", node.config)
        start(self.nodes)
        self.nodes[0].wait_ready()

    def publish_and_wait(self, *lines):
        self.node.wait_delivered(0, self.nodes[0].publish_lines(lines)[-1]["seq"])
        self.node.wait_ready()

    def change_controller(self, source, **changes):
        """Returns once the nodes that run have the new version, and that controller's first entry under it."""
        running = [node for node in self.nodes if node.try_command("status").returncode == 0]
        controller = self.nodes[source]
        before = controller in running and stream(controller.status(), source)
        if before and all(sorted(before[key]) == sorted(value) for key, value in changes.items()):
            return
        change_manifest(self, controller_setting(source, **changes), controller=self.nodes[1], nodes=running)
        if before:
            wait_until(lambda: stream(controller.status(), source)["last_entry"] != before["last_entry"], "it is sealed")
            wait_until(lambda: len({stream(node.status(), source)["last_entry"] for node in running}) == 1, "all have it")

    def keep_launch(self, source):
        self.change_controller(source, state_topics=ALL_TOPICS)

    def begin_without_launch_on_source_4(self):
        """This and the next return what undoes them."""
        begin_again(self, *(controller_setting(host, **WITHOUT_LAUNCH) for host in (1, 4)))
        return lambda: self.change_controller(4, topics=ALL_TOPICS)

    def begin_without_source_4(self):
        def add():
            push(self.nodes[1], sign(self, controller_setting(4, topics=ALL_TOPICS, state_topics=["routes", "policy"])))
            version = manifest_version(self.nodes[1])
            wait_until(lambda: all(manifest_version(node) == version for node in self.nodes), "all know it")
            self.nodes[4].wait_ready()

        begin_again(self, without_controller(4))
        return add

    def assert_loses_no_order_of_source_4(self, give_it_launch):
        self.node.wait_delivered(0, self.nodes[0].publish(b":", key="done")["seq"])
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        give_it_launch()
        self.nodes[4].publish_lines([message_line(b":", key="waiting")] * 2)
        self.keep_launch(4)
        self.node.wait_delivered(4, self.nodes[4].publish(b":", key="state")["seq"])
        self.start_apply()
        wait_until(lambda: "4:3 state" in self.handed(), "it has the state")
        self.assertEqual(self.handed(), ["0:1 done", "4:1 waiting", "4:2 waiting", "4:3 state"])

    def give_source_4_a_state_topic_while_apply_is_stopped(self, give_it_launch):
        self.keep_launch(0)
        self.publish_and_wait(message_line(b":", key="kept"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        give_it_launch()
        self.nodes[4].publish_lines([message_line(b":", key="waiting")] * 2)

    def restart_node(self, **settings):
        self.node.stop()
        configure(self.node, **settings)
        self.node.start()

    def assert_the_orders_of_source_4_come_before_the_state(self):
        self.keep_launch(4)
        self.node.wait_delivered(4, self.nodes[4].publish(b":", key="state")["seq"])
        self.start_apply()
        wait_until(lambda: self.handed().count("0:1 kept") == 2 and "4:3 state" in self.handed(), "it has the state")
        self.assertEqual(self.handed()[:3], ["0:1 kept", "4:1 waiting", "4:2 waiting"])
        self.assertEqual(len(self.handed()), 5)

    def handed_with_a_source_once_the_topic_is_state_of(self, *keepers):
        """Two orders of source 4 are waiting by then. It takes state from source 0."""
        self.node.wait_delivered(4, self.nodes[4].publish(b":", key="done")["seq"])
        self.node.wait_ready()
        self.assertEqual(self.apply("--source", "0", "--count", "1").returncode, 0)
        self.nodes[4].publish_lines([message_line(b":", key="waiting")] * 2)
        for source in keepers:
            self.keep_launch(source)
        if 4 in keepers:
            self.nodes[4].publish(b":", key="not chosen")
        self.node.wait_delivered(4, 4 if 4 in keepers else 3)
        self.publish_and_wait(message_line(b":", key="chosen"))
        self.spawn("apply", "--socket", self.node.socket, *self.arguments("--source", "0"))
        wait_until(lambda: "0:1 chosen" in self.handed(), "it has come to source 0")
        self.node.wait_delivered(4, self.nodes[4].publish(b":", key="not chosen")["seq"])
        self.nodes[0].publish(b":", key="last")
        wait_until(lambda: "0:2 last" in self.handed(), "it has come to the last message")
        return [line for line in self.handed() if line != "0:2 last"]

    def drop_launch_on_source_0(self):
        self.change_controller(0, state_topics=["routes", "policy"])

    def assert_gets_only_the_order_between_two_spells_of_state(self):
        self.publish_and_wait(message_line(b":", key="waiting"))
        self.keep_launch(0)
        self.publish_and_wait(message_line(b":", key="state"))
        self.notes.write_text("")
        self.start_apply()
        wait_until(lambda: "0:4 state" in self.handed(), "it has the state")
        self.assertEqual(self.handed(), ["0:3 waiting", "0:4 state"])

    def retire_an_order_beside_the_state_of_source_4(self):
        """The node is stopped meanwhile, and stays so."""
        self.keep_launch(4)
        self.node.wait_delivered(4, self.nodes[4].publish(b":")["seq"])
        self.node.stop()
        self.nodes[0].publish(b":", key="replaced")
        self.keep_launch(0)
        self.nodes[0].publish(b":", key="replaced")
        self.retire_launch_on_source_0()

    def move_a_key(self):
        """From source 0 to source 4."""
        self.nodes[0].publish_lines([message_line(b":", "routes", "moved")] * 2 +
                                    [message_line(b":", "routes", "moved", expires_unix_ms=1)])
        self.node.wait_delivered(4, self.nodes[4].publish(b":", topic="routes", key="moved")["seq"])

    def handed_up_to_a_last_order(self, *options, source=0):
        """What a new cursor gets of `routes`. The order shows that it is through the source's log."""
        order = self.nodes[source].publish(b":", key="last")
        self.node.wait_delivered(source, order["seq"])
        self.spawn("apply", "--socket", self.node.socket, *self.arguments("--topic", "routes", *options))
        line = f"{source}:{order['seq']} last"
        wait_until(lambda: line in self.handed(), "it has come to the order")
        return lambda: sorted(each for each in self.handed() if each != line)

    def retire_launch_on_source_0(self):
        self.change_controller(0, **WITHOUT_LAUNCH)

    def hold_up_a_running_apply(self, source):
        """Its program is busy with this source's message for `k` until the returned file exists."""
        release = self.dir / "release"
        self.node.wait_ready()
        self.start_apply()
        self.nodes[0].publish(b":", key="done")
        self.wait_handed(1)
        self.nodes[source].publish(f"until test -e {release}; do sleep 0.05; done".encode())
        self.wait_handed(2)
        return release

    def assert_a_running_apply_puts_the_last_order_first(self, end_orders):
        release = self.hold_up_a_running_apply(0)
        for _ in range(6):  # more than it reads at once
            self.publish_and_wait(*[message_line(b"", "policy")] * 500)
        self.publish_and_wait(message_line(b":", key="k"))
        self.keep_launch(4)
        end_orders()
        self.node.wait_delivered(4, self.nodes[4].publish(b":")["seq"])
        self.node.wait_ready()
        release.touch()
        self.wait_handed(4)
        self.assertEqual(self.handed(), ["0:1 done", "0:2 k", "0:3003 k", "4:1 k"])

    def pass_a_gap_long_after_a_retirement(self, restart, forgets=False):
        self.restart_node(log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 20})
        self.publish_and_wait(message_line(b":", key="done"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.retire_launch_on_source_0()
        self.change_controller(1, **WITHOUT_LAUNCH)
        apply = self.start_apply()
        wait_until(lambda: {"source": 1, "seq": self.node.delivered(1)} in saved_places(self.cursor), "it is through")
        apply.terminate()
        apply.wait(PATIENCE_S)
        for _ in range(40):
            self.publish_and_wait(message_line(os.urandom(60000), "policy"))
        self.assertGreater(min(line["seq"] for line in self.node.dump() if line["source"] == 0), 2)
        if forgets:  # as by a reimage or a renumbering
            (self.node.data / "version-marks").unlink()
        if restart:
            self.restart_node()
        self.nodes[4].publish(b":", key="next")
        done = self.apply("--count", "1")
        self.assertEqual((done.returncode, self.handed()), (0, ["0:1 done", "4:1 next"]), done)


class Orders(ApplyTest):
    def test_hands_over_its_topic_in_order_and_resumes(self):
        for source in self.CONTROLLERS:
            self.nodes[source].publish_lines(
                message_line(b":", topic=topic, key=f"k{n}")
                for n, topic in enumerate(["launch", "routes"] * 10, 1))
        for count in ("7", "13"):
            self.assertEqual(self.apply("--count", count).returncode, 0)
        for source in self.CONTROLLERS:
            self.assertEqual([line for line in self.handed() if line.startswith(f"{source}:")],
                             [f"{source}:{seq} k{seq}" for seq in range(1, 20, 2)])

    def test_the_program_gets_the_exact_bytes_and_no_key_cut_short(self):
        data = bytes(range(256)) * 256
        self.nodes[0].publish_lines([message_line(data, key="a\0b")])
        script = 'cat; echo "${TORUSCAST_KEY-unset} $TORUSCAST_KEY_BASE64"'
        output = self.node.command("apply", "--topic", "launch", "--cursor", self.cursor,
                                   "--count", "1", "--", "sh", "-c", script)
        self.assertEqual(output, data + b"unset YQBi\n")

    def test_a_key_that_looks_like_an_option_arrives_whole(self):
        self.nodes[0].command("publish", "--topic", "launch", "--key", "--a=", input=b":")
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.assertEqual(self.handed(), ["0:1 --a="])

    def test_the_program_gets_its_arguments_as_they_were_given(self):
        self.nodes[0].publish(b"")
        words = ["[0-7,12]", "[]", "[:space:]", "", "--id=", "--", "++", "a,b"]
        options = ["--topic", "launch", "--cursor", self.cursor, "--count", "1"]
        self.assertIn(b"must follow --", self.node.try_command("apply", *options, "echo", "[]").stderr)
        output = self.node.command("apply", *options, "--", "printf", "%s\\n", *words)
        self.assertEqual(output.decode().splitlines(), words)

    def test_nothing_that_the_program_started_outlives_a_kill_of_it_or_of_apply(self):
        pids = self.dir / "pids"
        # `timeout` and `setsid` each leave the process group.
        worker = f"sh -c 'echo $1 $$ >{pids}.next; mv {pids}.next {pids}; exec sleep {2 * PATIENCE_S}' sh $$"
        self.nodes[0].publish(f"timeout {2 * PATIENCE_S} setsid -w {worker}; true".encode())
        for kill_apply in (True, False):
            pids.unlink(missing_ok=True)
            apply = self.start_apply("--stop-on-failure")
            program, descendant = map(int, wait_until(lambda: pids.exists() and pids.read_text().split(), "it works"))
            os.kill(apply.pid if kill_apply else program, signal.SIGKILL)
            apply.wait(PATIENCE_S)
            self.assertEqual(self.apply("--count", "0").returncode, 0)
            self.assertFalse(is_running(descendant), "it runs beside the next `apply`")

    def test_nothing_that_the_program_started_outlives_its_failure(self):
        pid = self.dir / "pid"
        self.nodes[0].publish(f"setsid sleep {2 * PATIENCE_S} >/dev/null 2>&1 & echo $! >{pid}; exit 124".encode())
        self.assert_fails(self.apply("--count", "1"), "exited with 124")
        self.assertFalse(is_running(int(pid.read_text())))

    def test_a_stopped_process_in_its_group_is_not_woken_or_hung_up_on(self):
        self.nodes[0].publish(b"sleep 0.2")
        script = ('sleep 1000 >/dev/null 2>&1 & kill -STOP $!; trap "kill -9 $!" EXIT; '
                  '"$@" && grep "^State" /proc/$!/status')
        command = [BIN / "toruscast", "apply", "--socket", self.node.socket, *self.arguments("--count", "1")]
        done = subprocess.run(["sh", "-c", script, "sh", *command], start_new_session=True, stdout=subprocess.PIPE)
        self.assertIn(b"stopped", done.stdout)

    def test_from_now_covers_a_controller_that_only_the_log_still_knows(self):
        self.nodes[4].publish(b"exit 1")
        self.node.wait_delivered(4, 1)
        stop(self.nodes)
        refound(self, without_controller(4))
        start([node for node in self.nodes if node != self.nodes[4]])
        self.node.wait_ready()
        self.assertEqual(self.apply("--from-now", "--count", "0").returncode, 0)
        self.nodes[0].publish(b":")
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.assertEqual(self.handed(), ["0:1 k"])

    def test_the_state_of_a_controller_that_only_the_log_still_knows_is_not_taken_for_orders(self):
        begin_again(self, controller_setting(4, state_topics=["launch"]), without_controller(1))
        self.nodes[4].publish_lines([message_line(b":", key="replaced")] * 2)
        self.node.wait_delivered(4, 2)
        self.publish_and_wait(message_line(b":"))
        stop(self.nodes)
        refound(self, without_controller(4))
        start(self.nodes)
        self.start_apply()
        through = [{"source": 0, "seq": 1}, {"source": 4, "seq": 2}]
        wait_until(lambda: self.cursor.exists() and saved_places(self.cursor) == through,
                   "it is through the log")
        self.assertEqual(self.handed(), ["0:1 k"])

    def test_a_flipped_bit_in_the_cursor_skips_no_order(self):
        self.publish_and_wait(*[message_line(b":")] * 4)
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.cursor.write_text(self.cursor.read_text().replace('"seq":1', '"seq":3'))
        self.assert_fails(self.apply("--count", "1"), "does not match its checksum")

    def test_keys_that_a_dead_controller_cannot_drop_are_neither_state_nor_orders(self):
        self.publish_and_wait(message_line(b":", "policy"))
        self.keep_launch(0)
        self.publish_and_wait(*[message_line(b":", key="retired")] * 2)
        stop([self.nodes[0]])
        self.retire_launch_on_source_0()
        self.start_apply()
        self.nodes[4].publish(b":", key="order")
        self.wait_handed(1)
        wait_until(lambda: {"source": 0, "seq": 3} in saved_places(self.cursor), "it is through")
        self.assertEqual(self.handed(), ["4:1 order"])

    def test_if_it_is_told_to_a_failure_stops_it_and_the_message_comes_again(self):
        mended = self.dir / "mended"
        self.nodes[0].publish_lines(map(message_line, [b":", f"test -e {mended}".encode(), b":"]))
        self.assert_fails(self.apply("--stop-on-failure"), "exited with 1 on 0:2")
        mended.touch()
        self.assertEqual(self.apply("--count", "2").returncode, 0)
        self.assertEqual(self.handed(), ["0:1 k", "0:2 k", "0:2 k", "0:3 k"])

    def test_a_crash_repeats_the_message_if_that_is_asked_for_and_a_clean_stop_does_not(self):
        go, pid = self.dir / "go", self.dir / "handler"
        slow = f"echo $$ >{pid}; until test -e {go}; do sleep 0.05; done".encode()
        self.nodes[0].publish_lines(map(message_line, [b":", slow, b":"]))
        crashing = self.start_apply("--repeat-interrupted")
        handler = int(wait_until(lambda: pid.exists() and pid.read_text(), "it is at work"))
        self.assert_fails(self.apply(), "give each its own cursor")
        crashing.kill()
        crashing.wait()
        wait_until(lambda: not is_running(handler), "the handler has died with it")

        stopping = self.start_apply()
        self.wait_handed(3)
        stopping.terminate()
        go.touch()
        self.assertEqual(stopping.wait(PATIENCE_S), -signal.SIGTERM)
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.assertEqual(self.handed(), ["0:1 k", "0:2 k", "0:2 k", "0:3 k"])

    def test_it_outlives_its_node_and_passes_over_what_expired_meanwhile(self):
        self.start_apply()
        self.nodes[0].publish(b":")
        self.wait_handed(1)
        self.node.stop()
        self.nodes[0].publish(b":", "--expires-in", "100ms", key="stale")
        self.nodes[0].publish_lines([message_line(b":", key="stale", expires_unix_ms=1)])
        self.nodes[0].publish(b":", "--expires-in", "1h", key="fresh")
        time.sleep(0.1)
        self.node.start()
        self.wait_handed(2)
        self.assertEqual(self.handed(), ["0:1 k", "0:4 fresh"])
        last = json_lines(self.node.command("subscribe", "--after", "0:3", "--count", "1", "--jsonl"))
        self.assertAlmostEqual(last[0]["expires_unix_ms"] / 1000, time.time() + 3600, delta=PATIENCE_S)

    def test_a_message_that_expires_while_it_waits_its_turn_is_passed_over(self):
        go, expires = self.dir / "go", time.time() + 2
        self.nodes[0].publish_lines([message_line(f"until test -e {go}; do sleep 0.05; done".encode()),
                                     message_line(b":", key="stale", expires_unix_ms=int(expires * 1000)),
                                     message_line(b":", key="fresh")])
        self.node.wait_delivered(0, 3)
        self.start_apply()
        self.wait_handed(1)
        self.node.send_signal(signal.SIGSTOP)
        time.sleep(max(0, expires - time.time()) + 0.1)
        go.touch()
        self.node.send_signal(signal.SIGCONT)
        self.wait_handed(2)
        self.assertEqual(self.handed(), ["0:1 k", "0:3 fresh"])

    def test_it_refuses_a_stream_that_has_begun_anew(self):
        self.nodes[0].publish_lines([message_line(b": old")] * 3)
        self.assertEqual(self.apply("--count", "3").returncode, 0)
        self.begin_anew()
        for length in (2, 4):  # shorter than the cursor, and then longer
            self.nodes[0].publish_lines([message_line(b": new")] * 2)
            self.node.wait_delivered(0, length)
            self.assert_fails(self.apply("--count", "1"), "is not the one that")
        self.assertEqual(len(self.handed()), 3)

    def test_it_refuses_a_new_stream_although_it_had_handed_over_nothing(self):
        self.publish_and_wait(*[message_line(b": old")] * 3)
        self.assertEqual(self.apply("--from-now", "--count", "0").returncode, 0)
        self.begin_anew()
        for _ in range(4):
            self.publish_and_wait(message_line(b": new"))
        self.assert_fails(self.apply("--count", "1"), "is not the one that")

    def test_it_refuses_a_new_stream_that_repeats_the_last_order(self):
        self.publish_and_wait(message_line(b": old"), message_line(b": same"))
        self.assertEqual(self.apply("--count", "2").returncode, 0)
        self.begin_anew()
        self.publish_and_wait(message_line(b": new"), message_line(b": same"), message_line(b": later"))
        self.assert_fails(self.apply("--count", "1"), "is not the one that")

    def test_it_refuses_a_new_stream_that_repeats_every_order(self):
        self.publish_and_wait(message_line(b": same"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.begin_anew()
        for _ in range(2):
            self.publish_and_wait(message_line(b": same"))
        self.assert_fails(self.apply("--count", "1"), "is not the one that")

    def test_it_refuses_a_stream_that_began_anew_while_its_program_ran(self):
        go = self.dir / "go"
        self.publish_and_wait(message_line(f"until test -e {go}; do sleep 0.05; done".encode()), message_line(b":"))
        apply = self.spawn("apply", "--socket", self.node.socket, *self.arguments("--count", "2"))
        self.wait_handed(1)
        self.begin_anew()
        self.publish_and_wait(*[message_line(b":", key="new")] * 3)
        go.touch()
        self.assertEqual((apply.wait(PATIENCE_S), self.handed()), (1, ["0:1 k"]))

    def test_a_cursor_that_names_no_stream_is_refused(self):
        self.publish_and_wait(*[message_line(b":")] * 3)
        self.cursor.write_text(json.dumps({"cluster": self.node.status()["cluster"], "topics": ["launch"],
                                           "after": [{"source": 0, "seq": 2}]}))
        self.assert_fails(self.apply("--count", "1"), "is not a cursor")
        self.assertEqual(self.handed(), [])

    def test_a_cursor_whose_entry_has_been_trimmed_needs_the_operators_word(self):
        self.node.stop()
        configure(self.node, log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 20})
        self.node.start()
        self.publish_and_wait(message_line(b":"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)

        def oldest():
            return json.loads(self.node.command("subscribe", "--from-start", "--count", "1", "--jsonl"))["seq"]

        while oldest() < 10:
            self.publish_and_wait(message_line(os.urandom(60000), "policy"))
        # With the default retention, the oldest message stays what it is.
        self.publish_and_wait(message_line(b":", key="due"))
        self.node.stop(signal.SIGTERM)
        configure(self.node, log={})
        self.node.start()
        self.node.wait_ready()
        fields = json.loads(self.cursor.read_text())
        del fields["checksum"]
        self.cursor.write_text(json.dumps(fields | {"after": [{"source": 0, "seq": oldest() - 1}]}))
        self.assert_fails(self.apply("--count", "1"), "--accept-gaps --count 0")
        self.assertEqual(self.apply("--accept-gaps", "--count", "0").returncode, 0)
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.assertEqual([line.split()[1] for line in self.handed()], ["k", "due"])

    def test_a_state_topic_converges_on_a_stream_that_has_begun_anew(self):
        self.publish_and_wait(*[message_line(b":", "routes")] * 3)
        apply = self.spawn("apply", "--socket", self.node.socket, *self.arguments(topic="routes"))
        self.wait_handed(1)
        apply.send_signal(signal.SIGSTOP)
        self.begin_anew()
        for key in ("k", "a", "b", "c"):
            self.publish_and_wait(message_line(b":", "routes", key))
        apply.send_signal(signal.SIGCONT)
        wait_until(lambda: "0:4 c" in self.handed(), "it has come to the last key")
        self.assertEqual(self.handed(), ["0:3 k", "0:1 k", "0:2 a", "0:3 b", "0:4 c"])

    def test_the_repair_of_a_message_that_it_has_handed_over_holds_up_no_later_one(self):
        rotten = os.urandom(100).hex().encode()  # too short to be compressed
        self.publish_and_wait(message_line(b": " + rotten))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.publish_and_wait(message_line(b":", key="later"))
        stop(self.nodes, signal.SIGTERM)
        flip_a_bit_in(self.node, rotten)
        self.node.start()  # alone, so that the hole stays open
        self.assertTrue(self.node.status()["log"]["has_holes"])
        self.assertEqual(self.apply("--from-start", "--count", "1").returncode, 0)  # No witness is up.
        self.assertEqual(self.handed(), ["0:1 k", "0:2 later"])

    def test_retention_is_a_gap_only_if_it_overtakes_the_cursor(self):
        def oldest_kept():
            return json.loads(self.node.command("subscribe", "--from-start", "--count", "1", "--jsonl"))["seq"]

        def flood():
            """With another topic, until all that came before has been trimmed."""
            first = last = self.nodes[0].publish(b"", topic="policy")["seq"]
            while oldest_kept() <= first:
                last = self.nodes[0].publish(os.urandom(60000), topic="policy")["seq"]
                self.node.wait_delivered(0, last)
            return last

        self.node.stop()
        configure(self.node, log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 20})
        self.node.start()
        following = self.start_apply()
        self.nodes[0].publish(b":")
        self.wait_handed(1)
        last = flood()
        wait_until(lambda: json.loads(self.cursor.read_text())["after"][0]["seq"] == last, "it has followed")
        following.kill()
        following.wait()
        self.nodes[0].publish(b":", key="no gap")
        self.assertEqual(self.apply("--count", "1").returncode, 0)

        self.nodes[0].publish(b":", key="lost")
        flood()
        self.nodes[0].publish(b":", key="after the gap")
        self.assert_fails(self.apply(), "--accept-gaps")
        self.assertIn(b"this node lacks", self.apply("--accept-gaps", "--count", "1").stderr)
        self.assertEqual([line.split(" ", 1)[1] for line in self.handed()], ["k", "no gap", "after the gap"])

    def test_a_new_cursor_may_start_now_and_a_foreign_one_is_refused(self):
        self.node.wait_delivered(0, self.nodes[0].publish(b":")["seq"])
        self.node.wait_ready()
        self.assertEqual(self.apply("--from-now", "--count", "0").returncode, 0)
        self.node.wait_delivered(0, self.nodes[0].publish(b":")["seq"])
        self.assertEqual(self.apply("--from-now", "--count", "1").returncode, 0)
        self.assertEqual(self.handed(), ["0:2 k"])
        self.assert_fails(self.apply(topic="routes"), "use another file")
        self.cursor.write_text("")
        self.assert_fails(self.apply(), "is not a cursor")


class TopicChanges(ApplyTest):
    def test_a_state_topic_converges_under_load_beside_an_ordered_one(self):
        self.nodes[0].publish_lines(message_line(b":", "policy", f"quiet-{n}") for n in range(600))
        self.spawn("apply", "--socket", self.node.socket, *self.arguments("--topic", "policy"))
        newest = {f"quiet-{n}": f"0:{n + 1}" for n in range(600)}  # more than one reply lists
        orders = []
        for burst in range(20):
            keys = [f"busy-{n % 3}" for n in range(200)] + [f"order-{burst}"]
            answers = self.nodes[4].publish_lines(
                message_line(b":", "launch" if key.startswith("order") else "policy", key) for key in keys)
            newest |= {key: f"4:{answer['seq']}" for key, answer in zip(keys, answers, strict=True)}
            orders.append(f"{newest[keys[-1]]} {keys[-1]}")
            if burst == 10:
                self.node.stop()
                self.node.start()
        wait_until(lambda: dict(line.split()[::-1] for line in self.handed()) == newest, "it has converged")
        self.assertEqual([line for line in self.handed() if "order" in line], orders)
        last = {}
        for source, seq, key in (line.replace(":", " ").split() for line in self.handed()):
            self.assertGreater(int(seq), last.get(key, 0), f"{key} was repeated, or went back")
            last[key] = int(seq)

    def test_a_slow_state_topic_does_not_let_retention_overtake_an_ordered_one(self):
        self.node.stop()
        configure(self.node, log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 21})
        self.node.start()
        self.node.wait_ready()
        # While the program runs for a key, the node delivers 3,000 messages of another topic.
        traffic = self.dir / "traffic"
        traffic.write_bytes(b"".join(message_line(os.urandom(50), "policy") for _ in range(2999)))
        publish = f"{BIN / 'toruscast'} publish --socket {self.nodes[4].socket}"
        slow = f"({publish} --jsonl <{traffic} && {publish} --topic policy --key k --wait [8] </dev/null) >/dev/null"
        self.publish_and_wait(*[message_line(slow.encode(), "routes", f"key-{n}") for n in range(50)])
        apply = self.spawn("apply", "--socket", self.node.socket, *self.arguments("--topic", "routes", "--count", "51"))
        wait_until(lambda: len(self.handed()) == 50 or apply.poll(), "it is through the keys")
        self.nodes[4].publish(b":", key="order")
        self.assertEqual(apply.wait(PATIENCE_S), 0)
        self.assertEqual(self.handed()[-1].split()[1], "order")

    def test_a_rival_that_came_while_the_program_ran_holds_its_key_back(self):
        go = self.dir / "go"
        order = message_line(f"until test -e {go}; do sleep 0.05; done".encode(), key="order")
        said = self.dir / "said"
        with open(said, "wb") as log:
            apply = self.spawn("apply", "--socket", self.node.socket, *self.arguments("--topic", "routes"), stderr=log)
        for n in range(3):  # since a refresh may happen to hand the key over before the order
            apply.send_signal(signal.SIGSTOP)  # so that it reads both in one batch
            go.unlink(missing_ok=True)
            self.publish_and_wait(order, message_line(b":", "routes", f"contested-{n}"))
            apply.send_signal(signal.SIGCONT)
            before = wait_until(lambda: f"0:{2 * n + 1} order" in self.handed() and self.handed(), "the order runs")
            self.node.wait_delivered(4, self.nodes[4].publish(b":", topic="routes", key=f"contested-{n}")["seq"])
            go.touch()
            wait_until(lambda: f"each published routes contested-{n}" in said.read_text(), "it has seen the rival")
            self.assertEqual(self.handed(), before)

    def test_a_node_that_is_behind_does_not_replay_a_topic_that_has_since_become_state(self):
        def keep(*topics):
            self.change_controller(0, state_topics=list(topics))

        keep("policy")
        self.nodes[0].publish(b":", topic="routes", key="stale")
        self.node.wait_delivered(0, 1)
        self.node.stop()
        keep("policy", "routes")
        self.nodes[0].publish(b":", topic="routes", key="fresh")

        # With its neighbours down, all that the node has is the start of the stream.
        neighbours = [self.nodes[node] for node in (2, 5, 6, 7)]
        stop(neighbours)
        self.node.start()
        said = self.dir / "said"
        with open(said, "wb") as log:
            self.spawn("apply", "--socket", self.node.socket, *self.arguments(topic="routes"), stderr=log)
        wait_until(lambda: "caught up with source 0" in said.read_text() or self.handed(), "it has seen 0:1")
        start(neighbours)
        self.wait_handed(1)
        self.assertEqual(self.handed(), ["0:2 fresh"])

    def test_a_controller_that_is_not_heard_holds_up_no_other_and_its_state_has_the_last_word(self):
        self.change_controller(0, topics=[*ALL_TOPICS, "jobs"])
        self.publish_and_wait(message_line(b":", "jobs", "done"), message_line(b":", "jobs", "waiting"),
                              message_line(b":", "launch", "order"), message_line(b":", "jobs", "last"))
        self.assertEqual(self.apply("--topic", "jobs", "--count", "1").returncode, 0)

        # `launch` moves to source 4 as state, and the node is cut off before it learns the second half of that.
        self.change_controller(0, topics=["jobs", "routes", "policy"])
        self.node.stop()
        self.keep_launch(4)
        self.nodes[4].publish(b":", key="state")
        neighbours = [self.nodes[node] for node in (2, 5, 6, 7)]
        stop(neighbours)
        self.node.start()
        self.start_apply("--topic", "jobs", "--from-start")  # No witness of the cursor is within reach.
        self.wait_handed(4)
        start(neighbours)
        self.wait_handed(5)
        self.assertEqual(self.handed(), ["0:1 done", "0:2 waiting", "0:3 order", "0:4 last", "4:1 state"])

    def test_orders_that_wait_are_handed_over_although_their_topic_has_become_state(self):
        self.publish_and_wait(message_line(b":", key="done"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.publish_and_wait(*[message_line(b":", key="waiting")] * 2)
        self.keep_launch(0)
        self.publish_and_wait(*[message_line(b":", key="state")] * 2)
        self.start_apply()
        wait_until(lambda: "0:5 state" in self.handed(), "it has the state")
        self.assertEqual(self.handed(), ["0:1 done", "0:2 waiting", "0:3 waiting", "0:5 state"])

    def test_it_loses_no_order_of_a_controller_that_got_the_topic_while_it_was_stopped(self):
        self.assert_loses_no_order_of_source_4(self.begin_without_launch_on_source_4())

    def test_it_loses_no_order_of_a_controller_that_was_added_while_it_was_stopped(self):
        self.assert_loses_no_order_of_source_4(self.begin_without_source_4())

    def test_it_loses_no_order_of_a_controller_that_got_a_state_topic_while_it_was_stopped(self):
        self.give_source_4_a_state_topic_while_apply_is_stopped(self.begin_without_launch_on_source_4())
        self.assert_the_orders_of_source_4_come_before_the_state()

    def test_it_loses_no_order_of_a_controller_that_was_added_beside_a_state_topic(self):
        self.give_source_4_a_state_topic_while_apply_is_stopped(self.begin_without_source_4())
        self.assert_the_orders_of_source_4_come_before_the_state()

    def test_it_loses_no_order_of_a_controller_that_got_a_state_topic_and_retired_it(self):
        self.give_source_4_a_state_topic_while_apply_is_stopped(self.begin_without_launch_on_source_4())
        self.change_controller(4, **WITHOUT_LAUNCH)
        self.node.wait_delivered(4, 2)
        self.start_apply()
        wait_until(lambda: self.handed().count("0:1 kept") == 2, "it has the state")
        self.assertEqual(self.handed(), ["0:1 kept", "4:1 waiting", "4:2 waiting", "0:1 kept"])

    def test_a_gap_where_such_orders_may_have_been_is_reported_and_stops_no_state(self):
        give_it_launch = self.begin_without_launch_on_source_4()
        self.restart_node(log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 20})
        self.node.wait_delivered(4, self.nodes[4].publish(b"", topic="policy")["seq"])
        self.give_source_4_a_state_topic_while_apply_is_stopped(give_it_launch)
        self.keep_launch(4)
        self.node.wait_delivered(4, self.nodes[4].publish(b":", key="state")["seq"])
        while any(line["source"] == 4 and line["seq"] <= 3 for line in self.node.dump()):
            self.publish_and_wait(message_line(os.urandom(60000), "policy"))
        done = self.apply("--count", "2")
        self.assertEqual(done.returncode, 0, done)
        self.assertIn(b"messages of source 4 before seq 4", done.stderr)
        self.assertCountEqual(self.handed(), ["0:1 kept", "0:1 kept", "4:4 state"])

    def test_a_start_that_failed_at_a_gap_does_not_stop_the_topic_once_it_is_state(self):
        self.node.stop()
        configure(self.node, log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 20})
        self.node.start()
        self.publish_and_wait(message_line(b"", "policy"))
        while json.loads(self.node.command("subscribe", "--from-start", "--count", "1", "--jsonl"))["seq"] == 1:
            self.publish_and_wait(message_line(os.urandom(60000), "policy"))
        for _ in range(20):  # since only some of them save the cursor before they come to the gap
            self.assert_fails(self.apply(), "--accept-gaps")
        self.keep_launch(0)
        self.publish_and_wait(message_line(b":", key="state"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)

    def test_with_a_source_it_loses_no_order_of_another_that_has_made_the_topic_state(self):
        self.assertCountEqual(self.handed_with_a_source_once_the_topic_is_state_of(4),
                              ["4:1 done", "4:2 waiting", "4:3 waiting", "0:1 chosen"])

    def test_with_a_source_the_orders_of_another_come_before_the_state(self):
        self.assertEqual(self.handed_with_a_source_once_the_topic_is_state_of(0),
                         ["4:1 done", "4:2 waiting", "4:3 waiting", "0:1 chosen"])

    def test_with_a_source_it_loses_no_order_when_both_have_made_the_topic_state(self):
        self.assertEqual(self.handed_with_a_source_once_the_topic_is_state_of(0, 4),
                         ["4:1 done", "4:2 waiting", "4:3 waiting", "0:1 chosen"])

    def test_a_cursor_of_the_first_release_loses_no_order_to_a_topic_that_has_become_state(self):
        self.publish_and_wait(*[message_line(b":")] * 2)
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.rewrite_cursor_as_the_first_release_had_it(ordered=[(0, "launch"), (4, "launch")])
        self.keep_launch(0)
        self.publish_and_wait(message_line(b":", key="state"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.assertEqual(self.handed(), ["0:1 k", "0:2 k"])

    def test_nor_of_a_source_that_it_does_not_list(self):
        self.assertEqual(self.apply("--count", "0").returncode, 0)
        self.rewrite_cursor_as_the_first_release_had_it(ordered=[(0, "launch"), (4, "launch")])
        self.publish_and_wait(message_line(b":"))
        self.keep_launch(0)
        self.publish_and_wait(message_line(b":", key="state"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.assertEqual(self.handed(), ["0:1 k"])

    def test_it_refuses_a_new_stream_whose_topic_has_become_state(self):
        self.publish_and_wait(*[message_line(b": old")] * 2)
        self.assertEqual(self.apply("--count", "2").returncode, 0)
        self.begin_anew()
        self.publish_and_wait(message_line(b": new"))
        self.keep_launch(0)
        for _ in range(3):
            self.publish_and_wait(message_line(b":", key="state"))
        self.assert_fails(self.apply("--count", "1"), "is not the one that")

    def test_a_gap_stops_no_topic_that_has_been_state_from_the_first_message_on(self):
        self.node.stop()
        configure(self.node, log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 20})
        self.node.start()
        # This is what the first release saved for a controller that has yet to begin.
        self.cursor.write_text(json.dumps({"cluster": self.node.status()["cluster"], "topics": ["routes"], "after": [],
                                           "anchors": [], "no_orders_at": []}))
        self.rewrite_cursor_as_the_first_release_had_it(ordered=[(0, "routes")])
        self.publish_and_wait(message_line(b":", "routes"))
        while json.loads(self.node.command("subscribe", "--from-start", "--count", "1", "--jsonl"))["seq"] == 1:
            self.publish_and_wait(message_line(os.urandom(60000), "policy"))
        self.assertEqual(self.apply("--count", "1", topic="routes").returncode, 0)


class Retirements(ApplyTest):
    def test_dropped_state_is_not_taken_for_orders_that_wait(self):
        self.publish_and_wait(message_line(b":", key="done"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.keep_launch(0)
        self.publish_and_wait(message_line(b":", key="dropped"))
        self.drop_launch_on_source_0()
        self.publish_and_wait(message_line(b":", key="waiting"))
        self.keep_launch(0)
        self.publish_and_wait(message_line(b":", key="state"))
        self.start_apply()
        wait_until(lambda: "0:4 state" in self.handed(), "it has the state")
        self.assertEqual(self.handed(), ["0:1 done", "0:3 waiting", "0:4 state"])

    def test_orders_from_before_a_spell_of_state_go_only_to_a_cursor_that_was_following_them(self):
        self.publish_and_wait(message_line(b":", key="done"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.publish_and_wait(message_line(b":", key="waiting"))
        self.keep_launch(0)
        self.publish_and_wait(message_line(b":", key="dropped"))
        self.drop_launch_on_source_0()
        self.publish_and_wait(*[message_line(b":", key="later")] * 2)
        self.assertEqual(self.apply("--count", "2").returncode, 0)
        self.assertEqual(self.handed(), ["0:1 done", "0:2 waiting", "0:4 later"])

        self.cursor.unlink()
        for count in ("0", "1"):
            self.assertEqual(self.apply("--from-start", "--count", count).returncode, 0)
        self.assertEqual(self.handed()[3:], ["0:4 later"])

    def test_a_cursor_that_followed_state_gets_the_orders_before_the_topic_is_state_again(self):
        self.publish_and_wait(message_line(b":", key="replaced"))
        self.keep_launch(0)
        self.publish_and_wait(message_line(b":", key="replaced"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.drop_launch_on_source_0()
        self.assert_gets_only_the_order_between_two_spells_of_state()

    def test_so_does_a_cursor_of_the_first_release(self):
        self.publish_and_wait(message_line(b":", key="replaced"))
        self.keep_launch(0)
        self.publish_and_wait(message_line(b":", key="replaced"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.rewrite_cursor_as_the_first_release_had_it(ordered=[(4, "launch")])
        self.drop_launch_on_source_0()
        self.assert_gets_only_the_order_between_two_spells_of_state()

    def test_such_a_cursor_gets_no_replaced_order_although_it_lags_on_another_topic(self):
        self.change_controller(0, state_topics=["routes"])
        self.publish_and_wait(message_line(b":", "policy", "first"), message_line(b":", key="replaced"))
        self.change_controller(0, state_topics=["launch", "routes"])
        self.publish_and_wait(message_line(b":", key="replaced"))
        self.change_controller(0, topics=["routes", "policy"], state_topics=["routes"])
        self.publish_and_wait(message_line(b":", "policy", "second"))
        self.assertEqual(self.apply("--topic", "policy", "--count", "1").returncode, 0)
        self.rewrite_cursor_as_the_first_release_had_it(ordered=[(0, "policy"), (4, "launch")])
        fields = json.loads(self.cursor.read_text())
        for _ in range(2):  # its anchor is the last entry, and then it is not
            self.cursor.write_text(json.dumps(fields))
            self.assertEqual(self.apply("--topic", "policy", "--count", "1").returncode, 0)
            self.publish_and_wait(message_line(b":", "routes"))
        self.assertEqual(self.handed(), ["0:1 first", "0:4 second", "0:4 second"])

    def test_a_cursor_that_began_after_a_drop_gets_no_earlier_order_when_the_topic_is_state_again(self):
        self.publish_and_wait(message_line(b":", key="replaced"))
        self.keep_launch(0)
        self.publish_and_wait(message_line(b":", key="replaced"))
        self.drop_launch_on_source_0()
        wait_until(lambda: "launch" not in self.node.status()["kept"][0]["topics"], "it has the drop")
        self.node.wait_ready()
        self.assertEqual(self.apply("--count", "0").returncode, 0)
        self.assert_gets_only_the_order_between_two_spells_of_state()

    def test_a_cursor_that_followed_state_gets_the_orders_between_a_drop_and_a_retirement(self):
        self.keep_launch(0)
        self.publish_and_wait(message_line(b":", key="dropped"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.drop_launch_on_source_0()
        self.publish_and_wait(message_line(b":", key="waiting"))
        self.retire_launch_on_source_0()
        self.publish_and_wait(message_line(b"", "policy"))
        self.start_apply()
        wait_until(lambda: {"source": 0, "seq": 3} in saved_places(self.cursor), "it is through")
        self.assertIn("0:2 waiting", self.handed(), "the order is passed over")

    def test_a_cursor_gets_the_orders_between_two_retirements(self):
        self.keep_launch(0)
        self.publish_and_wait(message_line(b":", key="dropped"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.retire_launch_on_source_0()
        self.publish_and_wait(message_line(b"", "policy"))
        self.node.wait_ready()
        apply = self.start_apply()
        wait_until(lambda: {"source": 0, "seq": 2} in saved_places(self.cursor),
                   "it has passed the retirement")
        apply.terminate()
        apply.wait(PATIENCE_S)
        self.change_controller(0, topics=ALL_TOPICS)
        self.publish_and_wait(message_line(b":", key="waiting"))
        self.retire_launch_on_source_0()
        self.publish_and_wait(message_line(b"", "policy"))
        self.start_apply()
        wait_until(lambda: {"source": 0, "seq": 4} in saved_places(self.cursor), "it is through")
        self.assertEqual(self.handed(), ["0:1 dropped", "0:3 waiting"])

    def test_orders_between_two_retirements_come_before_the_state_of_another_controller(self):
        self.keep_launch(4)
        self.node.wait_delivered(4, self.nodes[4].publish(b":")["seq"])
        self.publish_and_wait(message_line(b":", key="older than the cursor"))
        self.retire_launch_on_source_0()
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.change_controller(0, topics=ALL_TOPICS)
        self.publish_and_wait(message_line(b":", key="k"))
        self.retire_launch_on_source_0()
        self.start_apply()
        wait_until(lambda: self.handed().count("4:1 k") == 2, "it has the state")
        self.assertEqual(self.handed(), ["4:1 k", "0:2 k", "4:1 k"])

    def test_a_cursor_that_began_while_the_node_was_behind_gets_no_old_order_of_a_retired_topic(self):
        self.retire_an_order_beside_the_state_of_source_4()
        stop(self.nodes[:8])
        self.node.start()
        self.assertEqual(self.apply("--count", "0").returncode, 0)
        start(self.nodes[:8])
        self.node.wait_ready()
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.assertEqual(self.handed(), ["4:1 k"])

    def test_nor_does_one_whose_entry_lies_in_a_gap_after_that_order(self):
        self.retire_an_order_beside_the_state_of_source_4()
        self.node.start()
        self.publish_and_wait(message_line(b"", "policy"))
        self.node.stop()
        copy_folder(self.node.data, self.dir / "backup")
        self.node.start()
        self.publish_and_wait(message_line(b"", "policy"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        stop(self.nodes)
        for node in self.nodes[:8]:
            configure(node, log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 20})
        start(self.nodes[:8])
        self.nodes[0].wait_ready()
        for _ in range(60):
            last = self.nodes[0].publish(os.urandom(60000), topic="policy")["seq"]
        copy_folder(self.dir / "backup", self.node.data)
        configure(self.node, skip_gaps=True)
        self.node.start()
        self.node.wait_delivered(0, last)
        self.node.wait_ready()
        self.start_apply()
        wait_until(lambda: {"source": 0, "seq": last} in saved_places(self.cursor), "it is through")
        self.wait_handed(2)
        self.assertEqual(self.handed(), ["4:1 k"] * 2)

    def test_a_cursor_that_followed_state_gets_the_orders_between_two_drops(self):
        self.keep_launch(0)
        self.publish_and_wait(message_line(b":", key="dropped"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.drop_launch_on_source_0()
        self.publish_and_wait(message_line(b":", key="waiting"))
        self.keep_launch(0)
        self.publish_and_wait(message_line(b":", key="dropped"))
        self.drop_launch_on_source_0()
        self.publish_and_wait(message_line(b":", key="last"))
        self.start_apply()
        wait_until(lambda: "0:4 last" in self.handed(), "it is through")
        self.assertEqual(self.handed(), ["0:1 dropped", "0:2 waiting", "0:4 last"])

    def test_a_topic_that_is_being_retired_is_not_replayed(self):
        self.move_a_key()
        self.change_controller(0, topics=["launch", "policy"], state_topics=["policy"])
        handed = self.handed_up_to_a_last_order()
        self.assertEqual(wait_until(handed, "it has the key"), ["4:1 moved"])
        self.node.wait_ready()
        self.assertEqual(json.loads(self.node.command("get", "routes", "moved", "--json"))["source"], 4)

    def test_orders_that_wait_are_handed_over_although_their_topic_has_moved_and_become_state(self):
        self.publish_and_wait(message_line(b":", key="done"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.publish_and_wait(message_line(b":", key="waiting"))
        self.keep_launch(4)
        self.retire_launch_on_source_0()
        self.node.wait_delivered(4, self.nodes[4].publish(b":", key="state")["seq"])
        self.start_apply()
        wait_until(lambda: "4:1 state" in self.handed(), "it has the state")
        self.assertEqual(self.handed(), ["0:1 done", "0:2 waiting", "4:1 state"])

    def test_a_running_apply_puts_the_orders_of_a_retired_topic_before_the_state(self):
        self.assert_a_running_apply_puts_the_last_order_first(self.retire_launch_on_source_0)

    def test_a_running_apply_puts_the_orders_of_a_topic_that_has_become_state_before_the_state(self):
        def make_it_state():
            self.keep_launch(0)
            self.publish_and_wait(message_line(b"", "policy"))

        self.assert_a_running_apply_puts_the_last_order_first(make_it_state)

    def test_state_that_was_handed_over_before_a_last_order_is_handed_over_again(self):
        self.keep_launch(4)
        release = self.hold_up_a_running_apply(4)
        self.publish_and_wait(message_line(b":", key="k"))
        self.retire_launch_on_source_0()
        self.node.wait_ready()
        release.touch()
        self.wait_handed(4)
        self.assertEqual(self.handed(), ["0:1 done", "4:1 k", "0:2 k", "4:1 k"])

    def test_state_that_an_order_has_overwritten_is_handed_over_again_when_the_orders_end(self):
        self.keep_launch(4)
        self.hold_up_a_running_apply(4).touch()
        self.publish_and_wait(message_line(b":", key="k"))
        self.wait_handed(3)
        self.keep_launch(0)
        self.publish_and_wait(message_line(b"", "policy"))
        self.wait_handed(4)
        self.assertEqual(self.handed(), ["0:1 done", "4:1 k", "0:2 k", "4:1 k"])

    def test_a_value_that_came_after_the_order_is_not_handed_over_again(self):
        self.keep_launch(4)
        self.hold_up_a_running_apply(4).touch()
        for count, (source, key) in enumerate([(0, "k"), (4, "k"), (4, "other"), (0, "other")], 3):
            self.nodes[source].publish(b":", key=key)
            self.wait_handed(count)
        self.keep_launch(0)
        self.publish_and_wait(message_line(b"", "policy"))
        wait_until(lambda: self.handed().count("4:3 other") == 2, "the overwritten value has come again")
        self.nodes[4].publish(b":", key="last")
        wait_until(lambda: "4:4 last" in self.handed(), "it has the last value")
        self.assertEqual(self.handed()[2:], ["0:2 k", "4:2 k", "4:3 other", "0:3 other", "4:3 other", "4:4 last"])

    def test_it_loses_no_order_if_its_node_knows_of_a_retirement_before_the_controller_does(self):
        self.publish_and_wait(message_line(b":", key="done"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.keep_launch(4)
        self.node.wait_delivered(4, self.nodes[4].publish(b":")["seq"])
        # Root installs the change on this node alone, and it is pushed only later.
        change = sign(self, controller_setting(0, **WITHOUT_LAUNCH))
        self.node.stop()
        succeed("toruscast", "init", self.dir / "site/inventory.toml", "--stopped", "--after", 3)
        give_manifest(self.node, (self.dir / "site/manifests/installed").read_text())
        self.node.start()
        self.node.wait_ready()
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.publish_and_wait(message_line(b":", key="k"))
        apply = self.start_apply()
        wait_until(lambda: self.handed()[-2:] == ["0:2 k", "4:1 k"], "the state has followed the order")
        apply.terminate()
        apply.wait(PATIENCE_S)
        self.publish_and_wait(message_line(b":", key="last"))
        push(self.nodes[1], change)
        self.start_apply()
        wait_until(lambda: "0:3 last" in self.handed(), "it has the last order")

    def test_a_gap_long_after_a_retirement_stops_nothing(self):
        self.pass_a_gap_long_after_a_retirement(restart=False)

    def test_a_gap_long_after_a_retirement_stops_nothing_after_a_restart(self):
        self.pass_a_gap_long_after_a_retirement(restart=True)

    def test_nor_if_only_the_cursor_remembers_the_retirement(self):
        self.pass_a_gap_long_after_a_retirement(restart=True, forgets=True)

    def test_nor_if_only_the_node_has_seen_the_retirement(self):
        begin_again(self, controller_setting(1, **WITHOUT_LAUNCH))  # A gap in the carrier's stream holds no order.
        self.restart_node(log={"segment_bytes": 1 << 17, "retain_bytes": 1 << 20})
        self.publish_and_wait(message_line(b":", key="done"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.retire_launch_on_source_0()
        for _ in range(40):
            self.publish_and_wait(message_line(os.urandom(60000), "policy"))
        self.assertGreater(min(line["seq"] for line in self.node.dump() if line["source"] == 0), 2)
        self.restart_node()
        self.nodes[4].publish(b":", key="next")
        self.start_apply()
        wait_until(lambda: {"source": 0, "seq": 41} in saved_places(self.cursor), "it is through")
        wait_until(lambda: self.handed() == ["0:1 done", "4:1 next"], "it has the next order")

    def test_orders_that_wait_are_handed_over_although_their_topic_was_state_and_is_retired(self):
        self.publish_and_wait(message_line(b":", key="done"))
        self.assertEqual(self.apply("--count", "1").returncode, 0)
        self.keep_launch(0)
        self.publish_and_wait(message_line(b":", key="dropped"))
        self.drop_launch_on_source_0()
        self.publish_and_wait(message_line(b":", key="waiting"))
        self.retire_launch_on_source_0()
        self.start_apply()
        wait_until(lambda: {"source": 0, "seq": 3} in saved_places(self.cursor), "it is through")
        self.assertEqual(self.handed(), ["0:1 done", "0:3 waiting"])

    def test_a_topic_that_is_no_longer_kept_is_ordered_only_from_then_on(self):
        self.move_a_key()
        self.change_controller(0, state_topics=["policy"])
        self.nodes[0].publish(b":", topic="routes", key="ordered")
        handed = self.handed_up_to_a_last_order()
        wait_until(lambda: "4:1 moved" in handed(), "it has the key")
        self.assertEqual(handed(), ["0:4 ordered", "4:1 moved"])

    def test_with_a_source_it_replays_no_state_of_another_controller(self):
        self.nodes[4].publish_lines([message_line(b":", "routes")] * 2)
        self.change_controller(0, topics=["launch", "policy"], state_topics=["policy"])
        self.assertEqual(self.handed_up_to_a_last_order("--source", "0", source=4)(), [])

    def test_a_cluster_from_up_takes_a_new_state_key_for_each_message(self):
        self.restart_node(log={"retain_bytes": 0})
        answers = self.nodes[0].publish_lines(message_line(b"%d" % n, "routes", str(n)) for n in range(20000))
        self.assertEqual(answers[-1], {"source": 0, "seq": 20000})
        self.node.wait_delivered(0, 20000)
        self.node.wait_ready()
        self.assertEqual(self.node.command("get", "routes", "19999"), b"19999")
        self.assertEqual(list(self.node.data.glob("state-*")), [], "its log is never trimmed")

    def test_publish_gives_up_at_its_timeout(self):
        self.nodes[0].send_signal(signal.SIGSTOP)
        done = self.nodes[0].try_command("publish", "--topic", "launch", "--timeout", "200ms", "--json")
        self.nodes[0].send_signal(signal.SIGCONT)
        self.assert_fails(done, "not acknowledged within --timeout")
        self.assertEqual(json.loads(done.stdout)["outcome"], "unknown")


if __name__ == "__main__":
    unittest.main()
