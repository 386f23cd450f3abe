"""What a ReconnectingPublisher knows about its controllers, and needs to choose among them."""

from __future__ import annotations

import collections
import contextlib
import math
import time
from collections.abc import Hashable, Sequence

from ._connection import Connection, SocketPath, TimedOut, status
from ._errors import Error, Refused

# A controller that has been silent for the first time is asked for its status, and is left for the next if that
# takes the second. One that only pushes back answers at once.
_SUSPECT_AFTER, HUNG_AFTER = 1, 2
_PROBE_TIMEOUT, _PROBE_INTERVAL = 0.5, 3
_MAX_UNCERTAIN_IDS = 65_536  # as many as `apply` remembers


class ControllerStatus:
    """Raises Error if the node does not answer in time, or is no controller."""

    def __init__(self, path: SocketPath, timeout: float) -> None:
        node = status(path, timeout)
        own = next((source for source in node["sources"] if source["node"] == node["node"]), None)
        if not own:
            raise Refused(f"node {node['node']} is not a controller")
        self.last_seq: int = own["delivered"]
        self.recovery: str | None = node["reason"] if node["state"] == "recovering" else None
        self.stall: str = "the controller's disk hangs" if node["log"].get("disk_hangs") else own["stall"]
        self.has_quorum: bool = node["quorum"]["heard"] >= node["quorum"]["needed"]
        # The topics that some controller has, but that this one lacks or does not own.
        self.topics_of_others = {topic for source in node["sources"] for topic in source["topics"]} - set(own["topics"])
        self.topics_of_others.update(owner["topic"] for owner in node["owners"] if owner["source"] != own["source"])
        self.topics_with_standbys = {owner["topic"] for owner in node["owners"]}
        self.state_topics = self.topics_with_standbys.union(own["state_topics"])
        # Those that it keeps side by side with another controller, with no owner.
        self.shared_state_topics = {topic for topic in self.state_topics - self.topics_with_standbys
                                    if sum(topic in source["state_topics"] for source in node["sources"]) > 1}


class QuorumProbe:
    """Tells a controller that is cut off from a cluster that has no quorum anywhere."""

    def __init__(self, paths: Sequence[str], current: str) -> None:
        self._others = [path for path in paths if path != current]
        self._ask_again_at, self._has_found = -math.inf, False

    def obstacle(self, current: ControllerStatus, deadline: float) -> Error | None:
        """It asks the others only now and then, since one that hangs holds the caller up."""
        if current.has_quorum:
            return None
        if time.monotonic() >= self._ask_again_at:
            self._ask_again_at = time.monotonic() + _PROBE_INTERVAL
            self._has_found = any(self._has_quorum(path, deadline) for path in self._others)
        return Error("the controller hears no quorum, and another one does") if self._has_found else None

    @staticmethod
    def _has_quorum(path: str, deadline: float) -> bool:
        try:
            other = ControllerStatus(path, min(_PROBE_TIMEOUT, deadline - time.monotonic()))
        except Error:
            return False
        return other.has_quorum and other.recovery is None and not other.stall


class WatchedConnection(Connection):
    """Its waits raise Error if the controller hangs, has stalled, or is cut off."""

    def __init__(self, path: str, probe: QuorumProbe) -> None:
        super().__init__(path, HUNG_AFTER)
        self._watched, self._probe = path, probe

    def _wait(self, events: int, deadline: float) -> None:
        while (suspect_at := time.monotonic() + _SUSPECT_AFTER) < deadline:
            with contextlib.suppress(TimedOut):
                return super()._wait(events, suspect_at)
            controller = ControllerStatus(self._watched, min(HUNG_AFTER, deadline - time.monotonic()))
            if obstacle := Error(controller.stall) if controller.stall else self._probe.obstacle(controller, deadline):
                raise obstacle
        return super()._wait(events, deadline)


class UncertainTries:
    """The controllers that may have sent a try of each id.

    No controller knows of another's tries, so its refusal proves nothing while another is listed here. This outlasts
    the caller's calls, since the caller may retry too.
    """

    def __init__(self) -> None:
        self._tries: collections.OrderedDict[Hashable, set[str]] = collections.OrderedDict()

    def add(self, name: Hashable, path: str) -> None:
        self._tries.setdefault(name, set()).add(path)
        if len(self._tries) > _MAX_UNCERTAIN_IDS:
            self._tries.popitem(last=False)

    def remove(self, name: Hashable, path: str) -> None:
        self._tries.get(name, set()).discard(path)

    def has_any(self, name: Hashable) -> bool:
        return bool(self._tries.get(name))

    def has_other(self, name: Hashable, path: str) -> bool:
        return bool(self._tries.get(name, set()) - {path})
