"""A publisher and a subscriber that go on when their daemon has restarted."""

from __future__ import annotations

import collections
import contextlib
import dataclasses
import math
import os
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Literal

from ._connection import Connection, SocketPath, TimedOut, socket_path
from ._delivery import Delivery
from ._errors import Error, Refused, Unknown
from ._failover import HUNG_AFTER, ControllerStatus, QuorumProbe, UncertainTries, WatchedConnection
from ._large_values import FileChanged
from ._publisher import Outcome, Publisher, PublishRequest
from ._subscriber import Gap, Subscriber
from ._wire import U64, Fields, Reply, Request, extension, to_bytes

_RETRY_EVERY = 0.1
_MAX_KEPT_BYTES = 16 << 20
# An id names a recent seq, and the controller cannot judge it once 65,536 other ids have followed that seq.
_SEQ_IS_RECENT_FOR = 0.1
# Long enough for a take-over, or for an owner's restart. Later messages wait meanwhile.
_OWNER_PATIENCE = 5
_VALUE_STAYS = "a value is not sent again through another controller, since it may have been replaced; read the key"
_KEEPER_IS_AWAY = "several controllers keep this state topic, and the first of them in the list cannot be used"
_FIRST_TRIED_AFTER_TAG = 7  # of a publish
_NOT_ADMITTED, _ID_TOO_OLD, _UNSETTLED, _ORDER = 1, 2, 4, 8  # the flags of an Unknown


def _pause(until: float) -> None:
    time.sleep(max(0, min(_RETRY_EVERY, until - time.monotonic())))


@dataclasses.dataclass
class _Kept:
    """A message, from send() until its answer and those of all earlier messages are final.

    `tried_after` is a seq that the stream had reached before any try that may have been admitted. Until there
    has been such a try, each try takes a fresh seq, and a fresh id unless the request has one.
    """
    request: PublishRequest
    has_callers_id: bool  # so there may have been tries that this publisher knows nothing of
    id: str = ""
    tried_after: int = 0
    may_be_admitted: bool = False
    is_unsettled: bool = False  # the last answer has said that it is sent, and lacks only that
    outcome: Outcome | None = None
    # The `tried_after` of each other controller that may have admitted it, by its socket.
    tried_elsewhere: dict[str, int] = dataclasses.field(default_factory=dict)
    is_foreign: bool = False  # At its last try, the controller was known not to serve its topic.
    # While it looks for the owner of its topic: the last refusal, who has refused it, and how many it has left.
    refusal: str = ""
    refused_by: frozenset[str] = frozenset()
    turns: int = 0

    @property
    def topic(self) -> str:
        return Fields(self.request.head).text()

    @property
    def name(self) -> tuple[str, bytes]:
        return self.topic, to_bytes(self.request.id)


