"""How a value of over 64 KiB gets to the daemon and back, without being held in memory."""

from __future__ import annotations

import contextlib
import io
import math
import os
import socket
import stat
import struct
import tempfile
import weakref
from collections.abc import Callable, Iterator
from typing import IO, Any, NamedTuple, Union, cast

from ._connection import Connection, SocketPath, deadline_after
from ._errors import Error, Refused
from ._wire import MAX_DATA_BYTES, MAX_VALUE_BYTES, U32, Data, Reply, Request, frame_header, to_bytes

Value = Union[Data, "os.PathLike[str]", IO[bytes]]

_PIECE_BYTES = 1 << 17
_FILE_CHANGED = "the value's file has changed while it was being read"
_VERIFY_TIMEOUT = 300  # the node reads all of a value before it hands it over


class FileChanged(Refused):
    """The daemon may have part of the value, so the connection cannot be used again."""


class Upload(NamedTuple):
    size: int
    pieces: Callable[[], Iterator[bytes | memoryview]]  # each call begins at the start


def _size_and_time(file: IO[bytes]) -> tuple[int, int]:
    """Zeros unless reading it gives the bytes of a regular file, which a pipe or a decompressor does not."""
    if not isinstance(getattr(file, "raw", file), io.FileIO):
        return 0, 0
    about = os.fstat(file.fileno())
    return (about.st_size, about.st_mtime_ns) if stat.S_ISREG(about.st_mode) else (0, 0)


def _has_true_size(file: IO[bytes]) -> bool:
    """The files in /proc and /sys are regular too, but their sizes mean nothing."""
    return _size_and_time(file) != (0, 0) and os.fstatvfs(file.fileno()).f_blocks > 0


def _upload_of_file(file: IO[bytes]) -> Upload:
    before, begin = _size_and_time(file), file.tell()
    size = max(0, file.seek(0, os.SEEK_END) - begin)

    def pieces() -> Iterator[bytes]:
        file.seek(begin)
        for left in range(size, 0, -_PIECE_BYTES):
            piece = file.read(min(left, _PIECE_BYTES))
            if len(piece) < min(left, _PIECE_BYTES) or (left <= _PIECE_BYTES and _size_and_time(file) != before):
                raise FileChanged(_FILE_CHANGED)
            yield piece

    return Upload(size, pieces)


@contextlib.contextmanager
def open_upload(value: Value) -> Iterator[Upload]:
    with contextlib.ExitStack() as opened:
        if isinstance(value, os.PathLike):
            value = opened.enter_context(open(value, "rb"))
        if not hasattr(value, "read"):
            view = opened.enter_context(memoryview(to_bytes(value) if isinstance(value, str) else cast(bytes, value)))
            flat = opened.enter_context(view.cast("B"))
            yield Upload(len(flat), lambda: iter([flat]))
            return
        file = cast(IO[bytes], value)
        before = _size_and_time(file)
        if before[0] <= MAX_DATA_BYTES:
            copy = opened.enter_context(
                tempfile.SpooledTemporaryFile(MAX_DATA_BYTES, dir=os.environ.get("TMPDIR") or "/var/tmp"))
            while copy.tell() <= MAX_VALUE_BYTES and (piece := file.read(_PIECE_BYTES)) != b"":
                copy.write(piece)
            if _size_and_time(file) != before or (copy.tell() and _has_true_size(file) and file.tell() != before[0]):
                raise FileChanged(_FILE_CHANGED)
            copy.seek(0)
            file = copy
        yield _upload_of_file(file)


class ValueFile:
    """The verified file of a large value, which stays whole even if the node drops the value."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor, self.size = descriptor, os.fstat(descriptor).st_size
        weakref.finalize(self, os.close, descriptor)


class ValueReader(io.RawIOBase):
    """It has a position of its own, which a duplicate of the descriptor would not."""

    def __init__(self, file: ValueFile) -> None:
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


class _ValueConnection(Connection):
    file: ValueFile | None = None

    def _receive_some(self) -> bytes:
        more, passed, *_ = self._socket.recvmsg(4096, socket.CMSG_LEN(4), socket.MSG_CMSG_CLOEXEC)
        for *_, descriptor in passed:
            self.file = ValueFile(*struct.unpack("i", descriptor))
        return more


class Opening(_ValueConnection):
    """A request for a value's file. The node waits so long for a value that it is fetching."""

    def __init__(self, path: SocketPath, source: int, reference: bytes, patience: float) -> None:
        super().__init__(path)
        request = U32.pack(source) + reference + U32.pack(round(patience * 1000))
        self.write(frame_header(Request.OPEN_VALUE, len(request)) + request, math.inf)  # a new socket has room

    def finish(self, deadline: float) -> ValueFile:
        """After TimedOut it can be called again. Otherwise it raises what open_value() does."""
        self.read(deadline, Reply.VALUE_OPENED)
        if not self.file:
            raise Error("a large value's file has not come through the socket; raise the limit on open files, "
                        "and use the node's own socket and not a proxy")
        return self.file


def open_value(path: SocketPath, source: int, reference: bytes, patience: float | None) -> ValueFile:
    """Raises Unknown if the node is still fetching the value after `patience`, and Refused if it lacks it."""
    patience = 86400 if patience is None else min(max(patience, 0), 86400)
    with Opening(path, source, reference, patience) as opening:
        return opening.finish(deadline_after(patience + _VERIFY_TIMEOUT))
