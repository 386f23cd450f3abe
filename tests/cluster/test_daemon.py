"""toruscastd as a process: how it starts, stops, and meets a disk that fails."""

import contextlib
import json
import os
import resource
import signal
import socket
import stat
import subprocess
import unittest

import raw_client as raw
from faults import configure, flip_a_bit_in, read_config
from harness import PATIENCE_S, ClusterTest, json_lines, message_line, run, wait_until
from raw_client import RawClient


class Daemon(ClusterTest):
    def test_a_second_daemon_leaves_the_first_alone(self):
        node = self.nodes[0]
        pid = node.pid()
        self.assert_fails(run("toruscastd", "--config", node.config), str(node.data))
        self.assertEqual(node.pid(), pid)
        self.assertEqual(node.publish(b"")["seq"], 1)

    def test_it_replaces_what_a_crash_left_and_leaves_nothing_after_sigterm(self):
        node = self.nodes[1]
        node.stop()
        self.assertTrue(node.socket.exists())
        node.start()
        self.assertEqual(node.pid(), node.by_hand.pid)
        self.assertEqual(stat.S_IMODE(node.socket.stat().st_mode), 0o660)
        node.send_signal(signal.SIGTERM)
        self.assertEqual(node.by_hand.wait(PATIENCE_S), 0)
        self.assertFalse(node.socket.exists() or (node.folder / "pid").exists())

    def test_sigterm_does_not_wait_for_a_reload_that_is_blocked(self):
        def open_for_writing():
            with contextlib.suppress(OSError):  # until the daemon has opened it for reading
                return os.open(node.config, os.O_WRONLY | os.O_NONBLOCK)

        node = self.nodes[1]
        node.stop()
        node.start()
        config = node.config.rename(node.folder / "config.saved")
        self.addCleanup(config.rename, node.config)
        os.mkfifo(node.config)
        node.send_signal(signal.SIGHUP)
        self.addCleanup(os.close, wait_until(open_for_writing, "it reads the config"))
        node.send_signal(signal.SIGTERM)
        self.assertEqual(node.by_hand.wait(PATIENCE_S), 0)
        self.assertFalse(node.socket.exists() or (node.folder / "pid").exists())

    def test_a_status_of_another_release_is_named_as_that(self):
        status = self.nodes[1].status()
        del status["log"]
        older = self.enterContext(socket.socket(socket.AF_UNIX))
        older.bind(str(self.dir / "older.sock"))
        older.listen()
        older.settimeout(PATIENCE_S)
        for command, code in (("check", 3), ("status", 1)):
            asking = self.spawn(command, "--socket", older.getsockname(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
            with older.accept()[0] as connection:
                connection.recv(100)
                connection.sendall(raw.frame(raw.REPORT, raw.string(json.dumps(status).encode())))
                said = asking.communicate()[0].decode()
            self.assertIn("is of another release", said)
            self.assertEqual((asking.returncode, "json.exception" in said), (code, False))

    def test_a_wrong_config_stops_it_with_the_line_to_change(self):
        node = self.nodes[1]
        node.stop()
        configure(node, socket="node.key")
        self.assert_fails(run("toruscastd", "--config", node.config), "is not a socket")
        configure(node, node=9)
        line = node.config.read_text().splitlines().index("node = 9") + 1
        self.assert_fails(run("toruscastd", "--config", node.config), f"config.toml: line {line}: `node`")
        self.assert_fails(run("toruscastd"), "--config FILE")

    def test_the_socket_may_have_a_long_path(self):
        node = self.nodes[0]
        node.stop()
        node.socket = node.folder / ("long" * 50) / "client.sock"
        node.socket.parent.mkdir()
        configure(node, socket=str(node.socket))
        for _ in range(2):  # the second time, over a stale one
            node.start()
        node.wait_ready()
        self.assertEqual(node.publish(b"")["seq"], 1)

    def test_a_failed_write_stops_it_with_the_reason(self):
        node = self.nodes[8]
        node.stop()
        node.start()
        resource.prlimit(node.pid(), resource.RLIMIT_FSIZE, (100_000, 100_000))
        self.nodes[0].publish_lines(message_line(os.urandom(60_000)) for _ in range(3))
        self.assertEqual(node.by_hand.wait(PATIENCE_S), 1)
        self.assertRegex((node.folder / "by-hand.log").read_text(),
                         "the log cannot be written: .*File too large")
        node.start()
        node.wait_delivered(0, 3)

    def test_rot_is_repaired_under_a_subscriber_that_never_sees_it(self):
        node = self.nodes[8]
        payloads = [os.urandom(2000) for _ in range(20)]
        for seq, payload in enumerate(payloads, 1):
            self.nodes[0].publish(payload)
            node.wait_delivered(0, seq)
        node.stop(signal.SIGTERM)
        node.start()  # so that nothing is read from memory
        flip_a_bit_in(node, payloads[7])
        # The two ends of a link count a connection at different moments.
        wait_until(lambda: all(link["up"] for other in self.nodes for link in other.status()["links"]),
                   "its links are up at both ends")
        connects = lambda: [link["connects"] for other in self.nodes
                            for link in other.status()["links"]]
        before = connects()

        with RawClient(node) as subscriber:
            subscriber.subscribe()
            self.assertEqual([subscriber.delivery().data for _ in payloads], payloads)
        self.assertEqual(node.pid(), node.by_hand.pid)
        self.assertTrue(node.status()["log"]["findings"])
        self.assertEqual(connects(), before)
        self.assertEqual(node.status()["log"]["damaged_entries"], 1)

    def test_log_dump_lists_what_is_around_a_hole_and_fails(self):
        node = self.nodes[0]
        payloads = [os.urandom(2000) for _ in range(5)]
        for payload in payloads:
            node.publish(payload)
        node.stop(signal.SIGTERM)
        flip_a_bit_in(node, payloads[2])
        done = run("toruscast", "log", "dump", "--data", node.data, "--jsonl")
        self.assert_fails(done, "damaged")
        self.assertEqual([line["seq"] for line in json_lines(done.stdout)], [1, 2, 4, 5])

    def test_behind_retention_it_waits_for_the_operator_and_then_shows_the_gap(self):
        late, others = self.nodes[8], self.nodes[:8]
        late.stop()
        for node in others:
            node.stop(signal.SIGTERM)
            trimmed = {"segment_bytes": 1 << 20, "retain_bytes": 2 << 20}
            configure(node, log=read_config(node)["log"] | trimmed)
            node.start()
        self.nodes[0].wait_ready()
        for seq in range(1, 201):  # in step, so that nobody else falls behind
            self.nodes[0].publish(os.urandom(60_000))
            if seq % 10 == 0:
                for node in others:
                    node.wait_delivered(0, seq)

        configure(late, skip_gaps=False)
        late.start()
        wait_until(lambda: late.status()["state"] == "behind-retention", "it says so")
        self.assertEqual(late.delivered(0), 0)
        late.command("skip-gap")
        said = f"skip-gap: asked by uid {os.getuid()}, pid "
        wait_until(lambda: said in (late.folder / "by-hand.log").read_text(), "it has logged who asked")
        with RawClient(late) as subscriber:
            subscriber.subscribe()
            first = subscriber.delivery()
        self.assertGreater(first.gap, 0)
        self.assertEqual(first.gap, first.seq - 1)
        late.wait_delivered(0, 200)


if __name__ == "__main__":
    unittest.main()
