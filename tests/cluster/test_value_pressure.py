"""Large values wait for a slow node as other messages do, and a liar can deny only the surplus."""

import os
import signal
import subprocess
import unittest

import faults
from harness import PATIENCE_S, wait_until
from manifests import setting

MIB = 1 << 20


class SlowNode(faults.FaultTest):
    """Node 13 claims to stand still. A node may lack 1 MiB of the values."""

    CONTROLLERS = (0,)

    def test_above_the_declared_rate_it_is_waited_for_and_named(self):
        controller, liar = self.at(0, 13)
        faults.begin_again(self, setting(site_bytes_per_s=100_000))
        faults.stop([controller, liar], signal.SIGTERM)
        faults.configure(controller, log={"retain_bytes": 3 * MIB})
        faults.start_rogue(liar, {"kind": "claim-slow", "percent": 1})
        controller.start()
        controller.wait_ready()
        for number in range(12):
            (file := self.dir / f"value-{number}").write_bytes(os.urandom(MIB))
            self.spawn("publish", "--socket", controller.socket, "--topic", "launch", "--timeout", str(PATIENCE_S),
                       file, stdout=subprocess.DEVNULL)
        wait_until(lambda: controller.status()["back_pressure"]["held_back_by"] == [13], "the node is named")
        self.assertLessEqual(controller.publish(b"small")["seq"], 12, "a small order has waited behind the values")


if __name__ == "__main__":
    unittest.main()
