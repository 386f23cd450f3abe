"""A node that restarts during a large transfer keeps the pieces that it has verified."""

import signal
import subprocess
import unittest

from faults import begin_again, start, stop
from harness import PATIENCE_S, wait_until
from manifests import controller_setting
from test_large_values import MIB, ValueCluster, blob_files, sha256

CHUNK = 65536


class Resuming(ValueCluster):
    def chunks_on(self, node, data):
        """The numbers of the chunks that are right in its unfinished file."""
        found = b"".join(file.read_bytes() for file in blob_files(node))
        return {at // CHUNK for at in range(0, len(data), CHUNK) if found[at:at + CHUNK] == data[at:at + CHUNK]}

    def test_it_needs_only_what_it_lacks_or_finds_damaged(self):
        """The rate makes the transfer last. Afterwards the first chunk rots on every other node."""
        begin_again(self, *(controller_setting(host, max_bytes_per_s=2 * MIB) for host in self.CONTROLLERS))
        file, data = self.new_file(12 * MIB)
        publisher = self.spawn("publish", "--socket", self.controller.socket, "--topic", "launch", file,
                               stdout=subprocess.DEVNULL)
        wait_until(lambda: self.chunks_on(self.far, data) >= set(range(16)), "the node has the first MiB")
        self.far.send_signal(signal.SIGKILL)
        self.assertEqual(publisher.wait(PATIENCE_S), 0)
        stop(self.nodes)
        [unfinished] = blob_files(self.far)
        self.assertEqual(unfinished.suffix, ".part")
        with open(unfinished, "r+b") as pieces:
            pieces.seek(3 * CHUNK)
            pieces.write(bytes(512))  # A power cut has undone this write.
        for node in self.nodes[:-1]:
            for whole in blob_files(node):
                with open(whole, "r+b") as rotten:
                    rotten.write(bytes(512))
        start(self.nodes)
        self.assertEqual(self.subscribe(self.far, 1), [(1, sha256(data))])


if __name__ == "__main__":
    unittest.main()
