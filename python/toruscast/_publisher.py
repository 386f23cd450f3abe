"""Publishing on a controller."""

from __future__ import annotations

import collections
import contextlib
import dataclasses
import itertools
import math
import struct
import threading
import time
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Literal, Optional, Union

from ._approvals import Approvals, approvals_text
from ._connection import Closeable, Connection, SocketPath, deadline_after, socket_path
from ._errors import Error, Refused, Unknown
from ._large_values import FileChanged, Upload, Value, open_upload
from ._sharing import Busy, CallLock
from ._wire import (MAX_DATA_BYTES, MAX_VALUE_BYTES, U32, U64, Data, Fields, Reply, Request, extension, frame_header,
                    listed, sized, to_bytes)

Targets = Union[str, Iterable[Union[str, int]], None]
Conditions = Optional[Mapping[str, Union[int, tuple[int, int]]]]  # each a seq, or a source and a seq
After = Optional[Iterable[tuple[int, int]]]  # each a source and a seq, as publish() returns them
OnProgress = Optional[Callable[[int, int], object]]
Outcome = Union[tuple[int, int, bytes], Error]  # the source, the seq and a warning; or Refused or Unknown

MAX_UNANSWERED = 8192
_TARGETS_TAG, _VALUE_SIZE_TAG, _TRANSACTION_TAG, _IF_SOURCE_TAG = 1, 4, 5, 6  # of a publish
_AFTER_TAG, _APPROVALS_TAG = 8, 12
_WARNING_TAG = 2  # of its acknowledgement
_FLAGS_TAG = 1  # of an Unknown


@dataclasses.dataclass
class PublishRequest:
    """The encoded fields before the id and after it, so that it can still be given one."""
    head: bytes
    id: str
    tail: bytes
    upload: Upload | None = None
    on_progress: OnProgress = None
    data_bytes: int = 0
    end: bytes = b""  # the extensions that follow the one which a ReconnectingPublisher adds

    def frame(self) -> bytes:
        fields = self.head + sized(self.id) + self.tail + self.end
        return frame_header(Request.PUBLISH, len(fields)) + fields


def _transaction(operations: list[bytes] | None, only_if: Conditions) -> bytes:
    """Without operations, the conditions are those of the plain message."""
    places = {key: place if isinstance(place, tuple) else (None, place) for key, place in (only_if or {}).items()}
    conditions = [sized(key) + U64.pack(seq) for key, (_, seq) in places.items()]
    sources = {source for source, _ in places.values() if source is not None}
    if len(sources) > 1:
        raise Refused("the conditions name several sources, so they cannot all hold")
    return (extension(_TRANSACTION_TAG, listed(operations or []) + listed(conditions) + bytes([operations is None]))
            + b"".join(extension(_IF_SOURCE_TAG, b"\1" + U32.pack(source)) for source in sources))


def _after(after: After) -> bytes:
    if not after:
        return b""
    try:
        pairs = {(source, seq) for source, seq in after}
        names = b"".join(U32.pack(source) + U64.pack(seq) for source, seq in sorted(pairs))
    except (TypeError, ValueError, struct.error):
        raise ValueError(f"after is a list of (source, seq) pairs, such as [(0, 7)], and not {after!r}") from None
    return extension(_AFTER_TAG, names) if names else b""


def _request(topic: str, key: str, data: bytes, id: str, expires_unix_ms: int = 0, to: Targets = None,
             only_if: Conditions = None, upload: Upload | None = None, after: After = None,
             approvals: Approvals = ()) -> PublishRequest:
    tail = U64.pack(expires_unix_ms) + sized(data)
    if to is not None:
        tail += extension(_TARGETS_TAG, b"\1" + sized(to if isinstance(to, (str, bytes)) else ",".join(map(str, to))))
    if upload:
        tail += extension(_VALUE_SIZE_TAG, U64.pack(upload.size))
    if only_if:
        tail += _transaction(None, only_if)
    text = approvals_text(approvals) if approvals else b""
    end = _after(after) + (extension(_APPROVALS_TAG, text) if text else b"")
    return PublishRequest(sized(topic) + sized(key), id, tail, upload, data_bytes=len(data), end=end)


def _transaction_request(topic: str, put: Mapping[str, Data] | None, delete: str | Iterable[str], only_if: Conditions,
                         id: str, approvals: Approvals) -> PublishRequest:
    operations = [b"\1" + sized(key) + sized(b"") for key in ([delete] if isinstance(delete, str) else delete)]
    operations += [b"\0" + sized(key) + sized(data) for key, data in (put or {}).items()]
    request = _request(topic, "", b"", id, approvals=approvals)
    request.tail += _transaction(operations, only_if)
    return request


