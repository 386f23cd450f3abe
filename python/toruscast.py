"""Talks to the toruscastd on this machine. Each object is one connection, for one thread.

    with toruscast.Publisher() as publisher:
        source, seq = publisher.publish("routes", "table", b"...")

    for delivery in toruscast.Subscriber(topics=["routes"]):
        ...

`path` is the node's socket: by default $TORUSCAST_SOCKET, or else the packaged one. Topics, keys
and ids are str, and bytes in them that are not UTF-8 survive as lone surrogates.
"""

import collections
import contextlib
import io
import itertools
import json
import os
import re
import socket
import stat
import struct
import subprocess
import tempfile
import threading
import time
import warnings
import weakref
from typing import Any, BinaryIO, Callable, Iterable, Iterator, Mapping, NamedTuple, Optional

__all__ = ["Error", "Refused", "Unknown", "Delivery", "Gap", "Publisher", "Subscriber", "get", "status",
           "Snapshot", "list_keys", "get_many", "get_prefix",
           "ResultGroup", "Results", "applied", "Reporter", "forget_applier",
           "RolloutResult", "Version", "rollout", "rollback", "history"]

_GREETING = b"TCC1"
_PUBLISH, _ASK_STATUS, _LIMIT_WAIT, _FOLLOW = 1, 3, 11, 12
_ACKNOWLEDGED, _REFUSED, _UNKNOWN, _DONE, _DELIVERY, _STATUS, _GOODBYE = range(1, 8)
_FOLLOWING, _GAP = 10, 11
_AWAIT_SETTLED = 35
_WITH_ATTRIBUTES, _ALL_TARGETS = 1, 2  # a subscription's options
_IS_STATE, _NOT_FOR_THIS_NODE = 1, 2  # a delivery's flags
_BEGIN_APPLYING, _REPORT_RESULT, _KEEP_ALIVE, _FORGET_APPLIER, _ASK_RESULTS = range(20, 25)
_SAVED, _RESULTS = 20, 21
_OUTCOMES = ("succeeded", "failed", "expired", "superseded", "forked", "running", "not-begun",
             "not-delivered", "no-apply", "forgotten", "no-answer")
_UNTIL = ("answered", "finished", "first-failure")
_MAX_REPLY_BYTES = 16 << 20
_READ_KEYS = _KEYS_READ = 56
_DELETIONS, _IS_DELETION = 32, 4  # a subscription's option, and a delivery's flag
_GET, _OPEN_VALUE, _VALUE = 6, 48, 49
_VALUE_OPENED, _VALUE_PROGRESS = 48, 49
_LARGE_VALUES = 64  # a subscription's option
_MAX_DATA_BYTES, _MAX_VALUE_BYTES = 1 << 16, 1 << 30  # in a frame, and after one
_PIECE_BYTES = 1 << 17
_VERIFY_TIMEOUT = 300  # the node reads all of a large value before it hands it over


class Error(Exception):
    """The daemon cannot be reached, went away, or turned the request down."""


class Refused(Error):
    """The request had no effect, and never will."""


class Unknown(Error):
    """The message may yet be delivered. Only a retry with the same id is safe."""


class _FileChanged(Refused):
    """It is not the daemon's answer, so the connection cannot be used again."""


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
    kind: str = "ordered"  # or "state": a value, which the next one with its topic and key replaces
    # The kind is "deleted" if the key has no value any more, but only in a Subscriber `with_deletions`.
    transaction: Optional[tuple[int, int]] = None  # its first and last seq, if it has several keys
    to: Optional[str] = None  # the ids of the nodes that it is for, as a hostlist; None: every node
    to_epoch: int = 0  # the numbering that those ids belong to
    is_for_this_node: bool = True  # False only with `all_targets`. Do not act on such a message.

    @property
    def size(self) -> int:
        return len(self.data)

    def open(self) -> BinaryIO:
        """The data as a file. A value of over 64 KiB is read into memory only if `data` is used."""
        return io.BytesIO(self.data)


