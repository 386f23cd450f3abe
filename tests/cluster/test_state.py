"""The newest message for each key outlives retention, lost disks, liars and its controller."""

import base64
import itertools
import json
import os
import re
import subprocess
import threading
import time
import unittest
from unittest.mock import ANY

from faults import (FaultTest, configure, read_config, start, start_rogue, stop,
                    stream, wait_status, wipe, write_config)
from harness import BIN, PATIENCE_S, message_line, succeed, wait_until
from test_monitoring import wait_for_check

RETAIN_BYTES = 512 * 1024


class StateCluster(FaultTest):
    def setUp(self):
        super().setUp()
        self.newest = {}  # (topic, key): (seq, data), of source 0
        self.seq = 0
        stop(self.nodes)
        for node in self.nodes:
            configure(node, skip_gaps=True, max_state_keys=4096, log={"retain_bytes": RETAIN_BYTES})
        for source in self.CONTROLLERS:
            self.keep(source, "routes", "policy")
        start(self.nodes)
        for node in self.nodes:
            node.wait_ready()

    def keep(self, source, *topics, drop=()):
        controllers = read_config(self.nodes[source])["controller"]
        own = next(each for each in controllers if each["node"] == source)
        for name, values in (("state_topics", topics), ("drop_state_topics", drop)):
            own[name] = list(values)
            if not values:
                del own[name]
        configure(self.nodes[source], controller=controllers)

    def put(self, keys, topic="routes", size=300):
        sent = [(key, os.urandom(size)) for key in keys]
        answers = self.nodes[0].publish_lines(message_line(data, topic, key) for key, data in sent)
        for (key, data), answer in zip(sent, answers, strict=True):
            self.seq += 1
            self.assertEqual(answer, {"source": 0, "seq": self.seq})
            if topic != "launch":
                self.newest[topic, key] = (self.seq, data)

    def put_some_twice(self):
        self.put(f"rack-{rack}" for rack in range(12))
        self.put(["rack-3", "rack-7", "rack-3"])
        self.put(["rack-3", ""], "policy", size=65536)

    def outlast_retention(self, nodes):
        """Until none of their logs has anything that has been published so far."""
        last = self.seq

        def trimmed():
            self.put(["job"] * 4, "launch", size=16000)
            for node in nodes:
                node.wait_delivered(0, self.seq)
            return all(self.first_logged(node) > last for node in nodes)

        wait_until(trimmed, "retention has taken them")

    @staticmethod
    def first_logged(node):
        return min(line["seq"] for line in node.dump() if line["source"] == 0)

    def assert_has_state(self, nodes, wanted=None, options=()):
        """It may refuse for a time. Any answer at all must be the right one."""
        for node in nodes:
            for (topic, key), (seq, data) in (wanted or self.newest).items():
                def answer():
                    done = node.try_command("get", topic, key, "--json", *options)
                    self.assertEqual(done.returncode == 0, b'"data"' in done.stdout, done)
                    return done.stdout and json.loads(done.stdout)

                found = wait_until(answer, f"{node.folder} has {topic} {key}")
                self.assertGreaterEqual(found.pop("age_ms"), 0)
                self.assertEqual(found,
                                 {"source": 0, "seq": seq, "topic": topic, "key": key,
                                  "data": base64.b64encode(data).decode()})

    def settle(self, nodes):
        for node in nodes:
            node.wait_delivered(0, self.seq)


