"""Asking a controller what became of a message. See docs/guide/results.md."""

from __future__ import annotations

import struct
from collections.abc import Callable, Iterable, Iterator
from typing import Literal, NamedTuple, get_args, overload

from ._connection import Closeable, Connection, SocketPath, TimedOut, deadline_after
from ._subscriber import Gap
from ._wire import Fields, Reply, Request, listed, sized

# Each is in the order of its numbers in the protocol.
Outcome = Literal["succeeded", "failed", "expired", "superseded", "forked", "running", "not-begun",
                  "not-delivered", "no-apply", "forgotten", "no-answer"]
Until = Literal["answered", "finished", "first-failure"]
OUTCOMES: tuple[Outcome, ...] = get_args(Outcome)
Status = Literal["applied", "waiting", "failed"]
_INTERRUPTED = -32768


class ResultGroup(NamedTuple):
    """Nodes with the same result."""
    outcome: Outcome
    exit_code: int  # of a failure; negative for a signal
    error: str  # any text that the node chose, so escape it before it reaches a terminal
    hostlist: str
    nodes: tuple[int, ...]

    @property
    def is_interrupted(self) -> bool:
        """The run was cut short, as by a crash, and may or may not have had its effect. It counts as failed."""
        return self.outcome == "failed" and self.exit_code == _INTERRUPTED


class Results(NamedTuple):
    source: int
    seq: int
    groups: list[ResultGroup]  # each of the message's targets is in one

    @property
    def all_succeeded(self) -> bool:
        return [group.outcome for group in self.groups] == ["succeeded"]


def applied(seq: int, path: SocketPath = None, *, until: Until = "finished", timeout: float = 30,
            nodes: str = "") -> Results:
    """Asks this controller what became of its message `seq`, on its targets or on the hostlist `nodes`.

    It returns once all have "answered", once all have "finished", or also at the "first-failure".
    When the time runs out, it returns what is known.
    """
    if until not in get_args(Until):
        raise ValueError(f"until must be one of {get_args(Until)}")
    timeout_ms = round(min(max(timeout * 1000, 0), 2**32 - 1))
    request = struct.pack("<QBI", seq, get_args(Until).index(until), timeout_ms) + sized(nodes)
    with Connection(path) as connection:
        fields = connection.ask(Request.ASK_RESULTS, request, timeout_ms / 1000 + 5, Reply.RESULTS)
    return _read_results(fields)


def _read_results(fields: Fields) -> Results:
    source, seq = fields.numbers("IQ")
    results, groups = Results(source, seq, []), Fields(fields.data())
    while groups.has_more():
        outcome, exit_code = groups.numbers("Bh")
        results.groups.append(ResultGroup(OUTCOMES[outcome], exit_code, groups.text(), groups.text(),
                                          groups.numbers("%dI" % groups.numbers("I")[0])))
    return results


class ResultFollower(Closeable):
    """Iterates over the Results of all orders of this controller, each once, as they become complete.

    It begins with the next order, or `after` a seq. Name the `topics` that programs report on. An order comes
    after `timeout` seconds with what is known, unless it is running on all targets that it still waits for.
    `on_gap` is called inside next(), for seqs that the controller's log cannot tell of.

    Every order up to the attribute `after` has been given. A follower that resumes there misses none, and may give
    some again. It is for one thread.
    """

    def __init__(self, path: SocketPath = None, *, after: int | None = None, topics: str | Iterable[str] = (),
                 timeout: float = 30, on_gap: Callable[[Gap], object] | None = None) -> None:
        request = struct.pack("<?QI", after is not None, after or 0, round(min(max(timeout * 1000, 0), 2**32 - 1)))
        request += listed([sized(topic) for topic in ([topics] if isinstance(topics, str) else topics)])
        self._connection, self._on_gap = Connection(path), on_gap
        try:
            self.after: int = self._connection.ask(Request.FOLLOW_RESULTS, request, 30, Reply.PROGRESS).numbers("IQ")[1]
        except BaseException:
            self.close()
            raise

    @overload
    def next(self, timeout: None = None) -> Results:
        ...

    @overload
    def next(self, timeout: float) -> Results | None:
        ...

    def next(self, timeout: float | None = None) -> Results | None:
        """The next order's results, or None after `timeout` seconds without any."""
        deadline = deadline_after(timeout)
        while True:
            try:
                fields = self._connection.read(deadline, Reply.RESULTS, Reply.PROGRESS, Reply.GAP)
            except TimedOut:
                return None
            if fields.kind == Reply.RESULTS:
                return _read_results(fields)
            if fields.kind == Reply.PROGRESS:
                self.after = fields.numbers("IQ")[1]
            elif self._on_gap:
                self._on_gap(Gap(*fields.numbers("IQQ")))

    def __iter__(self) -> Iterator[Results]:
        return iter(self.next, None)

    def close(self) -> None:
        self._connection.close()


class Prerequisite(NamedTuple):
    """How far this node has come with a message that an order names in its `after`."""
    status: Status  # With "failed" it has failed, is void or lies in a gap, and the order must not run.
    reason: str  # It may hold any text of a program's error.


def prerequisites(after: Iterable[tuple[int, int]], path: SocketPath = None, *,
                  timeout: float = 5) -> list[Prerequisite]:
    """For a subscriber that runs orders itself: the node's answer for each source and seq, at once."""
    with Connection(path) as connection:
        answers = [connection.ask(Request.ASK_PREREQUISITE, struct.pack("<IQ", *name), timeout, Reply.PREREQUISITE)
                   for name in after]
    return [Prerequisite(get_args(Status)[each.numbers("B")[0]], each.text()) for each in answers]
