"""Episodes for the bulk path, damaged cables, the sentinels' receipts, and who published what. See faults.py."""

import os
import random
import subprocess
import time
from typing import Any

import queries
from cluster import Cluster, in_parallel, wait_until
from evidence import BOUND_S, STALE_S
from faults_cuts import message
from faults_data_path import DataPathFaults

LONG_PACE_US = 20_000  # On turns of 10 ms or more, a node stays on the bulk path.


class TransportFaults(DataPathFaults):
    """At the shipped pace, a node takes the bulk path only while it is behind."""

    def deck(self) -> list[tuple[Any, ...]]:
        deck = [(self.bad_suppliers, stolen, gang) for gang, stolen in enumerate((True, False, True))]
        deck += [(self.hung_sentinels,), (self.hung_sentinels,), (self.two_liars,), (self.two_faults, "wipe", "mute"),
                 (self.mid_burst, "kill"), (self.users_among_liars,), (self.blackout,), (self.damaged_cable_and_liar,)]
        self.rng.shuffle(deck)
        # For minutes after it has outvoted a liar, a node speaks of that, so these come before any liar.
        cables = [(self.damaged_cables, "corrupt", "delay"), (self.damaged_cables, "corrupt", "corrupt")]
        return [(self.origins,), *cables, *deck]

    def origins(self) -> None:
        self._note("origins", uid=os.getuid())

    def users_among_liars(self) -> None:
        with self._held(dict.fromkeys(self._relays_beside(self._source, 2), "lie"), stolen=True):
            for source in self.cluster.controllers * 3:
                queries.publish_as(self.cluster.recorder, self.cluster.nodes[source], "launcher", "launch", True)

    def bad_suppliers(self, stolen: bool, gang: int) -> None:
        """A node falls far behind. Two neighbours then supply it, and their other neighbours, with false runs."""
        behind = self.rng.choice(self._far)
        # Suppliers are chosen among the neighbours that are nearer to a source.
        nearer = [n for n in self.cluster.neighbours(behind) if n in self.relays and n not in self._far]
        liars = list(dict.fromkeys(nearer + self._relays_beside(behind, 2)))[:2]
        healthy = [n for n in self.cluster.nodes if n not in liars]
        with self._held(dict.fromkeys(liars, "bad-runs"), stolen):
            before, since = self._complaints(healthy, liars), time.time()
            with self._held({behind: "kill" if gang else "pause"}):
                time.sleep(4)
            before[behind] *= not gang  # Its counts begin anew.
            self._burst(self._source)
            self._show_progress(liars)
            deceived = [n for n, count in self._complaints(healthy, liars).items() if count > before[n]]
            heads = self.cluster.probe(self._source)
            self.cluster.wait_for(deceived, heads)
            self._note("supplied", since=since, liars=liars, deceived=deceived, heads=heads)

    def damaged_cables(self, *kinds: str) -> None:
        hub = self.rng.choice(self._hubs)
        with self._spoiled(hub, kinds) as ends:
            self._survey_cables([sorted([hub, end]) for end, kind in zip(ends, kinds) if kind == "corrupt"], [])
            self._within_budget({})

    def damaged_cable_and_liar(self) -> None:
        """On a side of three, the liar is a neighbour of both ends."""
        hub = self._hubs[1]
        with self._spoiled(hub, ["corrupt"]) as (end,):
            others = [n for n in self._relays_beside(hub, len(self.relays)) if n != end]
            liar = min(others, key=lambda n: n not in self.cluster.neighbours(end))
            with self._held({liar: "lie"}):
                time.sleep(2)
                self._survey_cables([sorted([hub, end])], [liar])
                self._show_progress([liar])

    def hung_sentinels(self) -> None:
        """One sentinel more than the quorum can spare has a hung disk, so it relays what it cannot vouch for."""
        controller = self.cluster.nodes[self._source]
        quorum, beside = controller.status()["quorum"], self.cluster.neighbours(self._source)
        sentinels = [each["node"] for each in quorum["sentinels"]]
        candidates = sorted(self.rng.sample(self.relays, len(self.relays)), key=lambda n: n in beside)
        hung = [n for n in candidates if n in sentinels][:len(sentinels) - quorum["needed"] + 1]
        liar = self.rng.choice([n for n in beside if n in self.relays and n not in hung])
        with self._held({liar: "false-statements"}):
            self.cluster.wait_for([liar], {}, ready=True)
            for number in hung:
                self.cluster.nodes[number].set_disk("hung")
            since = time.time()
            self.cluster.probe(self._source, early=True)
            for topic in ("launch", "routes"):
                queries.publish(self.cluster.recorder, controller, message(topic, "unsettled"), wait_s=STALE_S / 2)
            self._note("short_of_receipts", since=since, hung=hung, sentinels=sentinels, needed=quorum["needed"])
        self.cluster.nodes[hung.pop()].set_disk("quick")
        since = time.time()
        queries.publish(self.cluster.recorder, controller, message("launch", "settled"), wait_s=BOUND_S)
        self._note("short_of_receipts", since=since, hung=hung, sentinels=sentinels, needed=quorum["needed"])
        for number in hung:
            self.cluster.nodes[number].set_disk("quick")

    def _complaints(self, numbers: list[int], liars: list[int]) -> dict[int, int]:
        statuses = in_parallel(lambda n: self.cluster.nodes[n].status() or {"links": []}, numbers)
        return {n: sum(link["bad_frames"] + link["bad_copies"] for link in status["links"]
                       if link["neighbour"] in liars)
                for n, status in zip(numbers, statuses)}

    def _survey_cables(self, cables: list[list[int]], liars: list[int]) -> None:
        """Records the cables that each command calls damaged, on any node, once they all name these."""
        asked, named = self.cluster.nodes[self.rng.choice(self.cluster.controllers)], {}

        def are_all_named() -> bool:
            answers = in_parallel(self._ask_about_cables, [n for n in self.cluster.nodes if n not in liars])
            named.update({command: [cable for each in answers for cable in each[command]] for command in answers[0]})
            named["torus"] = queries.ask(asked, "torus", "--timeout", "1", wait_s=10)[1].get("corrupting_cables", [])
            return all(cable in named[command] for command in named for cable in cables)

        wait_until(are_all_named)
        are_all_named()
        self._note("cables_named", cables=cables, liars=liars, named=named)

    def _ask_about_cables(self, number: int) -> dict[str, list[list[int]]]:
        node = self.cluster.nodes[number]
        links, said = (node.status() or {"links": []})["links"], queries.check(node)[1]
        metrics = subprocess.run(["toruscast", "metrics", "--socket", node.socket], capture_output=True, text=True)
        counted = "".join(line for line in metrics.stdout.splitlines()
                          if line.startswith("toruscast_link_damaged_records_total") and float(line.split()[-1]))
        tests = {"status": lambda link: link["damaged_lately"],
                 "metrics": lambda link: f'port="{link["port"]}"' in counted,
                 "check": lambda link: f"cn{link['neighbour']} corrupts" in said}
        return {command: [sorted([number, link["neighbour"]]) for link in links if names(link)]
                for command, names in tests.items()}


class BulkFaults(TransportFaults):
    """Every node is on the bulk path all the time."""

    def __init__(self, cluster: Cluster, rng: random.Random) -> None:
        super().__init__(cluster, rng)
        for node in cluster.nodes.values():
            node.edit_config("skip_gaps = ", f"pace_us = {LONG_PACE_US}\nskip_gaps = ")

    def deck(self) -> list[tuple[Any, ...]]:
        return [(self.calm,), *super().deck()]
