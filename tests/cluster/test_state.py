"""The newest message for each key outlives retention, lost disks, liars and its controller."""

import base64
import json
import os
import subprocess
import threading
import time
import unittest
from unittest.mock import ANY

from faults import FaultTest, begin_again, configure, copy_folder, start, start_rogue, stop, wait_status, wipe
from harness import message_line, wait_until
from manifests import change_manifest, controller_setting, manifest_version, push, setting, sign, without_controller
from test_monitoring import wait_for_check

RETAIN_BYTES = 512 * 1024


class StateCluster(FaultTest):
    EDITS = ()  # to the first manifest

    def setUp(self):
        super().setUp()
        self.newest = {}  # (topic, key): (seq, data), of source 0
        self.seq = 0
        begin_again(self, setting(max_state_keys=4096), *self.EDITS, skip_gaps=True, log={"retain_bytes": RETAIN_BYTES})

    def push_change(self, *edits, nodes=None):
        change_manifest(self, *edits, nodes=nodes)
        self.count_the_change()

    def count_the_change(self):
        """It takes a seq of source 0, and one more for each 2 s that it has needed."""
        before, self.seq = self.seq, self.nodes[0].delivered(0)
        self.assertGreater(self.seq, before)

    def keep(self, *topics):
        self.push_change(controller_setting(0, state_topics=list(topics)))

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
        old = [data for (topic, _), (_, data) in self.newest.items() if topic == "routes"]
        self.put(f"rack-{rack}" for rack in range(12))
        self.outlast_retention([node])
        self.assert_has_state([node])
        newest = [data for _, data in self.newest.values()]

        def has_only_the_newest():
            try:
                files = [file.read_bytes() for file in node.data.glob("state-*")]
            except FileNotFoundError:
                return False
            copies = [sum(file.count(data) for file in files) for data in newest + old]
            return copies == [1] * len(newest) + [0] * len(old) and \
                all(any(data in file for data in newest) for file in files)

        wait_until(has_only_the_newest, "the old values' files are gone")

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

        self.keep("policy")
        self.put(["one too many"], "policy")
        node = self.nodes[13]
        self.settle([node])
        self.assert_has_state([node], kept)
        self.assert_fails(node.try_command("get", "routes", "7"), "does not keep it")

    def test_a_key_from_before_its_topic_was_kept_is_not_said_to_be_absent(self):
        self.put(["job"], "launch")
        self.keep("launch", "routes")
        self.put(["rack-1"])
        node = self.nodes[13]
        self.settle([node])

        def answer(topic):
            done = node.try_command("get", topic, "job", "--json")
            return b"has not been published" in done.stderr and [done.stdout]

        self.assertEqual(wait_until(lambda: answer("launch"), "it answers"), [b""])
        self.assertEqual(wait_until(lambda: answer("routes"), "it answers"), [b'{"found":false}\n'])

    def test_a_limit_below_the_keys_that_it_has_stops_new_keys_and_deletes_nothing(self):
        self.put_some_twice()
        restarted, reimaged = self.at(13, 14)
        self.outlast_retention(self.nodes)
        self.push_change(setting(max_state_keys=len(self.newest) - 1))
        self.assert_fails(self.nodes[0].try_command("publish", "--topic", "routes", "--key", "new"), "max_state_keys")
        self.put(["rack-3"])
        stop([restarted, reimaged])
        wipe(reimaged)
        start([restarted, reimaged])
        self.assert_has_state([restarted, reimaged])

        self.push_change(setting(max_state_keys=5000))
        self.put(map(str, range(4200)), size=1)
        self.settle([reimaged])
        self.assert_has_state([reimaged], {("routes", "4199"): self.newest["routes", "4199"]})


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
        self.keep()
        self.keep("routes", "policy")
        self.put(["rack-3"])
        self.assert_has_state([node])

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

    def assert_an_old_disk_drops_no_topic_that_was_brought_back(self, **taken_away):
        controller, backup = self.nodes[0], self.dir / "backup"
        self.put(["dropped"])
        self.newest.clear()
        self.push_change(controller_setting(0, **taken_away))
        stop([controller])
        copy_folder(controller.data, backup)
        start([controller])
        controller.wait_ready()
        self.push_change(controller_setting(0, topics=["launch", "routes", "policy"], state_topics=["routes", "policy"]))
        self.put(["rack-1"])
        stop([controller])
        copy_folder(backup, controller.data)
        start([controller])
        controller.wait_ready()
        self.put(["job"], "launch")
        self.put(["rack-2"])
        self.settle(self.nodes)
        self.assertEqual(self.nodes[13].status()["kept"][0]["keys"], 2)
        self.assert_has_state(self.at(13))

        self.push_change(controller_setting(0, **taken_away))
        return wait_status(self.nodes[13], lambda status: status["kept"][0]["keys"] == 0, "they are dropped")["kept"][0]

    def test_a_disk_from_its_retirement_does_not_drop_a_topic_that_was_brought_back(self):
        kept = self.assert_an_old_disk_drops_no_topic_that_was_brought_back(
            topics=["launch", "policy"], state_topics=["policy"])
        self.assertEqual(kept["dropped"], [{"topic": "routes", "last_seq": None}])

    def test_a_disk_from_an_earlier_drop_does_not_drop_the_topic_again(self):
        self.assert_an_old_disk_drops_no_topic_that_was_brought_back(state_topics=["policy"])
        self.assert_fails(self.nodes[13].try_command("get", "routes", "rack-1"), "does not keep it")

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


