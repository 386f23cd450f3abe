"""Frames to and from the daemon."""

from __future__ import annotations

import contextlib
import contextvars
import json
import math
import os
import select
import socket
import struct
import time
from collections.abc import Callable
from typing import Any, TypeVar, Union

from ._errors import Error, Refused, Unknown
from ._wire import GREETING, MAX_REPLY_BYTES, U32, Fields, Reply, Request, frame_header

SocketPath = Union[str, "os.PathLike[str]", None]
_Self = TypeVar("_Self")
_Result = TypeVar("_Result")
_LOST = "the connection to the daemon was lost"


class TimedOut(Error):
    """The connection is still sound, unless this came in the middle of a write."""


def default_socket() -> str:
    """$TORUSCAST_SOCKET, or else the socket of the packaged daemon."""
    return os.environ.get("TORUSCAST_SOCKET") or "/run/toruscast/client.sock"


def socket_path(path: SocketPath) -> str:
    """It is absolute, so that a later connection finds the same daemon after a change of folder."""
    name = os.fsdecode(path or default_socket())
    return name if os.path.isabs(name) else os.path.join(os.getcwd(), name)


def deadline_after(timeout: float | None) -> float:
    return math.inf if timeout is None else time.monotonic() + timeout


class Closeable:
    def close(self) -> None:
        raise NotImplementedError

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


class CancelScope:
    """Lets another thread end a call, by shutting down every connection that the call has opened or opens later."""

    _current: contextvars.ContextVar[CancelScope | None] = contextvars.ContextVar("toruscast", default=None)

    def __init__(self) -> None:
        self._connections: list[Connection] = []
        self._is_cancelled = False

    def run(self, function: Callable[[], _Result]) -> _Result:
        """Call it in a thread of its own."""
        self._current.set(self)
        return function()

    def cancel(self) -> None:
        self._is_cancelled = True
        for connection in self._connections:
            connection.shut_down()

    @classmethod
    def enrol(cls, connection: Connection) -> None:
        if scope := cls._current.get():
            scope._connections.append(connection)
            if scope._is_cancelled:
                connection.shut_down()


class Connection(Closeable):
    def __init__(self, path: SocketPath, timeout: float | None = 5) -> None:
        path = socket_path(path)
        self._unread = bytearray()
        self._has_ended = False
        self._owner = os.getpid()
        self.has_lost_a_write = False
        self._socket = socket.socket(socket.AF_UNIX)
        try:
            # connect() waits when a paused daemon's backlog is full. Only this option limits that.
            if timeout is not None:
                limit = struct.pack("ll", *divmod(max(1, round(timeout * 1e6)), 10**6))
                self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, limit)
            # A socket's address holds only 107 bytes, so it is named through its folder.
            folder = os.open(os.path.dirname(path), os.O_PATH)
            try:
                self._socket.connect(f"/proc/self/fd/{folder}/{os.path.basename(path)}")
            finally:
                os.close(folder)
            self._socket.setblocking(False)
            self._socket.sendall(GREETING, socket.MSG_NOSIGNAL)
        except OSError as error:
            self.close()
            raise Error(f"cannot connect to {path}: {error.strerror}") from None
        CancelScope.enrol(self)

    def close(self) -> None:
        self._socket.close()
        self._unread.clear()
        self._has_ended = True

    def shut_down(self) -> None:
        """The replies that have arrived can still be read. After a fork, only the parent may end the connection."""
        if os.getpid() == self._owner:
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)

    def require_daemon(self) -> None:
        """Raises Error if the daemon has hung up, even if read() has yet to come to that."""
        poller = select.poll()
        if not self._has_ended:
            poller.register(self._socket, select.POLLRDHUP)
        if self._has_ended or poller.poll(0):
            raise Error(_LOST)

    def read_ahead(self) -> None:
        """Empties the socket, so that the daemon need not hold answers back, where a crash would lose them."""
        while not self._has_ended and self._receive():
            pass

    def ask(self, kind: int, fields: bytes, timeout: float | None, *wanted: int) -> Fields:
        """One request and its reply."""
        deadline = deadline_after(timeout)
        try:
            self.write(frame_header(kind, len(fields)) + fields, deadline)
            return self.read(deadline, *wanted)
        except (Refused, Unknown):
            raise
        except BaseException:
            self.close()  # or a late answer would be taken for the next request's
            raise

    def write(self, data: bytes | memoryview, deadline: float) -> None:
        """It says nothing of a lost connection. read() does, after the replies that came before the loss."""
        while not self._has_ended:
            try:
                sent = self._socket.send(data, socket.MSG_NOSIGNAL)
            except BlockingIOError:
                # The daemon may be waiting for its answers to be taken.
                self._wait(select.POLLIN | select.POLLOUT, deadline)
                self._receive()
            except OSError:
                break
            else:
                if sent == len(data):
                    return
                data = memoryview(data)[sent:]
        self.has_lost_a_write = True

    def read(self, deadline: float, *wanted: int) -> Fields:
        """The next reply. One of any other kind than those `wanted` is raised."""
        unread = self._unread
        while True:
            end = 4 + U32.unpack_from(unread)[0] if len(unread) >= 4 else 5
            if not 5 <= end <= MAX_REPLY_BYTES:
                raise Error("that is not a toruscast socket")
            if end <= len(unread):
                break
            if self._has_ended:
                raise Error(_LOST)
            if not self._receive():
                self._wait(select.POLLIN, deadline)
        fields = Fields(bytes(unread[5:end]), unread[4])
        del unread[:end]
        if fields.kind in wanted:
            return fields
        failure = {Reply.REFUSED: Refused, Reply.UNKNOWN: Unknown, Reply.GOODBYE: Error}.get(fields.kind)
        raise failure(fields.text()) if failure else Error(f"unexpected reply {fields.kind}")

    def _wait(self, events: int, deadline: float) -> None:
        poller = select.poll()
        poller.register(self._socket, events)
        while (left := deadline - time.monotonic()) > 0:
            if poller.poll(min(left, 3600) * 1000):
                return
        raise TimedOut("no answer from the daemon: timed out")

    def _receive(self) -> bool:
        """False if nothing has arrived, not even the end."""
        try:
            more = self._receive_some()
        except BlockingIOError:
            return False
        except OSError:
            more = b""
        self._unread += more
        self._has_ended = not more
        return True

    def _receive_some(self) -> bytes:
        return self._socket.recv(1 << 16)


def status(path: SocketPath = None, timeout: float | None = 5) -> dict[str, Any]:
    """What `toruscast status --json` prints, as a dict."""
    with Connection(path, timeout) as connection:
        return dict(json.loads(connection.ask(Request.STATUS, b"", timeout, Reply.STATUS).data()))