class StateTest(StateCluster):
    def test_it_outlives_retention_and_a_restart_of_every_node(self):
        self.put_some_twice()
        self.outlast_retention(self.nodes)
        self.assert_has_state(self.at(0, 1, 13))
        stop(self.nodes)
        start(self.nodes)
        self.assert_has_state(self.at(0, 1, 13))

        for node in self.nodes:
            node.wait_ready()
        node = self.nodes[13]
        self.assertEqual(node.command("get", "policy", ""), self.newest["policy", ""][1])
        self.assert_fails(node.try_command("get", "routes", "none"), "has not been published")
        self.assert_fails(node.try_command("get", "launch", "job"), "does not keep it")
        self.put(f"rack-{rack}" for rack in range(12))
        self.outlast_retention([node])
        self.assert_has_state([node])
        wait_until(lambda: len(list(node.data.glob("state-*"))) == len(self.newest),
                   "the old values' files are gone")

    def test_log_dump_takes_a_segment_that_is_trimmed_under_it_for_no_damage(self):
        node = self.nodes[13]
        while len(list(node.data.glob("segment*"))) < 6:
            self.put(["job"] * 50, "launch")
            self.settle([node])
        dump = self.spawn("log", "dump", "--data", node.data, "--jsonl", stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE, pipesize=4096, bufsize=0)
        dump.stdout.read(1)  # it has scanned the log, and now waits for this reader
        for _ in range(2):
            self.outlast_retention([node])
        complaints = dump.communicate()[1]
        self.assertEqual(dump.returncode, 0, complaints)

    def test_two_controllers_with_one_key_have_no_newest(self):
        self.put(["rack-1"])
        self.nodes[26].publish(b"other", topic="routes", key="rack-1")
        node = self.nodes[13]
        node.wait_delivered(0, 1)
        node.wait_delivered(26, 1)
        node.wait_ready()
        self.assert_fails(node.try_command("get", "routes", "rack-1"), "sources 0, 26")
        self.assertEqual(node.command("get", "routes", "rack-1", "--source", 26), b"other")

    def test_a_new_key_past_the_limit_is_refused_until_a_topic_is_given_up(self):
        self.put(["kept"], "policy")
        kept = dict(self.newest)
        self.put(map(str, range(4095)), size=1)
        controller = self.nodes[0]
        line = message_line(b"", "policy", "one too many")
        answer = json.loads(controller.try_command("publish", "--jsonl", input=line).stdout)
        self.assertEqual(answer["outcome"], "refused")
        self.assertIn("4096 keys", answer["error"])
        self.put(["7"])

        stop([controller])
        self.keep(0, "policy", drop=["routes"])
        start([controller])
        controller.wait_ready()
        self.put(["one too many"], "policy")
        node = self.nodes[13]
        self.settle([node])
        self.assert_has_state([node], kept)
        self.assert_fails(node.try_command("get", "routes", "7"), "does not keep it")

    def test_a_key_from_before_its_topic_was_kept_is_not_said_to_be_absent(self):
        self.put(["job"], "launch")
        stop([self.nodes[0]])
        self.keep(0, "launch", "routes")
        start([self.nodes[0]])
        self.nodes[0].wait_ready()
        self.put(["rack-1"])
        node = self.nodes[13]
        self.settle([node])

        def answer(topic):
            done = node.try_command("get", topic, "job", "--json")
            return b"has not been published" in done.stderr and [done.stdout]

        self.assertEqual(wait_until(lambda: answer("launch"), "it answers"), [b""])
        self.assertEqual(wait_until(lambda: answer("routes"), "it answers"), [b'{"found":false}\n'])

    def test_a_limit_below_the_keys_that_it_has_stops_the_start_and_deletes_nothing(self):
        self.put_some_twice()
        node = self.nodes[13]
        self.outlast_retention([node])
        stop([node])
        configure(node, max_state_keys=len(self.newest) - 1)
        refused = subprocess.run([BIN / "toruscastd", "--config", node.config], capture_output=True,
                                 timeout=PATIENCE_S)
        self.assertEqual(refused.returncode, 1)
        self.assertIn(b"`max_state_keys` has been lowered to 13", refused.stderr)
        self.assertGreaterEqual(len(list(node.data.glob("state-*"))), len(self.newest))
        configure(node, max_state_keys=len(self.newest))
        start([node])
        self.assert_has_state([node])