class LaterControllerTest(StateCluster):
    """Source 26 is not in the first manifest, on which a node with an empty or an old disk starts."""

    EDITS = (without_controller(26),)

    def add_rival(self, **values):
        push(self.nodes[0], sign(self, controller_setting(26, **values)))
        self.count_the_change()
        wait_until(lambda: all(manifest_version(node) == 2 for node in self.nodes), "all have it")
        self.nodes[26].wait_ready()

    def assert_overlook_no_rival(self, nodes, conclusion="sources 0, 26 have each published"):
        """From their start on, they neither deny the rival's key nor choose a value of the contested one."""
        for node in nodes:
            def has_concluded():
                self.assertNotIn(b'"found"', node.try_command("get", "routes", "rack-2", "--json").stdout)
                done = node.try_command("get", "routes", "rack-1")
                self.assertEqual(done.returncode, 1, done)
                return conclusion in done.stderr.decode()

            wait_until(has_concluded, f"{node.folder} knows the rival")

    def publish_on_both(self):
        self.put(["rack-1"])
        self.nodes[26].publish_lines(message_line(b"rival", "routes", key) for key in ("rack-1", "rack-2"))
        for node in self.nodes:
            node.wait_delivered(26, 2)

    def test_nodes_that_go_back_to_the_first_manifest_overlook_no_rival(self):
        restored = self.at(9, 13, 17, 26)
        stop(restored)
        for node in restored:
            copy_folder(node.data, node.folder / "backup")
        start(restored)
        self.add_rival(topics=["routes"], state_topics=["routes"])
        self.publish_on_both()
        for nodes in (restored[:2], restored[2:], self.at(4, 22)):
            stop(nodes)
            for node in nodes:
                copy_folder(node.folder / "backup", node.data) if node in restored else wipe(node)
            start(nodes)
            self.assert_overlook_no_rival(nodes[::-1])
            for node in self.nodes:
                node.wait_ready()

    def test_nor_does_a_reimaged_plane(self):
        self.add_rival(topics=["routes"], state_topics=["routes"])
        self.publish_on_both()
        self.outlast_retention(self.nodes)
        plane = self.nodes[9:18]
        stop(plane)
        for node in plane:
            wipe(node)
        start(plane)
        self.assert_overlook_no_rival(plane[::-1])

    def test_nor_a_rival_that_got_the_topic_later_does_not_keep_it_and_is_off(self):
        self.add_rival(topics=["launch"])
        self.push_change(controller_setting(26, topics=["launch", "routes"]))
        self.publish_on_both()
        node = self.nodes[13]
        stop(self.at(13, 26))
        wipe(node)
        start([node])
        self.assert_overlook_no_rival([node], "does not keep it")
        self.assert_has_state([node], options=("--source", "0"))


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
