"""The faults, as episodes. Each begins on a settled cluster, and has ended all its faults on return.

A seed fixes who is hit, how and in which order. It cannot fix how the processes interleave.
Episodes record what they did, and judge nothing.
"""

import contextlib
import signal
import time

from cluster import in_parallel, wait_until

DAMAGE = ["wipe", "rollback", "rot"]
ROGUES = ["lie", "mute", "spray"]


class Faults:
    def __init__(self, cluster, rng):
        self.cluster, self.rng = cluster, rng
        self.relays = [n for n in cluster.nodes if n not in cluster.controllers]

    def deck(self):
        """Every episode once, and every kind of fault at least once within the budget."""
        kinds = ["pause", "kill", *DAMAGE, "mute", "spray", "lie"]
        self.rng.shuffle(kinds)
        deck = [(self.two_faults, *kinds[i:i + 2]) for i in range(0, len(kinds), 2)]
        deck += [(episode,) for episode in (self.two_liars, self.many_liars, self.starve, self.gag,
                                            self.rack, self.blackout, self.churn)]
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

    def many_liars(self):
        """Three with the keys but no majority, or a majority without the keys, around one node."""
        stolen = self.rng.random() < 0.5
        liars = self._relays_beside(self.rng.choice(self.relays), 3 if stolen else 4)
        with self._held(dict.fromkeys(liars, "lie"), stolen):
            time.sleep(self.rng.uniform(1, 3))

    def starve(self):
        """Leaves a node three trees, one short of a majority."""
        victim = self.rng.choice(self.relays)
        down = self._relays_beside(victim, 3)
        sources = [n for n in self.cluster.controllers if len(set(self.cluster.neighbours(n)) & set(down)) < 3]
        node = self.cluster.nodes[victim]

        def complains():
            return any(s["waiting_for"] for s in (node.status() or {"sources": []})["sources"])

        with self._held({n: self.rng.choice(["pause", "kill"]) for n in down}, starved=victim):
            in_parallel(self.cluster.probe, sources)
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

    @contextlib.contextmanager
    def _held(self, kinds, stolen=False, **claims):
        """Keeps {node: kind of fault} in force for the length of the block."""
        nodes = {self.cluster.nodes[n]: kind for n, kind in kinds.items()}
        rogues = [n for n, kind in kinds.items() if kind in ROGUES]
        self.cluster.recorder.note("attack", kinds=kinds, rogues=rogues, stolen=stolen)
        self._age_snapshots([node for node, kind in nodes.items() if kind == "rollback"])
        self._strike(nodes)
        for node, kind in nodes.items():
            self._prepare(node, kind, stolen)
        since = time.time()
        yield
        self.cluster.recorder.note("held", since=since, faulty=list(kinds), **claims)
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
            node.rot(self.rng)
        elif kind in ROGUES:
            keys = {n: str(self.cluster.nodes[n].folder / "signing.key") for n in self.cluster.controllers}
            node.snapshot()
            node.start_rogue({"kind": kind, "gang": 0, "from_unix_ns": 0, "until_unix_ns": None,
                              "per_s": 100_000 if kind == "spray" else 0,
                              "stolen_keys": keys if stolen else {}})

    def _lift(self, node, kind):
        if kind == "pause":
            return node.resume()
        if kind in ROGUES:  # Nothing is promised of the disk that a rogue leaves.
            node.end()
            node.rollback()
        node.start()
