"""Runs the plain client's calls for asyncio.

The loop's default pool would not do. It is small, the whole program shares it, and its calls cannot be cancelled.
"""

from __future__ import annotations

import asyncio
import concurrent.futures
import threading
from collections.abc import Callable
from typing import TypeVar

from ._connection import CancelScope

_Result = TypeVar("_Result")


async def run_in_thread(function: Callable[[], _Result], scope: CancelScope | None = None) -> _Result:
    """A cancel ends the connections that the call has opened, and so the call."""
    outcome: concurrent.futures.Future[_Result] = concurrent.futures.Future()
    outcome.set_running_or_notify_cancel()
    cancellable = scope or CancelScope()

    def run() -> None:
        try:
            outcome.set_result(cancellable.run(function))
        except BaseException as error:
            outcome.set_exception(error)

    threading.Thread(target=run, name="toruscast", daemon=True).start()
    try:
        return await asyncio.wrap_future(outcome)
    except asyncio.CancelledError:
        cancellable.cancel()
        raise


class CallLimit:
    """Limits the calls of one kind that each loop runs at a time, since each takes a thread and a connection."""

    def __init__(self, calls: int) -> None:
        self._calls, self._of_thread = calls, threading.local()

    def slots(self) -> asyncio.Semaphore:
        loop = asyncio.get_running_loop()
        if getattr(self._of_thread, "loop", None) is not loop:
            self._of_thread.loop, self._of_thread.slots = loop, asyncio.Semaphore(self._calls)
        slots: asyncio.Semaphore = self._of_thread.slots
        return slots

    async def run(self, function: Callable[[], _Result], scope: CancelScope | None = None) -> _Result:
        async with self.slots():
            return await run_in_thread(function, scope)
