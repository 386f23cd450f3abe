"""The frames of docs/reference/client-protocol.md. Nothing here does I/O."""

from __future__ import annotations

import struct
from collections.abc import Sequence
from typing import Any, Union

from ._errors import Error

Data = Union[bytes, bytearray, memoryview, str]

GREETING = b"TCC1"
MAX_DATA_BYTES = 1 << 16  # of a message; a large value follows in a frame of its own
MAX_VALUE_BYTES = 1 << 30
MAX_REPLY_BYTES = 16 << 20
OTHER_VERSION = "the daemon speaks another version of the client protocol"

U32 = struct.Struct("<I")
U64 = struct.Struct("<Q")


class Request:
    PUBLISH = 1
    STATUS = 3
    GET = 6
    LIMIT_WAIT = 11
    FOLLOW = 12
    BEGIN_APPLYING = 20
    REPORT_RESULT = 21
    KEEP_ALIVE = 22
    FORGET_APPLIER = 23
    ASK_RESULTS = 24
    ASK_PREREQUISITE = 25
    FOLLOW_RESULTS = 26
    KEEP_ORDER = 38
    ANSWER_EARLY = 39
    OPEN_VALUE = 48
    VALUE = 49
    READ_KEYS = 56
    TAKE_OVER = 88


class Reply:
    ACKNOWLEDGED = 1
    REFUSED = 2
    UNKNOWN = 3
    DONE = 4
    DELIVERY = 5
    STATUS = 6
    GOODBYE = 7
    FOLLOWING = 10
    GAP = 11
    PROGRESS = 17
    SAVED = 20
    RESULTS = 21
    PREREQUISITE = 25
    SENT = 38
    VALUE_OPENED = 48
    VALUE_PROGRESS = 49
    KEYS_READ = 56
    TOOK_OVER = 88


def to_bytes(data: Data) -> bytes:
    if isinstance(data, str):
        return data.encode("utf-8", "surrogateescape")
    return data if isinstance(data, bytes) else bytes(memoryview(data))


def sized(data: Data) -> bytes:
    value = to_bytes(data)
    return U32.pack(len(value)) + value


def listed(items: Sequence[bytes]) -> bytes:
    return U32.pack(len(items)) + b"".join(items)


def extension(tag: int, value: bytes) -> bytes:
    return bytes([tag]) + sized(value)


def frame_header(kind: int, size: int) -> bytes:
    return struct.pack("<IB", size + 1, kind)


class Fields:
    """Reads the fields of a reply of this `kind` one after another."""

    __slots__ = ("kind", "frame", "at")

    def __init__(self, frame: bytes, kind: int = 0) -> None:
        self.kind, self.frame, self.at = kind, frame, 0

    def has_more(self) -> bool:
        return self.at < len(self.frame)

    def numbers(self, layout: str) -> tuple[Any, ...]:
        try:
            values = struct.unpack_from("<" + layout, self.frame, self.at)
        except struct.error:
            raise Error(OTHER_VERSION) from None
        self.at += struct.calcsize("<" + layout)
        return values

    def data(self) -> bytes:
        value: bytes = self.numbers("%ds" % self.numbers("I")[0])[0]
        return value

    def text(self) -> str:
        return self.data().decode("utf-8", "surrogateescape")

    def extensions(self) -> dict[int, bytes]:
        found = {}
        while self.has_more():
            (tag,) = self.numbers("B")
            found[tag] = self.data()
        return found
