"""Episodes for commits that overwrite spare and recycled segments of a real disk. See faults.py."""

from cluster import in_parallel, wait_until
from faults_data_path import DataPathFaults

PLAYS = 3


class RealDiskFaults(DataPathFaults):
    def __init__(self, cluster, rng):
        super().__init__(cluster, rng)
        for node in cluster.nodes.values():
            node.edit_config("spare_bytes = 0\n", f"spare_bytes = {node.config['log']['retain_bytes']}\n")

    def _choose_faulty_disks(self):
        """The library submits writes from a thread of its own, so most nodes run without it."""
        return self.hung.values()

    def deck(self):
        hangs = [("controller", "kill"), ("controller", "fail"), ("beside", "kill"), ("beside", "stop"), ("afar", "return")]
        deck = [(self.hang_overwrite, *details) for details in hangs] + [(self.hang_overwrite, "afar", "kill", "blocking")]
        deck += [(self.two_faults, "pause", "kill"), (self.mid_burst, "kill"), (self.mid_burst, "stop")]
        self.rng.shuffle(deck)
        # By the blackout the first spares are used up, so it hits recycled segments.
        return [(self.watch_rings,), *deck, (self.watch_rings,), (self.blackout,), (self.watch_rings,)]

    def hang_overwrite(self, where, ending, mode="hung"):
        """Hangs the disk under an asynchronous commit.

        A commit that passes the end of its file is not one, so this may take more than one play. All are judged.
        """
        threads, wanted = [], "loop" if mode == "blocking" else "kernel"
        while wanted not in threads and len(threads) < PLAYS and self.cluster.settle():
            self._watch_ring(self.cluster.nodes[self.hung[where]])
            threads.append(self.hang(where, ending, mode))
        self._note("overwrite_hung", node=self.hung[where], wanted=wanted, threads=threads)

    def watch_rings(self):
        in_parallel(self._watch_ring, self.cluster.nodes.values())

    def _watch_ring(self, node):
        """Asks the kernel, and not the daemon, whether asynchronous writes complete.

        A node that has restarted may have nothing to overwrite until its next segment.
        """
        tails = set()
        wait_until(lambda: tails.add(node.aio_ring_tail()) or len(tails - {None}) > 2)
        self._note("ring", node=node.id, tails=sorted(tails - {None}))
