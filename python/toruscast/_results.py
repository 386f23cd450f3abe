"""Asking a controller what became of a message. See docs/guide/results.md."""

from __future__ import annotations

import struct
from collections.abc import Iterable
from typing import Literal, NamedTuple, get_args

from ._connection import Connection, SocketPath
from ._wire import Fields, Reply, Request, sized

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
    source, seq = fields.numbers("IQ")
    results, groups = Results(source, seq, []), Fields(fields.data())
    while groups.has_more():
        outcome, exit_code = groups.numbers("Bh")
        results.groups.append(ResultGroup(OUTCOMES[outcome], exit_code, groups.text(), groups.text(),
                                          groups.numbers("%dI" % groups.numbers("I")[0])))
    return results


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
