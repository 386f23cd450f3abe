"""The room that large orders take while they wait in `apply`."""

import contextlib
import os
import unittest
from pathlib import Path
from unittest import mock

from faults import begin_again
from harness import BIN, PATIENCE_S, wait_until
from test_large_values import blob_files
from test_orders import OrdersTest, job, order, until_there_is

MIB = 1 << 20


class WaitingLargeOrders(OrdersTest):
    def test_an_evicted_one_gives_up_the_nodes_file_and_still_runs(self):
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
        for key in "ab":
            self.nodes[0].publish(b": " + os.urandom(MIB // 2 - 1).hex().encode(), "--wait", "all",
                                  "--timeout", PATIENCE_S, key=key)
            wait_until(open_values, "apply has opened the first")
        wait_until(lambda: len(blob_files(self.node)) == 1, "the node has evicted the first")
        wait_until(lambda: all(file.st_nlink > 0 for file in open_values()), "the evicted file is closed")
        self.go.touch()
        self.wait_for("b")
        self.assertEqual(self.handed(), ["slow", "a", "b"])

    def test_its_copy_is_synced_and_holds_up_no_job(self):
        control = self.dir / "faulty-disk"
        control.write_bytes(b"o-")  # Only the main thread's syncs end.
        with mock.patch.dict(os.environ, LD_PRELOAD=str(BIN / "libfaulty_disk.so"), FAULTY_DISK=str(control)):
            self.start_apply()
        self.send(order("slow", until_there_is(self.go)))
        self.nodes[0].publish(b": " + b"x" * MIB, key="large")
        wait_until(lambda: control.read_bytes() == b"ow", "it is syncing the copy")
        self.send(job("job"))
        self.wait_for("job")
        self.go.touch()
        self.wait_for("large")


if __name__ == "__main__":
    unittest.main()