class RejoinTest(StateCluster):
    def test_a_reimaged_node_refuses_until_it_may_skip_and_has_the_state(self):
        self.put_some_twice()
        self.put(f"host-{host}" for host in range(600))  # several pages
        self.outlast_retention(self.nodes)
        node = self.nodes[13]
        stop([node])
        wipe(node)
        configure(node, skip_gaps=False)
        start([node])
        wait_status(node, lambda status: status["state"] == "behind-retention", "it is behind")
        self.assert_fails(node.try_command("get", "routes", "rack-3"), "behind-retention")
        node.command("skip-gap")
        self.assert_has_state([node])
        self.assertIn({"source": 0, "topics": ["policy", "routes"], "kept_from": {"policy": 1, "routes": 1}, "keys": len(self.newest),
                       "lacks_keys": False, "lacking_values": 0, "checkpoint": ANY}, node.status()["kept"])

    def test_a_node_that_may_skip_gets_what_its_neighbours_keep_and_the_state_of_what_it_skipped(self):
        node = self.nodes[13]
        stop([node])
        self.put(["rack-1"])
        self.outlast_retention(self.others([node]))
        for key in ("rack-2", "rack-3", "rack-2"):  # Its neighbours still keep these.
            self.put([key])
        self.put(["job"], "launch")
        for other in self.others([node]):
            other.wait_delivered(0, self.seq)
        time.sleep(0.5)  # They tell each other of the head five times a second.
        start([node])
        self.assert_has_state([node])
        self.settle([node])
        logged = [line["seq"] for line in node.dump() if line["source"] == 0]
        self.assertEqual(logged, list(range(logged[0], self.seq + 1)))
        self.assertGreater(logged[0], 1)
        self.assertLessEqual(logged[0], self.seq - 3)

    def test_check_and_the_metrics_show_state_that_is_still_missing(self):
        self.put(["rack-3"])
        self.outlast_retention(self.nodes)
        stop(self.nodes)
        for node in self.nodes:  # so that nobody can supply it
            for file in node.data.glob("state-*"):
                file.unlink()
        start(self.nodes)
        node = self.nodes[13]
        wait_for_check(node, 1, "lacks part of the state of source 0")
        status = wait_status(node, lambda status: all(each["state"] == "ready" for each in status["sources"]), "it has the streams")
        self.assertEqual(status["state"], "catching-up", "or the next node would be replaced")
        self.assertIn(b"\ntoruscast_state_missing 1", node.command("metrics"))
        wait_for_check(self.nodes[26], 1, r"lacking state: \[0-26\]", "--torus")

        # The runbook's way out.
        for keep, drop in itertools.permutations([(), ("routes", "policy")]):
            stop([self.nodes[0]])
            self.keep(0, *keep, drop=drop)
            start([self.nodes[0]])
            self.nodes[0].wait_ready()
        self.put(["rack-3"])
        self.assert_has_state([node])

    def test_a_node_with_an_old_config_does_not_deny_a_key_of_another_controller(self):
        self.put(["rack-1"])
        self.nodes[26].publish_lines([message_line(b"two", "routes", "rack-2")])
        node = self.nodes[13]
        first, second = read_config(node)["controller"]
        for listed, advice in (([first], "a stream that its config lacks"),
                               ([first, second | {"topics": ["policy"], "state_topics": ["policy"]}], "does not give it")):
            stop([node])
            wipe(node)
            configure(node, controller=listed)
            start([node])
            node.wait_delivered(0, self.seq)
            wait_until(lambda: advice.encode() in node.try_command("get", "routes", "rack-2").stderr, "it refuses")
            self.assertEqual(node.status()["state"], "catching-up")
            self.assert_has_state([node], options=("--source", "0"))

    def test_a_config_that_goes_back_denies_no_key_unless_it_says_that_the_source_is_forgotten(self):
        self.put(["rack-1"])
        node = self.nodes[13]
        node.wait_delivered(26, self.nodes[26].publish(b"two", topic="routes", key="rack-2")["seq"])
        stop([node])
        configure(node, controller=read_config(node)["controller"][:1])
        start([node])
        wait_until(lambda: b"its config lacks" in node.try_command("get", "routes", "rack-2").stderr, "it refuses")
        stop([node])
        configure(node, forgotten=[{"source": 26}])
        start([node])
        wait_status(node, lambda status: status["state"] == "ready" and all(link["up"] for link in status["links"]),
                    "it is ready")
        node.wait_delivered(0, self.nodes[0].publish(b"it has heard its neighbours by then")["seq"])
        self.assertFalse(node.status()["lacks_a_source"])
        self.assert_has_state([node])

    def assert_apply_waits(self, node):
        """Source 0 has a key that the other source may have too."""
        apply = ("apply", "--topic", "routes", "--cursor", self.dir / "cursor", "--count", "1")
        waiting = self.spawn(*apply, "--socket", node.socket, "--", "true", stderr=subprocess.PIPE)
        self.assertIn(b"config is old", waiting.stderr.readline())
        waiting.kill()
        waiting.wait()
        self.assertEqual(node.command(*apply, "--source", 0, "--", "cat"), self.newest["routes", "rack-1"][1])

    def test_a_plane_with_an_old_config_and_all_its_controllers_denies_no_key(self):
        self.put(["rack-1"])
        self.nodes[26].publish_lines([message_line(b"two", "routes", "rack-2")])
        plane, node = self.nodes[:9], self.nodes[4]
        stop(plane)
        for each in plane:
            configure(each, controller=read_config(each)["controller"][:1])
        wipe(node)
        start(plane)
        refusal = wait_until(lambda: re.search(b"has not been published|its config lacks",
                                               node.try_command("get", "routes", "rack-2").stderr), "it has decided")
        self.assertEqual(refusal[0], b"its config lacks")

    def test_nor_does_one_that_holds_the_host_of_the_new_controller(self):
        self.put(["rack-1"])
        seq = self.nodes[26].publish(b"two", topic="routes", key="rack-2")["seq"]
        for node in self.nodes:
            node.wait_delivered(26, seq)
        plane = self.nodes[18:]
        stop(plane)
        for node in plane:
            config = read_config(node)
            config.pop("signing_key_file", None)
            write_config(node, config | {"controller": config["controller"][:1]})
        start(plane)
        for node in plane:
            wait_until(lambda: b"its config lacks" in node.try_command("get", "routes", "rack-2").stderr, "it refuses")

    def test_a_plane_with_an_old_config_does_not_deny_a_key_of_a_new_controller(self):
        self.put(["rack-1"])
        self.nodes[26].publish_lines([message_line(b"two", "routes", "rack-2")])
        plane = self.nodes[9:18]  # each of these has only two neighbours that know of source 26
        first, second = read_config(plane[0])["controller"]
        stop(plane)
        for node in plane:
            wipe(node)
            configure(node, controller=[first])
        start(plane)
        for node in plane:
            wait_until(lambda: b"a stream that its config lacks" in node.try_command("get", "routes", "rack-2").stderr,
                       "it refuses")
            self.assertEqual(node.status()["state"], "catching-up")
        self.assert_apply_waits(plane[0])
        stop(plane)
        for node in plane:
            configure(node, controller=[first, second])
        start(plane)
        for node in self.nodes:
            node.wait_ready()

    def test_nodes_with_an_old_config_deny_no_key_while_all_that_know_better_are_off(self):
        self.put(["rack-1"])
        self.nodes[13].wait_delivered(26, self.nodes[26].publish(b"two", topic="routes", key="rack-2")["seq"])
        self.settle(self.nodes)
        old = self.nodes[:26]
        stop(self.nodes)
        wipe(old[13])
        for node in old:
            configure(node, controller=read_config(node)["controller"][:1])
        start(old)
        answer = wait_until(lambda: re.search(b"has not been published|its config lacks",
                                              old[13].try_command("get", "routes", "rack-2").stderr), "it has decided")
        self.assertEqual(answer[0], b"its config lacks")

    def test_an_old_config_denies_no_key_whose_entry_the_node_has_skipped(self):
        self.put(["rack-1"])
        node, rival = self.at(13, 26)
        first, second = read_config(node)["controller"]
        self.settle([node])
        stop([node])
        rival.publish_lines(message_line(b"rival", "routes", key) for key in ("rack-1", "rack-2"))

        def trimmed():
            seq = rival.publish_lines(message_line(os.urandom(16000)) for _ in range(4))[-1]["seq"]
            for each in self.others([node]):
                each.wait_delivered(26, seq)
            return all(line["seq"] > 2 for each in self.others([node]) for line in each.dump() if line["source"] == 26)

        wait_until(trimmed, "retention has taken them")
        configure(node, skip_gaps=False, controller=[first, second | {"topics": ["launch"], "state_topics": ["launch"]}])
        start([node])
        wait_until(lambda: stream(node.status(), 26)["state"] == "behind-retention", "it is behind")
        wait_until(lambda: stream(node.status(), 0)["state"] == "ready", "it has the other stream")
        for key in ("rack-1", "rack-2"):
            self.assert_fails(node.try_command("get", "routes", key), "source 26")
        node.command("skip-gap")
        wait_until(lambda: "config does not give it" in node.status()["reason"], "it knows that its config is old")
        for key in ("rack-1", "rack-2"):
            self.assert_fails(node.try_command("get", "routes", key), "does not give it")
        self.assert_has_state([node], options=("--source", "0"))
        self.assert_apply_waits(node)

    def test_an_old_disk_gives_no_old_value_and_a_rotten_file_no_wrong_one(self):
        self.put_some_twice()
        self.outlast_retention(self.nodes)
        old, rotten = self.at(13, 14)
        stop([old])
        self.put(["rack-3", "new"])
        self.outlast_retention(self.others([old]))
        start([old])
        for file in rotten.data.glob("state-*"):
            with open(file, "r+b") as value:
                value.seek(200)
                value.write(b"rotten")
        self.assert_has_state([old, rotten])

    def test_a_node_gets_it_while_it_changes(self):
        self.put_some_twice()
        quiet = dict(self.newest)
        self.outlast_retention(self.nodes)
        node = self.nodes[13]
        stop([node])
        wipe(node)
        done = threading.Event()

        def churn():
            while not done.wait(0.02):
                self.put(f"busy-{key}" for key in range(5))

        thread = threading.Thread(target=churn)
        thread.start()
        try:
            start([node])
            self.assert_has_state([node], quiet)
        finally:
            done.set()
            thread.join()
        self.settle([node])
        self.assert_has_state([node])


