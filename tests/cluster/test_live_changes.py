"""Controllers and topics come and go while daemons, subscribers and `apply` run on."""

import json
import os
import signal
import subprocess
import sys
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cursors import saved_places
from faults import FaultTest, send_signal, start, stop, stream, wait_status, wipe
from harness import PATIENCE_S, json_lines, message_line, run, succeed, wait_until
from manifests import change_manifest, controller_setting, manifest_version, push, sign, without_controller
from test_monitoring import wait_for_check

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402


class LiveChanges(FaultTest):
    def setUp(self):
        super().setUp()
        self.node, self.handed = self.nodes[22], self.dir / "handed"
        self.handed.touch()

    def add(self, host, **values):
        push(self.nodes[0], sign(self, controller_setting(host, **values)))
        version = manifest_version(self.nodes[0])
        wait_until(lambda: all(manifest_version(node) == version for node in self.nodes), "all have it")
        return self.nodes[host]

    def start_apply(self, *topics):
        cursor = self.dir / "cursor"
        apply = self.spawn("apply", "--socket", self.node.socket, *(f"--topic={topic}" for topic in topics),
                           "--cursor", cursor, "--", "sh", "-c", f'echo "$(cat)" >>{self.handed}')
        wait_until(cursor.exists, "it has begun")
        return apply

    def wait_handed(self, *words):
        wait_until(lambda: len(self.handed.read_text().split()) >= len(words), f"it has {words}")
        self.assertEqual(self.handed.read_text().split(), list(words))

    def test_clients_that_are_running_follow_a_new_controller(self):
        subscriber = self.enterContext(toruscast.Subscriber(self.node.socket, topics=["launch", "routes"]))
        self.start_apply("launch", "routes")
        added = self.add(4, topics=["launch", "routes"], state_topics=["routes"])
        added.publish(b"value", topic="routes")
        self.wait_handed("value")
        added.publish(b"order", "--wait", "all", "--timeout", PATIENCE_S)
        self.wait_handed("value", "order")
        for seq, data in enumerate((b"value", b"order"), 1):
            got = subscriber.next(PATIENCE_S)
            self.assertEqual((got.source, got.seq, got.gap, got.data), (4, seq, 0, data))
            self.assertGreater(got.durable_unix_ns, 0)
        self.assertTrue(toruscast.applied(2, added.socket, nodes="22", timeout=PATIENCE_S).all_succeeded)

        large = os.urandom(300_000)
        self.nodes[13].wait_delivered(4, added.publish(large, topic="routes", key="large")["seq"])
        wait_until(lambda: self.nodes[13].try_command("get", "routes", "large").stdout == large, "it has the value")
        wait_for_check(added, 0, "all 27 nodes are well", "--torus")

    def test_get_goes_on_while_a_controller_that_shares_its_topic_comes_and_goes(self):
        self.nodes[0].publish(b"table", "--wait", "all", "--timeout", PATIENCE_S, topic="routes")

        def change():
            self.add(4, topics=["launch"]).publish(b"order")
            change_manifest(self, controller_setting(4, topics=["launch", "routes"], state_topics=["routes"]))
            self.add(12, topics=["routes"], state_topics=["routes"])
            change_manifest(self, without_controller(4), without_controller(12))

        with ThreadPoolExecutor() as pool:
            changes = pool.submit(change)
            while not changes.done():
                self.assertEqual(self.node.command("get", "routes", "k"), b"table")
                self.assertEqual(self.node.try_command("get", "routes", "none", "--json").stdout, b'{"found":false}\n')
            changes.result()

    def test_a_retired_topic_takes_no_message_and_its_old_ones_stay_valid(self):
        controller = self.nodes[26]
        line = message_line(b"flash", "firmware", id="once")
        self.assert_fails(controller.try_command("publish", "--jsonl", input=line), "only these topics")
        change_manifest(self, controller_setting(26, topics=["routes", "policy", "firmware"]))
        self.assertEqual(controller.publish_lines([line]), [{"source": 26, "seq": 1}])
        change_manifest(self, controller_setting(26, topics=["routes", "policy"]))
        self.assertEqual(controller.publish_lines([line]), [{"source": 26, "seq": 1}])
        self.assert_fails(controller.try_command("publish", "--topic", "firmware"), "only these topics")
        stop([self.node])
        wipe(self.node)
        start([self.node])
        self.node.wait_ready()
        self.assertEqual([line["topic"] for line in self.node.dump() if line["source"] == 26], ["firmware"])

    def test_a_controller_that_slept_through_a_change_admits_nothing_under_the_old_version(self):
        controller = self.nodes[26]
        publisher = self.enterContext(toruscast.Publisher(controller.socket))
        send_signal([controller], signal.SIGSTOP)
        self.addCleanup(send_signal, [controller], signal.SIGCONT)
        change = sign(self, controller_setting(26, state_topics=["launch"]))
        pushed = succeed("toruscast", "config", "push", change, "--socket", self.nodes[0].socket, "--json")
        with ThreadPoolExecutor() as pool:
            seq = pool.submit(publisher.publish, "launch", "k", b"kept")
            wait_until(seq.running, "the publish has begun")
            send_signal([controller], signal.SIGCONT)
            self.assertEqual(seq.result(PATIENCE_S), (26, 1))
        wait_status(self.node, lambda status: stream(status, 26)["settled"] == 1, "it has settled")
        self.assertEqual(self.node.command("get", "launch", "k", "--source", 26), b"kept")
        self.assertIn("26", json.loads(pushed)["late"])

    def test_a_removed_controller_can_be_revoked_and_its_dropped_keys_raise_no_warning(self):
        self.nodes[26].publish(b"value", "--wait", "all", "--timeout", PATIENCE_S, topic="routes")
        change_manifest(self, without_controller(26))
        change = sign(self, options=("--revoke", 26))
        self.assertEqual(sign(self, options=("--revoke", 26)).read_text(), change.read_text())
        push(self.nodes[0], change)
        status = wait_status(self.node, lambda status: status["manifest"]["version"] == 4, "it has the fence")
        self.assertTrue(stream(status, 26)["removed"])
        wait_for_check(self.node, 0, "ready")
        self.assertEqual(self.node.try_command("get", "routes", "k", "--json").stdout, b'{"found":false}\n')

    def test_the_waiting_neighbours_of_a_new_controller_do_not_say_that_they_have_restarted(self):
        stop(self.at(14, 16))
        push(self.nodes[0], sign(self, controller_setting(13, topics=["launch"])))
        wait_until(lambda: manifest_version(self.nodes[12]) == 2, "it has the version")
        status = wait_status(self.nodes[12], lambda status: stream(status, 13)["stall"], "it waits")
        self.assertIn("this node has a new controller beside it", stream(status, 13)["stall"])

    def test_a_controller_refuses_to_push_its_own_revocation(self):
        change = sign(self, options=("--revoke", 26))
        self.assert_fails(run("toruscast", "config", "push", change, "--socket", self.nodes[26].socket),
                          "revokes this very controller")
        self.assertEqual(manifest_version(self.nodes[0]), 1)

    def test_a_controller_that_is_removed_in_mid_stream_loses_nothing_that_it_has_acknowledged(self):
        controller, lines = self.nodes[26], self.dir / "lines"
        change_manifest(self, controller_setting(26, max_bytes_per_s=100_000))
        lines.write_bytes(b"".join(message_line(b"%d" % n, id=str(n)) for n in range(20_000)))
        with open(lines) as source, open(self.dir / "answers", "w") as answers:
            publisher = self.spawn("publish", "--socket", controller.socket, "--jsonl", stdin=source, stdout=answers,
                                   stderr=subprocess.DEVNULL)
        self.node.wait_delivered(26, 10)
        change_manifest(self, without_controller(26))
        self.assertEqual(publisher.wait(PATIENCE_S), 1)
        seqs = [each["seq"] for each in json_lines((self.dir / "answers").read_bytes()) if "seq" in each]
        self.assertEqual(seqs, list(range(1, len(seqs) + 1)))
        for node in self.nodes:
            node.wait_delivered(26, len(seqs))
        wait_for_check(self.nodes[0], 0, "all 27 nodes are well", "--torus")
        self.assertFalse(controller.status()["controller"])
        self.assertTrue(stream(self.node.status(), 26)["removed"])

        self.add(26, topics=["launch"]).wait_ready()
        retried = controller.publish_lines([lines.read_bytes()])
        self.assertEqual([each["seq"] for each in retried], list(range(1, 20_001)))

    def test_requests_that_only_a_controller_can_finish_end_when_it_is_removed(self):
        controller, file = self.nodes[26], self.dir / "value"
        change_manifest(self, controller_setting(26, max_bytes_per_s=100_000))
        file.write_bytes(os.urandom(30 << 20))
        send_signal([self.node], signal.SIGSTOP)
        self.addCleanup(send_signal, [self.node], signal.SIGCONT)
        seq = controller.publish(b"order")["seq"]
        patience = ("--socket", controller.socket, "--timeout", str(2 * PATIENCE_S))
        with open(file) as value:
            waiting = [self.spawn("publish", *patience, "--topic", "routes", "--key", "large", stdin=value),
                       self.spawn("publish", *patience, "--topic", "launch", "--wait", "all", stdin=subprocess.DEVNULL),
                       self.spawn("applied", *patience, str(seq))]
        controller.wait_delivered(26, 2)
        wait_until(lambda: list(self.nodes[25].data.glob("blob-*")), "the value is on its way")
        change_manifest(self, without_controller(26), nodes=[controller])
        for process in waiting:
            self.assertEqual(process.wait(PATIENCE_S), 1)
        controller.wait_ready()

    def test_the_keys_of_a_dead_controller_go_when_it_is_removed_and_its_host_can_have_a_new_source(self):
        controller = self.nodes[26]
        self.nodes[0].publish(b"ours", topic="routes")
        controller.publish(b"rival", "--wait", "all", "--timeout", PATIENCE_S, topic="routes")
        stop([controller])
        change_manifest(self, without_controller(26), nodes=self.others([controller]))
        self.assertEqual(self.node.command("get", "routes", "k"), b"ours")
        start([controller])
        self.add(26, source=100, topics=["launch"]).wait_ready()
        self.assertEqual(controller.publish(b"order", "--wait", "all", "--timeout", PATIENCE_S)["source"], 100)
        self.assertEqual(self.node.command("get", "routes", "k"), b"ours")

    def test_clients_of_a_node_that_starts_on_the_first_manifest_get_nothing_twice(self):
        added = self.add(4, topics=["jobs"])
        added.publish(b"old", "--wait", "all", "--timeout", PATIENCE_S, topic="jobs")
        neighbours = self.neighbours(self.node)
        stop([self.node])
        wipe(self.node)
        send_signal(neighbours, signal.SIGSTOP)
        self.addCleanup(send_signal, neighbours, signal.SIGCONT)
        start([self.node])
        subscriber = self.enterContext(
            toruscast.Subscriber(self.node.socket, from_start=True, after={4: 1}, topics="jobs"))
        self.start_apply("jobs")
        self.assertEqual(manifest_version(self.node), 1)
        send_signal(neighbours, signal.SIGCONT)
        wait_status(self.node, lambda status: status["state"] == "ready", "it has caught up")
        wait_until(lambda: {"source": 4, "seq": 1} in saved_places(self.dir / "cursor"),
                   "it is there")
        added.wait_ready()
        added.publish(b"new", topic="jobs")
        self.wait_handed("new")
        self.assertEqual(subscriber.next(PATIENCE_S).data, b"new")


if __name__ == "__main__":
    unittest.main()
