"""A value of over 64 KiB is handed over whole and verified, or not at all, whatever dies half-way."""

import base64
import hashlib
import io
import json
import os
import signal
import struct
import subprocess
import sys
import tracemalloc
import unittest
from pathlib import Path

import raw_client as raw
from faults import begin_again, configure, send_signal, start, stop, wait_status, wipe
from harness import BIN, PATIENCE_S, ClusterTest, json_lines, message_line, succeed, wait_until
from manifests import controller_setting
from test_monitoring import wait_for_check

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402

MIB = 1 << 20


def sha256(data):
    return hashlib.sha256(data).hexdigest()


def blob_files(node):
    return sorted(file for file in node.data.glob("blob-*") if file.suffix != ".table")


def large_publish_frame(size, topic=b"launch"):
    fields = raw.string(topic) + raw.string(b"k") + raw.string(b"") + bytes(8) + raw.string(b"")
    return raw.frame(raw.PUBLISH, fields + b"\4" + raw.string(struct.pack("<Q", size)))


class ValueCluster(ClusterTest):
    def setUp(self):
        super().setUp()
        self.controller, self.far = self.nodes[0], self.nodes[8]

    def new_file(self, size):
        data = os.urandom(size)
        file = self.dir / sha256(data)[:8]
        file.write_bytes(data)
        return file, data

    def restart_all(self, change):
        stop(self.nodes)
        for node in self.nodes:
            change(node)
        start(self.nodes)
        for node in self.nodes:
            node.wait_ready()

    def assert_gets(self, node, data, key="k"):
        """It may refuse for a time, but never writes anything else than the whole value."""
        def gets():
            done = node.try_command("get", "routes", key)
            self.assertEqual(sha256(done.stdout), sha256(data if done.returncode == 0 else b""), done.stderr)
            return done.returncode == 0
        wait_until(gets, f"{node.folder} has the value")

    def subscribe(self, node, count, *options):
        lines = json_lines(node.command("subscribe", "--from-start", "--jsonl", "--count", count, *options))
        return [(line["seq"], sha256(base64.b64decode(line["data"], validate=True))) for line in lines]

    def apply_arguments(self, node, topic, *options):
        """The program appends the SHA-256 of each input to the node's file `applied`."""
        return ["apply", "--socket", node.socket, "--topic", topic, "--cursor", node.folder / f"{topic}.cursor",
                "--from-start", *options, "--", "sh", "-c", f"sha256sum | cut -c1-64 >> {node.folder}/applied"]

    def applied(self, node):
        file = node.folder / "applied"
        return file.read_text().split() if file.exists() else []


