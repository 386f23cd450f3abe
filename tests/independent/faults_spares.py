"""Episodes in which a whole box of nodes is off. They are written as those in faults.py are.

Each box lies where some controller's own trees would leave nodes waiting, so the suite needs a large torus.
"""

import contextlib
import dataclasses
import random
import signal
import time

import boxes
import queries
from cables import Cable
from cluster import in_parallel, wait_until
from evidence import CALM_MESSAGES
from faults_controllers import ControllerFaults
from node import ask_status, heads_of, spare_copies_of

SIZES = {"bar": [4, 2, 2], "block": [3, 3, 3], "ring": [None, 1, 1], "plane": [None, None, 1]}
WIRED = ["ring", "plane"]  # One of each has faulty cables all round it.
WINDOW_ENTRIES = 256  # A node that is stalled relays this many, and then no more.
WATCH_S = 5
FORGET_S = 10  # A timeout of 2 s that halves every 2 s is far below the delay of a slow box by then.


@dataclasses.dataclass
class Outage:
    name: str
    how: str  # "kill", "pause", "cut" or "delay"
    box: list = dataclasses.field(repr=False)
    liars: list
    forecast: list = dataclasses.field(repr=False)  # who would stall, by `check --without`

    @property
    def faulty(self):
        return self.box + self.liars


