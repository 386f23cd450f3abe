"""A second copy of a controller, or of a log, must be named as such."""

import os
import shutil
import signal
import socket
import subprocess
import unittest

from faults import begin_again, configure, read_config
from harness import BIN, ClusterTest, Node, wait_until


class CopiedNodes(ClusterTest):
    CONTROLLERS = (0,)

    def start_twin(self) -> Node:
        """Starts a second copy of the controller, at an address that no neighbour knows."""
        controller, twin = self.nodes[0], Node(self.dir / "nodes/twin")
        controller.publish(b"")
        shutil.copytree(controller.folder, twin.folder, ignore=shutil.ignore_patterns("data", "*.sock", "pid"))
        self.addCleanup(shutil.rmtree, twin.folder)
        self.addCleanup(twin.reap)
        twin.config.write_text(twin.config.read_text().replace(str(controller.folder), str(twin.folder)))
        host = read_config(twin)["listen"].rpartition(":")[0]
        with socket.create_server((host, 0)) as free:
            configure(twin, listen=f"{host}:{free.getsockname()[1]}")
        twin.start()
        return twin

    def test_a_second_copy_of_a_controller_says_forked_and_the_first_goes_on(self) -> None:
        twin = self.start_twin()
        wait_until(lambda: twin.status()["state"] == "forked", "the second copy says that it is forked")
        self.assertIn("runs twice", twin.status()["reason"])
        self.nodes[0].publish(b"", "--wait", "all")

    def test_it_says_so_though_it_reaches_only_one_neighbour(self) -> None:
        wait_until(lambda: all(node.status()["state"] == "ready" for node in self.nodes), "all have caught up")
        self.nodes[1].stop(signal.SIGKILL)
        twin = self.start_twin()
        wait_until(lambda: twin.status()["state"] == "forked", "the second copy says that it is forked")
        self.nodes[0].publish(b"")

    def test_a_backup_that_is_copied_over_a_log_which_has_turned_over_is_refused(self):
        # The logs are small, so that they turn over soon.
        begin_again(self, skip_gaps=True, log={"segment_bytes": 128 << 10, "retain_bytes": 1 << 20})
        node, backup = self.nodes[8], self.dir / "backup"
        node.stop(signal.SIGTERM)
        shutil.copytree(node.data, backup)
        node.start()

        def has_turned_over():
            self.nodes[0].publish(os.urandom(60_000), "--wait", "all")
            return not any(list(node.data.glob(f"{file.stem}*")) for file in backup.glob("segment*"))

        wait_until(has_turned_over, "the log has none of the backup's segments")
        node.stop(signal.SIGTERM)
        shutil.copytree(backup, node.data, dirs_exist_ok=True)
        node.reap()
        node.by_hand = subprocess.Popen([BIN / "toruscastd", "--config", node.config], stderr=subprocess.DEVNULL)
        wait_until(lambda: node.by_hand.poll() or node.try_command("status").returncode == 0, "it ends or answers")
        self.assertEqual(node.by_hand.poll(), 1, "it runs on mixed copies")


if __name__ == "__main__":
    unittest.main()
