"""Episodes for the log's paged index, and for the sum of the bounds on memory. See faults.py."""

import signal
import time

import index_pages
import subscriber
from cluster import Clients, wait_until
from faults_controllers import ControllerFaults
from node import heads_of

# More than memory holds of one source: its newest 1,024 entries, and eight pages of 256.
FAR_ENTRIES = 1024 + 8 * 256 + 256
READERS = 10  # More than there are pages in memory.


class IndexFaults(ControllerFaults):
    def __init__(self, cluster, rng):
        super().__init__(cluster, rng)
        # Its pages are the ones that get damaged, and it has the readers.
        self.library = cluster.nodes[self._relays_beside(rng.choice(cluster.controllers), 1)[0]]

    def deck(self):
        return [(self.bounds,), (self.far_behind,), (self.read_back, "kill"), (self.read_back, "rot"),
                (self.spoil_pages,), (self.refill,)]

    def bounds(self):
        """Nodes in each position start with the default [log], and then with this run's again."""
        def near(number):
            return len({number, *self.cluster.neighbours(number)} & set(self.cluster.controllers))

        edits = [("segment_bytes = 4194304\n", "segment_bytes = 67108864\n"),
                 ("retain_bytes = 0\n", "retain_bytes = 8589934592\n")]
        for number in {(n in self.relays, near(n)): n for n in self.cluster.nodes}.values():
            node = self.cluster.nodes[number]
            for defaults in (True, False):
                earlier = len(node.said())
                self._reconfigure([node], [edit if defaults else edit[::-1] for edit in edits])
                self._note("bound", node=number, defaults=defaults, controllers_near=near(number),
                           bound_bytes=node.status()["memory_bound_bytes"], memory_bytes=node.config["memory_bytes"],
                           told="more than `memory_bytes`" in node.said()[earlier:])

    def far_behind(self):
        """Two nodes, one killed and one paused, return when all that they lack first has been paged out."""
        def entries():
            return [int(source["last_entry"].split(":")[0]) for source in self.library.status()["sources"]]

        with self._held(dict(zip(self._relays_beside(self.library.id, 2), ("kill", "pause")))):
            before = entries()
            while (now := entries()) and min(new - old for old, new in zip(before, now)) < FAR_ENTRIES:
                if not wait_until(lambda: time.sleep(0.5) or all(new > old for old, new in zip(now, entries()))):
                    raise RuntimeError("a stream stands still")
        self._note_pages()

    def read_back(self, fault):
        """Readers begin all over the log. Meanwhile the node is killed, or every page on its disk rots."""
        if fault == "rot":
            self._spoil()
        readers = self._start_readers()
        if fault == "kill":
            time.sleep(self.rng.uniform(0.8, 1.2))
            with self._held({self.library.id: "kill"}):
                pass
        readers.finish()

    def spoil_pages(self):
        """Every page rots while the node is down. It starts beside three paused neighbours, so nothing can be fetched."""
        library = self.library
        self._reconfigure([library], [])  # It writes anew the pages that an earlier episode spoiled.
        self._note_pages()
        library.end(signal.SIGTERM)
        had = library.dump("crashed")
        self._spoil()
        with self._held(dict.fromkeys(self._relays_beside(library.id, 3), "pause")):
            library.start()
            wait_until(library.status)
            status = library.status()
            self._note("unpaged", node=library.id, had=had, heads=heads_of(status), has_holes=status["log"]["has_holes"])
            self._start_readers(2).finish()

    def refill(self):
        """A wiped node needs every old entry from the library: one more neighbour lies, and a third is dead."""
        wiped = self._relays_beside(self.library.id, 1)[0]
        others = [n for n in self._relays_beside(wiped, 3) if n != self.library.id]
        with self._held(dict(zip(others, ("lie", "kill"))), stolen=True):
            with self._held({wiped: "wipe"}):
                pass
            self._show_progress(others[:2])

    def _spoil(self):
        flips = [index_pages.spoil(page, self.rng) for page in index_pages.find(self.library.data)]
        self._note("damage", node=self.library.id, how="pages", flips=flips)

    def _note_pages(self):
        status = self.library.status()
        time.sleep(0.5)  # A page goes into a later commit.
        pages = index_pages.find(self.library.data)
        for source in status["sources"]:
            self._note("pages", node=self.library.id, source=source["source"], entries=int(source["last_entry"].split(":")[0]),
                       runs=[[page.first, page.count] for page in pages if page.source == source["source"]])

    def _start_readers(self, count=READERS):
        heads = heads_of(self.library.status())
        return Clients(subscriber.read_back, [
            (self.cluster.record_folder, self.library.id, self.library.socket,
             {source: head * reader // count for source, head in heads.items()}, heads) for reader in range(count)])
