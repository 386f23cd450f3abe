"""What happens when several threads or processes use one object.

A connection's replies carry no ids, so whoever reads the socket next takes the next reply, whoever it is for.
"""

from __future__ import annotations

import contextlib
import os
import threading
import time
from collections.abc import Iterator

from ._errors import Error


class Busy(Error):
    """Another call was using the object until the deadline."""


class CallLock:
    """Lets one call at a time use an object, and knows whether that was inherited through a fork."""

    def __init__(self) -> None:
        self._owner = os.getpid()
        # Each process has its own lock, since a fork may come while a thread that the child lacks holds it.
        self._locks: dict[int, threading.RLock] = {}
        self._holder: tuple[int, int] | None = None  # a process and a thread

    def is_inherited(self) -> bool:
        return os.getpid() != self._owner

    def adopt(self) -> None:
        """The caller holds the lock, and has let go of all that belongs to the parent."""
        self._owner = os.getpid()

    def refuse_if_inherited(self, name: str) -> None:
        if self.is_inherited():
            raise Error(f"this {name} belongs to process {self._owner}; make a new one after a fork")

    @contextlib.contextmanager
    def held(self, deadline: float) -> Iterator[None]:
        caller = os.getpid(), threading.get_ident()
        if self._holder == caller:
            raise Busy("a callback or a signal handler cannot use the object whose call it has interrupted")
        lock = self._locks.get(caller[0]) or self._locks.setdefault(caller[0], threading.RLock())
        if not lock.acquire(timeout=min(max(deadline - time.monotonic(), 0), threading.TIMEOUT_MAX)):
            raise Busy("another thread is using this object")
        try:
            self._holder = caller
            yield
        finally:
            self._holder = None
            lock.release()