def _too_long(request: PublishRequest) -> Refused:
    return Refused(f"the message has {request.data_bytes} bytes; shorten it to at most {MAX_DATA_BYTES}, "
                   "or use publish_large()")


@contextlib.contextmanager
def _unknown_if_retried(id: str) -> Iterator[None]:
    """An earlier try with this id may have read the file before it changed."""
    try:
        yield
    except FileChanged as refusal:
        if id:
            raise Unknown(str(refusal)) from None
        raise


def _read_outcome(answer: Fields) -> tuple[Outcome, int]:
    """With the flags that an Unknown may have."""
    if answer.kind == Reply.ACKNOWLEDGED:
        source, seq = answer.numbers("IQ")
        return (source, seq, answer.extensions().get(_WARNING_TAG, b"")), 0
    if answer.kind == Reply.REFUSED:
        return Refused(answer.text()), 0
    if answer.kind == Reply.UNKNOWN:
        return Unknown(answer.text()), int.from_bytes(answer.extensions().get(_FLAGS_TAG, b""), "little")
    raise Error(f"unexpected reply {answer.kind}")


def _unpack(outcome: Outcome) -> tuple[int, int]:
    if isinstance(outcome, Error):
        raise outcome
    source, seq, warning = outcome
    if warning:
        warnings.warn(warning.decode(), RuntimeWarning, stacklevel=4)
    return source, seq


class Pending:
    """A message that has been sent, and whose answer may not have come yet."""

    __slots__ = ("_publisher", "_number", "_outcome", "_sender", "_is_flushed")
    _numbers = itertools.count()

    def __init__(self, publisher: Publisher) -> None:
        self._publisher = publisher
        self._number = next(self._numbers)
        self._outcome: Outcome | None = None
        self._sender = threading.current_thread()
        self._is_flushed = False  # Another thread's flush() has had its failure.

    def result(self, timeout: float | None = None) -> tuple[int, int]:
        """Returns or raises what publish() would. At the timeout, all unanswered messages become Unknown."""
        deadline = deadline_after(timeout)
        if self._outcome is None:
            with contextlib.suppress(Busy), self._publisher._lock.held(deadline):
                self._publisher._leave_parent()
                self._await_outcome(deadline)
        return self._result()

    def _await_outcome(self, deadline: float) -> None:
        while self._outcome is None:
            self._publisher._take_answer(deadline)

    def _result(self) -> tuple[int, int]:
        if self._outcome is None:
            raise Unknown("its answer has not come yet, and another call is using the publisher")
        self._publisher._unseen_failures.pop(self, None)
        return _unpack(self._outcome)


