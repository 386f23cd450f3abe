"""A message as a node hands it over."""

from __future__ import annotations

import io
import os
import re
import struct
from collections.abc import Iterator
from typing import Any, BinaryIO, Literal, NamedTuple, cast

from ._connection import SocketPath
from ._errors import Error
from ._large_values import ValueFile, ValueReader, open_value
from ._wire import OTHER_VERSION, U32, Fields

_IS_STATE, _NOT_FOR_THIS_NODE, _IS_DELETION, _IS_WITHHELD = 1, 2, 4, 16
_FLAGS_TAG, _TARGETS_TAG, _REFERENCE_TAG, _TRANSACTION_TAG, _AFTER_TAG = 1, 2, 8, 10, 15
_UP_TO_TOPIC = struct.Struct("<IQQQI")
_UP_TO_DATA = struct.Struct("<QI")
_ORIGIN_TAG, _ORIGIN, _UNKNOWN_USER = 16, struct.Struct("<IQ"), 0xFFFFFFFF
_LONE_ORIGIN = struct.Struct("<BIIQ")  # with its tag and its length


class _DeliveryFields(NamedTuple):
    source: int
    seq: int
    gap: int  # messages of this source, just before this one, that the node lacks
    durable_unix_ns: int
    topic: str
    key: str
    id: str
    expires_unix_ms: int  # 0: never
    data: bytes


class Delivery(_DeliveryFields):
    """The attributes below are not part of the tuple, so it always unpacks into nine values."""

    # "state" is a value, which the next one with its topic and key replaces. "deleted" says that
    # the key has no value any more, and comes only to a Subscriber `with_deletions`.
    kind: Literal["ordered", "state", "deleted"] = "ordered"
    transaction: tuple[int, int] | None = None  # its first and last seq, if it has several keys
    to: str | None = None  # the ids of the nodes that it is for, as a hostlist; None: every node
    to_epoch: int = 0  # the numbering that those ids belong to
    after: tuple[tuple[int, int], ...] = ()  # what must be applied before it: see prerequisites()
    is_for_this_node: bool = True  # False only with `all_targets`. Do not act on such a message.
    is_withheld: bool = False  # a revoked controller's state from after the last good seq. Do not act on it either.
    # The publisher's user id on its controller, and when that controller took the message, by its
    # clock. A message from below level 3 has neither.
    uid: int | None = None
    published_unix_ms: int | None = None

    @property
    def size(self) -> int:
        return len(self.data)

    def open(self) -> BinaryIO:
        """The data as a file. A value of over 64 KiB is read into memory only if `data` is used."""
        return io.BytesIO(self.data)


class LargeDelivery(Delivery):
    """It reads its data when that is first used, by its name or as a part of the tuple."""

    _reference = b""
    _value: ValueFile | bytes | None = None  # None in a copy, whose tuple has the data

    def fetch(self, path: SocketPath, patience: float | None) -> None:
        """This comes before the user gets the delivery, and raises what open_value() does."""
        self._value = open_value(path, self.source, self._reference, patience)

    def spare_descriptors(self) -> None:
        """Reads the data now if half of the process's descriptors are in use. A new one gets the lowest number."""
        if isinstance(self._value, ValueFile) and 2 * self._value.descriptor >= os.sysconf("SC_OPEN_MAX"):
            self._value = self.data

    @property
    def data(self) -> bytes:
        if isinstance(self._value, ValueFile):
            self._value = self.open().read(self._value.size)
        return cast(bytes, super().__getitem__(-1)) if self._value is None else self._value

    @property
    def size(self) -> int:
        return self._value.size if isinstance(self._value, ValueFile) else len(self.data)

    def open(self) -> BinaryIO:
        return io.BufferedReader(ValueReader(self._value)) if isinstance(self._value, ValueFile) else super().open()

    def __iter__(self) -> Iterator[Any]:
        return (getattr(self, name) for name in self._fields)

    def __getitem__(self, place: Any) -> Any:
        return tuple(self)[place]

    def __eq__(self, other: object) -> bool:
        return tuple(self) == other

    def __ne__(self, other: object) -> bool:
        return not self == other

    def __hash__(self) -> int:
        return hash(tuple(self))

    def __repr__(self) -> str:
        fields = (f"{name}={getattr(self, name)!r}" for name in self._fields[:-1])
        return f"Delivery({', '.join(fields)}, data=<{self.size} bytes>)"


