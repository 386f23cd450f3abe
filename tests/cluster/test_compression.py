"""Data that compresses is small on the links and in the logs, and exact for every reader."""

import base64
import hashlib
import os
import random
import shutil
import struct
import unittest

import raw_client as raw
from harness import ClusterTest, json_lines, message_line, succeed, wait_until

LARGEST = 65536


def routing_table(seed, size):
    draw = random.Random(seed).randrange
    lines = (f"10.{i // 256}.{i % 256}.0/24 via 10.0.0.{draw(8)} dev ib{draw(2)} proto static\n"
             for i in range(size // 32))
    return "".join(lines).encode()[:size]


class Compression(ClusterTest):
    def test_every_reader_gets_the_exact_bytes(self):
        payloads = [routing_table(size, size) for size in (255, 256, 3000, LARGEST)]
        payloads += [bytes(LARGEST), os.urandom(LARGEST), os.urandom(999) + routing_table(1, 9000)]
        # These fit into one entry by their compressed sizes, but expand to more than one may.
        payloads += [bytes([i]) * 20_000 for i in range(30)]
        lines = [message_line(data, "routes", f"key-{i}") for i, data in enumerate(payloads)]
        self.assertEqual(self.nodes[0].publish_lines(lines)[-1]["seq"], len(payloads))

        self.nodes[8].stop()
        shutil.rmtree(self.nodes[8].data)
        self.nodes[8].start()
        for node in (self.nodes[0], self.nodes[1], self.nodes[8]):
            got = json_lines(node.command("subscribe", "--from-start", "--jsonl", "--count", len(payloads)))
            self.assertTrue([base64.b64decode(line["data"]) for line in got] == payloads)
            self.assertEqual([(line["bytes"], line["sha256"]) for line in node.dump()],
                             [(len(data), hashlib.sha256(data).hexdigest()) for data in payloads])
            self.assertEqual(node.status()["payload_bytes_delivered"], sum(map(len, payloads)))
            node.wait_ready()
            for i, data in enumerate(payloads[:8]):
                self.assertTrue(node.command("get", "routes", f"key-{i}") == data, i)

    def test_only_a_subscriber_that_asks_gets_the_data_compressed(self):
        table, noise = routing_table(1, LARGEST), os.urandom(3000)
        self.nodes[0].publish_lines([message_line(table), message_line(noise)])

        def deliveries(extensions):
            with raw.RawClient(self.nodes[8]) as client:
                client.send(raw.frame(raw.SUBSCRIBE, struct.pack("<??II", True, True, 0, 0) + extensions))
                client.expect(raw.DONE)
                return client.expect(raw.DELIVERY), client.expect(raw.DELIVERY)

        compressed = b"\x01" + raw.string(bytes([16]))
        plain, asked = deliveries(b""), deliveries(compressed + b"\x03" + raw.string(b"\x01"))
        # A client of release 0.3.0 can decode only LZ4.
        self.assertEqual(deliveries(compressed), plain)
        self.assertTrue(plain[0].endswith(raw.string(table)) and plain[1].endswith(raw.string(noise)))
        self.assertLess(len(asked[0]), len(table) / 2)
        self.assertEqual(asked[0][-15:],
                         bytes([13]) + raw.string(struct.pack("<I", len(table))) + bytes([14]) + raw.string(b"\x01"))
        self.assertEqual(asked[1], plain[1])

    def test_apply_hands_over_the_exact_bytes(self):
        tables = [routing_table(size, size) for size in (3000, LARGEST)]
        self.nodes[0].publish_lines(message_line(table, "launch") for table in tables)
        self.nodes[8].wait_delivered(0, len(tables))
        self.nodes[8].wait_ready()
        handed = self.dir / "handed"
        handed.touch()
        self.spawn("apply", "--socket", self.nodes[8].socket, "--topic", "launch", "--cursor", self.dir / "cursor",
                   "--from-start", "--", "sh", "-c", 'cat >>"$1"', "sh", handed)
        wait_until(lambda: handed.stat().st_size >= sum(map(len, tables)), "both have been handed over")
        self.assertTrue(handed.read_bytes() == b"".join(tables))

    def test_a_retry_gets_its_first_seq_after_a_restart(self):
        table = routing_table(1, LARGEST)
        first = self.nodes[0].publish(table, "--id", "table-1", topic="routes")
        self.nodes[0].stop()
        self.nodes[0].start()
        self.nodes[0].wait_ready()
        self.assertEqual(self.nodes[0].publish(table, "--id", "table-1", topic="routes"), first)

    def test_links_and_logs_carry_less_than_the_payload(self):
        self.nodes[0].publish_lines(message_line(routing_table(i, LARGEST)) for i in range(50))
        self.nodes[8].wait_delivered(0, 50)
        status = self.nodes[8].status()
        payload = 50 * LARGEST
        self.assertLess(sum(link["bytes_received"] for link in status["links"]), payload)
        self.assertTrue(payload / 20 < status["log"]["committed_bytes"] < payload / 2, status["log"])


if __name__ == "__main__":
    unittest.main()
