"""Talks to the toruscastd on this machine. Each object is one connection.

    with toruscast.Publisher() as publisher:
        source, seq = publisher.publish("routes", "table", b"...")

    for delivery in toruscast.Subscriber(topics=["routes"]):
        ...

`path` is the node's socket: by default $TORUSCAST_SOCKET, or else the packaged one. Topics, keys
and ids are str, and bytes in them that are not UTF-8 survive as lone surrogates.

Threads may share a publisher, whose calls then take turns, and after a fork the child's copy connects anew.
A subscriber raises Error if two threads call it at once. A subscriber or a Reporter raises Error in a child.

For asyncio there is toruscast.aio.
"""

from ._approvals import approve
from ._connection import default_socket, status
from ._delivery import Delivery
from ._errors import Error, Refused, Unknown
from ._publisher import Pending, Publisher
from ._reconnecting import ReconnectingPublisher, ReconnectingSubscriber
from ._reporter import Reporter, forget_applier
from ._results import Prerequisite, ResultFollower, ResultGroup, Results, applied, prerequisites
from ._rollouts import RolloutResult, Version, history, rollback, rollout
from ._standby import Takeover, take_over
from ._state import Snapshot, get, get_many, get_prefix, list_keys
from ._subscriber import Gap, Subscriber

__all__ = [
    "Error", "Refused", "Unknown", "default_socket", "status",
    "Publisher", "ReconnectingPublisher", "Pending",
    "Subscriber", "ReconnectingSubscriber", "Delivery", "Gap",
    "get", "get_many", "get_prefix", "list_keys", "Snapshot",
    "applied", "Results", "ResultGroup", "ResultFollower",
    "Reporter", "forget_applier", "prerequisites", "Prerequisite",
    "rollout", "rollback", "history", "RolloutResult", "Version",
    "approve",
    "take_over", "Takeover",
]