class HostileTest(StateCluster):
    def test_two_liars_cannot_withhold_roll_back_or_invent_a_key(self):
        self.put_some_twice()
        self.outlast_retention(self.nodes)
        node = self.nodes[13]
        liars = self.neighbours(node)[:2]  # it asks these first
        for gang in range(3):
            stop([node, *liars])
            wipe(node)
            for liar in liars:
                start_rogue(liar, {"kind": "lie", "gang": gang})
                liar.wait_ready()
            start([node])
            self.assert_has_state([node])

    def test_a_reimaged_block_gets_it_while_the_controller_is_dead(self):
        self.put_some_twice()
        self.outlast_retention(self.nodes)
        block = self.at(13, 14, 16, 17, 22, 23, 25, 26)
        stop([self.nodes[0], *block])
        for node in block:
            wipe(node)
        start(block)
        self.assert_has_state(block, options=["--source", 0])
        # The other controller went with three of its neighbours, and cannot recover. That stops only itself.
        for node in block[:-1]:
            wait_until(lambda: b"has not been published" in node.try_command("get", "routes", "none").stderr,
                       "it is sure")
        self.assert_fails(block[-1].try_command("get", "routes", "none"), "on source 26")


class ControllerTest(StateCluster):
    def test_a_reimaged_controller_goes_on_from_the_state_that_it_left(self):
        self.put_some_twice()
        self.outlast_retention(self.nodes)
        controller = self.nodes[0]
        stop([controller])
        wipe(controller)
        start([controller])
        controller.wait_ready()
        self.put(["job"], "launch")
        self.assert_has_state([controller])
        self.put(["rack-3", "new"])
        self.settle(self.nodes)
        self.assert_has_state(self.at(0, 13))

    def test_a_controller_with_an_older_config_drops_no_topic(self):
        self.put_some_twice()
        controller = self.nodes[0]
        stop([controller])
        self.keep(0, "routes")
        start([controller])
        controller.wait_ready()
        self.put(["job"], "launch")
        self.settle(self.nodes)
        self.assert_has_state(self.at(13))

    def test_a_config_from_its_retirement_does_not_drop_a_topic_that_was_brought_back(self):
        controller = self.nodes[0]
        present, retired = read_config(controller), read_config(controller)
        retired["controller"][0].update(topics=["launch", "policy"], state_topics=["policy"],
                                        retired_topics=[{"topic": "routes"}])

        def restart(config):
            stop([controller])
            write_config(controller, config)
            start([controller])
            controller.wait_ready()

        restart(retired)
        restart(present)
        self.put(["rack-1"])
        restart(retired)
        self.put(["job"], "launch")
        restart(present)
        self.put(["rack-2"])
        self.nodes[13].wait_delivered(0, self.seq)
        kept = next(each for each in self.nodes[13].status()["kept"] if each["source"] == 0)
        self.assertEqual(kept["keys"], 2, "its keys are gone")
        self.assert_has_state(self.at(13))

        index = int(controller.command("last-entry", "--source", 0).split(b":")[0])
        retired["controller"][0]["drop_state_at_entry"] = index
        restart(retired)
        kept = next(each for each in controller.status()["kept"] if each["source"] == 0)
        self.assertEqual((kept["keys"], kept["dropped"]), (0, [{"topic": "routes", "last_seq": None}]))

    def test_a_config_from_an_earlier_drop_does_not_drop_the_topic_again(self):
        controller = self.nodes[0]

        def restart():
            stop([controller])
            start([controller])
            controller.wait_ready()

        self.put(["rack-1"], "launch")
        self.keep(0, "policy", drop=["routes"])
        backup = read_config(controller)
        restart()
        self.keep(0, "routes", "policy")
        restart()
        self.put(["rack-1"])
        write_config(controller, backup)
        restart()
        self.put(["job"], "launch")
        self.settle(self.nodes)
        self.assert_has_state(self.at(13))

        index = int(controller.command("last-entry", "--source", 0).split(b":")[0])
        backup["controller"][0]["drop_state_at_entry"] = index
        write_config(controller, backup)
        restart()
        self.assert_fails(controller.try_command("get", "routes", "rack-1"), "does not keep it")

    def test_a_controller_that_is_killed_in_mid_stream_stamps_what_survived(self):
        controller, node = self.at(0, 13)
        lines = self.dir / "lines"
        lines.write_bytes(b"".join(message_line(b"%d" % n, "routes", str(n % 7))
                                   for n in range(50000)))
        for _ in range(3):
            with open(lines) as source:
                self.spawn("publish", "--socket", controller.socket, "--jsonl", stdin=source,
                           stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            node.wait_delivered(0, self.seq + 100)
            stop([controller])
            start([controller])
            controller.wait_ready()
            last = controller.publish(b"")["seq"]
            # Each run starts the file again, so the last seven messages say what the keys hold.
            for seq in range(last - 7, last):
                n = seq - self.seq - 1
                self.newest["routes", str(n % 7)] = (seq, b"%d" % n)
            self.seq = last
            self.settle(self.nodes)
            self.assert_has_state([controller, node])


class BlockTest(StateCluster):
    SHAPE = "4x4x4"
    CONTROLLERS = (0,)

    def test_it_reaches_a_node_whose_neighbours_were_all_reimaged_with_it(self):
        self.put_some_twice()
        self.outlast_retention(self.nodes)
        block = [node for id, node in enumerate(self.nodes) if id % 4 and id // 4 % 4 and id // 16]
        stop([self.nodes[0], *block])
        for node in block:
            wipe(node)
        start(block)
        for node in block:
            wait_status(node, lambda status: [(kept["keys"], kept["lacks_keys"], kept["lacking_values"])
                                              for kept in status["kept"]] == [(len(self.newest), False, 0)],
                        "it has the state")
        # Too few sentinels have kept their disks to confirm that it is the newest.
        self.assertEqual(self.nodes[42].try_command("get", "routes", "rack-0").stdout, b"")
        for node in block:
            node.try_command("force-quorum", "--accept-risk")  # the last ones no longer need it
        self.assert_has_state([self.nodes[42], *block])  # the innermost first


class WithoutStateTest(FaultTest):
    def test_a_source_that_a_node_has_whole_can_be_left_out_of_its_config(self):
        self.begin_again_without_state_at(0, 26)
        self.nodes[13].wait_delivered(26, self.nodes[26].publish(b"last")["seq"])
        self.assert_can_do_without_source_26(self.nodes[13])

    def test_but_not_if_it_may_have_published_a_topic_that_another_controller_keeps(self):
        node = self.restart_without(lambda first, second: [first])
        wait_until(lambda: b"its config lacks" in node.try_command("get", "routes", "rack-2").stderr, "it refuses")

    def test_a_config_that_has_lost_a_right_to_a_topic_that_is_not_kept_denies_no_key(self):
        node = self.restart_without(lambda first, second: [first, second | {"topics": ["launch"]}])
        node.wait_ready()
        self.assertIn(b"says that it may publish this topic", node.try_command("get", "routes", "rack-2").stderr)
        self.assertEqual(node.try_command("get", "routes", "rack-1").stdout, b"one")

    def test_nor_does_it_if_the_publishers_config_lacks_the_others_state_topics(self):
        configure(self.nodes[26], controller=[{name: value for name, value in each.items() if name != "state_topics"}
                                              for each in read_config(self.nodes[26])["controller"]])
        self.test_a_config_that_has_lost_a_right_to_a_topic_that_is_not_kept_denies_no_key()

    def test_nor_does_it_if_the_publisher_has_been_off_since_before_the_topic_was_state(self):
        self.begin_again_without_state_at(0, 26)
        keeper, node = self.at(0, 13)
        seq = self.nodes[26].publish(b"two", topic="routes", key="rack-2")["seq"]
        for each in self.nodes:
            each.wait_delivered(26, seq)
        stop([self.nodes[26], keeper, node])
        first, second = read_config(node)["controller"]
        configure(keeper, controller=[first | {"state_topics": ["routes"]}, second])
        configure(node, controller=[first, second | {"topics": ["launch"]}])
        start([keeper, node])
        node.wait_delivered(0, keeper.publish(b"one", topic="routes", key="rack-1")["seq"])
        node.wait_ready()
        answer = node.try_command("get", "routes", "rack-2", "--json")
        self.assertEqual(answer.stdout, b"", answer.stderr)
        self.assertIn(b"not those of a quorum", answer.stderr)

    def restart_without(self, old_controllers):
        """Source 26 publishes a key of a topic that only source 0 keeps, and a node's config goes back."""
        self.begin_again_without_state_at(26)
        node = self.nodes[13]
        seq = self.nodes[0].publish(b"one", topic="routes", key="rack-1")["seq"]
        for each in (node, self.nodes[26]):
            each.wait_delivered(0, seq)
        node.wait_delivered(26, self.nodes[26].publish(b"two", topic="routes", key="rack-2")["seq"])
        wait_until(lambda: b"does not keep it" in node.try_command("get", "routes", "rack-2").stderr, "it refuses")
        stop([node])
        configure(node, controller=old_controllers(*read_config(node)["controller"]))
        start([node])
        return node

    def begin_again_without_state_at(self, *hosts):
        stop(self.nodes)
        for node in self.nodes:
            wipe(node)
            controllers = read_config(node)["controller"]
            for controller in controllers:
                if controller["node"] in hosts:
                    controller.pop("state_topics", None)
            configure(node, controller=controllers)
            succeed("toruscast", "first-boot", "--config", node.config)
        start(self.nodes)
        for host in self.CONTROLLERS:
            self.nodes[host].wait_ready()

    def test_so_can_one_that_has_sent_no_message(self):
        last_entry = stream(self.nodes[26].status(), 26)["last_entry"]
        wait_status(self.nodes[13], lambda status: stream(status, 26)["last_entry"] == last_entry, "it has that stream")
        self.nodes[13].wait_delivered(0, self.nodes[0].publish(b"it is on disk by then")["seq"])
        self.assert_can_do_without_source_26(self.nodes[13])

    def assert_can_do_without_source_26(self, node):
        stop([node])
        configure(node, controller=read_config(node)["controller"][:1])
        start([node])
        self.nodes[0].wait_ready()
        node.wait_delivered(0, self.nodes[0].publish(b"it has heard its neighbours by then")["seq"])
        self.assertFalse(node.status()["lacks_a_source"])


class RackTest(StateCluster):
    """The rack holds the second controller at its corner, and so three of its neighbours."""

    SHAPE = "4x4x4"
    CONTROLLERS = (0, 42)
    RACK = (42, 43, 46, 47, 58, 59, 62, 63)

    def setUp(self):
        super().setUp()
        self.put(["live", "shared"])
        self.node, self.handed = self.nodes[5], self.dir / "handed"
        self.handed.touch()

    def publish_in_the_rack(self, nodes, *keys):
        for key in keys:
            seq = self.nodes[42].publish(b"other", topic="routes", key=key)["seq"]
        for node in nodes:
            node.wait_delivered(42, seq)

    def switch_it_off_and_start_the_node(self):
        rack = self.at(*self.RACK)
        stop(rack)
        for node in self.others([self.node, *rack]):
            wait_status(node, lambda status: not any(link["up"] and link["neighbour"] in self.RACK
                                                     for link in status["links"]), "it misses the rack")
        start([self.node])

    def test_every_key_is_answered_as_if_it_were_on(self):
        self.publish_in_the_rack(self.nodes, "shared", "own")
        wait_for_check(self.nodes[0], 1, "controller 42 is among them", "--without", ",".join(map(str, self.RACK)))
        stop([self.node])
        self.switch_it_off_and_start_the_node()
        self.put(["live"])
        self.settle([self.node])
        self.node.wait_ready()
        self.assert_has_state([self.node], {("routes", "live"): self.newest["routes", "live"]})
        self.assertEqual(self.node.command("get", "routes", "own"), b"other")
        self.assert_fails(self.node.try_command("get", "routes", "shared"), "sources 0, 42 have each published")
        self.assert_fails(self.node.try_command("get", "routes", "none"), "has not been published")

        self.spawn("apply", "--socket", self.node.socket, "--topic", "routes", "--cursor", self.dir / "cursor",
                   "--", "sh", "-c", f'echo "$TORUSCAST_KEY" >>{self.handed}', stderr=subprocess.DEVNULL)
        self.put(["last"])
        wait_until(lambda: "last" in self.handed.read_text(), "it has come to the last key")
        wait_until(lambda: "live" in self.handed.read_text(), "it has the first")
        wait_until(lambda: "own" in self.handed.read_text(), "it has the rack's")
        self.assertEqual(sorted(self.handed.read_text().split()), ["last", "live", "own"])

    def test_a_node_that_has_missed_a_rival_chooses_no_winner(self):
        stop([self.node])
        self.publish_in_the_rack(self.others([self.node]), "shared")
        self.switch_it_off_and_start_the_node()

        def refuses_for_its_rival():
            done = self.node.try_command("get", "routes", "shared")
            self.assertEqual(done.returncode, 1, done)
            return self.node.delivered(42) == 1 and self.node.try_command("get", "routes", "live").returncode == 0

        wait_until(refuses_for_its_rival, "it has caught up as far as it can")
        self.assert_fails(self.node.try_command("get", "routes", "shared"), "sources 0, 42 have each published")


if __name__ == "__main__":
    unittest.main()
