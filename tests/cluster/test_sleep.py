"""A node that wakes in the middle of a turn does not answer from what it knew before it slept."""

import json
import os
import signal
import time
import unittest
from pathlib import Path

from harness import BIN, ClusterTest, wait_until
from raw_client import DELIVERY, REFUSED, REPORT, STATUS, RawClient, frame, string, take_string

GET = 6
# A node may be about a second behind, so the sleep must be at least this long.
SLEEP_S = 2


class Sleep(ClusterTest):
    CONTROLLERS = (0,)

    def ask_while_asleep(self, kind):
        node, trigger = self.nodes[4], self.dir / "trigger"
        node.stop()
        node.start(env=os.environ | {"LD_PRELOAD": BIN / "libsleeping_host.so", "SLEEP_TRIGGER": trigger})
        node.wait_delivered(0, self.nodes[0].publish(b"old policy", topic="policy")["seq"])
        node.wait_ready()

        trigger.write_text(kind)
        with RawClient(node) as client:
            status_file = Path(f"/proc/{node.pid()}/status")
            wait_until(lambda: "State:\tT" in status_file.read_text(), "the node sleeps")
            seq = self.nodes[0].publish(b"new policy", topic="policy")["seq"]
            time.sleep(SLEEP_S)
            client.send(frame(GET, string(b"policy") + string(b"k") + bytes(5)) + frame(STATUS))
            node.send_signal(signal.SIGCONT)

            answer, fields = client.reply()
            self.assertTrue(answer == REFUSED or answer == DELIVERY and b"new policy" in fields, fields)
            status = json.loads(take_string(client.expect(REPORT))[0])
            self.assertTrue(status["state"] != "ready" or status["sources"][0]["delivered"] == seq, status)
        wait_until(lambda: node.try_command("get", "policy", "k").stdout == b"new policy", "it answers again")

    def test_a_paused_process(self):
        self.ask_while_asleep("pause")

    def test_a_suspended_machine_whose_steady_clock_stands_still(self):
        self.ask_while_asleep("suspend")


if __name__ == "__main__":
    unittest.main()
