"""What `check --without` says of a stop, beside nodes that run but do not work."""

import os
import unittest

from faults import stop, wait_status
from harness import BIN, ClusterTest
from test_monitoring import WARNING, wait_for_check


class HungSentinels(ClusterTest):
    SHAPE = "4x4x4"
    CONTROLLERS = (0,)

    def test_they_do_not_count_towards_the_quorum_that_is_left(self):
        controller, control = self.nodes[0], self.dir / "faulty-disk"
        sentinels = [each["node"] for each in controller.status()["quorum"]["sentinels"]]
        hung = [self.nodes[sentinels[-1]], self.nodes[sentinels[-6]]]
        stop(hung)
        control.write_bytes(b"q-")
        for node in hung:
            node.start(env=os.environ | {"LD_PRELOAD": BIN / "libfaulty_disk.so", "FAULTY_DISK": control})
            self.addCleanup(node.stop)
        for node in hung:
            node.wait_ready()
        with open(control, "r+b") as file:
            file.write(b"h")
        controller.publish(b"")
        wait_status(controller, lambda status: status["quorum"]["working"] == 14, "two sentinels are behind")
        wait_for_check(controller, WARNING, "too few sentinels would be left", "--without", "[16-31]")


if __name__ == "__main__":
    unittest.main()
