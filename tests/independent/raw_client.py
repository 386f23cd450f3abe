"""The client protocol on a bare socket, as docs/reference/client-protocol.md describes it.

The `toruscast` command would need a process for each connection, and would hide when a send blocks.
"""

import contextlib
import hashlib
import json
import socket
import struct
import time

import publisher
import record
from evidence import BOUND_S

PUBLISH, SUBSCRIBE, STATUS = 1, 2, 3
ACKNOWLEDGED, DELIVERY, GOODBYE = 1, 5, 7


def sized(data):
    return struct.pack("<I", len(data)) + data


class RawClient:
    """No call blocks unless it says so. What the socket does not take waits in `unsent`."""

    def __init__(self, node):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(node.socket)
        self.socket.setblocking(False)
        self.unsent, self._received = bytearray(b"TCC1"), bytearray()
        self.is_closed = False
        self.flush()

    def request(self, kind, fields=b""):
        self.unsent += sized(bytes([kind]) + fields)
        self.flush()

    def subscribe(self, from_start, with_data):
        self.request(SUBSCRIBE, struct.pack("<??II", from_start, with_data, 0, 0))

    def flush(self):
        with contextlib.suppress(BlockingIOError, ConnectionError):  # The next read notices a hang-up.
            while self.unsent:
                del self.unsent[:self.socket.send(self.unsent)]

    def replies(self):
        """Returns (type, fields) of each reply that has come since the last call."""
        with contextlib.suppress(BlockingIOError):
            try:
                while chunk := self.socket.recv(1 << 20):
                    self._received += chunk
            except ConnectionError:
                pass
            self.is_closed = True
        found = []
        while len(self._received) >= (end := 4 + int.from_bytes(self._received[:4], "little")):
            found.append((self._received[4], bytes(self._received[5:end])))
            del self._received[:end]
        return found

    def await_reply(self):
        """Blocks until the one request that is outstanding has its answer, and returns that answer's fields."""
        deadline = time.time() + BOUND_S
        while not (found := self.replies()):
            if self.is_closed or time.time() > deadline:
                raise RuntimeError("the daemon did not answer")
            time.sleep(0.001)
        return found[0][1]

    def await_status(self):
        return json.loads(self.await_reply()[4:])

    def status(self):
        self.request(STATUS)
        return self.await_status()


class RawPublisher(RawClient):
    """Records its tries and their acknowledgements as `publisher.Connection` does."""

    def __init__(self, node, recorder):
        super().__init__(node)
        self._source, self._recorder = node.id, recorder
        self.waiting, self.seqs = [], []

    def publish(self, name, size):
        key = f"{name}-{self._source}-{time.time_ns():x}"
        message = {"topic": "launch", "key": key, "bytes": size, "retry_id": False, "valid": True}
        data = publisher.payload_of(message)
        mark = record.fingerprint("launch", key, hashlib.sha256(data).hexdigest())
        self._recorder.note("send", source=self._source, fingerprint=mark, message=message)
        self.waiting.append((mark, time.time()))
        self.request(PUBLISH, sized(b"launch") + sized(key.encode()) + sized(b"") + bytes(8) + sized(data))

    def step(self):
        """Returns whether it still waits for an acknowledgement that can come."""
        self.flush()
        for kind, fields in self.replies():
            if kind != ACKNOWLEDGED:
                self.is_closed = True
                break
            (mark, since), (source, seq) = self.waiting.pop(0), struct.unpack("<IQ", fields)
            self._recorder.note("ack", fingerprint=mark, node=source, since=since, source=source, seq=seq)
            self.seqs.append(seq)
        return bool(self.waiting) and not self.is_closed