class Publisher(Closeable):
    """With `max_wait`, a publish that is not admitted within so many seconds raises Refused.

    One with an id raises Unknown, since an earlier try may still be waiting.

    A publish returns once it is settled: a quorum of the sentinels have it on disk. Without a quorum an
    order is still delivered, and raises Unknown. With `wait="early"`, an order returns once the controller
    and a majority of its neighbours have it. Nodes may then be ready without it, and it can be lost with
    those few disks or to a `force-` command, and its seq used again.

    Threads may share it. Their calls take turns, and a message whose turn does not come within its timeout
    raises Refused, or Unknown if it has an id. After a fork the child gets a connection of its own, and the
    answers that were outstanding go to the parent alone: in the child they are Unknown.
    """

    def __init__(self, path: SocketPath = None, *, max_wait: float | None = None,
                 wait: Literal["settled", "early"] | None = None) -> None:
        if wait not in (None, "settled", "early"):
            raise ValueError(f'wait is "settled", "early" or None, and not {wait!r}')
        self._path, self._max_wait, self._wait = socket_path(path), max_wait, wait
        self._unanswered: collections.deque[Pending] = collections.deque()
        self._unseen_failures: dict[Pending, Error] = {}
        self._on_progress: OnProgress = None  # of the last request, since none is sent behind a large value
        self._lock = CallLock()
        self._is_closed = self._must_connect = False
        self._connection = self._connect()

    def publish(self, topic: str, key: str, data: Data, *, id: str = "", expires_unix_ms: int = 0, to: Targets = None,
                timeout: float | None = None, only_if: Conditions = None, after: After = None,
                approvals: Approvals = ()) -> tuple[int, int]:
        """Returns (source, seq) once it can no longer be lost, or raises Refused or Unknown.

        `to` names the nodes that are to act on it: a hostlist such as "cn[01-16]", or an iterable
        of names or ids. None is every node. An empty one is refused, and so is any on a state topic.

        On a state topic, it is refused unless each key in `only_if` has that seq, or with 0, no value.
        If the topic has standbys, give (source, seq) in place of the seq.
        If it needs approvals, give the text or the path of each in `approvals`.

        Each node's `apply` holds an order until that node has applied the messages in `after`, or newer
        values of their keys.
        """
        deadline = deadline_after(timeout)
        request = _request(topic, key, to_bytes(data), id, expires_unix_ms, to, only_if, after=after,
                           approvals=approvals)
        return self._submit(request, deadline, waits=True)._result()

    def publish_large(self, topic: str, key: str, value: Value, *, id: str = "", expires_unix_ms: int = 0,
                      to: Targets = None, timeout: float | None = None, only_if: Conditions = None,
                      on_progress: OnProgress = None, after: After = None,
                      approvals: Approvals = ()) -> tuple[int, int]:
        """As publish(), for up to 1 GiB: bytes, a str, a pathlib.Path, or what is left of a binary file.

        While a value of over 64 KiB spreads, `on_progress` is called with the bytes sent and its size.
        """
        deadline = deadline_after(timeout)
        with _unknown_if_retried(id), open_upload(value) as upload:
            if upload.size <= MAX_DATA_BYTES:
                request = _request(topic, key, b"".join(upload.pieces()), id, expires_unix_ms, to, only_if, after=after,
                                   approvals=approvals)
            else:
                request = _request(topic, key, b"", id, expires_unix_ms, to, only_if, upload, after, approvals)
            request.on_progress = on_progress
            return self._submit(request, deadline, waits=True)._result()

    def transact(self, topic: str, put: Mapping[str, Data] | None = None, delete: str | Iterable[str] = (), *,
                 only_if: Conditions = None, id: str = "", timeout: float | None = None,
                 approvals: Approvals = ()) -> tuple[int, int]:
        """Puts and deletes up to 64 keys of a state topic, together or not at all. Otherwise it is as publish().

        The seq that it returns is the last of theirs, and stands for them all in applied().
        """
        deadline = deadline_after(timeout)
        request = _transaction_request(topic, put, delete, only_if, id, approvals)
        return self._submit(request, deadline, waits=True)._result()

    def delete(self, topic: str, *keys: str, id: str = "", timeout: float | None = None,
               approvals: Approvals = ()) -> tuple[int, int]:
        return self.transact(topic, delete=keys, id=id, timeout=timeout, approvals=approvals)

    def send(self, topic: str, key: str, data: Data, *, id: str = "", expires_unix_ms: int = 0, to: Targets = None,
             timeout: float | None = None, only_if: Conditions = None, after: After = None,
             approvals: Approvals = ()) -> Pending:
        """As publish(), but it does not wait for the answer. It blocks only while the cluster pushes back."""
        request = _request(topic, key, to_bytes(data), id, expires_unix_ms, to, only_if, after=after,
                           approvals=approvals)
        return self._submit(request, deadline_after(timeout), waits=False)

    def flush(self, timeout: float | None = None) -> None:
        """Waits for every answer, and raises the first failure since the last flush that result() has not raised.

        It covers the messages of all threads, the caller's first. A thread hears of a failure of its own
        even if another thread's flush has raised it.

        The end of a `with` block does this too, unless an exception ends it.
        """
        deadline = deadline_after(timeout)
        with self._lock.held(deadline):
            self._leave_parent()
            while self._unanswered:
                self._take_answer(deadline)
            failures = self._take_failures()
        if failures:
            caller = threading.current_thread()
            # A message that is too long fails at once, ahead of the earlier ones.
            raise failures[min(failures, key=lambda pending: (pending._sender is not caller, pending._number))]

    def close(self) -> None:
        self._is_closed = True
        self._connection.shut_down()  # This ends a call that another thread, or a signal's caller, is waiting in.
        with contextlib.suppress(Busy), self._lock.held(math.inf):
            self._leave_parent()
            self._give_up(Error("the publisher was closed before the answer came"))

    def __exit__(self, *exception: object) -> None:
        try:
            if not exception or exception[0] is None:
                self.flush()
        finally:
            self.close()

    def _take_failures(self) -> dict[Pending, Error]:
        """Those that the calling thread is to hear of. Another thread's are also kept for that thread."""
        caller, taken = threading.current_thread(), {}
        kept: collections.Counter[threading.Thread] = collections.Counter()
        for pending, failure in self._unseen_failures.copy().items():
            sender = pending._sender
            if sender is caller or not pending._is_flushed:
                taken[pending] = failure
            pending._is_flushed = True
            kept[sender] += 1
            # A worker may never flush, so only its first failures are kept.
            if sender is caller or not sender.is_alive() or kept[sender] > MAX_UNANSWERED:
                self._unseen_failures.pop(pending, None)
        return taken

    def _open(self) -> Connection:
        return Connection(self._path)

    def _connect(self, timeout: float = 30) -> Connection:
        connection = self._open()
        if self._wait == "early":
            connection.ask(Request.ANSWER_EARLY, b"", timeout, Reply.DONE)
        if self._max_wait is not None:
            connection.ask(Request.LIMIT_WAIT, U32.pack(round(self._max_wait * 1000)), timeout, Reply.DONE)
        return connection

    def _submit(self, request: PublishRequest, deadline: float, waits: bool) -> Pending:
        try:
            with self._lock.held(deadline):
                self._leave_parent()
                pending = self._send(request, deadline)
                if waits:
                    pending._await_outcome(deadline)
                return pending
        except Busy as busy:
            if request.id:
                raise Unknown(f"this try was not sent, but an earlier one with its id may have been: {busy}") from None
            raise Refused(f"the message was not sent: {busy}") from None

    def _leave_parent(self) -> None:
        """In the child of a fork, lets go of the parent's connection without reading from it or ending it."""
        if not self._lock.is_inherited():
            return
        self._connection.close()
        self._forget_unanswered()
        while self._unanswered:
            self._resolve_oldest(Unknown("it was sent before a fork, and its answer goes to the parent"))
        self._unseen_failures.clear()
        self._lock.adopt()

    def _send(self, request: PublishRequest, deadline: float) -> Pending:
        pending = Pending(self)
        if request.data_bytes > MAX_DATA_BYTES:
            pending._outcome = self._unseen_failures[pending] = _too_long(request)
            return pending
        while self._is_full():
            self._take_answer(deadline)
        try:
            self._unanswered.append(pending)
            self._on_progress = request.on_progress
            self._write(request, deadline)
        except FileChanged as refusal:
            self._unanswered.pop()
            self._give_up(refusal)  # the daemon drops a value whose bytes end early
            raise
        except BaseException as error:
            self._give_up(error)
        return pending

    def _take_answer(self, deadline: float) -> None:
        try:
            self._resolve_oldest(self._read_answer(deadline))
        except BaseException as error:
            self._give_up(error)

    def _resolve_oldest(self, outcome: Outcome) -> None:
        pending = self._unanswered[0]
        pending._outcome = outcome
        self._unanswered.popleft()
        if isinstance(outcome, Error):
            self._unseen_failures[pending] = outcome

    def _give_up(self, cause: BaseException) -> None:
        """Closes the connection, or a late answer would be taken for the next message's."""
        self._connection.close()
        while self._unanswered:
            self._resolve_oldest(Unknown(str(cause) or "it was interrupted"))
        if not isinstance(cause, Error):
            for pending in self._unseen_failures.copy():
                if pending._sender is threading.current_thread():
                    self._unseen_failures.pop(pending, None)
            raise cause

    # A ReconnectingPublisher extends or replaces the next four.

    def _forget_unanswered(self) -> None:
        self._must_connect = True

    def _is_full(self) -> bool:
        return len(self._unanswered) >= MAX_UNANSWERED

    def _write(self, request: PublishRequest, deadline: float) -> None:
        if self._must_connect and not self._is_closed:
            self._connection, self._must_connect = self._connect(min(30, deadline - time.monotonic())), False
        self._connection.write(request.frame(), deadline)
        if request.upload and request.upload.size <= MAX_VALUE_BYTES:
            self._connection.write(frame_header(Request.VALUE, request.upload.size), deadline)
            for piece in request.upload.pieces():
                self._connection.write(piece, deadline)

    def _read_answer(self, deadline: float) -> Outcome:
        while (outcome := self._read_reply(deadline)[0]) is None:
            pass
        return outcome

    def _read_reply(self, deadline: float) -> tuple[Outcome | None, int]:
        """The next answer on the connection, or None for a Sent, and the flags that an Unknown may have."""
        while True:
            answer = self._connection.read(deadline, Reply.ACKNOWLEDGED, Reply.REFUSED, Reply.UNKNOWN, Reply.SENT,
                                           Reply.VALUE_PROGRESS)
            if answer.kind == Reply.SENT:
                return None, 0
            if answer.kind != Reply.VALUE_PROGRESS:
                return _read_outcome(answer)
            if self._on_progress:
                self._on_progress(*answer.numbers("QQ"))
