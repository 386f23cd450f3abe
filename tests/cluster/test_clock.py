"""The system's clock is set while a node runs, and retention by age takes no notice."""

import os
import struct
import unittest

from faults import configure, stop
from harness import BIN, ClusterTest, wait_until

YEAR_S = 365 * 86400


class Clock(ClusterTest):
    CONTROLLERS = (0,)

    def start_keeping(self, seconds):
        self.node = self.nodes[4]
        stop([self.node])
        configure(self.node, log={"retain_age_s": seconds})
        self.offset = self.dir / "clock-offset"
        self.offset.write_bytes(bytes(8))
        self.node.start(env=os.environ | {"LD_PRELOAD": BIN / "libjumping_clock.so",
                                          "CLOCK_OFFSET": self.offset})

    def deliver_at(self, offset_s):
        with open(self.offset, "r+b") as file:
            file.write(struct.pack("q", offset_s))
        for _ in range(5):
            seq = self.nodes[0].publish(b"order")["seq"]
            self.node.wait_delivered(0, seq)
        return seq

    def test_a_jump_ahead_drops_nothing_that_is_fresh(self):
        self.start_keeping(3600)
        self.deliver_at(0)
        self.deliver_at(YEAR_S)
        self.assertEqual(self.node.dump()[0]["seq"], 1)

    def test_what_was_written_before_a_jump_back_still_goes(self):
        self.start_keeping(1)
        self.deliver_at(YEAR_S)
        last = self.deliver_at(0)
        wait_until(lambda: self.node.dump()[0]["seq"] == last, "only the newest message is kept")


if __name__ == "__main__":
    unittest.main()
