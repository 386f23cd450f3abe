"""Episodes for a topic that needs approvals. See faults.py.

Through all of them one client changes its keys, rightly and wrongly in turn, while others read them.
"""

import base64
import collections
import contextlib
import hashlib
import itertools
import json
import pathlib
import random
import signal
import threading
import time
from typing import Any

import keys
import queries
import record
from cluster import Cluster, in_parallel, wait_until
from evidence import BOUND_S
from faults_cuts import NetworkFaults
from node import Node
from workers import Workers

TOPIC = "guarded"
KEYS = ["rack-0", "rack-1", "rack-2"]
COLD = "rack-cold"  # It is set once, so no later change can hide its loss.
APPROVERS = ["first", "second", "third"]
FLAWS = ["none given", "one given", "one twice", "a stranger's", "other bytes", "other key", "other cluster", "replay",
         "deletion"]


class ApprovalFaults(NetworkFaults):
    TABLES = [{"standby_topics": [TOPIC]}, {"state_topics": ["state"]}, {"state_topics": ["state", TOPIC]}]

    @staticmethod
    def more_inventory(folder: pathlib.Path) -> str:
        public = [keys.toruscast("key", "make", "approver", folder / "approvers" / name).strip()
                  for name in [*APPROVERS, "stranger"]]
        return f'\n[[approval]]\ntopic = "{TOPIC}"\napprovers = {json.dumps(public[:-1])}\nneeded = 2\n'

    def __init__(self, cluster: Cluster, rng: random.Random) -> None:
        super().__init__(cluster, rng)
        self._owner, self._standby = self._villain, cluster.nodes[cluster.controllers[0]]
        self._folder, self._numbers = cluster.folder / "approvers", itertools.count(1)
        self._in_force: dict[str, list[tuple[int, list[str]]]] = collections.defaultdict(list)
        self._last_change, self._flaws = 0.0, itertools.cycle(FLAWS)
        self._writing = threading.Lock()  # A change with a higher number must have the newer approvals.
        self._readers = rng.sample(self.relays, 5)
        self._workers = Workers(cluster, {(n, "guard"): ["--topic", TOPIC, "--deletions"] for n in self._readers})
        self._note("bookkeeping", sources=[self._owner.id, self._standby.id])
        cluster.more_queries += [self._workers.supervise, self._write_any, self._read_any, self._read_any]

    def deck(self) -> list[tuple[Any, ...]]:
        deck = [(self.readers_fail, "wipe", "cut"), (self.readers_fail, "rollback", "pause"), (self.liars,),
                (self.owner_fails, "kill"), (self.owner_fails, "wipe"), (self.hand_over_and_back, "pause"),
                (self.hand_over_and_back, "kill"), (self.blackout,), (self.owner_returns_amid_changes, "pause"),
                (self.owner_returns_amid_changes, "kill")]
        self.rng.shuffle(deck)
        # A thief's alarms stay, and would excuse false ones in later episodes.
        return [(self.go_on,), *deck, (self.thief,)]

    def go_on(self) -> None:
        """An approved change is acknowledged, and then every node answers for every key."""
        self.cluster.settle()
        with self._writing:
            if not self._in_force[COLD]:
                self._change(self.rng, COLD, "")
        since = time.time()
        wait_until(lambda: self._last_change > since and all(self._in_force[key] for key in KEYS))
        in_parallel(lambda pair: wait_until(lambda: self._read(*pair)),
                    itertools.product(self.cluster.nodes.values(), [*KEYS, COLD]))
        self._note("approvals_went_on", since=since, keys=[*KEYS, COLD])

    def readers_fail(self, first: str, second: str) -> None:
        one, other = self.rng.sample(self._readers, 2)
        with self._cut_off([other]) if second == "cut" else self._held({other: second}), self._held({one: first}):
            time.sleep(4)
        self.go_on()

    def liars(self) -> None:
        """They have the controllers' keys, and a node beside them fetches its state anew."""
        reader = self.rng.choice(self._readers)
        liars = [n for n in self._relays_beside(reader, len(self.relays)) if n not in self._readers][:2]
        with self._held(dict.fromkeys(liars, "lie"), stolen=True):
            with self._held({reader: "wipe"}):
                pass
            time.sleep(4)
        self.go_on()

    def owner_fails(self, kind: str) -> None:
        with self._held({self._owner.id: kind}):
            time.sleep(2)
        self.go_on()

    def hand_over_and_back(self, kind: str) -> None:
        """The record of used approvals must go with the topic, so each new owner is offered every replay."""
        with contextlib.ExitStack() as no_changes:
            with self._held({self._owner.id: kind}):
                self._take_over(no_changes)
            self._read_what_was_taken_over()
        self.go_on()
        with contextlib.ExitStack() as no_changes:
            self._take_over(no_changes)
            self._read_what_was_taken_over()
        self.go_on()

    def owner_returns_amid_changes(self, kind: str) -> None:
        """The client goes on at once on each new owner, so only the key that it leaves alone can show a loss."""
        for faults in ({self._owner.id: kind}, {}):
            with self._held(faults), contextlib.ExitStack() as no_changes:
                self._take_over(no_changes)
            self.go_on()

    def thief(self) -> None:
        """The owner is content with one approval, and a neighbour with its key helps it. It is reinstalled."""
        villain = self._villain
        helper = [n for n in self._relays_beside(villain.id, len(self.relays)) if n not in self._readers][0]
        with self._held({helper: "lie"}, {villain.id: str(villain.folder / "signing.key")}), self._writing:
            self._note("attack", kinds={villain.id: "thief"}, rogues=[villain.id], stolen=True)
            villain.end(signal.SIGTERM)
            villain.own_limits = ["--approvals-needed", "1"]
            since = time.time()
            villain.start()
            self.cluster.wait_for([villain.id], {}, ready=True)
            for key in KEYS:
                self._change(self.rng, key, "one given", by_thief=True)
            self._show_progress([villain.id, helper])
            in_parallel(lambda pair: self._read(*pair), itertools.product(self.cluster.nodes.values(), KEYS))
            self._note("theft", since=since, node=villain.id)
            villain.end()
            villain.wipe()
            villain.own_limits = []
        villain.start()
        self.go_on()

    def _take_over(self, no_changes: contextlib.ExitStack) -> None:
        """The client writes throughout, but nothing reaches the new owner until `no_changes` is closed."""
        queries.ask(self._standby, "take-over", TOPIC, wait_s=BOUND_S + 5)
        no_changes.enter_context(self._writing)
        self._owner, self._standby = self._standby, self._owner
        for key in KEYS:
            self._change(self.rng, key, "replay")

    def _read_what_was_taken_over(self) -> None:
        self.cluster.settle()
        since, due = time.time(), [*KEYS, COLD]
        in_parallel(lambda pair: wait_until(lambda: self._read(*pair)),
                    itertools.product(self.cluster.nodes.values(), due))
        self._note("approvals_handed_over", since=since, keys=due)

    def _write_any(self, rng: random.Random) -> None:
        with self._writing:
            self._change(rng, rng.choice(KEYS), next(self._flaws) if rng.random() < 0.5 else "")

    def _approve(self, signers: list[str], key: str, data: bytes, cluster: str = "independent") -> list[str]:
        value, options = self._folder / "value", []
        value.write_bytes(data)
        for signer in signers:
            out = self._folder / f"{time.time_ns()}.approval"
            keys.toruscast("approve", TOPIC, key, value, "--cluster", cluster, "--key", self._folder / signer,
                           "--out", out)
            options += ["--approval", str(out)]
        return options

    def _change(self, rng: random.Random, key: str, flaw: str, by_thief: bool = False) -> None:
        """The value is its number. Without a `flaw`, it is approved as it must be."""
        number, signers = next(self._numbers), rng.sample(APPROVERS, 2)
        signers = {"none given": [], "deletion": [], "one given": signers[:1], "one twice": signers[:1] * 2,
                   "a stranger's": [signers[0], "stranger"]}.get(flaw, signers)
        if flaw != "replay":
            approvals = self._approve(signers, key + "x" * (flaw == "other key"),
                                      b"%d" % (number + (flaw == "other bytes") * 10**6),
                                      "another" if flaw == "other cluster" else "independent")
        elif len(self._in_force[key]) > 1:
            number, approvals = rng.choice(self._in_force[key][-4:-1])
        else:
            return
        data = b"" if flaw == "deletion" else b"%d" % number
        digest, since = hashlib.sha256(data).hexdigest(), time.time()
        for controller in (self._owner, self._standby) if flaw != "replay" else ():
            self._note("send", source=controller.id, fingerprint=record.fingerprint(TOPIC, key, digest),
                       message={"topic": TOPIC, "key": key, "valid": not flaw, "recurs": True})
        words = ["delete", TOPIC, key] if flaw == "deletion" else ["publish", "--topic", TOPIC, "--key", key]
        _, answer = queries.ask(self._owner, *words, *approvals, data=data, wait_s=2 if by_thief else 5)
        outcome = "acknowledged" if "seq" in answer else answer.get("outcome", "unknown")
        self._note("change", since=since, key=key, number=number, sha256=digest, flaw=flaw, by_thief=by_thief,
                   outcome=outcome, error=answer.get("error"))
        if outcome == "acknowledged" and not flaw:
            self._in_force[key].append((number, approvals))
            self._last_change = since

    def _read_any(self, rng: random.Random) -> None:
        self._read(self.cluster.nodes[rng.choice(rng.choice([self._readers, list(self.cluster.nodes)]))],
                   rng.choice(KEYS))

    def _read(self, node: Node, key: str) -> bool:
        since = time.time()
        _, answer = queries.ask(node, "get", TOPIC, key)
        if answer:
            digest = hashlib.sha256(base64.b64decode(answer["data"])).hexdigest() if "data" in answer else None
            self._note("reading", since=since, node=node.id, key=key, sha256=digest)
        return bool(answer)
