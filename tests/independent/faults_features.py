"""Episodes for results, large values, transactions, take-overs and rollouts. See faults.py.

The clients of agents.py and ledger.py run through all of them, beside the steady load.
"""

import concurrent.futures
import json
import shutil
import signal
import subprocess
import time

import publisher
import queries
import record
from agents import Agents
from cluster import in_parallel, wait_until
from evidence import BOUND_S
from faults_cuts import NetworkFaults, message
from ledger import TOPIC, Ledger

SHORT_TIMEOUT_S = 4  # of a rollout whose lease is to run out


class FeatureFaults(NetworkFaults):
    TABLES = [{"topics": ["orders"], "standby_topics": [TOPIC]}, {"state_topics": ["state", TOPIC, "table"]},
              {"state_topics": ["state"]}]

    def __init__(self, cluster, rng):
        super().__init__(cluster, rng)
        self._owner, self._standby = cluster.controllers[1], cluster.controllers[0]
        self._keeper = cluster.nodes[self._owner]  # of the table and the large values
        self._agents, self._ledger = Agents(cluster), Ledger(cluster, [self._owner, self._standby])
        self._large_recorder = record.Recorder(cluster.record_folder, "publisher-large")
        self._note("bookkeeping", sources=self._ledger.controllers)
        cluster.more_queries += [self._agents.supervise, self._agents.order_any, self._ledger.read_any,
                                 self._ledger.write_any, self._ledger.write_any]

    def deck(self):
        deck = [(self.results, *kinds) for kinds in (("lie", "lie"), ("mute", "wipe"))]
        deck += [(self.results_after_kills,), (self.restored_host,)]
        deck += [(self.large_value,), (self.large_value_interrupted, 8 << 20)]
        deck += [(self.take_over, fault) for fault in ("none", "pause", "wipe", "plane cut", "both", "standby dies")]
        deck += [(self.good_rollout,), (self.bad_rollout, "canary"), (self.bad_rollout, "later"),
                 (self.stranded_canary, "cut"), (self.stranded_canary, "rollout killed")]
        self.rng.shuffle(deck)
        return [(self.first_table,), *deck, (self.blackout,), (self.read_everywhere,)]

    def first_table(self):
        table = message("table", "table", slot="table")
        self._publish(self._keeper.id, [table])
        self._await_table(self._agents.reject(table, []))

    def read_everywhere(self):
        in_parallel(lambda node: wait_until(lambda: self._ledger.read(node) is not None), self.cluster.nodes.values())

    def results(self, *kinds):
        """The lab's liars turn each result that they relay into its opposite, and invent others."""
        faults = dict(zip(self._relays_beside(self.cluster.controllers[0], len(kinds)), kinds))
        self._await_agents()
        with self._held(faults):
            for _ in range(4):
                self._agents.order(self.rng, self._all_but(faults), BOUND_S, owed=True)

    def results_after_kills(self):
        """Some nodes lose their daemon, and others their `apply`, right after they have reported."""
        self._await_agents()
        order = self._agents.order(self.rng, list(self.cluster.nodes), BOUND_S, owed=True)
        victim, *others = self.rng.sample(self.relays, 3)
        with self._held({victim: "kill"}):
            for number in others:
                self._agents.kill(number)
        self.cluster.settle()
        self._agents.ask_again(order, BOUND_S)

    def restored_host(self):
        """A host runs orders, and then comes back from an earlier backup, cursor and all. Its neighbours restart."""
        node = self.cluster.nodes[self.rng.choice(self.relays)]
        cursor, backup = node.folder / "agent-cursor", node.folder / "backup-cursor"
        self._await_agents()
        self._agents.order(self.rng, [node.id], BOUND_S, owed=True)
        shutil.copy(cursor, backup)
        self._age_snapshots([node])
        orders = [self._agents.order(self.rng, [node.id], BOUND_S, owed=True)["sha256"] for _ in range(3)]
        self.cluster.settle()
        with self._held(dict.fromkeys([node.id, *self.cluster.neighbours(node.id)], "kill")):
            self._agents.kill(node.id)
            node.rollback()
            shutil.copy(backup, cursor)
        self.cluster.settle()
        self._await_agents()
        self._note("host_restored", node=node.id, orders=orders)

    def large_value(self):
        """The controller dies as soon as it has acknowledged a value, and another node loses its disk."""
        self._send_large("launch", self.rng.randint(1 << 16, 1 << 20) + 1)
        value, answer = self._send_large("state", self.rng.randint(1 << 20, 4 << 20))
        wiped = self.rng.choice([n for n in self.relays if n not in self.cluster.neighbours(self._keeper.id)])
        with self._held({self._keeper.id: "kill"}):
            with self._held({wiped: "wipe"}):
                pass
            self._fetch_large(value, answer, self._all_but([self._keeper.id]))

    def large_value_interrupted(self, most_bytes):
        """The controller dies while the bytes are on their way to its neighbours. The publisher then tries again."""
        value = self._large("state", self.rng.randint(most_bytes // 2, most_bytes))
        witness = self.cluster.nodes[self._relays_beside(self._keeper.id, 1)[0]]
        with concurrent.futures.ThreadPoolExecutor() as pool:
            first_try = pool.submit(queries.publish, self._large_recorder, self._keeper, value, wait_s=BOUND_S)
            while not first_try.done() and not any(witness.data.glob(f"*{value['bytes']}*")):
                time.sleep(0.001)
            with self._held({self._keeper.id: self.rng.choice(["kill", "wipe"])}):
                in_parallel(lambda n: self._get_large(n, value), self.rng.sample(self.relays, 4))
        self.cluster.settle()
        _, answer = queries.publish(self._large_recorder, self._keeper, value, wait_s=BOUND_S)
        self._fetch_large(value, answer, list(self.cluster.nodes))

    def take_over(self, fault):
        old, new = self._owner, self._standby
        if fault in ("pause", "kill", "wipe"):
            with self._held({old: fault}):
                self._take_over(new)
        elif fault == "plane cut":
            with self._cut_off(self._plane_through(old)):
                self._take_over(new)
        elif fault == "both":
            self._take_over(new)
            in_parallel(lambda source: self._ask_for_topic(source), [old, new, old, new])
            self._take_over(new)
        elif fault == "standby dies":
            with concurrent.futures.ThreadPoolExecutor() as pool:
                pool.submit(self._ask_for_topic, new)
                time.sleep(self.rng.uniform(0.02, 0.1))
                with self._held({new: "kill"}):
                    return self._take_over(old)
        else:
            self._take_over(new)
        self._owner, self._standby = new, old

    def good_rollout(self):
        self._await_agents()
        with self._held({self.rng.choice(self.relays): "kill"}):
            canary = self.rng.choice([n for n in self.relays if self.cluster.nodes[n].process])
            digest = self._roll_out(canary, owed=True)
        self._await_table(digest)

    def bad_rollout(self, where):
        canary, other = self.rng.sample(self.relays, 2)
        self._await_agents()
        self._roll_out(canary, rejects=[canary if where == "canary" else other])
        self._await_table(self._table)

    def stranded_canary(self, fault):
        """The canary has taken the value, and then hears no more of the rollout."""
        canary = self.rng.choice(self.relays)

        def await_return():
            since = time.time()
            wait_until(lambda: self._tables().get(canary) == self._table)
            self._note("stranded", since=since, node=canary, timeout_s=SHORT_TIMEOUT_S, sha256=self._table)

        def strand(process, digest):
            wait_until(lambda: process.poll() is not None or self._tables().get(canary) == digest)
            if process.poll() is not None:
                return
            if fault == "cut":
                with self._cut_off([canary]):
                    return await_return()
            process.send_signal(signal.SIGKILL)
            await_return()

        self._await_agents()
        self._roll_out(canary, soak_s=3, timeout_s=SHORT_TIMEOUT_S, meanwhile=strand)
        self._await_table(self._table)

    def _await_agents(self):
        def is_served(node):
            return sum(each["state"] == "well" and each["topic"] in ("orders", "table")
                       for each in (node.status() or {"appliers": []})["appliers"]) == 2

        in_parallel(lambda node: wait_until(lambda: is_served(node)), self.cluster.nodes.values())

    def _large(self, topic, size):
        slot = {"slot": f"large-{self.rng.randrange(2)}"} if topic == "state" else {}
        return message(topic, "large", bytes=size, retry_id=True, **slot)

    def _send_large(self, topic, size):
        value = self._large(topic, size)
        return value, queries.publish(self._large_recorder, self._keeper, value, wait_s=BOUND_S)[1]

    def _get_large(self, number, value):
        return queries.get(self.cluster.recorder, self.cluster.nodes[number], self._keeper.id, value["slot"])

    def _fetch_large(self, value, answer, numbers):
        since = time.time()
        self.cluster.wait_for(numbers, {str(self._keeper.id): answer.get("seq", 0)})
        in_parallel(lambda n: wait_until(lambda: self._get_large(n, value)), numbers)
        self._note("spread", since=since, key=value["slot"], seq=answer.get("seq"), nodes=numbers)

    def _ask_for_topic(self, source):
        return queries.ask(self.cluster.nodes[source], "take-over", TOPIC, wait_s=BOUND_S + 5)[0]

    def _take_over(self, source):
        since = time.time()
        code = self._ask_for_topic(source)
        done = time.time()
        wait_until(lambda: self._ledger.last_acknowledged[source] > done)
        self._note("taken_over", since=since, done=done, source=source, code=code)

    def _roll_out(self, canary, rejects=(), owed=False, soak_s=0.5, timeout_s=BOUND_S, meanwhile=lambda *_: None):
        """Returns the value's SHA-256. If it is `owed`, nothing stands in its way."""
        table, file = message("table", "table", slot="table"), self.cluster.folder / "table"
        digest = self._agents.reject(table, rejects)
        mark = record.fingerprint("table", "table", digest)
        file.write_bytes(publisher.payload_of(table))
        self._note("send", source=self._keeper.id, fingerprint=mark, message=table)
        command = ["toruscast", "rollout", "table", "table", file, "--socket", self._keeper.socket, "--json",
                   "--stage", f"[{canary}]", "--stage", "40%", "--soak", str(soak_s), "--timeout", str(timeout_s)]
        since, given = time.time(), set()
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            meanwhile(process, digest)
            while process.poll() is None:
                given.add(queries.mark_of(queries.ask(self.cluster.nodes[canary], "get", "table", "table")[1]))
                time.sleep(0.1)
            answer = json.loads(process.stdout.read() or "{}")
        self._note("rollout", since=since, sha256=digest, fingerprint=mark, code=process.returncode, owed=owed,
                   outcome=answer.get("outcome"), reason=answer.get("reason"), canary=canary, rejects=rejects,
                   left_out=[n for group in answer.get("left_out", []) for n in group["nodes"]],
                   was_given=mark in given)
        return digest

    def _tables(self):
        """{node: the SHA-256 of the last table that its program took}"""
        return {run["node"]: run["sha256"] for run in self._agents.runs()
                if run["topic"] == "table" and not run["code"]}

    def _await_table(self, digest):
        self._table = digest
        wait_until(lambda: self._tables() == dict.fromkeys(self.cluster.nodes, digest))
        self._note("rested", sha256=digest)


class ShortFeatureFaults(FeatureFaults):
    """One episode of each feature, with one fault at a time, which a flat torus can take."""

    def deck(self):
        deck = [(self.results, "lie"), (self.large_value_interrupted, 2 << 20), (self.take_over, "kill"),
                (self.bad_rollout, "later")]
        return [(self.first_table,), *self.rng.sample(deck, len(deck)), (self.read_everywhere,)]
