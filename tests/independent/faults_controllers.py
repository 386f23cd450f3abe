"""Episodes in which a controller is one of the faults. They are written as those in faults.py are."""

import contextlib
import signal
import time

import keys
import publisher
import queries
import sites
from cluster import Clients, in_parallel, listed_controllers, wait_until
from evidence import BOUND_S, seq_of_fence
from faults import Faults
from node import heads_of


class ControllerFaults(Faults):
    def __init__(self, cluster, rng):
        super().__init__(cluster, rng)
        self._note = cluster.recorder.note
        self._villain = cluster.nodes[cluster.controllers[-1]]

    def _choose_hubs(self):
        controller = self.rng.choice(self.cluster.controllers)
        return [controller, *self._relays_beside(controller, 1)]

    def deck(self):
        deck = [(self.orphan, cut) for cut in (0, 2, 2, 3)]
        deck += [(self.equivocate, liar) for liar in ("alone", "beside", "afar")]
        deck += [(self.short_handed, kind) for kind in ("kill", "wipe")]
        deck += [(self.vanish, who) for who in ("controller", "relay")]
        deck += [(self.force,), (self.fork,), (self.rights,)]
        self.rng.shuffle(deck)
        return deck + [(self.flood,)]  # Last, because it makes every later dump of a log slow.

    def orphan(self, cut):
        """A controller and one more node die in mid-send.

        A killed process still sends what is in its sockets, and a machine that loses power does not. So
        unless `cut` is 0, cables hold back the last words: the controller's to `cut` of its neighbours,
        and all or most of those that the other node, one of the remaining neighbours, passes on.
        """
        if cut:
            source, other = self._hubs
            links = [(source, n) for n in self.rng.sample(sorted({*self.cluster.neighbours(source)} - {other}), cut)]
            links += [(other, n) for n in self.rng.sample(sorted({*self.cluster.neighbours(other)} - {source}),
                                                          self.rng.choice([3, 4, 5, 5]))]
        else:
            source, links = self.rng.choice(self.cluster.controllers), []
            other = self.rng.choice(self.cluster.neighbours(source) if self.rng.random() < 0.8 else self.relays)
        cables = [self._cables[frozenset(link)] for link in links]
        healthy = [self.cluster.nodes[n] for n in self.cluster.nodes if n not in (source, other)]
        time.sleep(self.rng.uniform(0, 0.3))
        for cable in cables:
            cable.become("cut")
            time.sleep(self.rng.uniform(0, 0.02))
        time.sleep(self.rng.uniform(0.02, 0.2))
        with self._held({source: "kill", other: "kill"}):
            since, rounds = time.time(), []
            logged = self.cluster.nodes[source].dumped_heads.get(source, 0)

            def all_agree():
                rounds.append(time.time())
                heads = {heads_of(status)[str(source)] if status else -1
                         for status in in_parallel(lambda node: node.status(), healthy)}
                return len(heads) == 1 and heads.pop() >= logged

            if wait_until(all_agree):
                time.sleep(1.5)  # The neighbours may still commit more, and then all must get that too.
                wait_until(all_agree)
            self._note("orphaned", since=since, source=source, down=[source, other], owed_at=rounds[-1])
        for cable in cables:
            cable.become("sound")

    def short_handed(self, kind):
        """A controller restarts beside one neighbour that stays dead and one on an empty disk."""
        source = self.rng.choice(self.cluster.controllers)
        dead, reimaged = self._relays_beside(source, 2)
        with self._held({dead: "kill"}):
            time.sleep(self.rng.uniform(0, 0.5))
            with self._held({source: kind, reimaged: "wipe"}):
                pass
            self._expect_publishes(source)

    def force(self):
        """A controller restarts beside three dead neighbours, and then two, and an operator forces it."""
        source = self.rng.choice(self.cluster.controllers)
        controller, (one, other, third) = self.cluster.nodes[source], self._relays_beside(source, 3)

        def consent(user, *options, **expected):
            queries.command(self.cluster.recorder, controller, user, "force-recovery", *options, **expected)

        with self._held({one: "kill", other: "kill"}):
            time.sleep(self.rng.uniform(0.2, 1))
            with self._held({third: "kill"}):
                with self._held({source: self.rng.choice(["kill", "wipe"])}):
                    pass
                since = time.time()
                time.sleep(1)
                consent("operator", "--accept-risk", safe=False)
            # That neighbour has restarted beside two dead ones, so it answers only once it is forced too.
            restarted = self.cluster.nodes[third]
            wait_until(lambda: "force-recovery" in (restarted.status() or {"reason": ""})["reason"])
            queries.command(self.cluster.recorder, restarted, "operator", "force-recovery", "--accept-risk",
                            "--source", str(source), safe=True, allowed=True)
            wait_until(lambda: "force-recovery" in (controller.status() or {"reason": ""})["reason"])
            consent("operator", safe=False)
            for user in ("reader", "launcher"):
                consent(user, "--accept-risk", allowed=False)
            time.sleep(1)
            self._note("held", since=since, faulty=[], down=[], gagged=source)
            consent("operator", "--accept-risk", safe=True, allowed=True)
            self._note("forced", source=source)
            self._expect_publishes(source)

    def fork(self):
        """Past the budget: a controller and all its neighbours come back from one backup."""
        source = self.rng.choice(self.cluster.controllers)
        controller = self.cluster.nodes[source]
        rack = [self.cluster.nodes[n] for n in (source, *self.cluster.neighbours(source))]
        # Another controller in the rack would lose its memory too, and is not the subject here.
        rack = [node for node in rack if node is controller or node.id in self.relays]
        self._note("attack", kinds={node.id: "backup" for node in rack}, rogues=[], stolen=True)
        with self._held({node.id: "pause" for node in rack}):
            in_parallel(lambda node: node.snapshot(), rack)
        self.cluster.settle()
        self._strike(dict.fromkeys(rack, "kill"))
        since = time.time()
        for node in rack:
            node.rollback()
            node.start()
        wait_until(lambda: (controller.status() or {}).get("state") in ("forked", "ready"))
        self._note("restored", since=since, node=source)
        for wipe in (False, True):  # As the runbook says.
            if (controller.status() or {}).get("state") == "forked":
                controller.end(signal.SIGTERM)
                if wipe:
                    controller.wipe()
                controller.start()
                wait_until(lambda: (controller.status() or {}).get("state") in ("forked", "ready"))

    def vanish(self, who):
        """The data folder of a running daemon is removed, or moved."""
        node = self.cluster.nodes[self.rng.choice(self.cluster.controllers if who == "controller" else self.relays)]
        node.lose_log(move=self.rng.random() < 0.5)
        node.start()

    def rights(self):
        controller = self.cluster.nodes[self.rng.choice(self.cluster.controllers)]
        for user in sites.USERS:
            for read in (["status"], ["last-entry", "--source", str(controller.id)]):
                queries.command(self.cluster.recorder, controller, user, *read, allowed=True)
            for topic in ("launch", "routes"):
                queries.publish_as(self.cluster.recorder, controller, user, topic, (user, topic) == ("launcher", "launch"))

    def flood(self):
        """Two controllers lift their own limits and send all they can, while another node restarts."""
        flooders = [self.cluster.nodes[n] for n in self.rng.sample(self.cluster.controllers, 2)]
        limits = listed_controllers(self.cluster.folder)[flooders[0].id]
        self._note("attack", kinds={node.id: "flood" for node in flooders}, rogues=[], stolen=False)
        self._set_own_limits(flooders, "--ignore-own-rate")
        floods = Clients(publisher.flood, [(self.cluster.record_folder, node.id, node.socket, size)
                                           for node, size in zip(flooders, (publisher.MAX_BYTES, 2048))])
        time.sleep(2)
        since = time.time()
        witnesses = [self.cluster.nodes[n] for n in self.relays]
        in_parallel(lambda node: node.status(), witnesses)
        with self._held({self.rng.choice(self.relays): "kill"}):
            time.sleep(1)
        honest = [n for n in self.cluster.nodes if self.cluster.nodes[n] not in flooders]
        self._show_progress([node.id for node in flooders])
        self.cluster.wait_for(honest, {}, ready=True)
        self._note("flooded", since=since, flooders=[node.id for node in flooders],
                   bytes_per_s=limits["max_bytes_per_s"])
        floods.finish()
        self._set_own_limits(flooders)

    def equivocate(self, liar):
        """For a while a controller signs two values for each seq. A liar with its key may help it."""
        with self._compromised(self._accomplice(liar)) as accomplices:
            self._villain.act({"kind": "equivocate", "until_unix_ns": time.time_ns() + 60 * 10**9})
            time.sleep(self.rng.uniform(1.5, 3))
            self._show_progress([self._villain.id, *accomplices])
            self._villain.act()
            self._villain.end()
            self._villain.start()
            self.cluster.wait_for([self._villain.id], {}, ready=True)
            self._last_seq = max(self.cluster.probe(self._villain.id).values(), default=0)

    def revoke(self, attack):
        """A controller does lasting harm, and is revoked."""
        villain = self._villain
        liar = "alone" if attack != "split" else self.rng.choice(["beside", "afar"])
        with self._compromised(self._accomplice(liar)) as accomplices:
            for kind in ["equivocate"] if attack == "split" else ["poison", attack]:
                villain.act({"kind": kind})
                time.sleep(4 if attack == "split" else 1.5)
            self._show_progress([villain.id, *accomplices])
            if self.rng.random() < 0.5:
                villain.end()
            self._fence_and_replace(accomplices)
        self.cluster.settle()
        # Until it is published again a node may refuse the key, but must not give its value from before the fence.
        oldest = publisher.slot_key(villain.id, 0)
        in_parallel(lambda node: queries.get(self.cluster.recorder, node, villain.id, oldest), self.cluster.nodes.values())
        self._publish_state_again()
        self.cluster.settle()
        self.cluster.fetch_state(self.cluster.nodes)

    def _fence_and_replace(self, accomplices):
        """Another controller pushes the one change that revokes it and names its successor."""
        villain = self._villain
        rest = [n for n in self.cluster.nodes if n != villain.id and n not in accomplices]
        reinstall = keys.make_successor(self.cluster, villain)
        # Every node answers, and `revocation_is_clean` fails if one is past the fence. So no seq need be left out.
        keys.sign_and_push(self.cluster, self.cluster.nodes[self.cluster.controllers[0]], "--revoke",
                           keys.host_of(self.cluster, villain), "--successor", "--again", "--unused-seqs", "0",
                           numbers=rest)
        statuses = in_parallel(lambda n: self.cluster.nodes[n].status(), rest)
        [fence] = {kept["fence"] for status in statuses for kept in status["kept"] if kept["source"] == villain.id}
        self._last_seq = seq_of_fence(fence, [stream for status in statuses for stream in status["sources"]
                                              if stream["source"] == villain.id])
        villain.end()
        villain.wipe()
        reinstall()
        self._clean_at = time.time()
        villain.start()
        self.cluster.wait_for(rest, self._expect_publishes(villain.id))

    def _publish_state_again(self):
        """The last step of a revocation."""
        villain = self._villain
        connection = publisher.Connection(self.cluster.recorder, villain.id, villain.socket, lambda *_: None)
        for slot in range(publisher.SLOTS):
            connection.send({"topic": "state", "slot": publisher.slot_key(villain.id, slot), "key": f"again-{time.time_ns():x}",
                             "bytes": 2048, "retry_id": False, "valid": True})
        connection.close(wait_s=BOUND_S)

    @contextlib.contextmanager
    def _compromised(self, accomplices):
        """The block sets `_last_seq`, the last that the attacker can have chosen. A revocation sets `_clean_at` too."""
        villain = self._villain
        with self._held(dict.fromkeys(accomplices, "lie"), {villain.id: str(villain.folder / "signing.key")}):
            self._note("attack", kinds={villain.id: "hostile"}, rogues=[villain.id], stolen=True)
            villain.end(signal.SIGTERM)
            first_seq = villain.dump("crashed").get(villain.id, 0) + 1
            since, self._clean_at = time.time(), None
            villain.start_rogue()
            self.cluster.wait_for([villain.id], {}, ready=True)
            yield accomplices
            self._note("compromised", since=since, node=villain.id, clean_at=self._clean_at or time.time(),
                       first_seq=first_seq, last_seq=self._last_seq, revoked=self._clean_at is not None,
                       accomplices=accomplices)

    def _accomplice(self, where):
        beside = self.cluster.neighbours(self._villain.id)
        relays = [n for n in self.relays if n not in self.cluster.watched and (n in beside) == (where == "beside")]
        return [] if where == "alone" else [self.rng.choice(relays)]

    def _set_own_limits(self, nodes, *options):
        for node in nodes:
            node.own_limits = options
        self._reconfigure(nodes, [])

    def _reconfigure(self, nodes, edits):
        for node in nodes:
            for edit in edits:
                node.edit_config(*edit)
            node.end(signal.SIGTERM)
            node.start()
            self.cluster.wait_for([node.id], {}, ready=True)

    def _expect_publishes(self, source):
        since = time.time()
        wait_until(lambda: (self.cluster.nodes[source].status() or {}).get("state") == "ready")
        heads = self.cluster.probe(source)
        self._note("restarted", since=since, source=source)
        return heads

    def _show_progress(self, faulty):
        since, healthy = time.time(), [n for n in self.cluster.nodes if n not in faulty]
        probes = in_parallel(self.cluster.probe, [n for n in self.cluster.controllers if n in healthy])
        self.cluster.wait_for(healthy, {source: seq for probe in probes for source, seq in probe.items()})
        self._note("held", since=since, faulty=faulty, down=[], within_budget=True)


class Revocations(ControllerFaults):
    """A suite of its own, because each revocation restarts every node in turn."""

    def deck(self):
        return [(self.revoke, attack) for attack in self.rng.sample(["split", "plant", "jam"], 3)]
