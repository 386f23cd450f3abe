"""Moving a state topic to a standby controller."""

from __future__ import annotations

import struct
from typing import NamedTuple

from ._connection import Connection, SocketPath
from ._wire import Reply, Request, sized

_ANSWER_MARGIN = 2  # The daemon answers at the timeout by itself, and says what the takeover waits for.


class Takeover(NamedTuple):
    source: int  # the controller that now owns the topic
    was_owner: bool  # It did so already, and nothing has changed.
    may_lack_keys: bool  # from before the topic was state, or of a revoked controller


def take_over(topic: str, path: SocketPath = None, *, timeout: float = 30, accept_risk: bool = False) -> Takeover:
    """Makes this node's controller the topic's owner, with every value that has been acknowledged.

    Raises Refused if it will not become the owner, and Unknown if the takeover is still under way at the timeout.
    With `accept_risk` it goes on with keys that may be old, if the last owner's are lost or cannot be trusted.
    """
    request = sized(topic) + struct.pack("<?I", accept_risk, int(min(max(timeout, 0) * 1000, 0xFFFFFFFF)))
    with Connection(path) as connection:
        fields = connection.ask(Request.TAKE_OVER, request, timeout + _ANSWER_MARGIN, Reply.TOOK_OVER)
    return Takeover(*fields.numbers("I??"))
