"""Reading the keys of a state topic, on any node."""

from __future__ import annotations

import struct
import time
from collections.abc import Iterable
from typing import NamedTuple

from ._connection import Connection, SocketPath, deadline_after
from ._delivery import Delivery, LargeDelivery, read_delivery
from ._errors import Error, Refused
from ._wire import MAX_DATA_BYTES, Reply, Request, extension, listed, sized

_TAKES_LARGE_VALUE = extension(12, b"\1")


def _chosen(source: int | None) -> bytes:
    return struct.pack("<?I", source is not None, source or 0)


def get(topic: str, key: str, path: SocketPath = None, *, source: int | None = None,
        timeout: float = 30) -> Delivery | None:
    """The newest message with this key, on a topic whose state is kept; None if there has been none.

    Raises Error if the node cannot be sure, or if several controllers have one and no `source` is named.
    """
    request = sized(topic) + sized(key) + _chosen(source) + _TAKES_LARGE_VALUE
    with Connection(path) as connection:
        fields = connection.ask(Request.GET, request, timeout, Reply.DELIVERY, Reply.DONE)
    if fields.kind == Reply.DONE:
        return None
    delivery = read_delivery(fields, {})
    delivery.kind = "state"
    if isinstance(delivery, LargeDelivery):
        delivery.fetch(path, timeout)
    return delivery


class Snapshot(NamedTuple):
    """Keys as they were at one moment during the call, with all that was acknowledged before it."""
    values: list[Delivery]  # in the order of their keys
    warning: str  # why a key that it lacks may yet have been published; or empty

    def data(self) -> dict[str, bytes]:
        return {value.key: value.data for value in self.values}


def _read_keys(topic: str, path: SocketPath, source: int | None, timeout: float, *, with_data: bool,
               prefix: str = "", keys: Iterable[str] = ()) -> Snapshot:
    request = sized(topic) + _chosen(source) + bytes([with_data]) + sized(prefix) + listed([sized(key) for key in keys])
    if len(request) > MAX_DATA_BYTES:
        raise Refused(f"the keys may have {MAX_DATA_BYTES} bytes together; name fewer")
    deadline = deadline_after(timeout)
    found: dict[tuple[str, int], Delivery] = {}
    with Connection(path) as connection:
        fields = connection.ask(Request.READ_KEYS, request, timeout, Reply.DELIVERY, Reply.KEYS_READ)
        while fields.kind == Reply.DELIVERY:  # a key that changes while the node sends them comes again
            delivery = read_delivery(fields, {})
            found[delivery.key, delivery.source] = delivery
            if time.monotonic() > deadline:
                raise Error("the node has not sent all the keys in time")
            fields = connection.read(deadline, Reply.DELIVERY, Reply.KEYS_READ)
    values: list[Delivery] = []
    for name in sorted(found):
        delivery = found[name]
        if delivery.kind == "deleted":
            continue
        if with_data and values and values[-1].key == delivery.key:
            raise Refused(f"sources {values[-1].source}, {delivery.source} have each published the key "
                          f"{delivery.key!r}, and there is no order between them; name one")
        if isinstance(delivery, LargeDelivery):
            delivery.fetch(path, timeout)
            delivery.spare_descriptors()
        values.append(delivery)
    return Snapshot(values, fields.text())


def list_keys(topic: str, prefix: str = "", path: SocketPath = None, *, source: int | None = None,
              timeout: float = 30) -> Snapshot:
    """A state topic's keys with their seqs, but no data. One that two controllers have published is there twice."""
    return _read_keys(topic, path, source, timeout, with_data=False, prefix=prefix)


def get_many(topic: str, keys: str | Iterable[str], path: SocketPath = None, *, source: int | None = None,
             timeout: float = 30) -> Snapshot:
    """Those of the keys that have a value. Raises Error where get() would."""
    keys = [keys] if isinstance(keys, str) else list(keys)
    return _read_keys(topic, path, source, timeout, with_data=True, keys=keys) if keys else Snapshot([], "")


def get_prefix(topic: str, prefix: str, path: SocketPath = None, *, source: int | None = None,
               timeout: float = 30) -> Snapshot:
    """The same for all keys that begin so."""
    return _read_keys(topic, path, source, timeout, with_data=True, prefix=prefix)
