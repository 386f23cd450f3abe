"""A publisher and a subscriber that go on when their daemon has restarted."""

from __future__ import annotations

import collections
import math
import os
import time
from collections.abc import Callable, Iterable, Mapping
from typing import Literal

from ._connection import SocketPath, status
from ._delivery import Delivery
from ._errors import Error, Refused, Unknown
from ._large_values import FileChanged
from ._publisher import Outcome, Publisher, PublishRequest
from ._subscriber import Gap, Subscriber

_RETRY_EVERY = 0.1
_MAX_KEPT_BYTES = 16 << 20
# An id names a recent seq, and the controller cannot judge it once 65,536 other ids have followed that seq.
_SEQ_IS_RECENT_FOR = 0.1


def _pause(until: float) -> None:
    time.sleep(max(0, min(_RETRY_EVERY, until - time.monotonic())))


class ReconnectingPublisher(Publisher):
    """Sends again whatever is unanswered or Unknown, so that each message is published once.

    A message without an id is given one. After `give_up_after` seconds of trying in vain, all
    unanswered messages become Unknown, and the next message tries afresh.
    """

    def __init__(self, path: SocketPath = None, *, give_up_after: float = 60,
                 wait: Literal["settled"] | None = None) -> None:
        self._learn_seq(path, math.inf)
        super().__init__(path, wait=wait)
        self._give_up_after = give_up_after
        # Together these are the requests of the unanswered messages, oldest first.
        self._written: collections.deque[PublishRequest] = collections.deque()
        self._unwritten: collections.deque[PublishRequest] = collections.deque()
        self._kept_bytes = 0
        # A controller that is recovering may turn one message away and take the next. So a new
        # connection carries only the oldest message until that is answered.
        self._state: Literal["lost", "probing", "open", "closed"] = "probing"

    def close(self) -> None:
        super().close()
        self._state = "closed"

    def _learn_seq(self, path: SocketPath, deadline: float) -> None:
        node = status(path, min(5, deadline - time.monotonic()))
        own = [source["delivered"] for source in node["sources"] if source["node"] == node["node"]]
        if not own:
            raise Refused(f"node {node['node']} is not a controller")
        self._recent_seq, self._recent_at = own[0], time.monotonic()

    def _is_full(self) -> bool:
        return self._kept_bytes >= _MAX_KEPT_BYTES or super()._is_full()

    def _write(self, request: PublishRequest, deadline: float) -> None:
        if self._state == "closed":
            raise Error("the publisher has been closed")
        self._unwritten.append(request)
        self._kept_bytes += len(request.head) + len(request.tail)
        try:
            self._write_unwritten(deadline)
        except Error:
            self._disconnect()
        while self._unwritten or (self._written and self._connection.has_lost_a_write):
            self._resolve_oldest(self._read_answer(deadline))

    def _write_unwritten(self, deadline: float) -> None:
        if self._state == "lost":
            self._connection, self._state = self._connect(), "probing"
        while self._unwritten and (self._state == "open" or not self._written):
            request = self._unwritten[0]
            if not request.id:
                if time.monotonic() > self._recent_at + _SEQ_IS_RECENT_FOR:
                    self._learn_seq(self._path, deadline)
                request.id = f"after:{self._recent_seq}:{os.urandom(12).hex()}"
            self._written.append(self._unwritten.popleft())
            super()._write(request, deadline)

    def _read_answer(self, deadline: float) -> Outcome:
        while True:
            try:
                self._write_unwritten(deadline)
                outcome = super()._read_answer(deadline)
                if isinstance(outcome, Unknown):
                    raise outcome
            except Error as error:
                self._disconnect()
                deadline = min(deadline, time.monotonic() + self._give_up_after)
                if time.monotonic() >= deadline or isinstance(error, FileChanged):
                    raise Unknown(str(error)) from None
                _pause(deadline)
            else:
                request = self._written.popleft()
                self._kept_bytes -= len(request.head) + len(request.tail)
                self._state = "open"
                return outcome

    def _disconnect(self) -> None:
        self._connection.close()
        self._unwritten.extendleft(reversed(self._written))
        self._written.clear()
        if self._state != "closed":
            self._state = "lost"

    def _give_up(self, cause: BaseException) -> None:
        self._disconnect()
        self._unwritten.clear()
        self._kept_bytes = 0
        super()._give_up(cause)


class ReconnectingSubscriber(Subscriber):
    """Subscribes again from where it stands, so that no delivery is missed or comes twice.

    next() raises Error once the daemon has been away for `give_up_after` seconds.
    """

    def __init__(self, path: SocketPath = None, *, give_up_after: float = 60, from_start: bool = False,
                 after: Mapping[int, int] | None = None, topics: str | Iterable[str] = (), with_data: bool = True,
                 on_gap: Callable[[Gap], object] | None = None, all_targets: bool = False,
                 with_deletions: bool = False) -> None:
        super().__init__(path, from_start=from_start, after=after, topics=topics, with_data=with_data, on_gap=on_gap,
                         all_targets=all_targets, with_deletions=with_deletions)
        self._give_up_after = give_up_after
        self._give_up_at = math.inf  # until something fails
        self._is_lost = self._is_closed = False

    def close(self) -> None:
        super().close()
        self._is_closed = True

    def _next_event(self, deadline: float) -> Delivery | Gap | None:
        while not self._is_closed:
            try:
                if self._is_lost:
                    self._subscribe(from_start=True)
                    self._is_lost = False
                began = time.monotonic()
                try:
                    event = super()._next_event(deadline)
                finally:
                    # A connection that has lasted shows that the daemon was back, even if it had nothing to say.
                    if time.monotonic() > began + _RETRY_EVERY:
                        self._give_up_at = math.inf
            except Error:
                self._connection.close()
                self._is_lost = True
                self._give_up_at = min(self._give_up_at, time.monotonic() + self._give_up_after)
                if time.monotonic() >= self._give_up_at:
                    raise
                if time.monotonic() >= deadline:
                    return None
                _pause(deadline)
            else:
                self._give_up_at = math.inf
                return event
        raise Error("the subscriber has been closed")
