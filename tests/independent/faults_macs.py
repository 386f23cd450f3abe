"""Episodes for the MACs that stand in for signature checks. They are written as those in faults.py are."""

import collections
import math
import re
import time

import keys
from cluster import distance, in_parallel, wait_until
from faults_controllers import ControllerFaults

COUNTED_ENTRIES = 200  # of each source, at each node
LONE_MESSAGES = 20


# What one status says of one source. `entry` and `mac` are the last indexes for which the node has each.
Counters = collections.namedtuple("Counters", "entry mac checks late_macs seals chained")


def is_in_step(counters):
    """MACs come in order, so none is still on its way for an entry that the node has decided."""
    return counters.mac >= counters.entry


def stalls_of(status):
    """The sources whose next entry every tree has voted on, and which the node refuses although a majority agree."""
    stalls = []
    for source in status["sources"] if status else []:
        waiting = source["waiting_for"]
        votes = [tree["said"] for tree in waiting["trees"]] if waiting else []
        if votes and all(votes) and max(map(votes.count, votes)) > len(votes) / 2:
            stalls.append({"source": source["source"], "alarm": source["alarm"],
                           "lacks_bytes": "true bytes" in waiting["reason"]})
    return stalls


def dimension_order_path(shape, source, node, reverse):
    """The nodes after `source` on the way of its MACs. A tie goes the positive way."""
    sides = [int(side) for side in shape.split("x")]
    axes = [(side, math.prod(sides[:axis])) for axis, side in enumerate(sides)]
    at = source
    for side, stride in reversed(axes) if reverse else axes:
        while ahead := (node // stride - at // stride) % side:
            here = at // stride % side
            at += ((here + (1 if ahead <= side // 2 else -1)) % side - here) * stride
            yield at


class MacFaults(ControllerFaults):
    def __init__(self, cluster, rng):
        super().__init__(cluster, rng)
        self._controller = cluster.nodes[rng.choice(cluster.controllers)]
        # Consensus needs the keys of acceptors, so only these nodes' keys serve for nothing but MACs.
        self._far = [n for n in self.relays if not set(cluster.neighbours(n)) & set(cluster.controllers)]

    def deck(self):
        beside = self._relays_beside(self._controller.id, 6)
        pairs = [("kill", "lie"), ("lie", "pause"), ("mute", "kill")]
        deck = [(self.in_the_way, dict(zip(beside[2 * i:], kinds))) for i, kinds in enumerate(pairs)]
        deck += [(self.new_node_keys,), (self.no_exchange_key,)]
        self.rng.shuffle(deck)
        # The last three raise alarms, which stay and would excuse false ones in later episodes.
        return [(self.calm,), *deck, (self.calm,), (self.unlisted_key,), (self.forgers, 4), (self.forgers, 6)]

    def calm(self):
        self._count()

    def in_the_way(self, kinds):
        """Two of a controller's neighbours pass on no MACs, or wrong ones."""
        with self._held(kinds):
            self._count(faulty=list(kinds))
            self._show_progress(list(kinds))

    def new_node_keys(self):
        """Two nodes get new keys, and so need other MACs from every controller."""
        for number in self.rng.sample(self.relays, 2):
            keys.make(self.cluster, self.cluster.nodes[number], "node")
        self._change_manifest()
        self._count()

    def no_exchange_key(self):
        """For a while the controller's public key lacks its second part, so no node can have a good MAC."""
        record = keys.record_of(self.cluster, self._controller)
        keys.make(self.cluster, self._controller, "signing")
        record.write_text(re.sub(',[^"]*', "", record.read_text()))
        self._change_manifest()
        self._count(deprived=list(self.cluster.nodes))
        self._count_lone_messages()
        liar = self.rng.choice(self.relays)
        with self._held({liar: "lie"}):
            self._show_progress([liar])
        keys.make(self.cluster, self._controller, "signing")
        self._change_manifest()

    def unlisted_key(self):
        """A controller signs with a key that the manifest does not name, and then with the right one again."""
        controller = self._controller
        acceptors = [self.cluster.nodes[n] for n in self.cluster.neighbours(controller.id)]
        self._note("attack", kinds={controller.id: "unlisted key"}, rogues=[], stolen=True)
        controller.end()
        since = time.time()
        controller.start_rogue({"kind": "missign"})
        self._await_alarms(acceptors)
        self._show_progress([controller.id])
        self._note("held", since=since, faulty=[], down=[], gagged=controller.id)
        self._note("missigned", since=since, acceptors=[node.id for node in acceptors])
        controller.end()
        controller.start()
        self._expect_publishes(controller.id)

    def forgers(self, count):
        """A majority of a node's neighbours tell one lie, without any signing key.

        For every fourth entry the lab's liars vote for the truth and spoil their shards instead. Which kind of
        entry a source stalls at is a matter of chance, so each stall is recorded with its kind.
        """
        victim = self.cluster.nodes[self.rng.choice(self._far)]
        self._reconfigure([victim], [])  # A restart clears its alarms.
        with self._held(dict.fromkeys(self._relays_beside(victim.id, count), "lie")):
            since = time.time()
            self._await_alarms([victim])
            for _ in range(10):
                time.sleep(0.1)
                victim.status()
            stalls = []

            def each_stall_has_an_alarm():
                stalls[:] = stalls_of(victim.status())
                return stalls and all(stall["alarm"] for stall in stalls)

            wait_until(each_stall_has_an_alarm)
            last_entries = {str(each["source"]): int(each["last_entry"].split(":")[0]) for each in victim.status()["sources"]}
            self._note("forged", since=since, node=victim.id, stalls=stalls, last_entries=last_entries)

    def _await_alarms(self, nodes):
        wait_until(lambda: all(status and any(source["alarm"] for source in status["sources"])
                               for status in in_parallel(lambda node: node.status(), nodes)))

    def _change_manifest(self):
        keys.sign_and_push(self.cluster, self._controller)
        self.cluster.settle()

    def _count_lone_messages(self):
        """Each is at every node before the next is sent, so no seal and no check can serve for two of them."""
        source = self._controller.id
        others = [n for n in self.cluster.nodes if n != source]

        def checks(number):
            return next(s["signature_checks"] for s in self.cluster.nodes[number].status()["sources"] if s["source"] == source)

        self.cluster.stop_load()
        self.cluster.settle()
        before = in_parallel(checks, others)
        for _ in range(LONE_MESSAGES):
            self.cluster.wait_for(others, self.cluster.probe(source))
        for number, start, end in zip(others, before, in_parallel(checks, others)):
            self._note("lone", node=number, messages=LONE_MESSAGES, checks=end - start)
        self.cluster.start_load()

    def _count(self, faulty=(), deprived=()):
        """Records how many entries each healthy node takes of each source, and how many signatures it checks."""
        healthy = [n for n in self.cluster.nodes if n not in faulty]
        shape = self.cluster.shape

        def expected(node, source):
            """The paths of both trees are shortest ones."""
            if source == self._controller.id and node in deprived:
                return "none"
            behind = any(distance(shape, source, n) + distance(shape, n, node) == distance(shape, source, node) for n in faulty)
            if not behind:
                return "good"
            paths = (dimension_order_path(shape, source, node, reverse) for reverse in (False, True))
            return "at risk" if all(set(path) & set(faulty) for path in paths) else "one tree"

        def sample_until(is_enough):
            """The first counters of each node and source that are enough, or else its last ones."""
            taken, done = {}, set()

            def sample():
                for status in in_parallel(lambda n: self.cluster.nodes[n].status(), healthy):
                    for s in status["sources"]:
                        pair = status["node"], s["source"]
                        if s["node"] == status["node"] or pair in done:
                            continue
                        taken[pair] = Counters(int(s["last_entry"].split(":")[0]), s["last_mac"],
                                               s["signature_checks"], s["late_macs"], s["seals"], s["chained_seals"])
                        if is_enough(pair, taken[pair]) and (expected(*pair) != "good" or is_in_step(taken[pair])):
                            done.add(pair)
                return len(done) == len(taken)

            wait_until(lambda: time.sleep(0.25) or sample())
            return taken

        # An earlier episode may have cost the MACs of entries that are still under way. Counting begins after those.
        first = sample_until(lambda pair, now: True)
        before = sample_until(lambda pair, now: now.entry >= first[pair].mac)
        after = sample_until(lambda pair, now: now.entry >= before[pair].entry + COUNTED_ENTRIES)
        for pair, start in before.items():
            end = after[pair]
            self._note("counted", node=pair[0], source=pair[1], macs=expected(*pair), entries=end.entry - start.entry,
                       checks=end.checks - start.checks, late_macs=end.late_macs - start.late_macs,
                       seals=end.seals - start.seals, chained=end.chained - start.chained,
                       macs_in_step=is_in_step(start) and is_in_step(end))
