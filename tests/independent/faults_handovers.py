"""Episodes in which state topics change hands, or their inventory changes, under pipelined writers. See faults.py.

No writer repeats what is in doubt, and every key is read before anything is written again. So a value that a step has
lost stays lost.
"""

import concurrent.futures
import contextlib
import hashlib
import itertools
import json
import pathlib
import random
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import keys
import queries
import record
from cluster import Cluster, in_parallel, wait_until
from evidence import BOUND_S, seq_of_fence
from faults_changes import UNUSED_SEQS, edit
from faults_cuts import NetworkFaults
from launchers import toruscast
from node import Node, heads_of

SIGNED, PLAIN, SHARED = "signed", "plain", "shared"  # All but PLAIN need an approval. SHARED has two keepers.
SECOND_STANDBY = f"standby_topics = {json.dumps([PLAIN, SIGNED])}"


class Write(NamedTuple):
    """Of two writes of a key, the one with the higher number is the newer. The value begins with that number."""
    topic: str
    key: str
    number: int
    data: bytes
    approval: str = ""


class HandoverFaults(NetworkFaults):
    TABLES = [{"standby_topics": [SIGNED, PLAIN]}, {"state_topics": ["state", SIGNED, PLAIN, SHARED]},
              {"state_topics": ["state", SHARED], "standby_topics": [PLAIN, SIGNED]}]

    @staticmethod
    def more_inventory(folder: pathlib.Path) -> str:
        public = keys.toruscast("key", "make", "approver", folder / "approvers/only").strip()
        return "".join(f'\n[[approval]]\ntopic = "{topic}"\napprovers = ["{public}"]\nneeded = 1\n'
                       for topic in (SIGNED, SHARED))

    def __init__(self, cluster: Cluster, rng: random.Random) -> None:
        super().__init__(cluster, rng)
        self._standby, self._owner, self._third = (cluster.nodes[n] for n in cluster.controllers)
        self._keeper, self._inventory = self._owner, cluster.folder / "site/inventory.toml"
        self._numbers, self._keys = itertools.count(1), set[tuple[str, str]]()
        self._patience = BOUND_S
        self._note("bookkeeping", sources=cluster.controllers)

    def deck(self) -> list[tuple[Any, ...]]:
        deck = [(self.planned_take_over,)] * 5 + [(self.standby_leaves,)] * 3 + [(self.writer_fails_over,)] * 2
        deck += [(self.owner_is_cut_off,)]
        self.rng.shuffle(deck)
        return [*deck, (self.keeper_leaves,), (self.planned_take_over,), (self.owner_is_revoked,)]

    def planned_take_over(self) -> None:
        """The owner has a backlog of large values for a few keys."""
        hot = [f"hot-{n}" for n in range(4)]
        streams = [[write for _ in range(rounds) for write in self._writes(topic, hot, 60_000)]
                   for topic, rounds in ((SIGNED, 40), (PLAIN, 5))]
        for stream in streams:  # Each key has an acknowledged value to lose.
            self._write(self._owner.socket, stream[:len(hot)])
        with self._written([stream[len(hot):] for stream in streams]):
            time.sleep(self.rng.uniform(0.05, 0.15))
            self._take_over(SIGNED, PLAIN)
        self._read_all()

    def owner_is_cut_off(self) -> None:
        """It is then sent values, which it cannot acknowledge. It comes back after a take-over, and takes all back."""
        names = [f"cut-{next(self._numbers)}" for _ in range(4)]
        for topic in (SIGNED, PLAIN):
            self._write(self._owner.socket, self._writes(topic, names, 16))
        late = [self._writes(topic, names, 16) for topic in (SIGNED, PLAIN)]
        with contextlib.ExitStack() as writers, self._cut_off([self._owner.id]):
            writers.enter_context(self._written(late))
            time.sleep(1)
            self._take_over(SIGNED, PLAIN)
        self._read_all()
        self._take_over(SIGNED, PLAIN)
        self._read_all()

    def standby_leaves(self) -> None:
        """New keys are written while a standby is taken out of the inventory, and while it is put back."""
        for old, new in ((SECOND_STANDBY, "standby_topics = []"), ("standby_topics = []", SECOND_STANDBY)):
            name = f"new-{next(self._numbers)}"
            streams = [self._writes(topic, [f"{name}-{n}" for n in range(count)], 16)
                       for topic, count in ((SIGNED, 120 if old == SECOND_STANDBY else 20), (PLAIN, 20))]
            edit(self._inventory, old, new)
            since = time.time()
            self._push(lambda: self._written(streams, span_s=0.25))
            self._note("owner_stayed", since=since)
            self._read_all()

    def keeper_leaves(self) -> None:
        """Its values have replaced the other keeper's. They go with the topic, and the older ones must not return."""
        for keeper in (self._keeper, self._third):
            self._write(keeper.socket, self._writes(SHARED, ["replaced"], 16))
            self.cluster.settle()
        lists = [f"state_topics = {json.dumps(topics)}" for topics in (["state", SHARED], ["state"])]
        before = self._inventory.read_text()
        head, _, table = before.partition(f'host = "cn{self._third.id}"')
        self._inventory.write_text(head + _ + table.replace(*lists, 1).replace(f', "{SHARED}"]', "]", 1))
        self._push()
        self._read_all()
        self._keys.remove((SHARED, "replaced"))
        self._inventory.write_text(before)
        self._push()

    def writer_fails_over(self) -> None:
        """A publisher with both sockets has values under way when the owner hangs. Another client replaces them."""
        old, new, reader = self._owner, self._standby, self.cluster.nodes[self.rng.choice(self.relays)]
        under_way: list[Write] = []
        stop = threading.Event()

        def write_on() -> None:
            with contextlib.closing(toruscast.ReconnectingPublisher([old.socket, new.socket])) as client:
                while not stop.is_set():
                    under_way[:] = self._writes(PLAIN, [f"once-{next(self._numbers)}" for _ in range(2)], 16)
                    self._pipeline(client, list(under_way))

        def in_force() -> list[str]:
            return [write.key for write in list(under_way) if self._get(reader, PLAIN, write.key) == write.number]

        with concurrent.futures.ThreadPoolExecutor() as pool:
            writer = pool.submit(write_on)
            try:
                for _ in range(30):
                    time.sleep(self.rng.uniform(0.02, 0.08))
                    old.pause()
                    time.sleep(0.2)
                    if in_force():
                        break
                    old.resume()
            finally:
                stop.set()
            with self._held({old.id: "pause"}):
                self._take_over(PLAIN)
                self._write(new.socket, self._writes(PLAIN, in_force(), 16))
                concurrent.futures.wait([writer], timeout=6)
            writer.result()
        self.cluster.settle()
        self._ask_for(new, SIGNED)
        self._read_all()

    def owner_is_revoked(self) -> None:
        """The values up to the good seq must stand, and outlast a take-over. Nobody publishes them again."""
        if self._owner.id in self.cluster.keepers:  # The other checks take a successor to begin with no state.
            self.planned_take_over()
        villain, rest, since = self._owner, self._all_but([self._owner.id]), time.time()
        reinstall, due = keys.make_successor(self.cluster, villain), set(self._keys)
        good_seq = heads_of(villain.status())[str(villain.id)]
        self._note("attack", kinds={villain.id: "revoked"}, rogues=[], stolen=False)
        late = [self._writes(topic, [f"late-{n}" for n in range(40)], 16) for topic in (SIGNED, PLAIN)]
        self._push(lambda: self._written(late, span_s=0.5), "--revoke", f"cn{villain.id}", "--successor",
                   "--good-state-until", str(good_seq))
        self._keys, fences, streams = due, set(), []

        def all_are_level() -> bool:
            statuses = in_parallel(lambda n: self.cluster.nodes[n].status(), rest)
            streams[:] = [each for status in statuses for each in status["sources"] if each["source"] == villain.id]
            fences.update(each["fence"] for status in statuses for each in status["kept"]
                          if each["source"] == villain.id)
            return bool(fences) and {stream["last_entry"] for stream in streams} == fences

        wait_until(all_are_level)
        last_seq = seq_of_fence(min(fences), streams)
        villain.end()
        villain.wipe()
        reinstall()
        self._take_over(SIGNED, PLAIN)
        clean_at = time.time()
        villain.start()
        self.cluster.wait_for(rest, self._expect_publishes(villain.id))
        self._note("compromised", since=since, node=villain.id, clean_at=clean_at, first_seq=last_seq + 1,
                   last_seq=last_seq, revoked=True, accomplices=[], honest=True, unused=UNUSED_SEQS)
        self._read_all()

    def _take_over(self, *topics: str) -> None:
        in_parallel(lambda topic: self._ask_for(self._standby, topic), topics)
        self._owner, self._standby = self._standby, self._owner

    def _ask_for(self, node: Node, topic: str) -> None:
        self._note("step", what=f"the take-over of {topic}", code=queries.ask(node, "take-over", topic,
                                                                              wait_s=BOUND_S + 5)[0])

    def _push(self, meanwhile: Callable[[], Any] = contextlib.nullcontext, *options: str) -> None:
        version = keys.version_at(self._standby)
        change = self.cluster.folder / f"change.{version}"
        keys.toruscast("config", "sign", self._inventory, "--out", change, *options)
        keys.note_change(self.cluster, self._standby, change, version, recurs=True)
        with meanwhile():
            self._note("step", what="a push", code=queries.ask(self._standby, "config", "push", change,
                                                               wait_s=BOUND_S + 5)[0])

    def _writes(self, topic: str, names: list[str], size: int) -> list[Write]:
        numbers = [next(self._numbers) for _ in names]
        values = [b"%d %b" % (number, hashlib.shake_128(b"%d" % number).digest(size)) for number in numbers]
        approvals = [""] * len(names)
        if topic != PLAIN:
            pairs = list(zip(names, values))
            # Up to 32 keys in one command are a transaction, and these are sent one by one.
            text = "".join(toruscast.approve(topic, dict(batch), cluster="independent",
                                             secret=self.cluster.folder / "approvers/only")
                           for batch in ([pairs] if len(pairs) > 32 else [[pair] for pair in pairs]))
            approvals = [line for line in text.splitlines() if not line.startswith("#")]
        return [Write(topic, *fields) for fields in zip(names, numbers, values, approvals, strict=True)]

    @contextlib.contextmanager
    def _written(self, streams: list[list[Write]], span_s: float = 0) -> Iterator[None]:
        """Each stream goes to the owner during the block, on a connection of its own."""
        with concurrent.futures.ThreadPoolExecutor() as pool:
            writers = [pool.submit(self._write, self._owner.socket, each, span_s / len(each)) for each in streams]
            yield
        for writer in writers:
            writer.result()

    def _write(self, socket: str, writes: list[Write], gap_s: float = 0) -> None:
        with contextlib.closing(toruscast.Publisher(socket)) as client:
            self._pipeline(client, writes, gap_s)

    def _pipeline(self, client: Any, writes: list[Write], gap_s: float = 0) -> None:
        sent = []
        try:
            for write in writes:
                self._note_sent(write, write.data)
                self._keys.add((write.topic, write.key))
                sent.append((write, client.send(write.topic, write.key, write.data,
                                                approvals=[write.approval] if write.approval else [])))
                time.sleep(gap_s)
        except toruscast.Error as error:
            self._note_answer(write, "unknown", str(error))
        for write, pending in sent:
            outcome, error = "acknowledged", None
            try:
                pending.result()
            except toruscast.Error as failure:
                outcome, error = "refused" if isinstance(failure, toruscast.Refused) else "unknown", str(failure)
            self._note_answer(write, outcome, error)

    def _note_sent(self, write: Write, data: bytes) -> None:
        mark = record.fingerprint(write.topic, write.key, hashlib.sha256(data).hexdigest())
        for source in self.cluster.controllers:  # Each new owner publishes the keys again.
            self._note("send", source=source, fingerprint=mark,
                       message={"topic": write.topic, "key": write.key, "valid": True, "recurs": True})

    def _note_answer(self, write: Write, outcome: str, error: str | None) -> None:
        self._note("write", topic=write.topic, key=write.key, number=write.number, outcome=outcome, error=error)
        if outcome == "unknown":  # An owner that takes the topic back deletes a key that only its late write had set.
            self._note_sent(write, b"")

    @staticmethod
    def _get(node: Node, topic: str, key: str) -> int | str:
        """The value's number, 0 if there is none, or why the node gives no answer."""
        try:
            value = toruscast.get(topic, key, node.socket, timeout=5)
        except toruscast.Error as error:
            return str(error)
        return int(value.data.partition(b" ")[0]) if value else 0

    def _read_all(self) -> None:
        """Asks the owner and two other nodes for every key that was ever sent."""
        self.cluster.settle()
        for node in [self._owner, *map(self.cluster.nodes.get, self.rng.sample(self.relays, 2))]:
            since, given, due = time.time(), {}, sorted(self._keys)
            while due:
                given |= {name: self._get(node, *name) for name in due}
                due = [name for name in due if isinstance(given[name], str) and name[0] != SHARED]
                if due and time.time() > since + self._patience:
                    self._patience = 0  # The run has failed, and need not wait for those keys at each later step.
                    break
                time.sleep(0.2 * bool(due))
            self._note("standing", since=since, node=node.id, may_be_withheld=[SHARED],
                       values=[[*name, value] for name, value in given.items()])
