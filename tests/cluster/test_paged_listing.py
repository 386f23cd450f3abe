"""`apply` lists a topic's keys in pages, and keys are deleted between two of them."""

import contextlib
import itertools
import select
import socket
import subprocess
import sys
import unittest
from pathlib import Path

from faults import begin_again
from harness import PATIENCE_S, ClusterTest, Node, wait_until
from manifests import controller_setting, setting
from relay import LIST_KEYS, Relay

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import toruscast  # noqa: E402

KEYS_IN_A_PAGE = 512
PROGRAM = 'if [ "$TORUSCAST_KIND" = deleted ]; then rm -f "$0/$TORUSCAST_KEY"; else cat >"$0/$TORUSCAST_KEY"; fi'


class RelayThatHoldsTheSecondPage(Relay):
    def carry(self, client: socket.socket, node: Node) -> None:
        pages = itertools.count(1)
        with socket.socket(socket.AF_UNIX) as daemon, contextlib.suppress(OSError):
            daemon.connect(str(node.socket))
            while data := (ready := select.select([daemon, client], [], [])[0][0]).recv(1 << 16):
                is_listing = ready is client and data.removeprefix(b"TCC1")[4:5] == bytes([LIST_KEYS])
                if is_listing and next(pages) == 2 and LIST_KEYS in self.held_types:
                    self.is_holding.set()
                    self.may_pass.wait()
                (client if ready is daemon else daemon).sendall(data)


class PagedListing(ClusterTest):
    def test_a_deletion_that_the_node_forgets_between_two_pages_is_reported(self) -> None:
        begin_again(self, setting(max_state_keys=4096), controller_setting(0, state_topics=["policy"]))
        reader, held = self.nodes[8], self.dir / "held"
        held.mkdir()
        publisher = self.enterContext(toruscast.Publisher(self.nodes[0].socket))
        publisher.publish("policy", "gone", b"")
        for first in range(0, KEYS_IN_A_PAGE, 64):
            publisher.transact("policy", {f"key-{first + each}": b"" for each in range(64)})
        relay = RelayThatHoldsTheSecondPage(self, reader)
        self.spawn("apply", "--socket", relay.socket, "--topic", "policy", "--deletions", "--cursor",
                   self.dir / "cursor", "--", "sh", "-c", PROGRAM, held, stderr=subprocess.DEVNULL)
        wait_until(lambda: len(list(held.iterdir())) > KEYS_IN_A_PAGE, "the program has every key")

        # It lists all keys again once its daemon is back.
        reader.stop()
        relay.held_types = (LIST_KEYS,)
        reader.start()
        self.assertTrue(relay.is_holding.wait(PATIENCE_S))
        publisher.delete("policy", "gone")
        # The node remembers 256 KiB of deleted keys.
        for batch in range(10):
            _, seq = publisher.transact("policy", delete=[f"{batch}-{each}".ljust(1000, "x") for each in range(32)])
        reader.wait_delivered(0, seq)
        relay.may_pass.set()
        wait_until(lambda: not (held / "gone").exists(), "the program is told of the deletion")


if __name__ == "__main__":
    unittest.main()
