"""Episodes in which cables are cut, and in which clients try the edges of their contract. See faults.py."""

import contextlib
import hashlib
import json
import math
import subprocess
import time

import network
import publisher
import queries
import raw_client
from cluster import in_parallel, wait_until
from evidence import BOUND_S, STALE_S
from faults_controllers import ControllerFaults
from node import heads_of
from record import fingerprint


def message(topic, name, **fields):
    return {"topic": topic, "key": f"{name}-{time.time_ns():x}", "bytes": 2048, "retry_id": False, "valid": True,
            **fields}


class NetworkFaults(ControllerFaults):
    """What the suites share that cut cables in the kernel. No two of their controllers lie in one plane."""

    RETAIN_BYTES = 0

    @staticmethod
    def more_inventory(folder):
        return ""

    def __init__(self, cluster, rng):
        super().__init__(cluster, rng)
        network.prepare()
        for node in cluster.nodes.values():
            network.plug_in(node.id, node.config_file)

    def _choose_hubs(self):
        return []

    def _plane_through(self, node):
        sides = [int(side) for side in self.cluster.shape.split("x")]
        axis = self.rng.randrange(len(sides))
        stride, side = math.prod(sides[:axis]), sides[axis]
        return [n for n in self.cluster.nodes if n // stride % side == node // stride % side]

    def _all_but(self, numbers):
        return [n for n in self.cluster.nodes if n not in numbers]

    @contextlib.contextmanager
    def _cut(self, links, one_way=False):
        directions = [ends[::way] for ends in self.rng.sample(links, len(links)) for way in (1, -1)[:2 - one_way]]
        self._note("cut", links=links, one_way=one_way)
        network.cut(directions)
        yield
        network.mend()

    @contextlib.contextmanager
    def _cut_off(self, inside):
        """These nodes, which are too few for a quorum, reach only each other."""
        with self._cut([(n, other) for n in inside for other in self.cluster.neighbours(n) if other not in inside]):
            since = time.time()
            yield
            self._note("partition", since=since, inside=inside)

    def _publish(self, source, messages):
        """Returns the answers in the order in which they came."""
        answers = []
        connection = publisher.Connection(self.cluster.recorder, source, self.cluster.nodes[source].socket,
                                          lambda _, answer: answers.append(answer))
        for each in messages:
            connection.send(each)
        connection.close(wait_s=BOUND_S)
        return answers

    def _survey(self, numbers):
        def survey(number):
            node = self.cluster.nodes[number]
            queries.survey(self.cluster.recorder, node)
            source = self.cluster.keepers[number % len(self.cluster.keepers)]
            queries.get(self.cluster.recorder, node, source, publisher.slot_key(source, 1))

        in_parallel(survey, numbers)


class CutFaults(NetworkFaults):
    TABLES = [{}, {"state_topics": ["state", "shared"]}, {"state_topics": ["state", "shared"]}]

    def deck(self):
        deck = [(self.plane_cut, source) for source in self.cluster.keepers]
        deck += [(self.two_cuts, False), (self.two_cuts, True), (self.node_cut,), (self.three_cuts,),
                 (self.recovering,), (self.no_answer, "kill"), (self.no_answer, "pause"), (self.contracts,)]
        self.rng.shuffle(deck)
        return deck + [(self.trespass,)]  # Its alarms stay, and would excuse false ones in later episodes.

    def plane_cut(self, source):
        """A controller is cut off with four of its neighbours, so it goes on giving early answers."""
        plane = self._plane_through(source)
        rest = self._all_but(plane)
        with self._cut_off(plane):
            # The steady publisher is soon waiting for an answer about state, so these orders go by themselves.
            self.cluster.probe(source, early=True)
            queries.publish(self.cluster.recorder, self.cluster.nodes[source], message("launch", "settled"),
                            wait_s=STALE_S)
            since = time.time()
            self._survey(self.cluster.nodes)
            queries.check_torus(self.cluster.recorder, self.cluster.nodes[self.cluster.controllers[0]])
            self.cluster.wait_for(rest, {}, ready=True)
            self.cluster.fetch_state(rest)
            self._note("spared", since=since, nodes=rest, source=source)

    def two_cuts(self, one_way):
        hub = self.rng.choice(self.cluster.controllers)
        with self._cut([(hub, n) for n in self.rng.sample(self.cluster.neighbours(hub), 2)], one_way):
            self._within_budget({})

    def node_cut(self):
        """The node is asked without a break, so that a stale answer would fall just past the promised age."""
        node, source = self.cluster.nodes[self.rng.choice(self.relays)], self.rng.choice(self.cluster.keepers)
        slot = publisher.slot_key(source, 1)
        self.cluster.wait_for([node.id], {str(source): self._put(source, slot)})
        with self._cut_off([node.id]):
            self._put(source, slot)
            wait_until(lambda: not queries.get(self.cluster.recorder, node, source, slot))
            time.sleep(STALE_S)
            self._survey([node.id])

    def three_cuts(self):
        """A node is left three trees, while the others go on."""
        node = self.cluster.nodes[self.rng.choice(self._starvable)]
        with self._cut([(node.id, n) for n in self._relays_beside(node.id, 3)]), self._held({}, starved=node.id):
            in_parallel(self.cluster.probe, self.cluster.controllers)
            wait_until(lambda: queries.stuck_sources(node.status()))
            self._survey([node.id])

    def recovering(self):
        """A controller restarts behind three cuts."""
        controller = self.cluster.nodes[self.rng.choice(self.cluster.controllers)]
        with self._cut([(controller.id, n) for n in self._relays_beside(controller.id, 3)]):
            with self._held({controller.id: "kill"}):
                pass
            with self._held({}, gagged=controller.id):
                wait_until(controller.status)
                self._survey([controller.id])

    def no_answer(self, kind):
        victim = self.rng.choice(self.relays)
        with self._held({victim: kind}):
            queries.survey(self.cluster.recorder, self.cluster.nodes[victim], is_down=True)
            queries.check_torus(self.cluster.recorder, self.cluster.nodes[self.rng.choice(self.cluster.controllers)])

    def contracts(self):
        """Beside a liar and a dead node, clients do what the steady load does not."""
        source = self.rng.choice(self.cluster.controllers)
        faults = dict(zip(self._relays_beside(source, 2), ("lie", "kill")))
        with self._held(faults):
            self._reuse_ids(source)
            self._pipeline(source)
            for number in self.rng.sample(self._all_but(faults), 3):
                node = self.cluster.nodes[number]
                self._subscribe_to_one_topic(node)
                self._send_garbage(node)
                self._rival_keys(node)

    def trespass(self):
        """A controller seals messages on a topic that the manifest does not give it. It is then reinstalled."""
        villain = self._villain
        neighbours = [self.cluster.nodes[n] for n in self.cluster.neighbours(villain.id)]
        self._note("attack", kinds={villain.id: "trespass"}, rogues=[villain.id], stolen=True)
        villain.end()
        villain.own_limits = ["--extra-topic", "forbidden"]
        since = time.time()
        villain.start()

        def is_noticed():
            queries.publish(self.cluster.recorder, villain, message("forbidden", "trespass", valid=False), wait_s=1)
            return any(source["alarm"] for node in neighbours for source in node.status()["sources"])

        wait_until(is_noticed)
        self._show_progress([villain.id])
        self._note("trespassed", since=since, node=villain.id)
        villain.end()
        villain.wipe()
        villain.own_limits = []
        villain.start()

    def _put(self, source, slot):
        return self._publish(source, [message("state", "put", slot=slot)])[0].get("seq", 0)

    def _reuse_ids(self, source):
        """Each id is used on two topics, and then for other bytes on the first."""
        for _ in range(20):
            same = {"retry_id": True, "id": f"id-{time.time_ns():x}"}
            answers = self._publish(source, [message("launch", "id", **same), message("routes", "id", **same),
                                             message("launch", "other", valid=False, **same)])
            self._note("reused", seqs=[answer.get("seq") for answer in answers])

    def _pipeline(self, source):
        valid = [self.rng.random() < 0.8 for _ in range(300)]
        answers = self._publish(source, [message("policy" if each else "forbidden", "piped", valid=each)
                                         for each in valid])
        self._note("pipeline", valid=valid, answers=[each.get("seq", each.get("outcome")) for each in answers])

    def _subscribe_to_one_topic(self, node):
        """The pipeline has left enough messages on this topic among one source's last 300."""
        after = {origin: self.rng.randint(0, max(0, head - 300)) for origin, head in heads_of(node.status()).items()}
        options = [word for origin, seq in after.items() for word in ("--after", f"{origin}:{seq}")]
        command = ["toruscast", "subscribe", "--socket", node.socket, "--topic", "policy", "--count", "50", "--jsonl"]
        lines = subprocess.run(command + options, capture_output=True, timeout=BOUND_S).stdout.splitlines()
        self._note("filtered", node=node.id, topic="policy", after=after,
                   got=[[line["source"], line["seq"]] for line in map(json.loads, lines)])

    def _send_garbage(self, node):
        for garbage in (b"\xff" * 64, raw_client.sized(b"\xee" + self.rng.randbytes(40)),
                        raw_client.sized(bytes([raw_client.PUBLISH]) + b"\xff" * 40)):
            client, kinds = raw_client.RawClient(node), []
            client.unsent += garbage
            client.flush()
            wait_until(lambda: kinds.extend(kind for kind, _ in client.replies()) or kinds or client.is_closed)
            client.socket.close()
            self._note("garbage", node=node.id, goodbye=kinds == [raw_client.GOODBYE], serves=bool(node.status()))

    def _rival_keys(self, node):
        """Two controllers publish one key, and then one of them a key of its own, which shows that `apply` works."""
        key, one, other = f"rival-{time.time_ns():x}", *self.cluster.keepers
        rivals, alone = [message("shared", "rival", slot=key) for _ in range(2)], message("shared", "alone")
        heads = {str(one): self._publish(one, rivals[:1])[0]["seq"],
                 str(other): self._publish(other, [rivals[1], alone])[1]["seq"]}
        self.cluster.wait_for([node.id], heads, ready=True)
        _, unnamed = queries.ask(node, "get", "shared", key)
        named = [queries.mark_of(queries.ask(node, "get", "shared", key, "--source", str(source))[1])
                 for source in (one, other)]
        handed = node.folder / key
        handed.touch()
        command = ["toruscast", "apply", "--socket", node.socket, "--topic", "shared", "--cursor",
                   node.folder / "shared-cursor", "--", "sh", "-c", 'echo "$TORUSCAST_KEY" >> "$0"', handed]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            works = wait_until(lambda: alone["key"] in handed.read_text())
            process.terminate()
        sent = [fingerprint("shared", key, hashlib.sha256(publisher.payload_of(each)).hexdigest()) for each in rivals]
        self._note("rivals", node=node.id, answered=bool(unnamed), named=named, sent=sent, apply_works=works,
                   handed=key in handed.read_text())
