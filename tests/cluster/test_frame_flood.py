"""A controller floods its neighbours with false certificates. scenario/frame-flood adds traffic and a second flood."""

import signal
import unittest

from faults import FaultTest, start_rogue, stop
from harness import Node, wait_until

FLOODER = 1


def overdrafts(node: Node) -> int:
    return sum(link["overdrafts"] for link in node.status()["links"] if link["neighbour"] == FLOODER)


class FalseCertificates(FaultTest):
    CONTROLLERS = (0, FLOODER)

    def test_they_overdraw_its_account_and_the_other_stream_goes_on(self) -> None:
        flooder = self.nodes[FLOODER]
        victims = self.neighbours(flooder)
        stop([flooder], signal.SIGTERM)
        start_rogue(flooder, {"kind": "frame-flood", "form": "certificate"})
        wait_until(lambda: any(map(overdrafts, victims)), "a neighbour stops reading it")
        self.publish(20)
        self.assert_delivered(self.others([flooder]))


if __name__ == "__main__":
    unittest.main()
