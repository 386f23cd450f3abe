"""A node's verdict on a message that an order waits for."""

import sys
from pathlib import Path

from harness import wait_until

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402


def verdict_on(name, node):
    """It waits out the moment after a start in which the node gives none."""
    def ask():
        [verdict] = toruscast.prerequisites([name], node.socket)
        return "yet to hear from every" not in verdict.reason and verdict

    return wait_until(ask, "the programs have had their time to connect")
