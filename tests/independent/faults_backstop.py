"""One long load which takes a liar past the backstop. See faults.py."""

import time

import keys
import publisher
import queries
from cluster import Clients
from faults_changes import edit
from faults_cuts import NetworkFaults

TABLES_PER_S = 300  # of 64 KiB, which is under a third of the rate that a site declares by default
LONGEST_S = 300  # At that rate the backstop is passed in under a minute.
WATCH_S = 12
LOW_BYTES_PER_S = 5_000_000


class BackstopFaults(NetworkFaults):
    TABLES = [{}, {"state_topics": ["state"]}, {"state_topics": ["state"]}]
    # The backstop is 5/16 of this, and counts stored bytes. The whole run stores less, so nothing is trimmed.
    RETAIN_BYTES = 192 << 20

    def deck(self):
        return [(self.slow_liar,)]

    def slow_liar(self):
        """A node claims to take a fiftieth of what it does, while others fail in turn.

        The site then declares less than its load, and the same liar must be waited for. That shows that the backstop
        was there to be reached.
        """
        busy = self.cluster.nodes[self.cluster.controllers[0]]
        liar = self.cluster.nodes[self.rng.choice([n for n in self.relays if n not in self.cluster.watched])]
        self._note("attack", kinds={liar.id: "claim-slow"}, rogues=[liar.id], stolen=False)
        liar.end()
        liar.start_rogue({"kind": "claim-slow", "percent": 2})
        self.cluster.wait_for([liar.id], {}, ready=True)
        tables = Clients(publisher.tables, [(self.cluster.record_folder, busy.id, busy.socket, TABLES_PER_S)])
        claims = {"source": busy.id, "liar": liar.id}

        def is_past_backstop():
            return liar.id in busy.status()["back_pressure"]["falling_behind"]

        began = time.time()
        while not (reached := is_past_backstop()) and time.time() < began + LONGEST_S:
            self._one_more_fault(liar.id)
        since = time.time()
        while time.time() < since + WATCH_S:
            self._one_more_fault(liar.id)
        self._note("backstop", since=since, began=began, reached=reached,
                   offered_bytes_per_s=TABLES_PER_S * publisher.MAX_BYTES, **claims)

        low = f"site_bytes_per_s = {LOW_BYTES_PER_S}\nshape"
        self._declare("shape", low)
        time.sleep(2)
        since = time.time()
        time.sleep(WATCH_S)
        self._note("throttled", since=since, declared_bytes_per_s=LOW_BYTES_PER_S, said=queries.check(busy)[1],
                   held_back_by=busy.status()["back_pressure"]["held_back_by"], **claims)
        self._declare(low, "shape")
        tables.finish()
        liar.end()
        liar.start()

    def _one_more_fault(self, liar):
        victim = self.rng.choice([n for n in self.relays if n != liar])
        kind = self.rng.choice(["cut", "pause", "kill"])
        with self._cut_off([victim]) if kind == "cut" else self._held({victim: kind}):
            time.sleep(self.rng.uniform(1, 4))
            self._show_progress([liar, victim])
        self.cluster.wait_for([victim], self.cluster.probe(self.cluster.controllers[0]), ready=True)

    def _declare(self, old, new):
        edit(keys.inventory(self.cluster), old, new)
        keys.sign_and_push(self.cluster, self.cluster.nodes[self.cluster.controllers[1]])
