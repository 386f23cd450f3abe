"""The client for asyncio. It has the types and the errors of the plain one, and the same code for their bytes.

    async with toruscast.aio.Publisher() as publisher, toruscast.aio.ResultFollower() as results:
        await asyncio.gather(*(publisher.publish("launch", name, b"...") for name in jobs))
        async for each in results:
            ...

Each object connects in its `async with`, and belongs to that event loop.
"""

from __future__ import annotations

import asyncio
import collections
import contextlib
import functools
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping
from typing import Any, Generic, Literal, TypeVar, cast

from . import _connection, _publisher, _results, _state, _subscriber
from ._approvals import Approvals
from ._connection import CancelScope, Connection, SocketPath
from ._delivery import Delivery
from ._errors import Error, Refused, Unknown
from ._large_values import Value
from ._publisher import After, Conditions, Outcome, PublishRequest, Targets
from ._threads import CallLimit, run_in_thread
from ._wire import MAX_DATA_BYTES, U32, Data, Fields, Reply, to_bytes

__all__ = ["Publisher", "Subscriber", "ResultFollower", "applied", "get", "get_many", "get_prefix", "list_keys",
           "prerequisites", "status"]

_Item = TypeVar("_Item")
_Self = TypeVar("_Self", bound="_Stream[Any]")


# Each kind of call has a limit of its own, so that those which wait for long hold up no others.
_READS, _WAITS_FOR_RESULTS, _UPLOADS = CallLimit(32), CallLimit(128), CallLimit(32)


def _in_thread(function: Callable[..., _Item]) -> Callable[..., Awaitable[_Item]]:
    """These have a connection for each call, so a thread costs them little."""
    @functools.wraps(function)
    async def call(*arguments: Any, **options: Any) -> _Item:
        return await _READS.run(functools.partial(function, *arguments, **options))
    return call


async def applied(seq: int, path: SocketPath = None, *, until: _results.Until = "finished", timeout: float = 30,
                  nodes: str = "") -> _results.Results:
    """As toruscast.applied(). Only 128 calls wait at the daemon at a time, so use a ResultFollower for more.

    A call whose time runs out about when its turn comes takes up to a second more to ask the nodes what they know.
    """
    deadline = _connection.deadline_after(timeout)
    shortest = min(timeout, 1)  # With less time, the nodes could not answer.

    def ask() -> _results.Results:
        return _results.applied(seq, path, until=until, timeout=max(deadline - time.monotonic(), shortest), nodes=nodes)

    slots = _WAITS_FOR_RESULTS.slots()
    try:
        await asyncio.wait_for(slots.acquire(), max(timeout, 0) if slots.locked() else None)
    except asyncio.TimeoutError:
        return await _READS.run(functools.partial(_results.applied, seq, path, until="answered",
                                                  timeout=shortest, nodes=nodes))
    try:
        return await run_in_thread(ask)
    finally:
        slots.release()


prerequisites = _in_thread(_results.prerequisites)
get, get_many = _in_thread(_state.get), _in_thread(_state.get_many)
get_prefix, list_keys = _in_thread(_state.get_prefix), _in_thread(_state.list_keys)
status = _in_thread(_connection.status)


class _PublishProtocol(asyncio.Protocol):
    """Pairs the answers with the publishes. It is no task, so it goes on when all of a program's are cancelled."""

    transport: asyncio.Transport

    def __init__(self) -> None:
        self.unanswered: collections.deque[asyncio.Future[Outcome]] = collections.deque()
        self.lost: str | None = None
        self.writing, self.has_room = asyncio.Lock(), asyncio.Event()
        self.has_room.set()
        self._unread = bytearray()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, error: Exception | None) -> None:
        self.give_up("the connection to the daemon was lost")

    def eof_received(self) -> None:
        self.connection_lost(None)

    def pause_writing(self) -> None:
        self.has_room.clear()

    def resume_writing(self) -> None:
        self.has_room.set()

    def data_received(self, data: bytes) -> None:
        unread = self._unread
        unread += data
        try:
            while len(unread) > U32.size and (end := U32.size + U32.unpack_from(unread)[0]) <= len(unread):
                fields = Fields(bytes(unread[U32.size + 1:end]), unread[U32.size])
                del unread[:end]
                if fields.kind == Reply.GOODBYE:
                    raise Error(fields.text())
                outcome = _publisher._read_outcome(fields)[0]
                if not (answer := self.unanswered.popleft()).done():
                    answer.set_result(outcome)
        except IndexError:
            self.connection_lost(None)
        except Error as error:
            self.give_up(str(error))

    def give_up(self, reason: str) -> None:
        self.lost = self.lost or reason
        self.transport.abort()
        self.has_room.set()
        while self.unanswered:
            if not (answer := self.unanswered.popleft()).done():
                answer.set_result(Unknown(reason))