class SpareFaults(ControllerFaults):
    def __init__(self, cluster, rng):
        super().__init__(cluster, rng)
        self._neighbours = [cluster.neighbours(n) for n in cluster.nodes]
        self._wired = {name: self._draw_box(name) for name in WIRED}
        links = {link for box in self._wired.values() for link in self._links_around(box)}
        self._cables = {link: Cable(*(cluster.nodes[n] for n in link)) for link in links}
        self._deck = []

    def _choose_hubs(self):
        return []

    def deck(self):
        # All is planned before the first fault, because a forecast counts the liars of the last five minutes.
        if self._deck:
            return self.rng.sample(self._deck, len(self._deck))
        self._deck = self._plan()
        self.rng.shuffle(self._deck)
        slow = [outage for _, outage, *_ in self._deck if outage.how == "delay"]
        stutters = [(self.stutter, outage) for outage in (*slow, slow[0])]  # Much depends on how they interleave.
        return self._deck + [(self.quiet, self._draw("plane", "kill", self._two_liars)), *stutters]

    def _plan(self):
        deck = [(self.outage, self._draw(name, how, self._two_liars)) for name, how in (
            ("block", "kill"), ("ring", "kill"), ("plane", "pause"), ("bar", "pause"),
            ("plane", "cut"), ("ring", "cut"), ("plane", "delay"), ("ring", "delay"))]
        deck += [(self.outage, self._draw("plane", "kill", lambda box: []))]
        deck += [(self.long_outage, self._draw("plane", "kill", self._starving_liars, tries=1))]
        deck += [(self.nodes_return, self._draw("plane", "kill", self._two_liars))]
        deck += [(self.controller_restarts, self._draw("ring", "kill", self._distant_liars), kind) for kind in ("kill", "wipe")]
        deck += [(self.greedy, self._draw("block", "pause", self._two_liars))]
        return deck + [(self.lying_root, self._draw_with_root(family)) for family in range(1, 1 + self._spare_count())]

    def outage(self, outage):
        """A box is dead, paused, cut off or slow, and two liars elsewhere have the controllers' keys."""
        with self._off(outage):
            self._watch(outage)
        self._wait_until_closed()

    def stutter(self, outage):
        """A box turns slow while the whole cluster is overloaded. Once that is over, nobody should wait for the box."""
        nodes = [node for node in self.cluster.nodes.values() if node.id not in outage.faulty]
        with self._off(outage, before=lambda: self._overload(nodes)):
            self._overload(nodes)
            time.sleep(FORGET_S)
            self._watch(outage)

    def long_outage(self, outage):
        """The liars leave a node beside the box three neighbours, until its window is full and it relays no more."""
        with self._off(outage):
            # One probe at a time makes an entry of each.
            in_parallel(lambda source: [self.cluster.probe(source, early=True) for _ in range(2 * WINDOW_ENTRIES)],
                        self.cluster.controllers)
            self._watch(outage, promised=False, long=True)

    def nodes_return(self, outage):
        """Three nodes that need the spares come back in mid-outage: on their own disk, an empty one and an old one."""
        with self._off(outage):
            self._restart_needy(outage)
            self._watch(outage)

    def quiet(self, outage):
        """With the load stopped, no later message can help a lone one along, or tell a node that it is behind."""
        self.cluster.stop_load()
        with self._off(outage):
            self._watch(outage)
            self._restart_needy(outage)
        self.cluster.start_load()

    def controller_restarts(self, outage, kind):
        """The liars have no keys here: one that is stolen is as good as the controller once that restarts."""
        source = max(self._needy(outage.faulty).items(), key=lambda item: len(item[1]))[0]
        with self._off(outage, stolen=False):
            time.sleep(1)
            with self._held({source: kind}):
                pass
            self._expect_publishes(source)
            self._watch(outage)

    def greedy(self, outage):
        """Two liars keep all spares open, ask for entries again or far ahead, and spray into every family."""
        with self._off(outage):
            for liar, (ahead, reopen_per_s) in zip(outage.liars, ((0, 20), (10**15, 5))):
                self.cluster.nodes[liar].act({"kind": "ask-spares", "ahead": ahead, "per_s": reopen_per_s},
                                             {"kind": "spray", "per_s": 100_000, "into_spares": True})
            before = self._spare_copies(outage.liars)
            time.sleep(WATCH_S)
            self._watch(outage)
            if self._spare_copies(outage.liars) <= before:
                raise RuntimeError("the liars were sent no spare copy")
        self._wait_until_closed()

    def lying_root(self, outage):
        """Past the budget: three liars with the keys, of whom one is the root of a spare that is in use."""
        with self._off(outage):
            self._watch(outage, promised=False)

    @contextlib.contextmanager
    def _off(self, outage, stolen=True, before=lambda: None):
        cables = [self._cables[link] for link in self._links_around(outage.box)] if outage.how in ("cut", "delay") else []
        with self._held(dict.fromkeys(outage.liars, "lie"), stolen):
            time.sleep(1)  # The liars get their links.
            before()
            for cable in cables:
                cable.become(outage.how)
            with self._held({} if cables else dict.fromkeys(outage.box, outage.how)):
                yield
            if not all(cable.felt() for cable in cables):
                raise RuntimeError("nothing crossed a faulty cable")
            for cable in cables:
                cable.become("sound")
        self._note("lifted")
        self._wait_for_each(self.cluster.nodes, lambda status: status["state"] == "ready" and not any(
            source.get("on_spares") for source in status["sources"]))

    def _watch(self, outage, promised=True, **claims):
        """The outage lasts until those who are owed it have made progress, so waiting it out fails."""
        since, healthy = time.time(), [n for n in self.cluster.nodes if n not in outage.faulty]
        # A box may take the quorum with it, and orders must be delivered all the same.
        probes = in_parallel(lambda source: self.cluster.probe(source, early=True), self.cluster.controllers)
        heads = {source: seq for probe in probes for source, seq in probe.items()}
        while time.time() < since + WATCH_S:
            self._sweep(healthy)
            time.sleep(0.3)
        if len(outage.liars) <= 2:
            owed = self._owed(outage) if promised else set(healthy) - set(outage.forecast)
            self._wait_for_each(owed, lambda status: status["state"] == "ready" and all(
                heads_of(status)[source] >= seq for source, seq in heads.items()))
        self._note("outage", since=since, promised=promised, **dataclasses.asdict(outage), **claims)

    def _overload(self, nodes):
        """For five seconds the nodes take turns to run, as on too few cores, so that every path is slow."""
        end = time.time() + 5
        for node in nodes:
            node.process.send_signal(signal.SIGSTOP)
        while time.time() < end:
            running = random.sample(nodes, len(nodes) // 6)  # How many turns there are depends on the machine.
            for node in running:
                node.resume()
            time.sleep(0.02)
            for node in running:
                node.process.send_signal(signal.SIGSTOP)
        for node in nodes:
            node.resume()

    def _wait_until_closed(self):
        since, first = time.time(), {}

        def closed(status):
            before = first.setdefault((status["node"], spare_copies_of(status)), heads_of(status))
            return all(seq >= before[source] + CALM_MESSAGES for source, seq in heads_of(status).items())

        self._wait_for_each(self.cluster.nodes, closed)
        self._note("mended", since=since)

    def _restart_needy(self, outage):
        needy = sorted(set().union(*self._needy(outage.faulty).values()) & set(self.relays))
        victims = dict(zip(self.rng.sample(needy, 3), ("kill", "wipe", "rollback")))
        others = sorted(self._owed(outage) - set(victims))
        with self._held(victims):
            in_parallel(self.cluster.probe, self.cluster.controllers)
            time.sleep(1)
            self._sweep(others)
            since = time.time()
        self.cluster.wait_for(victims, {}, ready=True)
        self._note("returned", since=since, nodes=list(victims), others=others)
        self.cluster.fetch_state(victims)

    def _spare_copies(self, numbers):
        return sum(spare_copies_of(ask_status(self.cluster.nodes[n].socket)) for n in numbers)

    def _sweep(self, numbers):
        return in_parallel(lambda n: self.cluster.nodes[n].status(), numbers)

    def _wait_for_each(self, numbers, condition):
        behind = list(numbers)

        def all_there():
            behind[:] = [n for n, status in zip(behind, self._sweep(behind)) if not (status and condition(status))]
            time.sleep(0.2 if behind else 0)
            return not behind

        wait_until(all_there)

    def _owed(self, outage):
        return boxes.well_connected(self._neighbours, outage.faulty)

    def _needy(self, faulty):
        return {source: boxes.need_spares(self.cluster.trees[source][0], faulty) for source in self.cluster.controllers}

    def _spare_count(self):
        return min(map(len, self.cluster.trees.values())) - 1

    def _links_around(self, box):
        return [frozenset((n, other)) for n in box for other in self._neighbours[n] if other not in box]

    def _draw_box(self, name):
        for _ in range(1000):
            box = boxes.place(self.cluster.shape, SIZES[name], self.rng)
            if self._spares_controllers(box) and any(len(needy) >= 3 for needy in self._needy(box).values()):
                return box
        raise RuntimeError(f"no {name} stalls a controller's own trees: use a larger --shape")

    def _spares_controllers(self, faulty):
        return set(self.cluster.controllers) <= boxes.well_connected(self._neighbours, faulty)

    def _draw(self, name, how, draw_liars, tries=5):
        """The documents admit rare pairs of liars that stall more. If the forecast says so, it draws another, a few times."""
        box = self._wired[name] if how in ("cut", "delay") else self._draw_box(name)
        for _ in range(tries):
            while not self._spares_controllers(box + (liars := draw_liars(box))):
                pass
            outage = Outage(name, how, box, liars, self._forecast(box + liars))
            if not self._owed(outage) & set(outage.forecast):
                break
        return outage

    def _draw_with_root(self, family):
        while True:
            box = self._draw_box(name := self.rng.choice(["ring", "plane"]))
            source = max(self._needy(box).items(), key=lambda item: len(item[1]))[0]
            root = self.cluster.trees[source][family]["source"]
            # The others surround the root itself, or one of its neighbours.
            centre = self.rng.choice([root, self.rng.choice(self._neighbours[root])])
            liars = [root, *self.rng.sample([n for n in self._neighbours[centre] if n != root], 2)]
            if not set(liars) & set(box) and self._spares_controllers(box + liars):
                return Outage(name, "pause", box, liars, [])

    def _two_liars(self, box):
        """Where they hurt most: beside the box, on or beside a spare's root, or beside a controller."""
        roots = [trees["source"] for families in self.cluster.trees.values() for trees in families[1:]]
        pools = [roots, *([n for centre in centres for n in self._neighbours[centre]]
                          for centres in (box, roots, self.cluster.controllers))]
        pools = [free for pool in pools if (free := sorted(set(pool) & set(self.relays) - set(box)))]
        while len(liars := {self.rng.choice(self.rng.choice(pools)) for _ in range(2)}) < 2:
            pass
        return sorted(liars)

    def _starving_liars(self, box):
        beside = sorted({n for inside in box for n in self._neighbours[inside]} - set(box))
        return self.rng.sample([n for n in self._neighbours[self.rng.choice(beside)] if n not in box], 2)

    def _distant_liars(self, box):
        """A controller that restarts needs the answers of five neighbours."""
        near = {n for source in self.cluster.controllers for n in self._neighbours[source]}
        return self.rng.sample(sorted(set(self.relays) - near - set(box)), 2)

    def _forecast(self, faulty):
        controller, found = self.cluster.nodes[self.cluster.controllers[0]], []

        def asked():
            found[:] = [queries.forecast(controller, faulty)]
            return found[0] is not None

        if not wait_until(asked):
            raise RuntimeError("`check --without` gave no forecast for a sound cluster")
        return found[0]
