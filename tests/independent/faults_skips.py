"""Episodes in which a node is outrun by retention, and nobody tells it to skip. See faults.py."""

import contextlib
import random
import time
from typing import Any

import launchers
import publisher
import queries
import record
from cluster import Cluster, in_parallel, wait_until
from evidence import BOUND_S
from faults_cuts import message
from faults_history import HistoryFaults
from workers import Workers


class SkipFaults(HistoryFaults):
    """Every node has the shipped `skip_gaps`. The archive has two `apply`s, of which one accepts gaps."""

    def __init__(self, cluster: Cluster, rng: random.Random) -> None:
        super().__init__(cluster, rng)
        cluster.tells_to_skip = False
        for node in cluster.nodes.values():
            node.edit_config("skip_gaps = false", "")
        # This controller trims nothing either, so it can still be asked about an order that the archive has skipped.
        self._asked = cluster.nodes[cluster.controllers[0]]
        self._asked.edit_config(self._retention, "retain_bytes = 0\n")
        self._strict, self._lenient = (self.archive.id, "strict"), (self.archive.id, "lenient")
        options = ["--topic", "policy", "--prefix", "own-"]
        self._workers = Workers(cluster, {self._strict: options, self._lenient: [*options, "--accept-gaps"]})

    def deck(self) -> list[tuple[Any, ...]]:
        pairs = [("kill", ""), ("pause", ""), ("kill", "lie"), ("kill", "mute")]
        return [(self.left_behind, *kinds) for kinds in self.rng.sample(pairs, len(pairs))]

    def left_behind(self, kind: str, second: str) -> None:
        """The archive misses an order. It comes back, perhaps beside a rogue, and is sent another."""
        archive, other = self.archive, self._relays_beside(self.archive.id, 1)[0]
        sound = [n for n in self.cluster.neighbours(archive.id) if n != other][:4]
        self._workers.supervise()
        wait_until(lambda: self._runs(self._order()[0], wait_s=2) == {"strict", "lenient"})
        with contextlib.ExitStack() as rogue:
            with self._held({archive.id: kind}):
                time.sleep(6 if kind == "pause" else 0)  # Until its links are down, its sockets fill.
                missed = self._order()
                for source in self.cluster.controllers:
                    seq = self.cluster.probe(source)[str(source)]
                    self._await_trim(self.cluster.neighbours(archive.id), source, seq)
                self._note("skip", node=archive.id)
                if second:
                    self._note("skip", node=other)  # It will come back on the disk that it had before.
                    rogue.enter_context(self._held({other: second}, stolen=True))
                since = time.time()
            self.cluster.wait_for([archive.id], self.cluster.probe(self._asked.id), ready=True)
            with self._held(dict.fromkeys(sound, "pause")):  # They trim no more while they are read.
                in_parallel(lambda n: self.cluster.nodes[n].dump("running"), sound)
            self._note("skipped", since=since, node=archive.id, sound=sound)
        archive.dump("running")
        self.cluster.fetch_state([archive.id])
        for source in self.cluster.keepers:
            queries.get(self.cluster.recorder, archive, source, publisher.slot_key(source, 1))
        self._ask_about_gap(since, *missed)

    def _ask_about_gap(self, since: float, missed: str, seq: int) -> None:
        archive, (later, _) = self.archive, self._order()
        wait_until(lambda: "lenient" in self._runs(later) and not self._workers.runs(self._strict))
        _, answer = queries.ask(self._asked, "applied", str(seq), "--wait", wait_s=BOUND_S + 5)
        strict_exit, cursor = self._workers.exit_code(self._strict), archive.folder / "strict.cursor"
        # It can never go on past this gap, and `check` would speak only of its death.
        with self._workers.down([self._strict]):
            queries.command(self.cluster.recorder, archive, "operator", "forget-apply", str(cursor), allowed=True)
            cursor.unlink()
        status = archive.status()
        self._note("skipped_unasked", since=since, node=archive.id, skips=status["log"]["skips"], missed=missed,
                   later=later, strict_exit=strict_exit, outcomes=launchers.outcomes_of(answer) if answer else [],
                   passed_over=max(each["topic_skipped"] for each in status["appliers"]), check=queries.check(archive))

    def _order(self) -> tuple[str, int]:
        order = message("policy", "own")
        _, answer = queries.publish(self.cluster.recorder, self._asked, order, "--to", f"[{self.archive.id}]",
                                    wait_s=BOUND_S)
        return order["key"], answer["seq"]

    def _runs(self, key: str, wait_s: float = 0) -> set[str]:
        """The workers that have run this order."""
        time.sleep(wait_s)
        return {run["worker"] for run in record.read([self.cluster.record_folder], "workers")["ended"]
                if run["key"] == key}