def _hostlist(first: int, bitmap: bytes) -> str:
    bits = f"{int.from_bytes(bitmap, 'little'):b}"[::-1]
    runs = ((first + run.start(), first + run.end() - 1) for run in re.finditer("1+", bits))
    return "[" + ",".join(f"{low}-{high}" if high > low else str(low) for low, high in runs) + "]"


def _with_extensions(delivery: Delivery, extensions: dict[int, bytes]) -> Delivery:
    if reference := extensions.get(_REFERENCE_TAG):
        delivery = large = LargeDelivery(*delivery)
        large._reference = reference
    if flags := extensions.get(_FLAGS_TAG):
        delivery.kind = "deleted" if flags[0] & _IS_DELETION else "state" if flags[0] & _IS_STATE else "ordered"
        delivery.is_for_this_node = not flags[0] & _NOT_FOR_THIS_NODE
        delivery.is_withheld = bool(flags[0] & _IS_WITHHELD)
    if targets := extensions.get(_TARGETS_TAG):
        delivery.to_epoch, first = struct.unpack_from("<QI", targets)
        delivery.to = _hostlist(first, targets[12:])
    if others := extensions.get(_TRANSACTION_TAG):
        delivery.transaction = delivery.seq - others[0], delivery.seq + others[1]
    if origin := extensions.get(_ORIGIN_TAG):
        uid, delivery.published_unix_ms = _ORIGIN.unpack(origin)
        delivery.uid = None if uid == _UNKNOWN_USER else uid
    if after := extensions.get(_AFTER_TAG):
        # Only a faulty controller sends a malformed list. It becomes one that can never be met.
        delivery.after = ((0, 0),) if len(after) % 12 else tuple(
            (source, seq) for source, seq in struct.iter_unpack("<IQ", after))
    return delivery


def read_delivery(fields: Fields, missed: dict[int, int]) -> Delivery:
    """Its source's count in `missed` is its `gap`.

    A subscriber spends most of its time here, so this reads the frame without a call for each field.
    """
    frame = fields.frame
    try:
        source, seq, gap, durable_unix_ns, size = _UP_TO_TOPIC.unpack_from(frame)
        topic_end = _UP_TO_TOPIC.size + size
        key_end = topic_end + 4 + U32.unpack_from(frame, topic_end)[0]
        id_end = key_end + 4 + U32.unpack_from(frame, key_end)[0]
        expires_unix_ms, size = _UP_TO_DATA.unpack_from(frame, id_end)
    except struct.error:
        raise Error(OTHER_VERSION) from None
    fields.at = end = id_end + _UP_TO_DATA.size + size
    if end > len(frame):
        raise Error(OTHER_VERSION)
    delivery = Delivery(source, seq, missed.get(source, gap), durable_unix_ns,
                        frame[_UP_TO_TOPIC.size:topic_end].decode("utf-8", "surrogateescape"),
                        frame[topic_end + 4:key_end].decode("utf-8", "surrogateescape"),
                        frame[key_end + 4:id_end].decode("utf-8", "surrogateescape"),
                        expires_unix_ms, frame[end - size:end])
    if len(frame) - end == _LONE_ORIGIN.size and frame[end] == _ORIGIN_TAG:
        _, _, uid, delivery.published_unix_ms = _LONE_ORIGIN.unpack_from(frame, end)
        delivery.uid = None if uid == _UNKNOWN_USER else uid
        return delivery
    return delivery if end == len(frame) else _with_extensions(delivery, fields.extensions())