class ReconnectingPublisher(Publisher):
    """Sends again whatever is unanswered or Unknown, so that each message is published once.

    A message without an id is given one. After `give_up_after` seconds of trying in vain, all
    unanswered messages become Unknown, and the next message tries afresh.

    An order that has been sent but does not settle, as without a quorum, is Unknown without further tries,
    so that the next orders do not wait. With `wait="settled"` it is tried again, as state is.

    `path` may be a list of several controllers' sockets. It then stays with one until that fails, and sends what is
    unanswered through the next. An order may so be in two streams, and `apply` runs it once. A value of state that
    one controller may have sent goes through no other, and is Unknown instead. A message whose topic belongs to
    another controller goes there.
    """

    def __init__(self, path: SocketPath | Sequence[SocketPath] = None, *, give_up_after: float = 60,
                 wait: Literal["settled", "early"] | None = None) -> None:
        self._recent_seq, self._recent_at = 0, -math.inf
        paths = path if isinstance(path, Sequence) and not isinstance(path, (str, bytes)) else [path]
        self._paths = list(dict.fromkeys(map(socket_path, paths)))
        if not self._paths:
            raise ValueError("the list of sockets is empty")
        # These four are as the present controller has last said.
        self._topics_of_others: set[str] = set()
        self._topics_with_standbys: set[str] = set()
        self._state_topics: set[str] = set()
        self._shared_state_topics: set[str] = set()
        self._topics_lacked_by: dict[SocketPath, set[str]] = {}  # as each has last said
        # Orders keep their order only within one controller, so each topic stays with the one that it has last
        # gone through, until that fails or refuses the topic.
        self._path_of: dict[str, str] = {}
        self._owner_awaited_until: dict[str, float] = {}  # by topic
        self._uncertain = UncertainTries()
        self._failed_before = math.inf  # the deadline of the call in which a try has last failed
        for each in self._paths:
            self._probe = QuorumProbe(self._paths, each)
            try:
                self._learn_seq(each, math.inf)
                super().__init__(each, wait=wait)
                break
            except Error:
                if each == self._paths[-1]:
                    raise
        self._give_up_after = give_up_after
        self._kept: collections.deque[_Kept] = collections.deque()  # one for each unanswered message
        self._kept_bytes = 0
        # Each of those that has no outcome is in one of these two, oldest first.
        self._written: collections.deque[_Kept] = collections.deque()  # on this connection
        self._unwritten: collections.deque[_Kept] = collections.deque()
        # Nothing is sent again between the caller's calls. So until a connection has got a
        # message out it carries only the oldest message, and send() blocks on the others.
        self._state: Literal["lost", "probing", "open"] = "probing"
        self._has_unsettled_orders = False  # since the last acknowledgement

    def _open(self) -> Connection:
        return WatchedConnection(self._path, self._probe) if self._paths[1:] else super()._open()

    def _turn_to_next(self, deadline: float) -> None:
        """Call it while there is no connection."""
        # A controller that has had only what was left of a call's time is not to blame for the timeout.
        is_blameless = self._failed_before == deadline <= time.monotonic()
        self._failed_before = deadline
        if is_blameless or not self._paths[1:]:
            return
        # A controller that has only refused a topic keeps its others.
        if self._unwritten and self._path in self._unwritten[0].refused_by:
            self._path_of.pop(self._unwritten[0].topic, None)
        else:
            self._path_of = {topic: path for topic, path in self._path_of.items() if path != self._path}
        self._turn_to(self._paths[(self._paths.index(self._path) + 1) % len(self._paths)])
        if not self._unwritten or not (oldest := self._unwritten[0]).refused_by:
            return
        # The patience is the topic's, so an owner that stays away holds the others up only once.
        patience = min(_OWNER_PATIENCE, self._give_up_after / 2)
        give_up_at = self._owner_awaited_until.setdefault(oldest.topic, time.monotonic() + patience)
        oldest.turns += 1
        if oldest.turns >= len(self._paths) and time.monotonic() >= give_up_at:
            # A controller that has not answered may have had a try from an earlier run of the caller.
            self._refuse(self._unwritten.popleft(), oldest.refusal,
                         oldest.has_callers_id and len(oldest.refused_by) < len(self._paths))

    def _turn_to(self, path: str) -> None:
        before, self._path = self._path, path
        self._recent_at, self._probe = -math.inf, QuorumProbe(self._paths, path)
        for kept in self._unwritten:
            if kept.may_be_admitted:
                kept.tried_elsewhere[before] = kept.tried_after
            kept.may_be_admitted = path in kept.tried_elsewhere
            kept.tried_after = kept.tried_elsewhere.pop(path, 0)

    def _refuse(self, kept: _Kept, reason: str, may_have_other_tries: bool = False) -> None:
        """The one place where a message is given up for a reason that is final for this try."""
        if may_have_other_tries or kept.may_be_admitted or kept.tried_elsewhere or self._uncertain.has_any(kept.name):
            kept.outcome = Unknown(f"another try may have been sent, but this one is refused: {reason}")
        else:
            kept.outcome = Refused(reason)

    def _note_uncertain(self, kept: _Kept) -> None:
        kept.may_be_admitted = True
        if self._paths[1:]:
            self._uncertain.add(kept.name, self._path)

    def _connect(self, timeout: float = 30) -> Connection:
        connection = super()._connect(timeout)
        connection.ask(Request.KEEP_ORDER, b"", timeout, Reply.DONE)
        return connection

    def _learn_seq(self, path: SocketPath, deadline: float) -> Error | None:
        """Returns why the controller is of no use, if it is not. A recovering one may have lost its log."""
        controller = ControllerStatus(path, min(HUNG_AFTER if self._paths[1:] else 5, deadline - time.monotonic()))
        if controller.recovery is not None:
            return Error(controller.recovery)
        if obstacle := self._probe.obstacle(controller, deadline):
            return obstacle
        self._recent_seq, self._recent_at = controller.last_seq, time.monotonic()
        self._topics_of_others = controller.topics_of_others
        self._topics_with_standbys = controller.topics_with_standbys
        self._state_topics = controller.state_topics
        self._shared_state_topics = controller.shared_state_topics
        self._topics_lacked_by[path] = controller.topics_of_others
        return None

    def _forget_unanswered(self) -> None:
        self._kept.clear()
        while self._written:
            self._note_uncertain(self._written.pop())
        self._kept_bytes = 0
        self._disconnect()

    def _is_full(self) -> bool:
        return self._kept_bytes >= _MAX_KEPT_BYTES or super()._is_full()

    def _write(self, request: PublishRequest, deadline: float) -> None:
        if self._is_closed:
            raise Error("the publisher has been closed")
        self._kept.append(_Kept(request, has_callers_id=bool(request.id)))
        # An id that names a seq would hold only for one controller.
        if self._paths[1:] and not request.id:
            request.id = os.urandom(16).hex()
        self._unwritten.append(self._kept[-1])
        self._kept_bytes += len(request.head) + len(request.tail)
        try:
            self._write_unwritten(deadline)
        except Error:
            self._disconnect()
            self._turn_to_next(deadline)
        while self._must_wait():
            self._try_oldest(deadline, only_to_send=True)
            if self._kept[0].outcome is not None:
                self._resolve_oldest(self._read_answer(deadline))

    def _must_wait(self) -> bool:
        """send() returns only once its message is on its way to a daemon that is there."""
        return bool(self._unwritten or (self._written and self._connection.has_lost_a_write))

    def _write_unwritten(self, deadline: float) -> None:
        if self._is_closed:
            raise Error("the publisher has been closed")
        while self._unwritten and (self._state == "open" or not self._written):
            path = self._path_of.setdefault(self._unwritten[0].topic, self._path) if self._paths[1:] else self._path
            if path != self._path:
                if self._written:
                    return
                self._connection.close()
                self._state = "lost"
                self._turn_to(path)
            if self._state == "lost":
                self._connection, self._state = self._connect(min(30, deadline - time.monotonic())), "probing"
            kept = self._unwritten[0]
            request = self._next_try(kept, deadline)
            is_for_earlier = self._may_have_earlier_keeper(kept)
            if is_for_earlier or self._is_value_of_another(kept):
                if not is_for_earlier and not kept.is_foreign:
                    self._refuse(self._unwritten.popleft(), _VALUE_STAYS)
                    continue
                if self._written:
                    return
                # The controller to which it belongs may come back.
                raise self._look_elsewhere(kept, _KEEPER_IS_AWAY if is_for_earlier else _VALUE_STAYS)
            # A write to a daemon that has already gone would count as a try that may have been admitted.
            self._connection.require_daemon()
            self._connection.read_ahead()
            self._written.append(self._unwritten.popleft())
            super()._write(request, deadline)

    def _is_value_of_another(self, kept: _Kept) -> bool:
        """Ids stay with their controller, and only `apply` knows a copy, and only that of an order."""
        return bool(self._paths[1:] and self._state_topics) and kept.topic in self._state_topics and (
            bool(kept.tried_elsewhere) or self._uncertain.has_other(kept.name, self._path))

    def _may_have_earlier_keeper(self, kept: _Kept) -> bool:
        """Each keeper of a shared topic has its own keys, so the values go only through the first."""
        return bool(self._shared_state_topics) and kept.topic in self._shared_state_topics and any(
            kept.topic not in self._topics_lacked_by.get(path, ())
            for path in self._paths[:self._paths.index(self._path)])

    def _next_try(self, kept: _Kept, deadline: float) -> PublishRequest:
        request, tail = kept.request, kept.request.tail
        if (not kept.may_be_admitted or self._paths[1:]) and time.monotonic() > self._recent_at + _SEQ_IS_RECENT_FOR:
            if obstacle := self._learn_seq(self._path, deadline):
                raise obstacle
        kept.is_foreign = bool(self._paths[1:] and self._topics_of_others) and kept.topic in self._topics_of_others
        if not kept.may_be_admitted:
            kept.tried_after = self._recent_seq
            kept.id = request.id or f"after:{self._recent_seq}:{os.urandom(12).hex()}"
        if request.id:
            tail += extension(_FIRST_TRIED_AFTER_TAG, b"\1" + U64.pack(kept.tried_after))
        return PublishRequest(request.head, kept.id, tail, request.upload, end=request.end)

    def _read_answer(self, deadline: float) -> Outcome:
        oldest = self._kept[0]
        while oldest.outcome is None:
            self._try_oldest(deadline)
        self._kept.popleft()
        self._kept_bytes -= len(oldest.request.head) + len(oldest.request.tail)
        return oldest.outcome

    def _try_oldest(self, deadline: float, only_to_send: bool = False) -> None:
        """Goes on until the oldest message has its outcome, or with `only_to_send`, until send() may return."""
        oldest, reason, failures = self._kept[0], "", 0
        while oldest.outcome is None:
            try:
                self._write_unwritten(deadline)
                if oldest.outcome is None:
                    self._take_reply(deadline)
                if only_to_send and oldest.outcome is None:
                    self._write_unwritten(deadline)
                    if not self._must_wait():
                        return
            except Error as error:
                # Behind a message that is only unsettled or foreign, the daemon is still taking the later ones.
                if isinstance(error, Unknown) and (oldest.is_unsettled or self._path in oldest.refused_by):
                    self._take_all_replies(deadline)
                self._disconnect()
                self._turn_to_next(deadline)
                if oldest.outcome is not None:
                    break
                deadline = min(deadline, time.monotonic() + self._give_up_after)
                if time.monotonic() >= deadline or isinstance(error, FileChanged) or self._is_closed:
                    raise Unknown(f"{error}{reason if isinstance(error, TimedOut) else ''}") from None
                reason = f". The try before that failed with: {error}"
                failures += 1
                if failures % len(self._paths) == 0:
                    _pause(deadline)

    def _take_reply(self, deadline: float) -> None:
        """Reads the answer to the oldest try on this connection, and raises Unknown if that try has failed."""
        outcome, flags = self._read_reply(deadline)
        if outcome is None:
            # While nothing settles, one message is enough to find out when that changes.
            if not self._unwritten or not all(kept.is_unsettled for kept in self._unwritten):
                self._state = "open"
            return
        kept = self._written.popleft()
        if isinstance(outcome, Refused):
            return self._take_refusal(kept, str(outcome), deadline)
        if not isinstance(outcome, Unknown):
            kept.outcome, self._state, self._has_unsettled_orders = outcome, "open", False
            if self._owner_awaited_until:
                self._owner_awaited_until.pop(kept.topic, None)
            return
        if flags & _NOT_ADMITTED:
            self._written.clear()
        else:
            self._note_uncertain(kept)
        kept.is_unsettled = bool(flags & _UNSETTLED)
        if kept.is_unsettled and self._accepts_unsettled(bool(flags & _ORDER)):
            kept.outcome = outcome
            return
        if flags & _ID_TOO_OLD and (kept.may_be_admitted or to_bytes(kept.request.id).startswith(b"after:")):
            kept.outcome = outcome
        raise outcome

    def _take_refusal(self, kept: _Kept, reason: str, deadline: float) -> None:
        """Only one for the topic is not final, since a condition or an id that fails here could pass elsewhere."""
        kept.may_be_admitted = kept.is_unsettled = False
        self._uncertain.remove(kept.name, self._path)
        if not self._may_belong_elsewhere(kept, deadline):
            self._owner_awaited_until.pop(kept.topic, None)
            return self._refuse(kept, reason)
        raise self._look_elsewhere(kept, reason)

    def _look_elsewhere(self, kept: _Kept, reason: str) -> Unknown:
        kept.refusal, kept.refused_by = reason, kept.refused_by | {self._path}
        self._path_of.pop(kept.topic, None)
        return Unknown(reason)

    def _may_belong_elsewhere(self, kept: _Kept, deadline: float) -> bool:
        """A take-over may have come since the last status. A later message is sent again once it is the oldest."""
        if kept.is_foreign or not self._paths[1:] or kept.topic not in self._topics_with_standbys:
            return kept.is_foreign
        try:
            timeout = min(HUNG_AFTER, deadline - time.monotonic())
            return kept is not self._kept[0] or kept.topic in ControllerStatus(self._path, timeout).topics_of_others
        except Error:
            return True

    def _accepts_unsettled(self, is_order: bool) -> bool:
        """The caller's next order would wait for as long as this one was sent again, though it is being delivered.

        For the same reason, nothing that is unsettled may keep the window full.
        """
        self._has_unsettled_orders |= is_order
        return (is_order and self._wait != "settled") or (self._has_unsettled_orders and self._is_full())

    def _take_all_replies(self, deadline: float) -> None:
        with contextlib.suppress(Error):
            while self._written:
                with contextlib.suppress(Unknown):
                    self._take_reply(deadline)

    def _disconnect(self) -> None:
        """Every answer that has arrived is taken first, since a retry may be too late to get it again."""
        self._connection.shut_down()
        self._take_all_replies(deadline=0)
        self._connection.close()
        while self._written:
            self._note_uncertain(self._written.pop())
        # A refused message must not be sent again behind a later one of its topic that has got through.
        overtaken = set()
        for kept in reversed(self._kept):
            if isinstance(kept.outcome, tuple) or (kept.outcome is None and kept.may_be_admitted):
                overtaken.add(kept.topic)
            elif kept.outcome is None and self._path in kept.refused_by and kept.topic in overtaken:
                self._refuse(kept, kept.refusal, kept.has_callers_id)
        self._unwritten = collections.deque(kept for kept in self._kept if kept.outcome is None)
        self._state = "lost"

    def _give_up(self, cause: BaseException) -> None:
        # Any other exception may have come between two steps, so that answers and messages no longer match.
        if isinstance(cause, Error):
            for kept in self._kept:
                self._resolve_oldest(kept.outcome or Unknown(str(cause)))
        self._forget_unanswered()
        super()._give_up(cause)