class Publisher:
    """As toruscast.Publisher. Calls that run at the same time are pipelined, and are sent in the order of their starts.

    A call that is cancelled may still be delivered. The others are not affected.
    """

    def __init__(self, path: SocketPath = None, *, max_wait: float | None = None,
                 wait: Literal["settled", "early"] | None = None) -> None:
        self._open = functools.partial(_publisher.Publisher, _connection.socket_path(path), max_wait=max_wait,
                                       wait=wait)
        self._protocol: _PublishProtocol | None = None
        self._uploads: dict[asyncio.Future[None], CancelScope] = {}  # by the future that marks the end of each

    async def __aenter__(self) -> Publisher:
        plain = await run_in_thread(self._open)
        _, self._protocol = await asyncio.get_running_loop().create_unix_connection(_PublishProtocol,
                                                                                    sock=plain._connection._socket)
        return self

    async def __aexit__(self, *exception: object) -> None:
        protocol = cast(_PublishProtocol, self._protocol)
        try:
            under_way: list[asyncio.Future[Any]] = [*protocol.unanswered, *self._uploads]
            if exception[0] is None and under_way:
                await asyncio.wait(under_way)
        finally:
            protocol.give_up("the publisher was closed before the answer came")
            for upload in self._uploads.values():
                upload.cancel()

    async def publish(self, topic: str, key: str, data: Data, *, id: str = "", expires_unix_ms: int = 0,
                      to: Targets = None, only_if: Conditions = None, after: After = None,
                      approvals: Approvals = ()) -> tuple[int, int]:
        return await self._submit(_publisher._request(topic, key, to_bytes(data), id, expires_unix_ms, to, only_if,
                                                      after=after, approvals=approvals))

    async def transact(self, topic: str, put: Mapping[str, Data] | None = None, delete: str | Iterable[str] = (), *,
                       only_if: Conditions = None, id: str = "", approvals: Approvals = ()) -> tuple[int, int]:
        return await self._submit(_publisher._transaction_request(topic, put, delete, only_if, id, approvals))

    async def delete(self, topic: str, *keys: str, id: str = "", approvals: Approvals = ()) -> tuple[int, int]:
        return await self.transact(topic, delete=keys, id=id, approvals=approvals)

    async def publish_large(self, topic: str, key: str, value: Value, **options: Any) -> tuple[int, int]:
        """It has a thread and a connection of its own, so other messages may overtake it. A cancel ends both."""
        def publish() -> tuple[int, int]:
            with self._open() as plain:
                return plain.publish_large(topic, key, value, **options)

        ended = asyncio.get_running_loop().create_future()
        self._uploads[ended] = CancelScope()
        try:
            return await _UPLOADS.run(publish, self._uploads[ended])
        finally:
            del self._uploads[ended]
            ended.set_result(None)

    async def _submit(self, request: PublishRequest) -> tuple[int, int]:
        if request.data_bytes > MAX_DATA_BYTES:
            raise _publisher._too_long(request)
        # An earlier try with its id may have been sent.
        failure, protocol = Unknown if request.id else Refused, self._protocol
        if not protocol:
            raise failure("this try was not sent: the publisher is not connected; use it in `async with`")
        async with protocol.writing:
            await protocol.has_room.wait()
            if protocol.lost:
                raise failure(f"this try was not sent: {protocol.lost}")
            answer = asyncio.get_running_loop().create_future()
            protocol.unanswered.append(answer)
            protocol.transport.write(request.frame())
        return _publisher._unpack(await answer)


class _Stream(Generic[_Item]):
    """Reads a plain subscriber or follower without waiting, whenever the loop finds its socket readable."""

    _ITEMS_BETWEEN_TURNS = 256  # A backlog must not keep the loop's other tasks from running.

    def __init__(self, connect: Callable[[], Any]) -> None:
        self._connect, self._taken, self._is_waiting = connect, 0, False
        self._end_of_wait = contextlib.ExitStack()

    async def __aenter__(self: _Self) -> _Self:
        self._plain = await run_in_thread(self._connect)
        return self

    async def __aexit__(self, *exception: object) -> None:
        self._end_of_wait.close()
        self._plain.close()

    def __aiter__(self: _Self) -> _Self:
        return self

    async def __anext__(self) -> _Item:
        return await self.next()

    async def next(self) -> _Item:
        """Nothing is lost if it is cancelled, as by asyncio.wait_for()."""
        if self._is_waiting:
            raise Error("another task is waiting in next()")
        self._is_waiting = True
        try:
            self._taken += 1
            if self._taken % self._ITEMS_BETWEEN_TURNS == 0:
                await asyncio.sleep(0)
            while (item := self._plain.next(0)) is None:
                await self._wait()
            return cast(_Item, item)
        finally:
            self._is_waiting = False

    def _awaited(self) -> Connection:
        return cast(Connection, self._plain._connection)

    async def _wait(self) -> None:
        loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
        descriptor = self._awaited()._socket.fileno()
        loop.add_reader(descriptor, is_readable.set)
        with self._end_of_wait as at_the_end:
            at_the_end.callback(loop.remove_reader, descriptor)
            at_the_end.callback(is_readable.set)
            await is_readable.wait()


class Subscriber(_Stream[Delivery]):
    """It takes the arguments of toruscast.Subscriber."""

    def __init__(self, path: SocketPath = None, **options: Any) -> None:
        super().__init__(functools.partial(_subscriber.Subscriber, path, **options))

    @property
    def after(self) -> dict[int, int]:
        return dict(self._plain.after)

    def _awaited(self) -> Connection:
        return cast(Connection, self._plain._opening or super()._awaited())


class ResultFollower(_Stream[_results.Results]):
    """It takes the arguments of toruscast.ResultFollower."""

    def __init__(self, path: SocketPath = None, **options: Any) -> None:
        super().__init__(functools.partial(_results.ResultFollower, path, **options))

    @property
    def after(self) -> int:
        return int(self._plain.after)
