"""The faults, as episodes. Each begins on a settled cluster, and has ended all its faults on return.

A seed fixes who is hit, how and in which order. It cannot fix how the processes interleave.
Episodes record what they did, and judge nothing.
"""

import contextlib
import signal
import time

import keys
import publisher
import queries
from cables import KINDS, Cable
from cluster import in_parallel, wait_until
from evidence import BOUND_S
from node import is_behind_retention, read_log

DAMAGE = ["wipe", "rollback", "rot"]
ROGUES = ["lie", "mute", "spray", "bad-runs", "false-statements"]


def has_trimmed(node, source, seq):
    messages, error = read_log(node.data)
    return not error and all(m[1] > seq for m in messages if m[0] == source)


class Faults:
    def __init__(self, cluster, rng):
        self.cluster, self.rng = cluster, rng
        self.relays = [n for n in cluster.nodes if n not in cluster.controllers]
        self.rotted = []  # the nodes with rot from the current episode that a start need not find
        self._starvable = [n for n in self.relays if len(set(cluster.neighbours(n)) & set(self.relays)) >= 3]
        # All six cables of a controller and of a relay can be made faulty.
        self._hubs = self._choose_hubs()
        links = {frozenset((hub, n)) for hub in self._hubs for n in cluster.neighbours(hub)}
        self._cables = {link: Cable(*(cluster.nodes[n] for n in link)) for link in links}

    def _choose_hubs(self):
        return [self.rng.choice(self.cluster.controllers), self.rng.choice(self.relays)]

    def deck(self):
        """Every episode once, and every kind of fault at least once within the budget."""
        kinds = ["pause", "kill", *DAMAGE, "mute", "spray", "lie"]
        self.rng.shuffle(kinds)
        deck = [(self.two_faults, *kinds[i:i + 2]) for i in range(0, len(kinds), 2)]
        cables = self.rng.sample(KINDS[1:], len(KINDS) - 1)
        deck += [(self.two_cables, *cables[:2]), (self.two_cables, *cables[2:4]), (self.cable_and_liar, cables[4])]
        deck += [(self.two_liars,), (self.blackout,)]
        if self.cluster.trims:  # The others would meet the documented limits of retention.
            deck += [(self.outrun, kind) for kind in ("pause", "kill", "wipe")] + [(self.reimage,)]
        else:
            deck += [(episode,) for episode in (self.many_liars, self.starve, self.gag, self.rack, self.churn,
                                                self.isolate, self.rotate)]
        self.rng.shuffle(deck)
        return deck

    def two_faults(self, first, second):
        """Within the budget, and where it hurts most: on a controller, or beside it."""
        controller = self.rng.choice(self.cluster.controllers)
        one, other = self._relays_beside(controller, 2)
        if first not in ROGUES and self.rng.random() < 0.5:
            one = controller
        self._within_budget({one: first, other: second})

    def two_liars(self):
        """They collude, and have the controllers' keys, so only the majority stands in their way."""
        liars = self._relays_beside(self.rng.choice(list(self.cluster.nodes)), 2)
        self._within_budget(dict.fromkeys(liars, "lie"), stolen=True)

    def two_cables(self, *kinds):
        with self._spoiled(self.rng.choice(self._hubs), kinds):
            self._within_budget({})

    def cable_and_liar(self, kind):
        hub = self.rng.choice(self._hubs)
        with self._spoiled(hub, [kind]):
            self._within_budget(dict.fromkeys(self._relays_beside(hub, 1), "lie"), stolen=True)

    def isolate(self):
        """Cuts three to six of a controller's cables, for longer than it takes to notice."""
        with self._spoiled(self._hubs[0], ["cut"] * self.rng.randint(3, 6)), self._held({}, gagged=self._hubs[0]):
            time.sleep(self.rng.uniform(5, 7))

    def rotate(self):
        """Replaces a controller's keys. A wiped node then needs the old one, and four liars use it."""
        controller = self.cluster.nodes[self.rng.choice(self.cluster.controllers)]
        keys.replace(self.cluster, controller)
        with self._held({self.rng.choice(self.relays): "wipe"}):
            pass
        # The old key still vouches for old messages, so nobody may be fetching those.
        self.cluster.settle()
        liars = self._relays_beside(self.rng.choice(self.relays), 4)
        with self._held(dict.fromkeys(liars, "lie"), {controller.id: str(controller.folder / "revoked.key")}):
            time.sleep(self.rng.uniform(1, 3))

    def outrun(self, kind):
        """A node that has a subscriber stays away until its neighbours have trimmed what it lacks."""
        node = self.cluster.nodes[self.rng.choice([n for n in self.cluster.watched if n in self.relays])]
        source = self.rng.choice(self.cluster.keepers)
        neighbours = [self.cluster.nodes[n] for n in self.cluster.neighbours(node.id)]
        with self._held({node.id: kind}):
            time.sleep(6 if kind == "pause" else 0)  # Until its links are down, its sockets fill.
            lacks = self.cluster.probe(source)
            self.cluster.wait_for([n.id for n in neighbours], lacks)
            for neighbour in neighbours:
                if not wait_until(lambda: has_trimmed(neighbour, source, lacks[str(source)])):
                    raise RuntimeError("too little load to make the logs trim: raise --rate")
        since = time.time()
        wait_until(lambda: (status := node.status()) and is_behind_retention(status))
        time.sleep(2)
        queries.get(self.cluster.recorder, node, source, publisher.slot_key(source, 1))
        queries.survey(self.cluster.recorder, node)
        self.cluster.recorder.note("outrun", since=since, node=node.id, source=source, seq=lacks[str(source)])

    def reimage(self):
        """Two neighbours lose their disks while a controller is dead, and must get that one's state back."""
        dead = self.rng.choice(self.cluster.keepers)
        far = [n for n in self.relays if n not in self.cluster.neighbours(dead)]
        first = self.rng.choice(far)
        wiped = [first, *[n for n in self.cluster.neighbours(first) if n in far][:1]]
        with self._held({dead: "kill"}):
            with self._held(dict.fromkeys(wiped, "wipe")):
                pass
            self.cluster.wait_for(wiped, {}, ready=True)
            self.cluster.fetch_state(wiped)

    def many_liars(self):
        """Three with the keys but no majority, or a majority without the keys, around one node."""
        stolen = self.rng.random() < 0.5
        liars = self._relays_beside(self.rng.choice(self.relays), 3 if stolen else 4)
        with self._held(dict.fromkeys(liars, "lie"), stolen):
            time.sleep(self.rng.uniform(1, 3))

    def starve(self):
        """Leaves a node three trees, one short of a majority."""
        victim = self.rng.choice(self._starvable)
        down = self._relays_beside(victim, 3)
        sources = [n for n in self.cluster.controllers if len(set(self.cluster.neighbours(n)) & set(down)) < 3]
        node = self.cluster.nodes[victim]

        def complains():
            return any(s["waiting_for"] for s in (node.status() or {"sources": []})["sources"])

        with self._held({n: self.rng.choice(["pause", "kill"]) for n in down}, starved=victim):
            in_parallel(lambda source: self.cluster.probe(source, early=True), sources)
            time.sleep(self.rng.uniform(1, 2))
            wait_until(complains)

    def gag(self):
        """Leaves a controller three neighbours, one short of a majority."""
        controller = self.rng.choice(self.cluster.controllers)
        down = self.rng.sample(self.cluster.neighbours(controller), 3)
        with self._held({n: self.rng.choice(["pause", "kill"]) for n in down}, gagged=controller):
            time.sleep(self.rng.uniform(1, 6))

    def rack(self):
        """A controller dies with all its neighbours. Its disk is damaged, and so is one of theirs."""
        controller = self.rng.choice(self.cluster.controllers)
        neighbours = self.cluster.neighbours(controller)
        kinds = dict.fromkeys(neighbours, "kill")
        kinds |= {n: self.rng.choice(DAMAGE) for n in (controller, self.rng.choice(neighbours))}
        with self._held(kinds):
            time.sleep(self.rng.uniform(0, 1))

    def blackout(self):
        """Every node dies, and two disks are damaged, one of them a controller's."""
        kinds = dict.fromkeys(self.cluster.nodes, "kill")
        kinds |= {self.rng.choice(group): self.rng.choice(DAMAGE)
                  for group in (self.cluster.controllers, self.relays)}
        with self._held(kinds):
            pass

    def churn(self):
        """A controller dies again and again, as changing sets of neighbours hold its undecided tail."""
        controller = self.cluster.nodes[self.rng.choice(self.cluster.controllers)]
        for _ in range(4):
            absent = self.rng.sample(self.cluster.neighbours(controller.id), self.rng.randint(1, 5))
            wipe = self.rng.random() < 0.4
            with self._held(dict.fromkeys(absent, "kill")):
                time.sleep(self.rng.uniform(0.1, 0.5))
                controller.end()
                if wipe:
                    controller.wipe()
                controller.start()
            time.sleep(self.rng.uniform(0, 0.8))

    def _relays_beside(self, node, count):
        beside = [n for n in self.cluster.neighbours(node) if n in self.relays]
        self.rng.shuffle(beside)
        return (beside + [n for n in self.relays if n not in beside and n != node])[:count]

    def _within_budget(self, kinds, stolen=False):
        """The faults last until the healthy nodes have made progress, so waiting them out fails."""
        healthy = [n for n in self.cluster.nodes if n not in kinds]
        with self._held(kinds, stolen, within_budget=True):
            time.sleep(self.rng.uniform(1, 3))
            probes = in_parallel(self.cluster.probe, [n for n in self.cluster.controllers if n in healthy])
            self.cluster.wait_for(healthy, {source: seq for probe in probes for source, seq in probe.items()})
            caller = self.cluster.nodes[self.rng.choice([n for n in self.cluster.controllers if n in healthy])]
            queries.publish_and_wait(self.cluster.recorder, caller, healthy, BOUND_S, owed=True)
            queries.torus(self.cluster.recorder, caller)

    @contextlib.contextmanager
    def _spoiled(self, hub, kinds):
        """Keeps as many of a node's cables faulty as there are kinds."""
        ends = self.rng.sample(self.cluster.neighbours(hub), len(kinds))
        cables = [self._cables[frozenset((hub, end))] for end in ends]
        self.cluster.recorder.note("cables", node=hub, ends=ends, kinds=kinds)
        for cable, kind in zip(cables, kinds):
            cable.become(kind)
        if not wait_until(lambda: all(cable.felt() for cable in cables)):
            raise RuntimeError("nothing crossed a faulty cable")
        yield ends
        for cable in cables:
            cable.become("sound")

    @contextlib.contextmanager
    def _held(self, kinds, stolen=False, **claims):
        """Keeps {node: kind of fault} in force for the length of the block.

        Rogues have no signing keys, all of them if `stolen` is True, or those in its {source: file}.
        """
        nodes = {self.cluster.nodes[n]: kind for n, kind in kinds.items()}
        rogues = [n for n, kind in kinds.items() if kind in ROGUES]
        self.cluster.recorder.note("attack", kinds=kinds, rogues=rogues, stolen=bool(stolen))
        self._age_snapshots([node for node, kind in nodes.items() if kind == "rollback"])
        self._strike(nodes)
        for node, kind in nodes.items():
            self._prepare(node, kind, stolen)
        since = time.time()
        yield
        self.cluster.recorder.note("held", since=since, faulty=list(kinds),
                                   down=[n for n in kinds if n not in rogues], **claims)
        for node in self.rng.sample(list(nodes), len(nodes)):
            self._lift(node, nodes[node])
            time.sleep(self.rng.uniform(0, 1 / len(nodes)))

    def _age_snapshots(self, nodes):
        for node in nodes:
            node.pause()
            node.snapshot()
            node.resume()
        if nodes:
            time.sleep(self.rng.uniform(0.3, 1.5))
            in_parallel(lambda node: node.status(), self.cluster.nodes.values())  # Shows that all had more.

    def _strike(self, nodes):
        # All freeze first, so that they die at one moment however long the killing takes.
        for node in nodes:
            node.process.send_signal(signal.SIGSTOP)
        for node, kind in nodes.items():
            node.pause() if kind == "pause" else node.end()
        in_parallel(lambda node: node.dump("crashed"), [n for n, kind in nodes.items() if kind != "pause"])

    def _prepare(self, node, kind, stolen):
        if kind == "wipe":
            node.wipe()
        elif kind == "rollback":
            node.rollback()
        elif kind == "rot":
            if any(node.is_beyond_scan(name) for name, _ in node.rot(self.rng)):
                self.rotted.append(node)
        elif kind in ROGUES:
            every_key = {n: str(self.cluster.nodes[n].folder / "signing.key") for n in self.cluster.controllers}
            node.snapshot()
            node.start_rogue({"kind": kind, "gang": 0, "from_unix_ns": 0, "until_unix_ns": None,
                              "per_s": 100_000 if kind == "spray" else 0,
                              "stolen_keys": every_key if stolen is True else stolen or {}})

    def _lift(self, node, kind):
        if kind == "pause":
            return node.resume()
        if kind in ROGUES:  # Nothing is promised of the disk that a rogue leaves.
            node.end()
            node.rollback()
        node.start()
