"""A node deletes the pieces of an offer whose end it has missed."""

import os
import signal
import subprocess
import unittest

from faults import begin_again
from harness import message_line, wait_until
from manifests import controller_setting
from test_large_values import MIB, ValueCluster, blob_files


class OfferBeforeAGap(ValueCluster):
    def test_its_pieces_are_deleted(self):
        """The rate makes the offer last, and the small log soon leaves a paused node behind."""
        begin_again(self, *(controller_setting(host, max_bytes_per_s=2 * MIB) for host in self.CONTROLLERS),
                    skip_gaps=True, log={"retain_bytes": 4 * MIB})
        publisher = self.spawn("publish", "--socket", self.controller.socket, "--topic", "launch",
                               self.new_file(30 * MIB)[0], stdout=subprocess.DEVNULL)
        wait_until(lambda: blob_files(self.far), "the node has the offer")
        self.far.send_signal(signal.SIGSTOP)
        self.addCleanup(self.far.send_signal, signal.SIGCONT)
        for neighbour in (2, 5, 6, 7):
            wait_until(lambda: not all(link["up"] for link in self.nodes[neighbour].status()["links"]),
                       "its links are down")
        publisher.kill()
        wait_until(lambda: not blob_files(self.nodes[4]), "the offer has ended")
        self.controller.publish_lines([message_line(os.urandom(60000)) for _ in range(250)])
        self.far.send_signal(signal.SIGCONT)
        self.far.wait_delivered(0, 250)
        wait_until(lambda: not blob_files(self.far), "the pieces are gone")


if __name__ == "__main__":
    unittest.main()
