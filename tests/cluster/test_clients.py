"""What clients get from a node: good ones, careless ones, slow ones and greedy ones."""

import base64
import hashlib
import json
import os
import random
import select
import shutil
import signal
import socket
import subprocess
import threading
import time
import unittest
from unittest import mock

import raw_client as raw
from harness import BIN, PATIENCE_S, ClusterTest, json_lines, message_line, run, wait_until
from raw_client import RawClient

LARGEST = 65536
MEMORY_BOUND_MIB = 64


class GoodInput(ClusterTest):
    def test_every_node_has_the_exact_bytes_in_order(self):
        payloads = [b"", b"\0\n\xff", os.urandom(LARGEST)]
        file = self.dir / "payload"
        for seq, payload in enumerate(payloads, 1):
            file.write_bytes(payload)
            self.assertEqual(self.nodes[4].publish(b"", file), {"source": 4, "seq": seq})

        heads = [{"source": 4, "seq": seq, "topic": "launch", "key": "k", "uid": os.getuid(),
                  "published_unix_ms": mock.ANY} for seq in (1, 2, 3)]
        for node in self.nodes:
            got = json_lines(node.command("subscribe", "--from-start", "--jsonl", "--count", 3))
            self.assertEqual([base64.b64decode(line.pop("data")) for line in got], payloads)
            self.assertEqual(got, heads)
            self.assertEqual(node.dump(), [
                {**head, "bytes": len(payload), "sha256": hashlib.sha256(payload).hexdigest()}
                for head, payload in zip(heads, payloads)])
            self.assertEqual(node.status()["payload_bytes_delivered"], LARGEST + 3)

    def test_an_empty_option_does_not_take_the_next_word(self):
        node, file = self.nodes[0], self.dir / "table"
        file.write_bytes(b"the table")
        node.command("publish", "--topic=launch", "--key=k", "--id=", file, input=b"standard input")
        for _ in range(2):
            answer = json.loads(node.command("publish", "--topic=launch", "--key=", "--id=x", "--json", file))
            self.assertEqual(answer["seq"], 2)
        lines = json_lines(node.command("subscribe", "--from-start", "--count", 2, "--jsonl"))
        self.assertEqual([(line["key"], base64.b64decode(line["data"])) for line in lines],
                         [("k", b"the table"), ("", b"the table")])

    def test_a_number_with_a_leading_zero_is_decimal(self):
        self.nodes[0].publish_lines([message_line(b"")] * 10)
        self.assertEqual(len(self.nodes[0].command("subscribe", "--from-start", "--count", "010", "--jsonl").splitlines()), 10)

    def test_a_timeout_holds_on_a_paused_daemon(self):
        node = self.nodes[0]
        node.send_signal(signal.SIGSTOP)
        self.addCleanup(node.send_signal, signal.SIGCONT)
        for option in (["--max-wait", "1"], ["--wait", "all"]):
            done = node.try_command("publish", "--topic", "launch", "--json", "--timeout", "100ms", *option)
            self.assert_fails(done, "within --timeout")
            self.assertEqual(json.loads(done.stdout)["outcome"], "unknown")

    def test_both_programs_say_their_version(self):
        for program in ("toruscast", "toruscastd"):
            self.assertRegex(run(program, "--version").stdout.decode(), rf"^{program} \d+\.\d+\.\d+\n$")

    def test_a_line_may_come_in_pieces_through_a_pipe_that_does_not_block(self):
        line = message_line(b"whole")
        reader, writer = os.pipe()
        self.addCleanup(os.close, reader)
        os.set_blocking(reader, False)
        with open(writer, "wb", buffering=0) as pipe:
            pipe.write(line[:10])
            publisher = subprocess.Popen([BIN / "toruscast", "publish", "--socket", self.nodes[0].socket, "--jsonl"],
                                         stdin=reader, stdout=subprocess.PIPE)
            wait_until(lambda: not select.select([reader], [], [], 0)[0], "it has read the first piece")
            time.sleep(0.2)
            pipe.write(line[10:])
        self.assertEqual(json_lines(publisher.communicate(timeout=PATIENCE_S)[0]), [{"source": 0, "seq": 1}])

    def test_no_file_or_socket_takes_the_place_of_a_closed_standard_descriptor(self):
        node = self.nodes[1]
        without_them = ["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh"]
        node.stop()
        node.start(program=[*without_them, BIN / "toruscastd"])
        self.assertEqual([os.readlink(f"/proc/{node.pid()}/fd/{fd}") for fd in range(3)], ["/dev/null"] * 3)

        self.nodes[0].publish(b"it warns of this one", "--expires-in", "1ms")
        time.sleep(0.01)
        node.wait_delivered(0, self.nodes[0].publish(b"order")["seq"])
        subprocess.run([*without_them, BIN / "toruscast", "apply", "--socket", node.socket, "--topic", "launch",
                        "--cursor", self.dir / "cursor", "--count", "1", "--", "sh", "-c", f"cat >{self.dir}/handed"],
                       check=True, timeout=PATIENCE_S)
        self.assertEqual((self.dir / "handed").read_bytes(), b"order")

    def test_pipes_get_each_line_without_waiting_for_the_next(self):
        subscriber = self.spawn("subscribe", "--socket", self.nodes[8].socket, "--from-start",
                                "--jsonl", stdout=subprocess.PIPE)
        publisher = self.spawn("publish", "--socket", self.nodes[0].socket, "--jsonl",
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        for seq in (1, 2):
            publisher.stdin.write(message_line(b"go"))
            self.assertEqual(json.loads(publisher.stdout.readline())["seq"], seq)
            self.assertEqual(json.loads(subscriber.stdout.readline())["seq"], seq)

    def test_a_topic_in_brackets_is_not_taken_for_a_list(self):
        self.nodes[0].publish_lines(message_line(b"", topic) for topic in ["launch", "routes"])
        first = self.nodes[0].command("subscribe", "--from-start", "--topic", "[launch]", "--topic", "routes",
                                      "--count", 1, "--jsonl")
        self.assertEqual(json.loads(first)["topic"], "routes")

    def test_a_subscriber_chooses_its_topics_and_where_to_begin(self):
        self.nodes[0].publish_lines(message_line(b"", topic) for topic in ["launch", "routes"] * 3)
        chosen = self.nodes[0].command("subscribe", "--after", "0:2", "--topic", "routes",
                                       "--count", 2, "--jsonl")
        self.assertEqual([line["seq"] for line in json_lines(chosen)], [4, 6])

        with RawClient(self.nodes[0]) as live:
            live.subscribe(from_start=False, with_data=False)
            before = time.time_ns()
            self.nodes[0].publish(b"payload")
            delivery = live.delivery()
        self.assertEqual((delivery.seq, delivery.data), (7, b""))
        self.assertTrue(before < delivery.durable_unix_ns < time.time_ns())

    def test_a_client_that_has_finished_sending_still_gets_its_answers(self):
        with RawClient(self.nodes[0]) as client:
            client.send(raw.publish_frame(b"a") + raw.frame(raw.STATUS) + raw.publish_frame(b"b"))
            client.socket.shutdown(socket.SHUT_WR)
            kinds = [client.reply()[0] for _ in range(3)]
            self.assertEqual(kinds, [raw.ACKNOWLEDGED, raw.REPORT, raw.ACKNOWLEDGED])
            self.assertEqual(client.replies.read(), b"")

    def test_status_counts_a_lost_link_against_the_budget(self):
        node = self.nodes[1]
        wait_until(lambda: node.status()["budget_left"] == 1, "all links are up")
        self.nodes[2].stop()
        wait_until(lambda: node.status()["budget_left"] == 0, "the link is down")
        down = [(link["port"], link["neighbour"]) for link in node.status()["links"]
                if not link["up"]]
        self.assertEqual(down, [("+x", 2)])
        self.assertRegex(node.command("status").decode(), r"\+x +2 .* down")


class BadInput(ClusterTest):
    def test_a_plain_publish_frame_of_over_64_kib_is_refused_and_the_connection_goes_on(self):
        with raw.RawClient(self.nodes[0]) as client:
            client.send(raw.publish_frame(bytes(LARGEST + 1)) + raw.publish_frame(bytes(LARGEST)))
            self.assertIn(b"at most 65536", client.expect(raw.REFUSED))
            self.assertEqual(client.acknowledged_seq(), 1)

    def test_a_refusal_says_what_to_change(self):
        def publish(node, topic="launch", key="k", data=b"", id=""):
            return self.nodes[node].try_command("publish", "--topic", topic, "--key", key,
                                                "--id", id, "--json", input=data)

        for done, advice in [(publish(1), "not a controller"),
                             (publish(0, topic="gossip"), "launch, routes, policy"),
                             (publish(0, key="k" * 1025), "at most 1024"),
                             (publish(0, id="i" * 65), "at most 64"),
                             (publish(0, topic="gossip", data=bytes(LARGEST + 1)), "launch, routes, policy")]:
            self.assert_fails(done, advice)
            self.assertEqual(json.loads(done.stdout)["outcome"], "refused")
        self.assertEqual(self.nodes[0].publish(b"")["seq"], 1)

    def test_a_mistaken_command_says_what_to_change(self):
        node = self.nodes[0]
        for done, advice in [
                (run("toruscast", "status", "--socket", self.dir / "no"), "toruscastd is running"),
                (node.try_command("publish", "--topic", "launch", self.dir / "no"), "cannot read"),
                (node.try_command("publish"), "--topic"),
                (node.try_command("subscribe", "--after", "7"), "SOURCE:SEQ"),
                (node.try_command("subscribe", "--after", "77:1"), "a source that this node does not know; it has 0"),
                (node.try_command("skip-gap"), "nothing to skip"),
                (run("toruscast", "log", "dump", "--data", self.dir / "no"), str(self.dir / "no")),
                (run("toruscast", "log", "dump", "--data", node.folder), "holds no log"),
                (run("toruscast", "last-entry", "--data", node.folder, "--source", 0), "holds no log"),
                (run("toruscast", "trees", "--shape", "3x3", "--source", 9), "from 0 to 8"),
                (run("toruscast", "trees", "--shape", "3x3", "--source", 0, "--family", 4), "from 0 to 3")]:
            self.assert_fails(done, advice)

    def test_each_bad_line_is_answered_in_its_place(self):
        bad = [b"not json\n", b"\n", b"[1]\n", b"\xff\xfe\n", b"[" * 500_000 + b"\n",
               b'{"topic": "launch", "key": "k"}\n',
               message_line(b"one").rstrip() + b"\0" + message_line(b"two"),
               b'{"topic": "launch", "key": 7, "data": ""}\n',
               b'{"topic": "launch", "key": "k", "data": "a=b!"}\n',
               message_line(b"", topic="gossip"), message_line(b"", topic=""),
               message_line(bytes(LARGEST + 1)), message_line(bytes(300_000)),
               message_line(bytes(3_000_000)),
               message_line(b"", key="k" * (LARGEST + 1)), message_line(b"", key="k" * 300_000),
               message_line(b"", key="k" * 3_000_000)]
        lines = b"".join(line + message_line(b"good") for line in bad)
        done = self.nodes[0].try_command("publish", "--jsonl", input=lines.rstrip())
        self.assert_fails(done, f"{len(bad)} of {2 * len(bad)} were not acknowledged")
        answers = json_lines(done.stdout)
        self.assertEqual([answer["outcome"] for answer in answers[0::2]], ["refused"] * len(bad))
        self.assertEqual([answer["seq"] for answer in answers[1::2]], [*range(1, len(bad) + 1)])

    def test_garbage_is_told_so_and_harms_nobody(self):
        node = self.nodes[0]
        for garbage in [b"GET / HTTP/1.1\r\n\r\n", b"TCC2", b"TCC1" + bytes(4),
                        b"TCC1" + b"\xff" * 5, b"TCC1" + raw.frame(99),
                        b"TCC1" + raw.frame(raw.PUBLISH, b"short"),
                        b"TCC1" + raw.frame(raw.SUBSCRIBE, b"\0\0" + b"\xff" * 4)]:
            with RawClient(node, greeting=garbage) as client:
                self.assertIn(b"client protocol", client.expect(raw.GOODBYE))
        noise = random.Random(1)
        for _ in range(500):
            with RawClient(node) as client:
                client.send(raw.frame(noise.randrange(6), noise.randbytes(noise.randrange(40))))
        self.assertEqual(node.publish(b"")["seq"], 1)

    def test_a_line_of_subscribe_is_published_again_under_the_same_key(self):
        node = self.nodes[0]
        node.publish(b"data", key=os.fsdecode(b"rack-\xff"))
        line = json.loads(node.command("subscribe", "--from-start", "--count", "1", "--jsonl"))
        node.publish_lines([json.dumps(line).encode()])
        again = json.loads(node.command("subscribe", "--after", "0:1", "--count", "1", "--jsonl"))
        self.assertEqual(again, line | {"seq": 2, "published_unix_ms": mock.ANY})
        edited = node.try_command("publish", "--jsonl", input=json.dumps(line | {"key": "other"}).encode())
        self.assertEqual(json.loads(edited.stdout).get("outcome"), "refused")

    def test_a_key_that_is_not_utf8_still_gives_json(self):
        with RawClient(self.nodes[0]) as client:
            client.send(raw.publish_frame(b"", key=b'\xff"\n\x1b'))
            client.acknowledged_seq()
        options = ["subscribe", "--from-start", "--count", 1]
        self.assertEqual(json.loads(self.nodes[0].command(*options, "--jsonl"))["key"],
                         '\ufffd"\n\x1b')
        self.assertEqual(self.nodes[0].dump()[0]["key"], '\ufffd"\n\x1b')
        for line in json.loads(self.nodes[0].command(*options, "--jsonl")), self.nodes[0].dump()[0]:
            self.assertEqual(base64.b64decode(line["key_base64"]), b'\xff"\n\x1b')
        self.assertNotIn(b"\x1b", self.nodes[0].command(*options))


class SlowAndGreedyClients(ClusterTest):
    SHAPE = "3"
    CONTROLLERS = (0,)

    def flood(self, frames):
        """Sends on a thread. The list that it returns grows by one for each frame sent."""
        client = self.enterContext(RawClient(self.nodes[0]))
        sent = []
        def send():
            for frame in frames:
                client.send(frame)
                sent.append(len(frame))
        threading.Thread(target=send, daemon=True).start()
        return client, sent

    def wait_until_stuck(self, sent):
        def stuck():
            before = len(sent)
            time.sleep(0.5)
            return len(sent) == before
        wait_until(stuck, "the publisher is pushed back")

    def test_a_subscriber_that_does_not_read_costs_no_memory_and_misses_nothing(self):
        self.leave_unread(lambda seq: random.Random(seq).randbytes(LARGEST))

    def test_nor_does_it_cost_memory_when_small_entries_expand(self):
        self.leave_unread(lambda seq: seq.to_bytes(4, "little") * (LARGEST // 4))

    def leave_unread(self, payload):
        count = 2000  # twice the memory bound
        with RawClient(self.nodes[1]) as asleep:
            asleep.subscribe()
            publisher, _ = self.flood(raw.publish_frame(payload(n + 1)) for n in range(count))
            for seq in range(1, count + 1):
                self.assertEqual(publisher.acknowledged_seq(), seq)
            self.nodes[1].wait_delivered(0, count)
            for seq in range(1, count + 1):
                delivery = asleep.delivery()
                self.assertTrue((delivery.seq, delivery.data) == (seq, payload(seq)), seq)
        for node in self.nodes:
            self.assertLess(node.peak_memory_mib(), MEMORY_BOUND_MIB)

    def test_a_flood_is_pushed_back_and_does_not_starve_another_publisher(self):
        count = 30_000
        for node in self.nodes[1:]:
            node.send_signal(signal.SIGSTOP)
        # They come by the hundred. One by one, a flood that lacks cores fills the window of entries
        # before its own allowance, and then rightly shares the room that opens with the other publisher.
        flooder, sent = self.flood([raw.publish_frame(bytes(200)) * 100] * (count // 100))

        # A flood that merely lacks a core stands still too, but the daemon then empties its socket.
        def is_pushed_back() -> bool:
            self.wait_until_stuck(sent)
            before = len(sent)
            self.nodes[0].status()
            return not select.select([], [flooder.socket], [], 0.2)[1] and len(sent) == before

        wait_until(is_pushed_back, "the daemon has stopped reading the flood")
        self.assertLess(100 * len(sent), count / 3)

        with RawClient(self.nodes[0]) as modest:
            modest.send(raw.publish_frame(os.urandom(LARGEST)))
            self.assertEqual(self.nodes[0].delivered(0), 0)
            for node in self.nodes[1:]:
                node.send_signal(signal.SIGCONT)
            seqs = [flooder.acknowledged_seq() for _ in range(count)]
            its_seq = modest.acknowledged_seq()
        self.assertLessEqual(its_seq, 4096 + 40)  # A client may have 4,096 publishes unanswered.
        self.assertEqual(seqs, [seq for seq in range(1, count + 2) if seq != its_seq])

    def test_a_client_that_does_not_read_its_answers_is_no_longer_read(self):
        count = 200
        client, sent = self.flood([raw.frame(raw.STATUS) * 1000] * count)
        self.wait_until_stuck(sent)
        self.assertLess(len(sent), count)
        self.assertEqual(self.nodes[0].publish(b"")["seq"], 1)
        for _ in range(1000 * count):
            client.expect(raw.REPORT)
        self.assertLess(self.nodes[0].peak_memory_mib(), MEMORY_BOUND_MIB)

    def test_stalled_clients_share_a_bounded_memory(self):
        stalled = [self.enterContext(RawClient(self.nodes[0])) for _ in range(200)]
        for client in stalled:
            client.send(raw.publish_frame(bytes(LARGEST))[:-1])
        self.assertIn(b"stalled", stalled[0].expect(raw.GOODBYE))
        self.assertEqual(self.nodes[0].publish(bytes(LARGEST))["seq"], 1)

    def test_a_publisher_that_waits_for_the_node_is_not_taken_for_a_stalled_one(self):
        self.nodes[0].publish(b"the controller leads")
        for node in self.nodes[1:]:
            node.stop()
        publisher = self.enterContext(RawClient(self.nodes[0]))
        publisher.send(raw.publish_frame(bytes(LARGEST)))
        stalled = [self.enterContext(RawClient(self.nodes[0])) for _ in range(200)]
        for client in stalled:
            client.send(raw.publish_frame(bytes(LARGEST))[:-1])
        self.assertIn(b"stalled", stalled[0].expect(raw.GOODBYE))
        for node in self.nodes[1:]:
            node.start()
        publisher.expect(raw.ACKNOWLEDGED)


class Retries(ClusterTest):
    def test_an_id_is_sent_once_across_a_restart_and_a_lost_disk(self):
        controller = self.nodes[0]
        lines = [message_line(b"order", id=f"job-{n}") for n in range(50)]
        first = controller.publish_lines(lines)
        self.assertEqual(controller.publish_lines(lines), first)
        for wipe in (False, True):
            controller.stop()
            if wipe:
                shutil.rmtree(controller.data)
            controller.start()
            controller.wait_ready()
            self.assertEqual(controller.publish_lines(lines), first)
        self.assertEqual(controller.publish(b"", "--id", "another")["seq"], 51)

    def test_a_lost_connection_is_unknown_and_a_retry_settles_it(self):
        controller = self.nodes[0]
        for node in self.nodes[1:]:
            node.send_signal(signal.SIGSTOP)
        lines = [message_line(b"order", key=str(n), id=str(n)) for n in range(20)]
        publisher = self.spawn("publish", "--socket", controller.socket, "--jsonl",
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                               stderr=subprocess.DEVNULL, bufsize=0)
        publisher.stdin.write(message_line(b"", topic="gossip") + b"".join(lines))
        self.assertEqual(json.loads(publisher.stdout.readline())["outcome"], "refused")
        controller.status()  # by now it has read the rest
        controller.stop()
        answers = json_lines(publisher.communicate()[0])
        self.assertEqual([answer["outcome"] for answer in answers], ["unknown"] * 20)
        self.assertEqual(publisher.returncode, 1)

        for node in self.nodes[1:]:
            node.send_signal(signal.SIGCONT)
        controller.start()
        controller.wait_ready()
        self.assertEqual([answer["seq"] for answer in controller.publish_lines(lines)],
                         [*range(1, 21)])
        self.nodes[8].wait_delivered(0, 20)
        self.assertEqual([line["key"] for line in self.nodes[8].dump()], [*map(str, range(20))])

    def test_a_controller_that_cannot_recover_says_why(self):
        for node in self.nodes[:3]:
            node.stop()
        self.nodes[0].start()
        done = self.nodes[0].try_command("publish", "--jsonl",
                                         input=message_line(b"") + message_line(b"", id="retry"))
        self.assert_fails(done, "neighbours")
        self.assertEqual([answer["outcome"] for answer in json_lines(done.stdout)],
                         ["refused", "unknown"])


if __name__ == "__main__":
    unittest.main()
