"""The client protocol as docs/reference/client-protocol.md has it, for tests that the library cannot do."""

import collections
import socket
import struct

from harness import PATIENCE_S

PUBLISH, SUBSCRIBE, STATUS, SKIP_GAPS = range(1, 5)
GET, LIMIT_WAIT = 6, 11
ACKNOWLEDGED, REFUSED, UNKNOWN, DONE, DELIVERY, REPORT, GOODBYE = range(1, 8)

Delivery = collections.namedtuple("Delivery", "source seq gap durable_unix_ns topic key data")


def string(value):
    return struct.pack("<I", len(value)) + value


def frame(kind, fields=b""):
    return string(bytes([kind]) + fields)


def publish_frame(data, topic=b"launch", key=b"k", id=b""):
    return frame(PUBLISH, string(topic) + string(key) + string(id) + bytes(8) + string(data))


def take_string(fields):
    end = 4 + struct.unpack_from("<I", fields)[0]
    return fields[4:end], fields[end:]


class RawClient:
    def __init__(self, node, greeting=b"TCC1"):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(PATIENCE_S)
        self.socket.connect(str(node.socket))
        self.replies = self.socket.makefile("rb")
        self.send(greeting)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.replies.close()
        self.socket.close()

    def send(self, data):
        self.socket.sendall(data)

    def reply(self):
        (length,) = struct.unpack("<I", self.replies.read(4))
        body = self.replies.read(length)
        return body[0], body[1:]

    def expect(self, wanted):
        kind, fields = self.reply()
        assert kind == wanted, (kind, fields)
        return fields

    def acknowledged_seq(self):
        return struct.unpack("<IQ", self.expect(ACKNOWLEDGED))[1]

    def subscribe(self, from_start=True, with_data=True):
        self.send(frame(SUBSCRIBE, struct.pack("<??II", from_start, with_data, 0, 0)))
        self.expect(DONE)

    def delivery(self):
        fields = self.expect(DELIVERY)
        topic, rest = take_string(fields[28:])
        key, rest = take_string(rest)
        _, rest = take_string(rest)
        data, _ = take_string(rest[8:])
        return Delivery(*struct.unpack_from("<IQQQ", fields), topic, key, data)
