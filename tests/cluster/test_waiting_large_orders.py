"""The room that large orders take while they wait in `apply`."""

import contextlib
import os
import unittest
from pathlib import Path

from faults import begin_again
from harness import PATIENCE_S, known_issue, wait_until
from test_large_values import blob_files
from test_orders import OrdersTest, order, until_there_is

MIB = 1 << 20


class WaitingLargeOrders(OrdersTest):
    @known_issue("an evicted value still takes room")
    def test_an_evicted_one_takes_no_room(self):
        def open_values() -> list[os.stat_result]:
            files = []
            for fd in Path(f"/proc/{apply.pid}/fd").iterdir():
                with contextlib.suppress(FileNotFoundError):
                    files.append(fd.stat())
            return [file for file in files if file.st_size >= MIB]

        begin_again(self, retain_value_bytes=MIB)
        self.send(order("slow", until_there_is(self.go)))
        apply = self.start_apply()
        self.wait_for("slow")
        for _ in range(2):
            self.nodes[0].publish(os.urandom(MIB), "--wait", "all", "--timeout", PATIENCE_S)
            wait_until(open_values, "apply has opened the first")
        wait_until(lambda: len(blob_files(self.node)) == 1, "the node has evicted the first")
        self.assertTrue(all(file.st_nlink > 0 for file in open_values()), "an evicted value still takes room")


if __name__ == "__main__":
    unittest.main()
