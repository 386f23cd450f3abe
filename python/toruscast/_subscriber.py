"""Following a node's log."""

from __future__ import annotations

import struct
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple, overload

from ._connection import Closeable, Connection, SocketPath, TimedOut, deadline_after, socket_path
from ._delivery import Delivery, LargeDelivery, read_delivery
from ._errors import Refused, Unknown
from ._large_values import Opening
from ._sharing import CallLock
from ._wire import Reply, Request, extension, listed, sized

_OPTIONS_TAG, _WITHHELD_TAG = 1, 2
_WITH_ATTRIBUTES, _ALL_TARGETS, _PROGRESS, _DELETIONS, _LARGE_VALUES = 1, 2, 4, 32, 64


class Gap(NamedTuple):
    """Messages that the node has trimmed, skipped or lost, whatever their topics were. Or an order
    that names its nodes by the ids from before a renumbering, and so may have been for this one.
    Or state that a revocation withholds."""
    source: int
    first_seq: int
    last_seq: int


class Subscriber(Closeable):
    """Iterates over deliveries from now on, or from the start, or `after` {source: seq}.

    `on_gap` is called inside next(), in order, with each Gap. Without it, a gap shows only on the
    source's next Delivery, and a quiet source may never have one.

    An order that names only other nodes is left out, unless `all_targets` is set. So is a deletion,
    unless `with_deletions` is. State that a revocation withholds is a gap, unless `with_withheld` is set.

    The attribute `after` is where it stands in every source, even one that has sent nothing yet.
    To go on from there, give a new Subscriber `from_start=True, after=old.after`.

    next() raises Error while another thread is in it, and in the child of a fork.
    """

    def __init__(self, path: SocketPath = None, *, from_start: bool = False, after: Mapping[int, int] | None = None,
                 topics: str | Iterable[str] = (), with_data: bool = True,
                 on_gap: Callable[[Gap], object] | None = None, all_targets: bool = False,
                 with_deletions: bool = False, with_withheld: bool = False) -> None:
        self.after = dict(after or {})
        self._passed = dict(self.after)  # the last seq that has been handed over, left out, or covered by a gap
        self._missed: dict[int, int] = {}  # by source: the messages that gaps have covered since its last delivery
        self._path, self._with_data, self._on_gap = socket_path(path), with_data, on_gap
        options = _WITH_ATTRIBUTES | _LARGE_VALUES | _ALL_TARGETS * all_targets | _DELETIONS * with_deletions
        options |= _PROGRESS  # It resumes after the messages that were left out, which may be trimmed by then.
        self._filter = (listed([sized(topic) for topic in ([topics] if isinstance(topics, str) else topics)])
                        + extension(_OPTIONS_TAG, bytes([options]))
                        + (extension(_WITHHELD_TAG, bytes([True])) if with_withheld else b""))
        self._lock = CallLock()
        self._opening: Opening | None = None
        self._subscribe(from_start, self.after)

    @overload
    def next(self, timeout: None = None) -> Delivery:
        ...

    @overload
    def next(self, timeout: float) -> Delivery | None:
        ...

    def next(self, timeout: float | None = None) -> Delivery | None:
        """The next Delivery, or None after `timeout` seconds without one."""
        deadline = deadline_after(timeout)
        while True:
            self._lock.refuse_if_inherited("subscriber")
            with self._lock.held(deadline=0):
                event = self._next_event(deadline)
            if not isinstance(event, Gap):
                return event
            if self._on_gap:
                self._on_gap(event)

    def __iter__(self) -> Iterator[Delivery]:
        return iter(self.next, None)

    def close(self) -> None:
        self._end_opening()
        self._connection.close()

    def _subscribe(self, from_start: bool, after: Mapping[int, int], timeout: float = 30) -> None:
        self._unopened: LargeDelivery | None = None
        self._end_opening()
        places = [struct.pack("<IQ", *place) for place in after.items()]
        request = struct.pack("<??", from_start, self._with_data) + listed(places) + self._filter
        self._connection = Connection(self._path)
        fields = self._connection.ask(Request.FOLLOW, request, timeout, Reply.FOLLOWING)
        for _ in range(*fields.numbers("I")):
            self._pass(*fields.numbers("IQ"))

    def _pass(self, source: int, seq: int) -> None:
        """`after` stays before a gap until a delivery has counted it, so that a new subscriber hears of it too."""
        self._passed[source] = seq
        if source not in self._missed:
            self.after[source] = seq

    def _pass_gap(self, gap: Gap) -> Gap:
        self._missed[gap.source] = self._missed.get(gap.source, 0) + gap.last_seq + 1 - gap.first_seq
        self._pass(gap.source, gap.last_seq)
        return gap

    def _hand_over(self, delivery: Delivery) -> Delivery:
        self._missed.pop(delivery.source, None)
        self._passed[delivery.source] = self.after[delivery.source] = delivery.seq
        return delivery

    def _next_event(self, deadline: float) -> Delivery | Gap | None:
        while self._unopened is None:
            try:
                fields = self._connection.read(deadline, Reply.DELIVERY, Reply.GAP, Reply.PROGRESS)
            except TimedOut:
                return None
            if fields.kind == Reply.GAP:
                return self._pass_gap(Gap(*fields.numbers("IQQ")))
            if fields.kind == Reply.PROGRESS:
                self._pass(*fields.numbers("IQ"))
                continue
            delivery = read_delivery(fields, self._missed)
            if not isinstance(delivery, LargeDelivery):
                return self._hand_over(delivery)
            self._unopened = delivery
        return self._open(self._unopened, deadline)

    def _fetch(self, delivery: LargeDelivery, deadline: float) -> None:
        """The request outlasts a timeout, so the node need not begin to check the value again."""
        self._opening = self._opening or Opening(self._path, delivery.source, delivery._reference, 3600)
        try:
            delivery._value = self._opening.finish(deadline)
        except TimedOut:
            raise
        except BaseException:
            self._end_opening()
            raise
        self._end_opening()

    def _end_opening(self) -> None:
        if self._opening:
            self._opening.close()
        self._opening = None

    def _open(self, delivery: LargeDelivery, deadline: float) -> Delivery | Gap | None:
        while True:
            try:
                self._fetch(delivery, deadline)
            except TimedOut:
                return None
            except Unknown:  # the node has found the value damaged, and is still fetching it again
                continue
            except Refused:
                # The refusal may be that of a restarted daemon, which has yet to fetch the message.
                self._connection.require_daemon()
                self._unopened = None
                return self._pass_gap(Gap(delivery.source, delivery.seq, delivery.seq))
            else:
                self._unopened = None
                return self._hand_over(delivery)
