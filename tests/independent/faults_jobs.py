"""Episodes for jobs that fail over, wait for tables, are interrupted and are followed. See faults.py.

Every node has an `apply` that installs its tables, and one that runs its jobs. The clients of launchers.py run through
all episodes, beside the steady load.
"""

import contextlib
import random
import signal
import time
from collections.abc import Iterator
from typing import Any

import launchers
import queries
import record
from cluster import Clients, Cluster, in_parallel, wait_until
from evidence import BOUND_S, Record
from faults_cuts import NetworkFaults
from launchers import Message, toruscast
from promises_jobs import stale_tables, unaccounted, unfollowed
from workers import Workers


class JobFaults(NetworkFaults):
    TABLES = [{"topics": ["tasks"]}, {"topics": ["tasks"], "state_topics": ["state", "setting"]},
              {"state_topics": ["state", "tables"]}]

    def __init__(self, cluster: Cluster, rng: random.Random) -> None:
        super().__init__(cluster, rng)
        *self._pair, self._keeper = cluster.controllers
        options = {(n, "installer"): ["--topic", "tables", "--key", f"host-{n}", "--prefix", "common/"]
                   for n in cluster.nodes}
        options |= {(n, "runner"): ["--topic", "tasks", "--topic", "setting"] for n in cluster.nodes}
        self._workers = Workers(cluster, options)
        self._desk = launchers.Desk(cluster.record_folder, len(cluster.nodes), random.Random(rng.random()))
        cluster.more_queries.append(self._workers.supervise)

    def deck(self) -> list[tuple[Any, ...]]:
        deck = [(self.controller_fails, kind, which) for kind, which in
                (("kill", 0), ("pause", 1), ("wipe", 0), ("kill", 1), ("pause", 0), ("cut", 0))]
        deck += [(self.twins,), (self.interruptions,), (self.reboots,), (self.crashing_workers,), (self.slow_table,),
                 (self.lost_disk_and_cut,), (self.lying_relays,), (self.power_cut,)]
        self.rng.shuffle(deck)
        return [(self.begin,), *deck, (self.end,)]

    def begin(self) -> None:
        self._await_workers()
        folder, size, seed = self.cluster.record_folder, len(self.cluster.nodes), self.rng.getrandbits(32)
        one, other, keeper = ((n, self.cluster.nodes[n].socket) for n in self.cluster.controllers)
        reader = self.cluster.nodes[self.rng.choice([n for n in self.relays if n not in self.cluster.watched])]
        self._note("origins", uid=0)  # This suite is root in a namespace of its own.
        self.cluster.more_clients += [Clients(launchers.follow_by_command, [(folder, *one)]),
                                      Clients(launchers.follow_by_asyncio, [(folder, *other)]),
                                      Clients(launchers.subscribe, [(folder, reader.id, reader.socket)])]
        self._launchers = [Clients(launchers.after_tables, [(folder, keeper, other, size, seed)]),
                           Clients(launchers.fail_over, [(folder, dict(pair), size, seed)
                                                         for pair in ([one, other], [other, one])])]
        time.sleep(3)
        self._reckon()

    def end(self) -> None:
        for clients in self._launchers:
            clients.finish()
        self._reckon()
        wait_until(lambda: not any(unfollowed(self._record())) and not any(stale_tables(self._record())))
        self._note("launching_ended")

    def controller_fails(self, kind: str, which: int) -> None:
        """It fails while orders are under way, beside a liar."""
        source = self._pair[which]
        with self._liars(self._relays_beside(source, 1)):
            if kind == "cut":
                with self._cut([(source, n) for n in self.cluster.neighbours(source)]):
                    time.sleep(4)
            else:
                with self._held({source: kind}):
                    since = time.time()
                    wait_until(lambda: any(each["since"] > since for each in self._record()["launched"]))
                    time.sleep(4 if kind == "pause" else 1)
                    self._note("failed_over", since=since, source=source)
        self._reckon()

    def twins(self) -> None:
        """Each job goes through both controllers: at once, or with a crash of its nodes between the copies."""
        victims = self.rng.sample(self.relays, 2)
        early = [self._desk.job(self._pair, victims) for _ in range(10)]
        places = [(self._pair[0], self._launch(self._pair[0], job)) for job in early]
        for job in (self._desk.job(self._pair, victims) for _ in range(10)):
            places += in_parallel(lambda source: (source, self._launch(source, job)), self._pair)
        with self._workers.down(self._workers.on(victims)), self._held({victims[0]: "kill"}):
            places += [(self._pair[1], self._launch(self._pair[1], job)) for job in early]
        self._reckon()
        in_parallel(lambda place: self._ask(*place, owed=True), places)

    def interruptions(self) -> None:
        """A job is running when `apply` is killed, alone or with its daemon. It is then let go."""
        victims, source = self.rng.sample(self.relays, 4), self.rng.choice(self._pair)
        job = self._desk.job([source], victims)
        with self._holding(job):
            seq = self._launch(source, job)
            wait_until(lambda: sum(run["key"] == job["key"] for run in self._record()["began"]) == len(victims))
            with self._workers.down(self._workers.on(victims, "runner")), self._held({victims[0]: "kill"}):
                pass
            self.cluster.settle()
            self._await_workers()
        self._ask(source, seq, owed=True)
        self._note("interrupted", key=job["key"], source=source, seq=seq,
                   checks=[[node.id, queries.check(node)[0], [each["detail"] for each in node.status()["appliers"]]]
                           for node in map(self.cluster.nodes.get, victims)])
        self._reckon()

    def reboots(self) -> None:
        """Jobs that name a table from before the reboot are due before the installers are back."""
        victims, source = self.rng.sample(self.relays, 2), self.rng.choice(self._pair)
        after = [self._keeper, self._launch(self._keeper, self._table())]
        self._reckon()
        with self._workers.down(self._workers.on(victims, "installer")):
            with self._workers.down(self._workers.on(victims, "runner")), self._held(dict.fromkeys(victims, "kill")):
                self._note("rebooted", nodes=victims)
                self._launch(source, self._desk.job([source], victims, after=after, table="common/own"))
            self.cluster.settle()
            time.sleep(2)
        self._reckon()

    def crashing_workers(self) -> None:
        for _ in range(12):
            with self._workers.down(self._workers.on(self.rng.sample(list(self.cluster.nodes), 5))):
                time.sleep(self.rng.uniform(0, 0.3))
            time.sleep(0.3)
        self._reckon()

    def slow_table(self) -> None:
        """A table takes long to install, and the daemons of the job that names it restart meanwhile."""
        table, victims = self._table(), self.rng.sample(self.relays, 3)
        with self._holding(table):
            after = [self._keeper, self._launch(self._keeper, table)]
            self._launch(self._pair[0], self._desk.job(self._pair[:1], victims, after=after, table=table["slot"]))
            with self._held(dict.fromkeys(victims[:2], "kill")):
                pass
            self.cluster.settle()
            time.sleep(2)
        self._reckon()

    def lost_disk_and_cut(self) -> None:
        wiped, alone = self.rng.sample(self.relays, 2)
        with self._cut_off([alone]):
            with self._held({wiped: "wipe"}):
                time.sleep(2)
            time.sleep(3)
        self._reckon()

    def lying_relays(self) -> None:
        with self._liars(liars := self._relays_beside(self.rng.choice(self._pair), 2)):
            time.sleep(4)
            self._show_progress(liars)
        self._reckon()

    def power_cut(self) -> None:
        everyone = list(self.cluster.nodes)
        with self._workers.down(self._workers.on(everyone)), self._held(dict.fromkeys(everyone, "kill")):
            self._note("rebooted", nodes=everyone)
        self._reckon()

    @contextlib.contextmanager
    def _liars(self, numbers: list[int]) -> Iterator[None]:
        """Nothing is promised to the programs of a rogue, so they rest meanwhile."""
        with self._workers.down(self._workers.on(numbers), signal.SIGTERM), self._held(dict.fromkeys(numbers, "lie")):
            yield

    @contextlib.contextmanager
    def _holding(self, message: Message) -> Iterator[None]:
        hold = self._workers.orders / f"{message['sha256']}.hold"
        hold.touch()
        yield
        hold.unlink()

    def _table(self) -> Message:
        """Every node takes it, and no client replaces it."""
        return self._desk.make("tables", [self._keeper], [], slot="common/own")

    def _launch(self, source: int, message: Message) -> int:
        since = time.time()
        with toruscast.Publisher(self.cluster.nodes[source].socket) as client:
            place = client.publish(**self._desk.arguments(message), timeout=BOUND_S)
        self._desk.acknowledged(message, since, place)
        return place[1]

    def _ask(self, source: int, seq: int, owed: bool = False) -> None:
        wait = ["--wait", "--timeout", str(BOUND_S)] if owed else ["--timeout", "1"]
        _, answer = queries.ask(self.cluster.nodes[source], "applied", str(seq), *wait, wait_s=BOUND_S + 5)
        if answer or owed:
            self._desk.recorder.note("outcome", source=source, seq=seq, owed=owed,
                                     outcomes=launchers.outcomes_of(answer) if answer else [])

    def _record(self) -> Record:
        folders = [self.cluster.record_folder]
        events = record.read(folders, "launcher") | record.read(folders, "workers")
        return events | {"cluster": [{"size": len(self.cluster.nodes)}]}

    def _reckon(self) -> None:
        """Waits until each job so far has ended on each target, or its controller has said why it did not."""
        self.cluster.settle()
        since = time.time()

        def is_all_told() -> bool:
            places = {place for place, _, is_told in unaccounted(self._record(), since) if not is_told}
            in_parallel(lambda place: self._ask(*place), places)
            time.sleep(0.5 * bool(places))
            return not places

        wait_until(is_all_told)
        self._note("reckoned", since=since)

    def _await_workers(self) -> None:
        def is_served(number: int) -> bool:
            appliers = (self.cluster.nodes[number].status() or {"appliers": []})["appliers"]
            return sum(each["state"] in ("well", "failing") and each["topic"] != "state" for each in appliers) == 3

        in_parallel(lambda number: wait_until(lambda: is_served(number)), self.cluster.nodes)