class _ValueFile:
    """The verified file of a large value, which stays whole even if the node drops the value."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor, self.size = descriptor, os.fstat(descriptor).st_size
        weakref.finalize(self, os.close, descriptor)


class _ValueReader(io.RawIOBase):
    """It has a position of its own, which a duplicate of the descriptor would not."""

    def __init__(self, file: _ValueFile) -> None:
        self._file, self._at = file, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._at = max(0, offset + (0, self._at, self._file.size)[whence])
        return self._at

    def readinto(self, buffer: Any) -> int:
        count = os.preadv(self._file.descriptor, [buffer], self._at)
        self._at += count
        return count


class _LargeDelivery(Delivery):
    """It reads its data when that is first used, by its name or as a part of the tuple."""
    _value: "_ValueFile | bytes | None" = None  # None in a copy, whose tuple has the data

    @property
    def data(self) -> bytes:  # type: ignore[override]
        if isinstance(self._value, _ValueFile):
            self._value = self.open().read(self._value.size)
        return tuple.__getitem__(self, -1) if self._value is None else self._value  # type: ignore[return-value]

    @property
    def size(self) -> int:
        return self._value.size if isinstance(self._value, _ValueFile) else len(self.data)

    def open(self) -> BinaryIO:
        return io.BufferedReader(_ValueReader(self._value)) if isinstance(self._value, _ValueFile) else super().open()

    def __iter__(self) -> Iterator[Any]:
        return iter((*tuple.__getitem__(self, slice(-1)), self.data))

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


class Gap(NamedTuple):
    """Messages that the node has trimmed, skipped or lost, whatever their topics were. Or an order
    that names its nodes by the ids from before a renumbering, and so may have been for this one."""
    source: int
    first_seq: int
    last_seq: int


def _sized(value):
    if isinstance(value, str):
        value = value.encode(errors="surrogateescape")
    return struct.pack("<I", len(value)) + value


def _listed(items):
    return struct.pack("<I", len(items)) + b"".join(items)


def _extension(tag: int, value: bytes) -> bytes:
    return bytes([tag]) + _sized(value)


def _hostlist(first: int, bitmap: bytes) -> str:
    bits = f"{int.from_bytes(bitmap, 'little'):b}"[::-1]
    runs = ((first + run.start(), first + run.end() - 1) for run in re.finditer("1+", bits))
    return "[" + ",".join(f"{low}-{high}" if high > low else str(low) for low, high in runs) + "]"


class _Fields:
    def __init__(self, frame):
        self._frame, self._at = frame, 0
        self.kind = None  # of the reply, once that has been read

    def numbers(self, layout):
        try:
            values = struct.unpack_from("<" + layout, self._frame, self._at)
        except struct.error:
            raise Error("the daemon speaks another version of the client protocol") from None
        self._at += struct.calcsize("<" + layout)
        return values

    def bytes(self):
        return self.numbers("%ds" % self.numbers("I"))[0]

    def text(self):
        return self.bytes().decode(errors="surrogateescape")

    def extensions(self) -> dict:
        found = {}
        while self._at < len(self._frame):
            (tag,) = self.numbers("B")
            found[tag] = self.bytes()
        return found


def _read_delivery(fields: _Fields, dropped: dict[int, int]) -> tuple[Delivery, Optional[bytes]]:
    """Also returns the reference to its value, if that is large and has yet to be opened."""
    source, seq, gap, durable_unix_ns = fields.numbers("IQQQ")
    delivery = Delivery(source, seq, gap + dropped.pop(source, 0), durable_unix_ns,
                        fields.text(), fields.text(), fields.text(), fields.numbers("Q")[0], fields.bytes())
    extensions = fields.extensions()
    if blob := extensions.get(8):
        delivery = _LargeDelivery(*delivery)
    if flags := extensions.get(1):
        delivery.kind = "deleted" if flags[0] & _IS_DELETION else "state" if flags[0] & _IS_STATE else "ordered"
        delivery.is_for_this_node = not flags[0] & _NOT_FOR_THIS_NODE
    if targets := extensions.get(2):
        delivery.to_epoch, first = struct.unpack_from("<QI", targets)
        delivery.to = _hostlist(first, targets[12:])
    if others := extensions.get(10):
        delivery.transaction = seq - others[0], seq + others[1]
    return delivery, blob


def _seconds_until(deadline: Optional[float]) -> Optional[float]:
    return None if deadline is None else max(deadline - time.monotonic(), 1e-6)


def _open_value(delivery: Delivery, blob: bytes, path: Optional[str], patience: Optional[float]) -> None:
    """Raises Unknown if the node is still fetching the value after `patience`, and Refused if it lacks it."""
    patience = 86400 if patience is None else min(patience, 86400)
    request = struct.pack("<I", delivery.source) + blob + struct.pack("<I", round(patience * 1000))
    with _ValueConnection(path) as connection:
        connection._ask(_OPEN_VALUE, request, _VALUE_OPENED, patience + _VERIFY_TIMEOUT)
    if not connection.file:
        raise Error("a large value's file has not come through the socket; raise the limit on open files, "
                    "and use the node's own socket and not a proxy")
    assert isinstance(delivery, _LargeDelivery)
    delivery._value = connection.file


def _size_and_time(file: Any) -> Optional[tuple[int, int]]:
    """None unless reading it gives the bytes of a regular file, which a pipe or a decompressor does not."""
    if not isinstance(getattr(file, "raw", file), io.FileIO):
        return None
    about = os.fstat(file.fileno())
    return (about.st_size, about.st_mtime_ns) if stat.S_ISREG(about.st_mode) else None


def _read_pieces(file: Any, size: int) -> Iterator[bytes]:
    before = _size_and_time(file)
    for left in range(size, 0, -_PIECE_BYTES):
        piece = file.read(min(left, _PIECE_BYTES))
        if len(piece) < min(left, _PIECE_BYTES) or (left <= _PIECE_BYTES and _size_and_time(file) != before):
            raise _FileChanged("the value's file has changed while it was being read")
        yield piece


@contextlib.contextmanager
def _in_pieces(data: Any) -> Iterator[tuple[int, Iterator[Any]]]:
    """Gives the size and the bytes of anything that can be published."""
    with contextlib.ExitStack() as files:
        if isinstance(data, os.PathLike):
            data = files.enter_context(open(data, "rb"))
        try:
            view = memoryview(data.encode(errors="surrogateescape") if isinstance(data, str) else data)
        except TypeError:
            if not hasattr(data, "read"):
                raise
        else:
            with view:
                yield view.nbytes, iter([view])
            return
        # The files in /proc and /sys are regular too, but their small sizes mean nothing.
        if (_size_and_time(data) or (0, 0))[0] <= _MAX_DATA_BYTES:
            copy = files.enter_context(
                tempfile.SpooledTemporaryFile(_MAX_DATA_BYTES, dir=os.environ.get("TMPDIR") or "/var/tmp"))
            while copy.tell() <= _MAX_VALUE_BYTES and (piece := data.read(_PIECE_BYTES)) != b"":
                copy.write(piece)
            copy.seek(0)
            data = copy
        begin = data.tell()
        size = max(0, data.seek(0, os.SEEK_END) - begin)
        data.seek(begin)
        yield size, _read_pieces(data, size)


def _transaction(operations: Optional[list[bytes]], only_if: Optional[Mapping[str, int]]) -> bytes:
    """The extension of a publish. Without operations, the conditions are those of its plain message."""
    conditions = [_sized(key) + struct.pack("<Q", seq) for key, seq in (only_if or {}).items()]
    return _extension(5, _listed(operations or []) + _listed(conditions) + bytes([operations is None]))


def _socket_path(path: Optional[str]) -> str:
    return os.fspath(path or os.environ.get("TORUSCAST_SOCKET", "/run/toruscast/client.sock"))


class _Connection:
    def __init__(self, path, timeout=5):
        path = _socket_path(path)
        self._socket = socket.socket(socket.AF_UNIX)
        self._unread = bytearray()
        try:
            # connect() waits when a paused daemon's backlog is full. Only this option limits that.
            if timeout is not None:
                limit = struct.pack("ll", *divmod(max(1, round(timeout * 1e6)), 10**6))
                self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, limit)
            # Through its folder, since a socket's address holds only 107 bytes.
            folder = os.open(os.path.dirname(path) or ".", os.O_PATH)
            try:
                self._socket.connect(f"/proc/self/fd/{folder}/{os.path.basename(path)}")
            finally:
                os.close(folder)
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, struct.pack("ll", 0, 0))
            self._socket.sendall(_GREETING)
        except OSError as error:
            self.close()
            raise Error(f"cannot connect to {path}: {error.strerror}") from None

    def close(self):
        self._socket.close()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()

    def _ask(self, kind, fields, wanted, timeout):
        try:
            self._socket.settimeout(timeout)
            self._socket.sendall(_sized(bytes([kind]) + fields))
            return self._receive(*wanted if isinstance(wanted, tuple) else [wanted])
        except (Refused, Unknown):
            raise
        except BaseException as error:
            self.close()  # or a late answer would be taken for the next request's
            if isinstance(error, OSError):
                raise Error(f"no answer from the daemon: {error}") from None
            raise

    def _receive(self, *wanted):
        self._fill(4)
        end = 4 + int.from_bytes(self._unread[:4], "little")
        if end > _MAX_REPLY_BYTES:
            raise Error("that is not a toruscast socket")
        self._fill(end)
        fields = _Fields(bytes(self._unread[4:end]))
        (fields.kind,) = fields.numbers("B")
        del self._unread[:end]
        kind = fields.kind
        if kind in wanted:
            return fields
        failure = {_REFUSED: Refused, _UNKNOWN: Unknown, _GOODBYE: Error}.get(kind)
        raise failure(fields.text()) if failure else Error(f"unexpected reply {kind}")

    def _fill(self, size):
        while len(self._unread) < size:
            more = self._receive_some()
            if not more:
                raise Error("the connection to the daemon was lost")
            self._unread += more

    def _receive_some(self) -> bytes:
        return self._socket.recv(1 << 16)


class _ValueConnection(_Connection):
    file: Optional[_ValueFile] = None

    def _receive_some(self) -> bytes:
        more, passed, *_ = self._socket.recvmsg(4096, socket.CMSG_LEN(4), socket.MSG_CMSG_CLOEXEC)
        for *_, descriptor in passed:
            self.file = _ValueFile(*struct.unpack("i", descriptor))
        return more


class Publisher(_Connection):
    """With `max_wait`, a publish that is not admitted within so many seconds raises Refused.

    One with an id raises Unknown, since an earlier try may still be waiting.

    With `wait="settled"`, a publish returns only once a quorum of the sentinels have it, as one on
    a state topic always does.
    """

    def __init__(self, path: Optional[str] = None, *, max_wait: Optional[float] = None,
                 wait: Optional[str] = None) -> None:
        if wait not in (None, "settled"):
            raise ValueError(f'wait is "settled" or None, and not {wait!r}')
        super().__init__(path)
        if wait:
            self._ask(_AWAIT_SETTLED, b"", _DONE, timeout=30)
        if max_wait is not None:
            self._ask(_LIMIT_WAIT, struct.pack("<I", round(max_wait * 1000)), _DONE, timeout=30)

    def publish(self, topic: str, key: str, data: "bytes | str | os.PathLike[str] | BinaryIO", *, id: str = "",
                expires_unix_ms: int = 0, to: "str | Iterable[str | int] | None" = None,
                timeout: Optional[float] = None, only_if: Optional[Mapping[str, int]] = None,
                on_progress: Optional[Callable[[int, int], object]] = None) -> tuple[int, int]:
        """Returns (source, seq) once it can no longer be lost, or raises Refused or Unknown.

        `data` has up to 1 GiB. It is bytes, a str, a pathlib.Path, or what is left of a binary file.
        While a value of over 64 KiB spreads, `on_progress` is called with the bytes sent and its size.

        `to` names the nodes that are to act on it: a hostlist such as "cn[01-16]", or an iterable
        of names or ids. None is every node. An empty one is refused, and so is any on a state topic.

        On a state topic, it is refused unless each key in `only_if` has that seq, or with 0, no value.
        """
        guard = _transaction(None, only_if) if only_if else b""
        head, tail = _sized(topic) + _sized(key) + _sized(id) + struct.pack("<Q", expires_unix_ms), b""
        if to is not None:
            hostlist = to if isinstance(to, (str, bytes)) else ",".join(map(str, to))
            tail = _extension(1, b"\1" + _sized(hostlist))
        try:
            with _in_pieces(data) as (size, pieces):
                if size <= _MAX_DATA_BYTES:
                    fields = head + _sized(b"".join(pieces)) + tail + guard
                    answer = self._ask(_PUBLISH, fields, _ACKNOWLEDGED, timeout)
                else:
                    fields = head + _sized(b"") + tail + _extension(4, struct.pack("<Q", size)) + guard
                    answer = self._publish_large(fields, size, pieces, timeout, on_progress)
            place, warning = answer.numbers("IQ"), answer.extensions().get(2)
        except (Refused, Unknown):
            raise
        except Error as error:
            raise Unknown(str(error)) from None
        if warning:
            warnings.warn(warning.decode(), RuntimeWarning, stacklevel=2)
        return place

    def transact(self, topic: str, put: "Mapping[str, bytes | str] | None" = None, delete: "str | Iterable[str]" = (),
                 *, only_if: Optional[Mapping[str, int]] = None, id: str = "",
                 timeout: Optional[float] = None) -> tuple[int, int]:
        """Puts and deletes up to 64 keys of a state topic, together or not at all. Otherwise it is as publish().

        The seq that it returns is the last of theirs, and stands for them all in applied().
        """
        operations = [b"\1" + _sized(key) + _sized(b"") for key in ([delete] if isinstance(delete, str) else delete)]
        operations += [b"\0" + _sized(key) + _sized(data) for key, data in (put or {}).items()]
        fields = _sized(topic) + _sized("") + _sized(id) + struct.pack("<Q", 0) + _sized(b"")
        try:
            return self._ask(_PUBLISH, fields + _transaction(operations, only_if), _ACKNOWLEDGED, timeout).numbers("IQ")
        except (Refused, Unknown):
            raise
        except Error as error:
            raise Unknown(str(error)) from None

    def delete(self, topic: str, *keys: str, id: str = "", timeout: Optional[float] = None) -> tuple[int, int]:
        return self.transact(topic, delete=keys, id=id, timeout=timeout)

    def _publish_large(self, fields: bytes, size: int, pieces: Iterator[Any], timeout: Optional[float],
                       on_progress: Optional[Callable[[int, int], object]]) -> _Fields:
        deadline = None if timeout is None else time.monotonic() + timeout
        try:
            self._socket.settimeout(timeout)
            self._socket.sendall(_sized(bytes([_PUBLISH]) + fields))
            frame = itertools.chain([struct.pack("<IB", size + 1, _VALUE)], pieces) if size <= _MAX_VALUE_BYTES else ()
            for piece in frame:
                self._socket.settimeout(_seconds_until(deadline))
                self._socket.sendall(piece)
            while True:
                self._socket.settimeout(_seconds_until(deadline))
                answer = self._receive(_ACKNOWLEDGED, _VALUE_PROGRESS)
                if answer.kind == _ACKNOWLEDGED:
                    return answer
                if on_progress:
                    on_progress(*answer.numbers("QQ"))
        except BaseException as error:
            if type(error) not in (Refused, Unknown):
                self.close()  # the daemon then drops a value whose bytes have not all come
            if isinstance(error, OSError):
                raise Error(f"no answer from the daemon: {error}") from None
            raise


class Subscriber(_Connection):
    """Iterates over deliveries from now on, or from the start, or `after` {source: seq}.

    `on_gap` is called inside next(), in order, with each Gap. Without it, a gap shows only on the
    source's next Delivery, and a quiet source may never have one.

    An order that names only other nodes is left out, unless `all_targets` is set. So is a deletion,
    unless `with_deletions` is.

    The attribute `after` is where it stands in every source, even one that has sent nothing yet.
    To go on from there, give a new Subscriber `from_start=True, after=old.after`.
    """

    def __init__(self, path: Optional[str] = None, *, from_start: bool = False,
                 after: Optional[dict[int, int]] = None, topics: "str | Iterable[str]" = (), with_data: bool = True,
                 on_gap: Optional[Callable[[Gap], object]] = None, all_targets: bool = False,
                 with_deletions: bool = False) -> None:
        self.after, self._on_gap = dict(after or {}), on_gap
        places = [struct.pack("<IQ", *place) for place in self.after.items()]
        topics = [topics] if isinstance(topics, str) else topics
        request = (struct.pack("<??", from_start, with_data) + _listed(places)
                   + _listed([_sized(topic) for topic in topics])
                   + _extension(1, bytes([_WITH_ATTRIBUTES | _LARGE_VALUES | (_ALL_TARGETS if all_targets else 0)
                                          | (_DELETIONS if with_deletions else 0)])))
        self._path = path
        self._unopened: Optional[tuple[Delivery, Optional[bytes]]] = None  # with the reference to a large value
        self._dropped: dict[int, int] = {}  # by source: messages whose values went before they were opened
        super().__init__(path)
        fields = self._ask(_FOLLOW, request, _FOLLOWING, timeout=30)
        self.after.update(fields.numbers("IQ") for _ in range(*fields.numbers("I")))

    def next(self, timeout=None):
        """The next Delivery, or None after `timeout` seconds of silence."""
        while self._unopened or self._await_delivery(timeout):
            delivery, blob = self._unopened
            try:
                if blob:
                    _open_value(delivery, blob, self._path, timeout)
            except Unknown:  # the node has found the value damaged, and is fetching it again
                if timeout is not None:
                    return None
            except Refused:
                self._unopened, self._dropped[delivery.source] = None, delivery.gap + 1
                if self._on_gap:
                    self._on_gap(Gap(delivery.source, delivery.seq, delivery.seq))
            else:
                self._unopened, self.after[delivery.source] = None, delivery.seq
                return delivery
        return None

    def _await_delivery(self, timeout: Optional[float]) -> bool:
        while fields := self._next_reply(timeout):
            if fields.kind == _DELIVERY:
                self._unopened = _read_delivery(fields, self._dropped)
                return True
            if self._on_gap:
                self._on_gap(Gap(*fields.numbers("IQQ")))
        return False

    def _next_reply(self, timeout):
        try:
            self._socket.settimeout(timeout)
            return self._receive(_DELIVERY, _GAP)
        except (socket.timeout, BlockingIOError):
            return None
        except OSError as error:
            raise Error(f"the connection to the daemon was lost: {error}") from None

    def __iter__(self):
        return iter(self.next, None)


def get(topic: str, key: str, path: Optional[str] = None, *, source: Optional[int] = None,
        timeout: float = 30) -> Optional[Delivery]:
    """The newest message with this key, on a topic whose state is kept; None if there has been none.

    Raises Error if the node cannot be sure, or if several controllers have one and no `source` is named.
    """
    request = _sized(topic) + _sized(key) + struct.pack("<?I", source is not None, source or 0) + _extension(12, b"\1")
    with _Connection(path) as connection:
        fields = connection._ask(_GET, request, (_DELIVERY, _DONE), timeout)
    if fields.kind == _DONE:
        return None
    delivery, blob = _read_delivery(fields, {})
    delivery.kind = "state"
    if blob:
        _open_value(delivery, blob, path, timeout)
    return delivery


class Snapshot(NamedTuple):
    """Keys as they were at one moment during the call, with all that was acknowledged before it."""
    values: list[Delivery]  # in the order of their keys
    warning: str  # why a key that it lacks may yet have been published; or empty

    def data(self) -> dict[str, bytes]:
        return {value.key: value.data for value in self.values}


def _read_keys(topic: str, path: Optional[str], source: Optional[int], timeout: float, *, with_data: bool,
               prefix: str = "", keys: Iterable[str] = ()) -> Snapshot:
    request = (_sized(topic) + struct.pack("<?I?", source is not None, source or 0, with_data) + _sized(prefix)
               + _listed([_sized(key) for key in keys]))
    if len(request) > _MAX_DATA_BYTES:
        raise Refused(f"the keys may have {_MAX_DATA_BYTES} bytes together; name fewer")
    deadline = time.monotonic() + timeout
    found: dict[tuple[str, int], tuple[Delivery, Optional[bytes]]] = {}
    with _Connection(path) as connection:
        fields = connection._ask(_READ_KEYS, request, (_DELIVERY, _KEYS_READ), timeout)
        try:
            while fields.kind == _DELIVERY:  # a key that changes while the node sends them comes again
                delivery, blob = _read_delivery(fields, {})
                found[delivery.key, delivery.source] = delivery, blob
                if time.monotonic() > deadline:
                    raise Error("the node has not sent all the keys in time")
                fields = connection._receive(_DELIVERY, _KEYS_READ)
        except OSError as error:
            raise Error(f"no answer from the daemon: {error}") from None
    values: list[Delivery] = []
    for name in sorted(found):
        delivery, blob = found[name]
        if delivery.kind == "deleted":
            continue
        if with_data and values and values[-1].key == delivery.key:
            raise Refused(f"sources {values[-1].source}, {delivery.source} have each published the key "
                          f"{delivery.key!r}, and there is no order between them; name one")
        if blob:
            _open_value(delivery, blob, path, timeout)
        values.append(delivery)
    return Snapshot(values, fields.text())


def list_keys(topic: str, prefix: str = "", path: Optional[str] = None, *, source: Optional[int] = None,
              timeout: float = 30) -> Snapshot:
    """A state topic's keys with their seqs, but no data. One that two controllers have published is there twice."""
    return _read_keys(topic, path, source, timeout, with_data=False, prefix=prefix)