class ReconnectingSubscriber(Subscriber):
    """Subscribes again from where it stands, so that no delivery is missed or comes twice.

    next() raises Error once the daemon has been away for `give_up_after` seconds.
    """

    def __init__(self, path: SocketPath = None, *, give_up_after: float = 60, from_start: bool = False,
                 after: Mapping[int, int] | None = None, topics: str | Iterable[str] = (), with_data: bool = True,
                 on_gap: Callable[[Gap], object] | None = None, all_targets: bool = False,
                 with_deletions: bool = False, with_withheld: bool = False) -> None:
        super().__init__(path, from_start=from_start, after=after, topics=topics, with_data=with_data, on_gap=on_gap,
                         all_targets=all_targets, with_deletions=with_deletions, with_withheld=with_withheld)
        self._give_up_after = give_up_after
        self._give_up_at = math.inf  # until something fails
        self._is_lost = self._is_closed = False

    def close(self) -> None:
        super().close()
        self._is_closed = True

    def _next_event(self, deadline: float) -> Delivery | Gap | None:
        while not self._is_closed:
            try:
                if self._is_lost:
                    self._subscribe(from_start=True, after=self._passed)
                    self._is_lost = False
                began = time.monotonic()
                try:
                    event = super()._next_event(deadline)
                finally:
                    # A connection that has lasted shows that the daemon was back, even if it had nothing to say.
                    if time.monotonic() > began + _RETRY_EVERY:
                        self._give_up_at = math.inf
            except Error:
                self._connection.close()
                self._is_lost = True
                self._give_up_at = min(self._give_up_at, time.monotonic() + self._give_up_after)
                if time.monotonic() >= self._give_up_at:
                    raise
                if time.monotonic() >= deadline:
                    return None
                _pause(deadline)
            else:
                self._give_up_at = math.inf
                return event
        raise Error("the subscriber has been closed")
