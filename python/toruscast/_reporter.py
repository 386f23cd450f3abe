"""Telling a node what a program does with its messages. See docs/guide/results.md."""

from __future__ import annotations

import collections
import contextlib
import os
import struct
import threading
import time
import warnings
from collections.abc import Iterable

from ._connection import Connection, SocketPath, TimedOut, deadline_after, socket_path
from ._delivery import Delivery
from ._errors import Error
from ._results import OUTCOMES, Outcome
from ._sharing import CallLock
from ._wire import Reply, Request, frame_header, listed, sized

# While the daemon is away or reads nothing, the oldest reports are dropped beyond this many.
_MOST_KEPT = 65536


def forget_applier(name: str, path: SocketPath = None, timeout: float = 5) -> None:
    """Drops a program that is gone for good, so that it no longer shows as dead."""
    with Connection(path, timeout) as connection:
        connection.ask(Request.FORGET_APPLIER, sized(name), timeout, Reply.DONE)


class Reporter:
    """Tells the daemon what this program does with the messages that it takes.

    `name` tells it from other programs on these topics, and must be the same at each start. A message
    that takes over `stuck_after` seconds shows as stuck, unless that is 0. A thread talks to the daemon,
    and tells a restarted one what it had not saved. Any thread may report. Only the constructor raises
    Error, and a report in the child of a fork, which lacks that thread. If 65,536 reports are waiting for
    the daemon, the oldest are dropped with a RuntimeWarning.
    """

    def __init__(self, name: str, topics: str | Iterable[str], path: SocketPath = None, *,
                 stuck_after: int = 60) -> None:
        self._path = socket_path(path)
        self._topics = [topics] if isinstance(topics, str) else list(topics)
        self._greeting = (sized(name) + os.urandom(8) + struct.pack("<I", stuck_after)
                          + listed([sized(topic) for topic in self._topics]))
        self._lock = CallLock()
        self._changed = threading.Condition()
        self._unsent: collections.deque[tuple[tuple[int, int], bytes, bool]] = collections.deque()
        self._has_warned = False
        self._leaves: bool | None = None  # set by close()
        self._close_by = 0.0
        # Only the thread uses the rest.
        self._running: dict[tuple[int, int], bytes] = {}
        self._unsaved: collections.deque[bytes] = collections.deque()
        self._dropped = 0  # from `_unsaved`, of the reports that this connection has carried
        self._unwritten = bytearray()
        self._unanswered = 0
        connection = Connection(self._path)
        try:
            connection.ask(Request.BEGIN_APPLYING, self._greeting, 5, Reply.SAVED)
        except Error:
            connection.close()
            raise
        self._thread = threading.Thread(target=self._keep_reporting, args=[connection], daemon=True)
        self._thread.start()

    def began(self, delivery: Delivery, *, holds_up_others: bool = True) -> None:
        """A message that holds up no others, such as a job, may take any time."""
        self._report(delivery, "running", holds_up_others=holds_up_others)

    def finished(self, delivery: Delivery, exit_code: int = 0, error: str = "", *,
                 will_retry: bool = False) -> None:
        """A failure that the program `will_retry` makes the node unwell until that key succeeds."""
        self._report(delivery, "failed" if exit_code else "succeeded", exit_code, error, will_retry)

    def expired(self, delivery: Delivery) -> None:
        self._report(delivery, "expired")

    def close(self, *, on_purpose: bool = True) -> None:
        """Waits up to two seconds for the daemon. Unless it is `on_purpose`, the program shows as dead."""
        if self._lock.is_inherited():
            return
        with self._changed:
            self._leaves, self._close_by = on_purpose, deadline_after(2)
            self._changed.notify()
        self._thread.join(2)

    def __enter__(self) -> Reporter:
        return self

    def __exit__(self, kind: type | None, error: BaseException | None, *traceback: object) -> None:
        has_failed = isinstance(error, Exception) or (isinstance(error, SystemExit) and bool(error.code))
        self.close(on_purpose=not has_failed)

    def _report(self, delivery: Delivery, outcome: Outcome, exit_code: int = 0, error: str = "",
                will_retry: bool = False, holds_up_others: bool = False) -> None:
        self._lock.refuse_if_inherited("Reporter")
        if delivery.topic not in self._topics:
            raise ValueError(f"this Reporter is not for the topic {delivery.topic}")
        frame = (struct.pack("<IQ", delivery.source, delivery.seq) + sized(delivery.topic) + sized(delivery.key)
                 + struct.pack("<Bh??", OUTCOMES.index(outcome), exit_code, will_retry, holds_up_others)
                 + sized(error[:200]))
        with self._changed:
            self._unsent.append(((delivery.source, delivery.seq), frame, outcome != "running"))
            is_full = len(self._unsent) > _MOST_KEPT
            if is_full:
                self._unsent.popleft()
            self._changed.notify()
        if is_full and not self._has_warned:
            self._has_warned = True
            warnings.warn(f"the daemon has yet to take {_MOST_KEPT} reports, so the oldest are dropped",
                          RuntimeWarning, stacklevel=3)

    def _reconnect(self) -> Connection:
        connection = Connection(self._path)
        self._dropped = self._unanswered = 0
        self._unwritten.clear()
        self._queue(Request.BEGIN_APPLYING, self._greeting)
        for frame in [*self._unsaved, *self._running.values()]:
            self._queue(Request.REPORT_RESULT, frame)
        return connection

    def _keep_reporting(self, connection: Connection | None) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: (connection and self._unsent) or self._leaves is not None, 0.5)
                leaves = self._leaves
            try:
                connection = connection or self._reconnect()
                self._send_news(connection, leaves)
                self._take_answers(connection, deadline_after(0.5 if leaves is None else None))
            except Error:
                if connection:
                    connection.close()
                connection = None
            if leaves is None:
                continue
            if connection or not (self._unsent or self._unsaved) or time.monotonic() >= self._close_by:
                break
            time.sleep(0.1)
        if connection:
            connection.close()

    def _queue(self, kind: int, fields: bytes) -> None:
        self._unwritten += frame_header(kind, len(fields)) + fields
        self._unanswered += 1

    def _send_news(self, connection: Connection, leaves: bool | None) -> None:
        """It waits for no answer, since a slow daemon can read the socket even after the program has exited."""
        with self._changed:
            news, self._unsent = self._unsent, collections.deque()
        for message, frame, is_final in news:
            self._running[message] = frame
            if is_final:
                self._unsaved.append(self._running.pop(message))
            self._queue(Request.REPORT_RESULT, frame)
        self._drop_saved(0)
        if self._unwritten or not self._unanswered or leaves is not None:
            self._queue(Request.KEEP_ALIVE, struct.pack("<??", leaves is not None, bool(leaves)))
        connection.write(bytes(self._unwritten), deadline_after(None))
        self._unwritten.clear()

    def _take_answers(self, connection: Connection, deadline: float) -> None:
        with contextlib.suppress(TimedOut):
            while self._unanswered:
                self._drop_saved(*connection.read(deadline, Reply.SAVED).numbers("Q"))
                self._unanswered -= 1

    def _drop_saved(self, saved: int) -> None:
        while self._unsaved and (self._dropped < saved or len(self._unsaved) > _MOST_KEPT):
            self._unsaved.popleft()
            self._dropped += 1