def get_many(topic: str, keys: "str | Iterable[str]", path: Optional[str] = None, *, source: Optional[int] = None,
             timeout: float = 30) -> Snapshot:
    """Those of the keys that have a value. Raises Error where get() would."""
    keys = [keys] if isinstance(keys, str) else list(keys)
    return _read_keys(topic, path, source, timeout, with_data=True, keys=keys) if keys else Snapshot([], "")


def get_prefix(topic: str, prefix: str, path: Optional[str] = None, *, source: Optional[int] = None,
               timeout: float = 30) -> Snapshot:
    """The same for all keys that begin so."""
    return _read_keys(topic, path, source, timeout, with_data=True, prefix=prefix)


def status(path: Optional[str] = None, timeout: float = 5) -> dict[str, Any]:
    """What `toruscast status --json` prints, as a dict."""
    with _Connection(path, timeout) as connection:
        return json.loads(connection._ask(_ASK_STATUS, b"", _STATUS, timeout).bytes())


class ResultGroup(NamedTuple):
    """Nodes with the same result. docs/results.md lists the outcomes."""
    outcome: str
    exit_code: int  # of a failure; negative for a signal
    error: str  # any text that the node chose, so escape it before it reaches a terminal
    hostlist: str
    nodes: tuple[int, ...]


