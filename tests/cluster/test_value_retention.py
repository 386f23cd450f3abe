"""No restart makes a cluster delete a large value that it must keep."""

import os
import signal
import subprocess
import unittest

from faults import begin_again, send_signal, wipe
from harness import PATIENCE_S, wait_until
from manifests import setting
from test_large_values import MIB, ValueCluster, blob_files, sha256


class Retention(ValueCluster):
    def test_a_controller_that_has_lost_its_disk_keeps_to_the_limit_on_state(self):
        begin_again(self, setting(max_state_value_bytes=2 * MIB))
        values = {key: os.urandom(MIB) for key in "ab"}
        for key, data in values.items():
            self.controller.publish(data, "--wait", "all", topic="routes", key=key)
        self.controller.stop()
        wipe(self.controller)
        send_signal(self.nodes[1:], signal.SIGSTOP)
        self.addCleanup(send_signal, self.nodes[1:], signal.SIGCONT)
        self.controller.start()
        publisher = self.spawn("publish", "--socket", self.controller.socket, "--topic", "routes", "--key", "c",
                               self.new_file(MIB)[0], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        wait_until(lambda: blob_files(self.controller), "the upload has begun")
        send_signal(self.nodes[1:], signal.SIGCONT)
        self.assertIn(b"max_state_value_bytes", publisher.communicate(timeout=PATIENCE_S)[1])
        for key, data in values.items():
            self.assert_gets(self.controller, data, key)

    def test_bytes_that_were_published_again_outlast_older_orders_after_a_restart(self):
        begin_again(self, retain_value_bytes=2 * MIB)
        again, older, last = (os.urandom(MIB) for _ in range(3))
        for data in (again, older, again):
            self.controller.publish(data, "--wait", "all", "--timeout", PATIENCE_S)
        self.far.stop()
        self.far.start()
        self.far.wait_ready()
        self.controller.publish(last, "--wait", "all", "--timeout", PATIENCE_S)
        wait_until(lambda: len(blob_files(self.far)) <= 2, "one order has given way")
        self.assertEqual({file.name.split("-")[3] for file in blob_files(self.far)}, {sha256(again), sha256(last)})


if __name__ == "__main__":
    unittest.main()
