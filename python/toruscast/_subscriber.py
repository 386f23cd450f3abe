"""Following a node's log."""

from __future__ import annotations

import struct
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple, overload

from ._connection import Closeable, Connection, SocketPath, TimedOut, deadline_after, socket_path
from ._delivery import Delivery, LargeDelivery, read_delivery
from ._errors import Refused, Unknown
from ._wire import Reply, Request, extension, listed, sized

_OPTIONS_TAG = 1
_WITH_ATTRIBUTES, _ALL_TARGETS, _DELETIONS, _LARGE_VALUES = 1, 2, 32, 64


class Gap(NamedTuple):
    """Messages that the node has trimmed, skipped or lost, whatever their topics were. Or an order
    that names its nodes by the ids from before a renumbering, and so may have been for this one."""
    source: int
    first_seq: int
    last_seq: int


class Subscriber(Closeable):
    """Iterates over deliveries from now on, or from the start, or `after` {source: seq}.

    `on_gap` is called inside next(), in order, with each Gap. Without it, a gap shows only on the
    source's next Delivery, and a quiet source may never have one.

    An order that names only other nodes is left out, unless `all_targets` is set. So is a deletion,
    unless `with_deletions` is.

    The attribute `after` is where it stands in every source, even one that has sent nothing yet.
    To go on from there, give a new Subscriber `from_start=True, after=old.after`.
    """

    def __init__(self, path: SocketPath = None, *, from_start: bool = False, after: Mapping[int, int] | None = None,
                 topics: str | Iterable[str] = (), with_data: bool = True,
                 on_gap: Callable[[Gap], object] | None = None, all_targets: bool = False,
                 with_deletions: bool = False) -> None:
        self.after = dict(after or {})
        self._path, self._with_data, self._on_gap = socket_path(path), with_data, on_gap
        options = _WITH_ATTRIBUTES | _LARGE_VALUES | _ALL_TARGETS * all_targets | _DELETIONS * with_deletions
        self._filter = (listed([sized(topic) for topic in ([topics] if isinstance(topics, str) else topics)])
                        + extension(_OPTIONS_TAG, bytes([options])))
        self._subscribe(from_start)

    @overload
    def next(self, timeout: None = None) -> Delivery:
        ...

    @overload
    def next(self, timeout: float) -> Delivery | None:
        ...

    def next(self, timeout: float | None = None) -> Delivery | None:
        """The next Delivery, or None after `timeout` seconds without one."""
        deadline = deadline_after(timeout)
        while isinstance(event := self._next_event(deadline), Gap):
            if self._on_gap:
                self._on_gap(event)
        return event

    def __iter__(self) -> Iterator[Delivery]:
        return iter(self.next, None)

    def close(self) -> None:
        self._connection.close()

    def _subscribe(self, from_start: bool, timeout: float = 30) -> None:
        self._unopened: LargeDelivery | None = None
        self._dropped: dict[int, int] = {}  # by source: messages whose values went before they were opened
        places = [struct.pack("<IQ", *place) for place in self.after.items()]
        request = struct.pack("<??", from_start, self._with_data) + listed(places) + self._filter
        self._connection = Connection(self._path)
        fields = self._connection.ask(Request.FOLLOW, request, timeout, Reply.FOLLOWING)
        for _ in range(*fields.numbers("I")):
            source, seq = fields.numbers("IQ")
            self.after[source] = seq

    def _next_event(self, deadline: float) -> Delivery | Gap | None:
        if self._unopened is None:
            try:
                fields = self._connection.read(deadline, Reply.DELIVERY, Reply.GAP)
            except TimedOut:
                return None
            if fields.kind == Reply.GAP:
                return Gap(*fields.numbers("IQQ"))
            delivery = read_delivery(fields, self._dropped)
            if not isinstance(delivery, LargeDelivery):
                self.after[delivery.source] = delivery.seq
                return delivery
            self._unopened = delivery
        return self._open(self._unopened, deadline)

    def _open(self, delivery: LargeDelivery, deadline: float) -> Delivery | Gap | None:
        while True:
            try:
                delivery.fetch(self._path, deadline - time.monotonic())
            except Unknown:  # the node has found the value damaged, and is fetching it again
                if time.monotonic() >= deadline:
                    return None
            except Refused:
                self._unopened, self._dropped[delivery.source] = None, delivery.gap + 1
                return Gap(delivery.source, delivery.seq, delivery.seq)
            else:
                self._unopened, self.after[delivery.source] = None, delivery.seq
                return delivery