class Results(NamedTuple):
    source: int
    seq: int
    groups: list[ResultGroup]  # each of the message's targets is in one

    @property
    def all_succeeded(self) -> bool:
        return [group.outcome for group in self.groups] == ["succeeded"]


def applied(seq: int, path: Optional[str] = None, *, until: str = "finished", timeout: float = 30,
            nodes: str = "") -> Results:
    """Asks this controller what became of its message `seq`, on its targets or on the hostlist `nodes`.

    It returns once all have "answered", once all have "finished", or also at the "first-failure".
    When the time runs out, it returns what is known.
    """
    if until not in _UNTIL:
        raise ValueError(f"until must be one of {_UNTIL}")
    timeout_ms = round(min(max(timeout * 1000, 0), 2**32 - 1))
    request = struct.pack("<QBI", seq, _UNTIL.index(until), timeout_ms) + _sized(nodes)
    with _Connection(path) as connection:
        fields = connection._ask(_ASK_RESULTS, request, _RESULTS, timeout_ms / 1000 + 5)
    source, seq = fields.numbers("IQ")
    results, groups = Results(source, seq, []), _Fields(fields.bytes())
    while groups._at < len(groups._frame):
        outcome, exit_code = groups.numbers("Bh")
        results.groups.append(ResultGroup(_OUTCOMES[outcome], exit_code, groups.text(), groups.text(),
                                          groups.numbers("%dI" % groups.numbers("I"))))
    return results