class Commands(ValueCluster):
    def test_values_of_any_size_count_as_one_message_each(self):
        values = [os.urandom(size) for size in (65536, 65537, 7, 131072, 5 * MIB + 1)] + [bytes(MIB)] * 2
        for seq, data in enumerate(values, 1):
            self.assertEqual(self.controller.publish(data, "--wait", "all")["seq"], seq)
            # Every node has the bytes by now, and not only the message.
            large = {value for value in values[:seq] if len(value) > 65536}
            for node in self.nodes:
                self.assertEqual([file.suffix for file in blob_files(node)], [""] * len(large))
        wanted = [(seq, sha256(data)) for seq, data in enumerate(values, 1)]
        self.assertEqual(self.subscribe(self.far, len(values)), wanted)
        self.assertEqual(self.subscribe(self.far, 2, "--after", "0:3"), wanted[3:5])
        self.assertIn(b"0:2 launch k (65537 bytes)", self.far.command("subscribe", "--from-start", "--count", 2))
        self.assertEqual([(line["seq"], line["sha256"], line["bytes"]) for line in self.far.dump()],
                         [(*each, len(data)) for each, data in zip(wanted, values)])

    def test_neither_the_daemons_nor_the_commands_hold_a_value_in_memory(self):
        file, data = self.new_file(130 * MIB)  # its table has two pages

        def peak_mib(*arguments, **streams):
            report = self.dir / "peak"
            subprocess.run(["time", "-f", "%M", "-o", report, BIN / "toruscast", *arguments], check=True,
                           timeout=PATIENCE_S, **{"stdout": subprocess.DEVNULL} | streams)
            return int(report.read_text()) / 1024

        idle = peak_mib("status", "--socket", self.far.socket)
        before = [node.peak_memory_mib() for node in (self.controller, self.far)]
        with subprocess.Popen(["cat", file], stdout=subprocess.PIPE) as pipe, open(self.dir / "got", "wb") as got:
            peaks = [peak_mib("publish", "--socket", self.controller.socket, "--topic", "routes", "--key", "k",
                              stdin=pipe.stdout),
                     peak_mib("get", "--socket", self.far.socket, "routes", "k", stdout=got),
                     peak_mib("subscribe", "--socket", self.far.socket, "--from-start", "--jsonl", "--count", "1"),
                     peak_mib(*self.apply_arguments(self.far, "routes", "--count", "1"))]
        self.assertEqual([sha256((self.dir / "got").read_bytes()), *self.applied(self.far)], [sha256(data)] * 2)
        if b"__asan_init" in (BIN / "toruscastd").read_bytes():
            self.skipTest("the sanitizer holds on to memory that has been freed")
        self.assertLess(max(peaks), idle + 8, peaks)
        for node, earlier in zip((self.controller, self.far), before):
            self.assertLess(node.peak_memory_mib(), earlier + 16)

    def test_more_than_a_gibibyte_is_refused_unread(self):
        with open(self.dir / "huge", "wb") as file:
            file.truncate(1 << 40)
        done = self.controller.try_command("publish", "--topic", "launch", "--json", self.dir / "huge")
        self.assert_fails(done, "at most 1073741824")
        self.assertEqual(json.loads(done.stdout)["outcome"], "refused")
        with raw.RawClient(self.controller) as client:
            client.send(large_publish_frame((1 << 30) + 1) + large_publish_frame(65536) + raw.publish_frame(b""))
            self.assertIn(b"at most 1073741824", client.expect(raw.REFUSED))
            client.expect(raw.REFUSED)
            self.assertEqual(client.acknowledged_seq(), 1)

    def test_the_value_of_a_request_that_is_refused_unread_is_not_taken_for_requests(self):
        with toruscast.Publisher(self.controller.socket) as publisher:
            self.assertRaises(toruscast.Refused, publisher.publish_large, "launch", "k" * 100_000,
                              raw.publish_frame(bytes(40_000)) * 2)
            self.assertEqual(publisher.publish("launch", "k", b"next"), (0, 1))
        self.assertEqual(self.subscribe(self.far, 1), [(1, sha256(b"next"))])

    def test_a_file_that_changes_while_it_is_read_is_not_published(self):
        file, _ = self.new_file(8 * MIB)
        self.controller.send_signal(signal.SIGSTOP)
        self.addCleanup(send_signal, [self.controller], signal.SIGCONT)
        publisher = self.spawn("publish", "--socket", self.controller.socket, "--topic", "launch", "--json", file,
                               stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        wait_until(lambda: any(each.is_socket() for each in Path(f"/proc/{publisher.pid}/fd").glob("[3-9]")),
                   "it has opened the file, and connected")
        with open(file, "ab") as same:
            same.write(b"more")
        self.controller.send_signal(signal.SIGCONT)
        self.assertRegex(publisher.stdout.read(), b'has changed.*"refused"')
        self.assertEqual(self.controller.publish(b"")["seq"], 1)

    def test_a_retry_with_its_id_is_sent_once_and_other_bytes_are_refused(self):
        data = os.urandom(MIB)
        self.assertEqual(self.controller.publish(data, "--id", "a")["seq"], 1)
        self.controller.stop()
        self.controller.start()
        self.assertEqual(self.controller.publish(data, "--id", "a", "--wait", "settled")["seq"], 1)
        self.assert_fails(self.controller.try_command("publish", "--topic", "launch", "--key", "k", "--id", "a",
                                                      input=data + b"!"), "this id was used for seq 1")
        self.assert_fails(self.far.try_command("publish", "--topic", "launch", input=data), "not a controller")
        self.assertEqual(self.controller.publish(b"")["seq"], 2)
        wait_until(lambda: all(len(blob_files(node)) == 1 for node in self.nodes), "only one value is left")

    def test_an_order_runs_only_on_its_targets_and_reports_back(self):
        for node in self.nodes[6:]:
            self.spawn(*self.apply_arguments(node, "launch"))
            wait_status(node, lambda status: status["appliers"], "apply has begun")
        data = os.urandom(3 * MIB)
        self.controller.publish(data, "--to", "7,8", "--wait", "applied", "--timeout", PATIENCE_S)
        self.controller.publish(b"", "--to", "6", "--wait", "applied", "--timeout", PATIENCE_S)
        self.assertEqual([self.applied(node) for node in self.nodes[6:]],
                         [[sha256(b"")], [sha256(data)], [sha256(data)]])

    def test_a_line_of_json_is_refused_with_the_way_to_send_it(self):
        lines = [message_line(bytes(size)) for size in (65537, 100_000, 3 * MIB, 65536)]
        *refusals, last = json_lines(self.controller.try_command("publish", "--jsonl", input=b"".join(lines)).stdout)
        self.assertEqual([each["outcome"] for each in refusals], ["refused"] * 3)
        for each in refusals:
            self.assertRegex(each["error"], "at most 65536.*publish FILE")
        self.assertEqual(last["seq"], 1)

    def test_a_client_that_knows_of_no_large_values_is_never_given_an_empty_one_instead(self):
        self.controller.publish(os.urandom(MIB), "--wait", "all", topic="routes")
        self.controller.publish(b"next")
        with raw.RawClient(self.far) as client:
            client.send(raw.frame(raw.GET, raw.string(b"routes") + raw.string(b"k") + bytes(5)))
            self.assertIn(b"large", client.expect(raw.REFUSED))
            client.subscribe()
            delivery = client.delivery()
        self.assertEqual((delivery.seq, delivery.gap, delivery.data), (2, 1, b"next"))

    def test_the_cpp_client(self):
        succeed("large_value_client", self.controller.socket, self.far.socket, self.new_file(3 * MIB)[0])

    def test_the_python_client(self):
        file, data = self.new_file(8 * MIB)
        subscriber = self.enterContext(toruscast.Subscriber(self.far.socket))
        publisher = self.enterContext(toruscast.Publisher(self.controller.socket))
        progress = []
        tracemalloc.start()
        self.addCleanup(tracemalloc.stop)
        self.assertRaises(toruscast.Refused, publisher.publish_large, "forbidden", "k", file)
        self.assertEqual(publisher.publish_large("routes", "k", file, on_progress=lambda *each: progress.append(each)),
                         (0, 1))
        for delivery in (subscriber.next(PATIENCE_S), toruscast.get("routes", "k", self.far.socket)):
            for _ in range(2):
                with delivery.open() as value:
                    self.assertEqual(hashlib.file_digest(value, "sha256").hexdigest(), sha256(data))
            self.assertEqual(delivery.size, len(data))
        self.assertLess(tracemalloc.get_traced_memory()[1], 2 * MIB)
        self.assertEqual({size for _, size in progress}, {len(data)})

        with subprocess.Popen(["cat", file], stdout=subprocess.PIPE) as pipe:
            for value in (data, io.BytesIO(data), pipe.stdout):
                publisher.publish_large("launch", "k", value)
        self.assertTrue(subscriber.next(PATIENCE_S).data == data)
        self.assertTrue(subscriber.next(PATIENCE_S)[8] == data)
        *_, unpacked = subscriber.next(PATIENCE_S)
        self.assertTrue(unpacked == data)


class HalfWay(ValueCluster):
    """The controller's rate keeps each value under way for seconds."""

    def setUp(self):
        super().setUp()
        begin_again(self, *(controller_setting(host, max_bytes_per_s=MIB) for host in self.CONTROLLERS))
        self.old = os.urandom(100_000)
        self.controller.publish(self.old, topic="routes")
        self.file, self.data = self.new_file(6 * MIB)

    def begin(self):
        """Returns once the publisher has reported some progress."""
        publisher = self.spawn("publish", "--socket", self.controller.socket, "--topic", "routes", "--key", "k",
                               "--id", "a", "--progress", "--json", self.file,
                               stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        self.assertRegex(publisher.stderr.readline(), rb"sent [0-3]\.\d of 6\.0 MiB")
        return publisher

    def assert_nothing_is_left(self):
        wait_until(lambda: all(len(blob_files(node)) == 1 for node in self.nodes), "the pieces have gone")
        self.assert_gets(self.far, self.old)
        self.assertEqual(self.controller.publish(b"")["seq"], 2)

    def test_the_publisher_dies_while_it_uploads_or_while_the_value_spreads(self):
        with raw.RawClient(self.controller) as client:
            client.send(large_publish_frame(MIB, b"routes") + struct.pack("<IB", MIB + 1, 49) + bytes(MIB - 1))
            client.socket.shutdown(1)
            self.assertIn(b"only 1048575", client.expect(raw.REFUSED))
        self.begin().kill()
        self.assert_nothing_is_left()

    def test_the_controller_dies_and_the_retry_is_sent_once(self):
        publisher = self.begin()
        self.controller.stop()
        self.assertEqual(json.loads(publisher.stdout.read())["outcome"], "unknown")
        self.assert_gets(self.far, self.old)
        self.controller.start()
        self.controller.wait_ready()
        self.assert_nothing_is_left()
        self.assertEqual(json.loads(self.begin().communicate()[0])["seq"], 3)
        self.far.wait_delivered(0, 3)
        self.assert_gets(self.far, self.data)

    def test_the_controller_dies_before_its_offer_is_in_its_log(self):
        others = self.nodes[1:]
        send_signal(others, signal.SIGSTOP)
        self.addCleanup(send_signal, others, signal.SIGCONT)
        self.spawn("publish", "--socket", self.controller.socket, "--topic", "launch", self.file,
                   stderr=subprocess.DEVNULL)
        wait_until(lambda: [file.suffix for file in blob_files(self.controller)] == ["", ""], "it has the value")
        self.controller.stop()
        send_signal(others, signal.SIGCONT)
        self.controller.start()
        self.controller.wait_ready()
        self.assert_nothing_is_left()

    def test_relays_die_and_pause_while_orders_of_the_same_controller_overtake(self):
        publisher = self.begin()
        self.nodes[1].send_signal(signal.SIGSTOP)
        self.addCleanup(send_signal, [self.nodes[1]], signal.SIGCONT)
        self.assertEqual(self.controller.publish(b"urgent")["seq"], 2)
        self.far.stop()
        self.far.start()
        self.assertEqual(json.loads(publisher.communicate()[0])["seq"], 3)
        self.controller.stop()
        self.nodes[1].send_signal(signal.SIGCONT)
        for node in (self.far, self.nodes[1]):
            self.assertEqual(self.subscribe(node, 3), list(enumerate(map(sha256, [self.old, b"urgent", self.data]), 1)))


class Disks(ValueCluster):
    def test_state_that_is_larger_than_the_log_outlives_it_and_returns_to_reimaged_nodes(self):
        self.restart_all(lambda node: configure(node, skip_gaps=True, log={"retain_bytes": MIB}))
        order, state = os.urandom(4 * MIB), os.urandom(4 * MIB)
        self.controller.publish(order)
        self.controller.publish(state, topic="routes")
        self.assertEqual(self.subscribe(self.far, 2), [(1, sha256(order)), (2, sha256(state))])

        def only_state_is_left():
            self.controller.publish(os.urandom(60_000), "--wait", "all")
            return all(len(blob_files(node)) == 1 for node in self.nodes)

        wait_until(only_state_is_left, "retention has taken the order")
        self.restart_all(lambda node: wipe(node) if node is self.far else None)
        self.assertEqual([file.suffix for file in blob_files(self.far)], [""], "it was ready without the value")
        self.controller.stop()
        wipe(self.controller)
        self.controller.start()
        for node in self.nodes:
            self.assert_gets(node, state)

    def test_a_file_that_is_damaged_cut_or_removed_is_fetched_again(self):
        data = os.urandom(2 * MIB)
        self.controller.publish(data, "--wait", "all", topic="routes")

        def flip(file):
            file.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))

        for neighbour in (2, 5, 6):
            flip(blob_files(self.nodes[neighbour])[0])
        for damage in (flip, lambda file: os.truncate(file, MIB), Path.unlink):
            damage(blob_files(self.far)[0])
            self.assert_gets(self.far, data)
            damage(blob_files(self.far)[0])
            self.assertEqual(self.subscribe(self.far, 1), [(1, sha256(data))])

    def test_a_reader_that_has_begun_gets_all_of_it_even_if_its_node_is_wiped(self):
        data = os.urandom(4 * MIB)
        self.controller.publish(data, "--wait", "all", topic="routes")
        self.assert_gets(self.far, data)
        reader = self.spawn("get", "--socket", self.far.socket, "routes", "k", stdout=subprocess.PIPE)
        first = reader.stdout.read(1)
        self.far.stop()
        wipe(self.far)
        self.assertEqual(sha256(first + reader.stdout.read()), sha256(data))

    def test_a_value_that_nobody_has_holds_up_only_its_own_readers_until_it_is_skipped(self):
        self.controller.publish(os.urandom(MIB), "--wait", "all")
        self.restart_all(lambda node: blob_files(node)[0].unlink())
        self.controller.publish(b"other topic", topic="routes")
        self.nodes[4].publish(b"other source")
        self.assertEqual(self.subscribe(self.far, 1, "--topic", "routes"), [(2, sha256(b"other topic"))])
        self.assertEqual(self.subscribe(self.far, 1), [(1, sha256(b"other source"))])
        wait_for_check(self.far, 1, "no neighbour has.*skip-gap")
        self.far.command("skip-gap")
        done = self.far.try_command("subscribe", "--from-start", "--after", "4:1", "--count", 1)
        self.assertIn(b"0:2 routes", done.stdout)
        self.assertIn(b"0:1: this node no longer keeps the value", done.stderr)

    def test_a_restart_does_not_make_a_node_forget_that_it_lacks_an_old_value(self):
        value = os.urandom(MIB)
        self.controller.publish(value, "--id", "old", "--wait", "all")
        self.restart_all(lambda node: (blob_files(node)[0].unlink(), configure(node, log={"segment_bytes": 4 * MIB})))
        self.far.wait_delivered(0, self.controller.publish_lines([message_line(os.urandom(65536))] * 1400)[-1]["seq"])
        self.far.stop()
        self.far.start()
        self.far.wait_ready()
        done = self.controller.try_command("publish", "--topic", "launch", "--key", "k", "--wait", "[8]", input=b"new")
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertEqual(self.far.status()["large_values"]["lacking"], 1)

    def test_state_that_was_skipped_is_still_fetched_once_a_neighbour_has_it(self):
        data = os.urandom(MIB)
        self.controller.publish(data, "--wait", "all", topic="routes")
        backup = {file: file.read_bytes() for file in self.nodes[7].data.glob("blob-*")}
        self.restart_all(lambda node: blob_files(node)[0].unlink())
        self.far.command("skip-gap")
        self.nodes[7].stop()
        for file, content in backup.items():
            file.write_bytes(content)
        self.nodes[7].start()
        self.assert_gets(self.far, data)

    def move_to_small_disk(self, node, ballast_mib=60, retain_mib=8):
        """It has 96 MiB, of which a file takes some. Returns that file."""
        mount = node.folder / "small"
        mount.mkdir()
        shell = ["unshare", "--map-root-user", "--mount", "sh", "-ec"]
        mounts = f"mount -t tmpfs -o size=96m none {mount}; fallocate -l {ballast_mib}m {mount}/ballast"
        if subprocess.run([*shell, mounts], capture_output=True).returncode != 0:
            self.skipTest("this user may not mount a tmpfs")
        node.stop(signal.SIGTERM)
        configure(node, data_dir=str(mount / "data"), allow_volatile_log=True,
                  log={"segment_bytes": MIB, "retain_bytes": retain_mib * MIB})
        node.start([*shell, f'{mounts}; cp -a {node.data} {mount}; exec "$@"', "sh", BIN / "toruscastd"])
        node.wait_ready()
        return Path(f"/proc/{node.pid()}/root{mount}/ballast")

    def test_a_node_without_room_says_so_goes_on_and_gets_the_value_once_it_has_room(self):
        ballast = self.move_to_small_disk(self.far)
        data = os.urandom(20 * MIB)
        self.controller.publish(data, topic="routes")
        self.controller.publish(data)
        self.controller.publish(b"small", "--wait", "all")
        wait_for_check(self.far, 1, "no room for a value of 20.0 MiB")
        self.assert_fails(self.far.try_command("get", "routes", "k"), "no room")
        apply = self.apply_arguments(self.far, "launch", "--count", "2")
        self.assert_fails(subprocess.run([BIN / "toruscast", *apply], capture_output=True, timeout=PATIENCE_S),
                          "no room")
        ballast.unlink()
        self.assert_gets(self.far, data)
        succeed("toruscast", *apply)
        self.assertEqual(self.applied(self.far), [sha256(data), sha256(b"small")])

    def test_an_order_is_delivered_but_not_acknowledged_until_a_quorum_have_room_for_it(self):
        ballast = [self.move_to_small_disk(self.nodes[node]) for node in (4, 5, 7, 8)]
        file, _ = self.new_file(20 * MIB)
        publish = ("publish", "--topic", "launch", "--id", "order", "--json", file)
        self.assert_fails(self.controller.try_command(*publish), "is sent, but is not settled: the disks of nodes")
        self.assertEqual(self.controller.publish(b"so its entry has settled")["seq"], 2)
        self.assertEqual(self.subscribe(self.nodes[1], 1), [(1, sha256(file.read_bytes()))])
        self.assert_fails(self.controller.try_command(*publish), "is sent, but is not settled")
        for each in ballast:
            each.unlink()
        self.assertEqual(json.loads(self.controller.command(*publish))["seq"], 1)

    def test_a_log_that_has_filled_its_disk_makes_room(self):
        self.move_to_small_disk(self.far, ballast_mib=40, retain_mib=1024)
        for _ in range(40):
            self.far.wait_delivered(0, self.controller.publish_lines([message_line(os.urandom(65536))] * 16)[-1]["seq"])
        self.assertGreater(self.far.status()["log"]["disk_bytes"], 30 * MIB)
        data = os.urandom(15 * MIB)
        self.controller.publish(data, topic="routes")
        self.assert_gets(self.far, data)

    def test_a_publish_is_refused_if_the_controller_or_most_neighbours_have_no_room(self):
        file, _ = self.new_file(20 * MIB)
        for nodes, advice in ((self.nodes[1:3], "nodes 1, 2 have no room"),
                              ([self.controller], "on this controller the disk has no room")):
            for node in nodes:
                self.move_to_small_disk(node)
            done = self.controller.try_command("publish", "--topic", "launch", "--json", file)
            self.assert_fails(done, advice)
            self.assertEqual(json.loads(done.stdout)["outcome"], "refused")
        self.assertEqual(self.controller.publish(os.urandom(MIB), "--wait", "all")["seq"], 1)


if __name__ == "__main__":
    unittest.main()