def forget_applier(name: str, path: Optional[str] = None, timeout: float = 5) -> None:
    """Drops a program that is gone for good, so that it no longer shows as dead."""
    with _Connection(path, timeout) as connection:
        connection._ask(_FORGET_APPLIER, _sized(name), _DONE, timeout)


class Reporter:
    """Tells the daemon what this program does with the messages that it takes.

    `name` tells it from other programs on these topics, and must be the same at each start. A message
    that takes over `stuck_after` seconds shows as stuck, unless that is 0. Only the constructor raises
    Error. After it a thread talks to the daemon, and tells a restarted one what it had not saved.
    """

    def __init__(self, name: str, topics: "str | list[str]", path: Optional[str] = None, *,
                 stuck_after: int = 60) -> None:
        self._path = path
        self._topics = [topics] if isinstance(topics, str) else list(topics)
        self._greeting = (_sized(name) + os.urandom(8) + struct.pack("<I", stuck_after)
                          + _listed([_sized(topic) for topic in self._topics]))
        self._changed = threading.Condition()
        self._unsent: collections.deque[tuple[tuple[int, int], bytes, bool]] = collections.deque(maxlen=4096)
        self._leaves: Optional[bool] = None  # set by close()
        # Only the thread uses the rest.
        self._running: dict[tuple[int, int], bytes] = {}
        self._unsaved: collections.deque[bytes] = collections.deque()
        self._dropped = 0  # from `_unsaved`, of the reports that this connection has carried
        self._thread = threading.Thread(target=self._keep_reporting, args=[self._connect()], daemon=True)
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
        with self._changed:
            self._leaves = on_purpose
            self._changed.notify()
        self._thread.join(2)

    def __enter__(self) -> "Reporter":
        return self

    def __exit__(self, kind: Optional[type], *exception: object) -> None:
        self.close(on_purpose=kind is None or not issubclass(kind, Exception))

    def _report(self, delivery: Delivery, outcome: str, exit_code: int = 0, error: str = "",
                will_retry: bool = False, holds_up_others: bool = False) -> None:
        if delivery.topic not in self._topics:
            raise ValueError(f"this Reporter is not for the topic {delivery.topic}")
        frame = (struct.pack("<IQ", delivery.source, delivery.seq) + _sized(delivery.topic) + _sized(delivery.key)
                 + struct.pack("<Bh??", _OUTCOMES.index(outcome), exit_code, will_retry, holds_up_others)
                 + _sized(error[:200]))
        with self._changed:
            self._unsent.append(((delivery.source, delivery.seq), frame, outcome != "running"))
            self._changed.notify()

    def _connect(self) -> _Connection:
        connection = _Connection(self._path)
        try:
            connection._ask(_BEGIN_APPLYING, self._greeting, _SAVED, 5)
            for frame in [*self._unsaved, *self._running.values()]:
                connection._ask(_REPORT_RESULT, frame, _SAVED, None)
        except Error:
            connection.close()
            raise
        self._dropped = 0
        return connection

    def _keep_reporting(self, connection: Optional[_Connection]) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: (connection and self._unsent) or self._leaves is not None, 0.5)
                leaves = self._leaves
            try:
                connection = connection or self._connect()
                self._send_news(connection, leaves)
            except Error:
                if connection:
                    connection.close()
                connection = None
            if leaves is not None:
                break
        if connection:
            connection.close()

    def _send_news(self, connection: _Connection, leaves: Optional[bool]) -> None:
        while self._unsent:
            message, frame, is_final = self._unsent.popleft()
            self._running[message] = frame
            if is_final:
                self._unsaved.append(self._running.pop(message))
            self._ask(connection, _REPORT_RESULT, frame)
        self._ask(connection, _KEEP_ALIVE, struct.pack("<??", leaves is not None, bool(leaves)))

    def _ask(self, connection: _Connection, kind: int, fields: bytes) -> None:
        (saved,) = connection._ask(kind, fields, _SAVED, None).numbers("Q")
        while self._unsaved and (self._dropped < saved or len(self._unsaved) > 4096):
            self._unsaved.popleft()
            self._dropped += 1


class RolloutResult(NamedTuple):
    outcome: str  # "kept", "withdrawn" or "unknown"
    source: int
    seq: Optional[int]  # of the kept value
    reason: str  # why it was not kept
    tried: int  # nodes
    failures: list[ResultGroup]
    left_out: list[ResultGroup]
    unconfirmed: list[ResultGroup]


class Version(NamedTuple):
    seq: int
    status: str  # "published", "kept", "withdrawn" or "on-trial"
    unix_ms: Optional[int]
    bytes: int
    current: bool
    available: bool  # to rollback()
    note: str


_OnProgress = Optional[Callable[[dict[str, Any]], None]]


def _run_command(words: list[str], path: Optional[str], data: bytes = b"",
                 on_progress: _OnProgress = None) -> dict[str, Any]:
    """Runs `toruscast`, so that the logic of rollouts exists once. Returns its last line of JSON."""
    command = ["toruscast", words[0], "--socket=" + os.fsdecode(_socket_path(path)), *words[1:]]
    with tempfile.TemporaryFile() as source, tempfile.TemporaryFile() as errors:
        source.write(data)
        source.seek(0)
        with subprocess.Popen(command, stdin=source, stdout=subprocess.PIPE, stderr=errors) as process:
            try:
                for line in map(json.loads, process.stdout or ()):
                    if "event" not in line:
                        return line
                    if on_progress:
                        on_progress(line)
            except BaseException:
                process.terminate()  # it withdraws the value
                raise
        errors.seek(0)
        raise Error(errors.read().decode(errors="replace").strip() or f"toruscast ended with {process.returncode}")


def _run_rollout(words: list[str], path: Optional[str], data: bytes, stages: Iterable[str], exclude: str,
                 timeout: float, soak: float, on_progress: _OnProgress) -> RolloutResult:
    options = [f"--stage={stage}" for stage in ([stages] if isinstance(stages, str) else stages)]
    options += ["--jsonl", f"--exclude={exclude}", f"--timeout={timeout}", f"--soak={soak}"]
    result = _run_command([words[0], *options, "--", *words[1:]], path, data, on_progress)
    for name in "failures", "left_out", "unconfirmed":
        result[name] = [ResultGroup(group["outcome"], group["exit_code"] or 0, group["error"], group["hostlist"],
                                    tuple(group["nodes"])) for group in result[name]]
    return RolloutResult(*(result[name] for name in RolloutResult._fields))


def rollout(topic: str, key: str, data: bytes, path: Optional[str] = None, *, stages: Iterable[str] = (),
            exclude: str = "", timeout: float = 30, soak: float = 2, on_progress: _OnProgress = None) -> RolloutResult:
    """Tries `data` as the key's value in stages, each a hostlist or a share such as "5%", and then on all nodes.

    A value that fails raises nothing: look at the outcome. See docs/rollouts.md.
    """
    return _run_rollout(["rollout", topic, key, "-"], path, data, stages, exclude, timeout, soak, on_progress)


def rollback(topic: str, key: str, path: Optional[str] = None, *, seq: Optional[int] = None,
             stages: Iterable[str] = (), exclude: str = "", timeout: float = 30, soak: float = 2,
             on_progress: _OnProgress = None) -> RolloutResult:
    """Restores the value `seq`. Without one it withdraws an open trial, or else restores the value before this."""
    words = ["rollback", topic, key, *([] if seq is None else [str(seq)])]
    return _run_rollout(words, path, b"", stages, exclude, timeout, soak, on_progress)


def history(topic: str, key: str, path: Optional[str] = None, *, source: Optional[int] = None) -> list[Version]:
    """The key's latest versions, newest first."""
    options = [] if source is None else [f"--source={source}"]
    versions = _run_command(["history", "--json", *options, "--", topic, key], path)["versions"]
    return [Version(*(version[name] for name in Version._fields)) for version in versions]
